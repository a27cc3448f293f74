"""A pause of both towers of under 1.2 s must change no outcome, also for a host that is cut off at
the run's end.
"""

from bugs.harness.case import BUG, CROWD, RIGHT, UNSURE, finish
from bugs.harness.commands import faults, spoilt_by_segment
from bugs.harness.runs import Run

cut = [(3, "cut", "host-1", 8)]
pause = [(5.9, "pause", f"tower-{n}", 1.15) for n in (1, 2)]
trials = {
    "no pause": (8, cut),
    "in mid-run": (12, cut + pause),
    "in the last segment": (8, cut + pause),
}
runs = [
    Run(
        f"run-{n}",
        CROWD,
        f"--segments={segments}",
        "--hosts=2",
        "--set=spread_ms=0",
        faults(*struck),
    )
    for n, (segments, struck) in enumerate(trials.values())
]
words = [run.result()["verdict"] for run in runs]
counts = [spoilt_by_segment(run.out).total() for run in runs]
finish(
    UNSURE if any(counts[:2]) else BUG if counts[2] else RIGHT,
    "; ".join(
        f"{name}: {word}, {count} present misses"
        for name, word, count in zip(trials, words, counts)
    ),
)
