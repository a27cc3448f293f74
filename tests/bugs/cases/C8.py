"""Hosts are paused for 3 s or more, across the run's last deadline. Their phones must be `paused`.
"""

from bugs.harness.case import BUG, CROWD, RIGHT, UNSURE, finish
from bugs.harness.commands import SPOILT, faults, rows
from bugs.harness.runs import Run

HOSTS, RECEIVERS, ROUNDS = 10, 40, 5
pauses = faults(
    *(
        (round(2.1 + 0.06 * n, 2), "pause", f"host-{n + 1}", round(3.2 + 0.05 * n, 2))
        for n in range(HOSTS - 1)
    )
)
options = [
    f"--phones={HOSTS * RECEIVERS}",
    f"--hosts={HOSTS}",
    f"--receivers-per-host={RECEIVERS}",
    "--force",
    pauses,
]


def blamed_hosts(name, segments):
    """Those with present misses in segments 2 and 3, whose deadlines lie within every pause."""
    run = Run(name, CROWD, f"--segments={segments}", *options)
    word = run.result()["verdict"]
    return word, {
        phone % HOSTS + 1
        for segment, phone, _, cause, absent in rows(run.out)
        if segment in (2, 3) and not absent and cause in SPOILT
    }


# In the control the run goes on after the same pauses.
control = [blamed_hosts(f"control-{n}", 8) for n in range(ROUNDS)]
struck = [blamed_hosts(f"struck-{n}", 4) for n in range(ROUNDS)]
in_control, at_end = (sum(len(hosts) for _, hosts in runs) for runs in (control, struck))
finish(
    UNSURE if in_control else BUG if at_end else RIGHT,
    (
        f"of {ROUNDS * (HOSTS - 1)} pauses, {in_control} counted as present misses in mid-run, and"
        f" {at_end} at the run's end, with the verdicts {[word for word, _ in struck]}"
    ),
)
