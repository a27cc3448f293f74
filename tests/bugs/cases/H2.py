"""Long cuts of host-1 must leave its phones absent or right. host-2 is the control."""

from bugs.harness.case import BUG, KESTREL, RIGHT, UNSURE, finish
from bugs.harness.commands import fault, spoilt
from bugs.harness.runs import Run, largest_accepted

options = ["--set", "budget=1040", "--segments", 44, "--hosts", 2, "--receivers-per-host", 1]
cuts = "".join(fault(1.5 + 5 * turn, "cut", "host-1", 4.04 + 0.02 * turn) for turn in range(8))
phones = largest_accepted(KESTREL.read_text(), *options)
run = Run("run", KESTREL.read_text() + cuts, *options, "--phones", phones, "--force")
verdict = run.result()
struck, spared = (spoilt(run.counts(lambda phone: phone % 2 == host)) for host in (0, 1))
figure = (
    f"{verdict['verdict']}: {struck} present outcomes spoilt on the host that was cut, "
    f"and {spared} on the other, of {phones // 2} phones each"
)
if struck > 3 * spared + phones // 50:
    finish(BUG, figure)
finish(RIGHT if spared < phones // 20 else UNSURE, figure)
