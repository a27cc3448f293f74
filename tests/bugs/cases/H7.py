"""A pause of both towers of under 1.2 s must change no outcome, also while the only host is dead.
"""

from bugs.harness.case import BUG, RIGHT, UNSURE, finish
from bugs.harness.commands import fault, harm, summary
from bugs.harness.runs import STAND, Run

dead = "segments = 12\n" + STAND + fault(3, "kill", "host-1", 6)
pause = fault(4, "pause", "tower-1", 1.15) + fault(4, "pause", "tower-2", 1.15)
runs = [Run(name, text, "--hosts", 1) for name, text in [("a", dead), ("b", dead + pause)]]
control, both = (run.result() for run in runs)
figure = f"without the pause: {summary(control)}\nwith it: {summary(both)}"
finish(UNSURE if harm(control) else BUG if harm(both) else RIGHT, figure)
