"""A machine with a host and a tower is cut off. The host's phones must be absent or right."""

import collections

from bugs.harness.case import BUG, RIGHT, UNSURE, finish
from bugs.harness.commands import SPOILT
from bugs.harness.schedule import rehearse


def trial(lodgers):
    verdict, found = rehearse([(["host-1", "tower-1"], "cut", 2, 14)], 3, 18, lodgers=lodgers)
    blamed = collections.Counter(
        phone % 3 + 1 for _, phone, _, cause, absent in found if not absent and cause in SPOILT
    )
    if blamed[2] or blamed[3]:
        finish(UNSURE, f"hosts that were not cut off missed too: {dict(blamed)}")
    return (
        blamed[1],
        f"{verdict['verdict']}, {blamed[1]} present misses on host-1, absent {verdict['absences']}",
    )


(control, apart), (struck, together) = trial({}), trial({"host-1": "tower-1"})
finish(
    UNSURE if control else BUG if struck else RIGHT, f"on two machines: {apart}. On one: {together}"
)
