"""No phone may do worse than the `bound` that plan prints for the worst."""

from bugs.harness.case import EXAMPLES, finish
from bugs.harness.claims import false_bounds
from bugs.harness.commands import sets

cases = [
    [
        EXAMPLES / "long-fades.toml",
        *sets("group.everyone.loss=0.6", f"group.everyone.burst_ms={burst}", f"budget={budget}"),
    ]
    for burst, budget in ((5, 1612), (5, 1660), (10, 1731), (10, 1840))
]
found = false_bounds(cases)
finish(int(bool(found)), f"{len(found)} of {len(cases)} bounds are false")
