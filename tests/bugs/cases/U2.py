"""A group at the headroom of loss that plan prints must keep about 99%."""

from bugs.harness.case import KESTREL, finish
from bugs.harness.claims import share_at_headroom
from bugs.harness.commands import sets

lowest = 1
for budget in (2500, 4000):
    print(f"budget {budget}")
    lowest = min(
        lowest,
        share_at_headroom(KESTREL, *sets(f"budget={budget}"), "--phones", 4000, "--segments", 60),
    )
finish(
    int(lowest < 0.987), f"lowest share at the headroom: at most {lowest:.2%}, where 99% was said"
)
