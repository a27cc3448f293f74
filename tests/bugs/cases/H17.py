"""Every segment that a host's pause costs must be `paused`, the first one too."""

from bugs.harness.case import BUG, RIGHT, UNSURE, finish
from bugs.harness.commands import fault, spoilt, summary
from bugs.harness.runs import STAND, Run

scenario = "segments = 520\nsegment_ms = 50\nspread_ms = 0\n" + STAND
pauses = "".join(fault(round(1 + 2.013 * turn, 3), "pause", "host-1", 1.6) for turn in range(12))
run = Run("run", scenario + pauses, "--phones", 40)
verdict = run.result()
struck, spared = (spoilt(run.counts(lambda phone: phone % 2 == host)) for host in (0, 1))
finish(UNSURE if spared else BUG if struck else RIGHT, summary(verdict))
