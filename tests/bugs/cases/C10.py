"""A host restarts, and is paused while the answer about the time is on its way. Acknowledged
outcomes must stay.
"""

import signal
import time

from bugs.harness.case import BUG, KESTREL, RIGHT, TMP, UNSURE, finish
from bugs.harness.cluster import bare_cluster
from bugs.harness.commands import rows, sets
from bugs.harness.processes import send

PARENTS, RESTART_S, PAUSE_S = ("tower-1", "tower-2", "host-2"), 8, 5


def await_line(log, text):
    """The second of its kind, which is the restarted host's."""
    limit = time.monotonic() + 5
    while log.read_text().count(text) < 2:
        if time.monotonic() > limit:
            finish(UNSURE, "host-1 did not come back")


def rehearse(folder, answer_on_its_way):
    """Gives how many of the outcomes that the collectors had before the restart have changed."""
    cluster = bare_cluster(2, home=folder)
    run = cluster.run(
        "run",
        "--segments=80",
        "--phones=200",
        "--receivers-per-host=20",
        "--wait=15",
        *sets(segment_ms=200, budget=800, plan_ahead=50),
        scenario=KESTREL,
    )
    run.on_air()
    run.at(RESTART_S - 0.5)
    before = {row for row in rows(run.out) if row[1] % 2 == 0}
    run.at(RESTART_S)
    cluster.kill("host-1")
    cluster.start("host-1")
    log = cluster.log_file("host-1")
    if answer_on_its_way:
        # The parents' pause of 0.35 s only stands for a slow round trip.
        await_line(log, "is the cluster's run")
        send([cluster.nodes[name].pid for name in PARENTS], signal.SIGSTOP)
        time.sleep(0.35)
    else:
        await_line(log, "the run time is")
        time.sleep(0.35)
    cluster.signal(signal.SIGSTOP, "host-1")
    cluster.signal(signal.SIGCONT, *PARENTS)
    time.sleep(PAUSE_S)
    cluster.signal(signal.SIGCONT, "host-1")
    word = run.result()["verdict"]
    cluster.kill()
    changed = before - set(rows(run.out))
    for row in [row for row in rows(run.out) if row[:2] in {old[:2] for old in changed}][:1]:
        print("Before:", next(old for old in changed if old[:2] == row[:2]), "and now:", row)
    return len(changed), (
        f"{word}, {len(changed)} of {len(before)} acknowledged outcomes changed"
        + (f", in segments {sorted({row[0] for row in changed})}" if changed else "")
    )


control, first = rehearse(TMP / "control", False)
# Whether the host reads that answer before a newer one is a matter of chance.
for attempt in range(3):
    struck, second = rehearse(TMP / f"struck-{attempt}", True)
    if struck:
        break
finish(
    UNSURE if control else BUG if struck else RIGHT,
    f"paused after the answer: {first}. Paused before it, try {attempt + 1}: {second}",
)
