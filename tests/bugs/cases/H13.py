"""A host that is paused for 99% of 11 s, in pauses of under 1.5 s each, must be absent."""

from bugs.harness.case import BUG, KESTREL, RIGHT, UNSURE, finish
from bugs.harness.commands import fault, spoilt, summary
from bugs.harness.runs import Run

pauses = "".join(fault(round(2 + 1.405 * turn, 3), "pause", "host-1", 1.4) for turn in range(8))
run = Run("run", KESTREL.read_text() + pauses, "--phones", 400, "--segments", 16)
verdict = run.result()
struck, spared = (spoilt(run.counts(lambda phone: phone % 2 == host)) for host in (0, 1))
finish(UNSURE if spared else BUG if struck else RIGHT, summary(verdict))
