"""The change that an event makes must not widen the interval, also with a spread."""

from bugs.harness.case import KESTREL, finish
from bugs.harness.commands import sets, simulate

event = 'event=[{at_s=10,for_s=10,group="lower-bowl",loss=0.5}]'
groups = [
    simulate(KESTREL, *sets("budget=1100", event), "--phones", 2000, "--seed", seed)["groups"][1]
    for seed in (1, 2, 3, 4)
]
shares = [group["share"] for group in groups]
low, high = groups[0]["confidence_interval"]
finish(
    int(high - low > 0.05),
    (
        f"four seeds give {min(shares):.1%} to {max(shares):.1%}; "
        f"the interval is {low:.1%} to {high:.1%}"
    ),
)
