"""The rate that is given for a budget must be that budget's."""

import re

from bugs.harness.case import KESTREL, finish
from bugs.harness.commands import call, sets

wrong = []
for budget, more in (
    (20000, []),
    (2500, sets("coding.packets=[200,260,250,420]", "spread_ms=750")),
):
    line = call("plan", KESTREL, *sets(f"budget={budget}"), *more).stdout.splitlines()[0]
    print(line)
    said = re.search(r"[0-9] slots \(([0-9,]+) kbit/s with headers\)", line)
    rate = budget * (1000 + 64) * 8 / 1000
    if said and abs(int(said.group(1).replace(",", "")) / rate - 1) > 0.01:
        wrong.append(f"{budget} slots are {rate:,.0f} kbit/s, not {said.group(1)}")
finish(int(bool(wrong)), "; ".join(wrong) or "no wrong rate")
