"""Packets between towers and hosts take 60 ms, always, and phones have 50 ms to decode. The
operator dies on air, which nothing is said to depend on. So nothing may be `in_doubt`.

With --control, the operator lives.
"""

from bugs.harness.case import CONTROL, DATA, conclude
from bugs.harness.commands import summary
from bugs.harness.schedule import rehearse

verdict, _ = rehearse(
    [] if CONTROL else [(["operator"], "kill", 1, 9)],
    hosts=2,
    segments=8,
    settings=["spread_ms=0", "deadline_ms=50"],
    network={"delay_ms": 60, "only_for_hosts": True},
    scenario=DATA / "one-group.toml",
    receivers=1,
    options=["--phones=40"],
)
conclude(not verdict["causes"].get("in_doubt"), summary(verdict))
