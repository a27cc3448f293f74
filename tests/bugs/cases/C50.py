"""On a network that loses 18% of its packets, which is promised to change no outcome, a run's only
host is killed for 1.5 s, ten times, with one tower on air. Each gap must be `down`, and the run
`kept`.

With --control, the network loses nothing.
"""

from collections import defaultdict

from bugs.harness.case import CONTROL, DATA, conclude
from bugs.harness.schedule import rehearse

KILLS = [(["host-1"], "kill", 2.1 + 4 * n, 3.6 + 4 * n) for n in range(10)]

verdict, rows = rehearse(
    [*KILLS, (["tower-2"], "kill", 1, 43)],
    1,
    44,
    settings=["plan_ahead=10"],
    network={"loss": 0 if CONTROL else 0.18, "delay_ms": 2},
    scenario=DATA / "one-group.toml",
)
harm = defaultdict(set)
for row in rows:
    if not row.absent and row.cause not in ("none", "loss", "rank"):
        harm[row.cause].add(row.segment)
conclude(
    verdict["verdict"] == "kept" and not harm,
    f"{verdict['verdict']}; { {cause: sorted(found) for cause, found in harm.items()} }; "
    f"{verdict['reasons'][-1:]}",
)
