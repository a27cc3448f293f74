"""The first tier restarts while its children pause for a moment. Neither fault alone costs the
children anything.
"""

from bugs.harness.case import BUG, CROWD, RIGHT, UNSURE, finish
from bugs.harness.commands import faults, sets, spoilt_by_segment
from bugs.harness.runs import Run

HOSTS, TIMES = 16, (1.1, 7.1, 13.1, 19.1)
restarts = [(round(at + 0.05, 2), "kill", f"host-{n}", 0.7) for at in TIMES for n in range(1, 9)]
pauses = [(at, "pause", f"host-{n}", 1.1) for at in TIMES for n in range(9, HOSTS + 1)]
trials = {"restarts alone": restarts, "pauses alone": pauses, "both": restarts + pauses}
options = ["--segments=4", f"--hosts={HOSTS}", *sets(segment_ms=6000, budget=170, plan_ahead=2)]
runs = [
    Run(f"run-{n}", CROWD, *options, faults(*struck)) for n, struck in enumerate(trials.values())
]
words = [run.result()["verdict"] for run in runs]
counts = [spoilt_by_segment(run.out).total() for run in runs]
finish(
    UNSURE if any(counts[:2]) else BUG if counts[2] else RIGHT,
    "; ".join(
        f"{name}: {word}, {count} present outcomes spoilt"
        for name, word, count in zip(trials, words, counts)
    ),
)
