"""All smallest budgets of --compare must be for one set of channels, or be refused."""

from bugs.harness.case import KESTREL, finish
from bugs.harness.commands import as_json, sets


def overhead(*words):
    return as_json("plan", KESTREL, "--compare", *words).get("simulcast_wins_at_overhead")


mixed = overhead("--assume-independent")
true, believed = overhead(), overhead(*sets("group.*.burst_ms=0"))
right = mixed is None or min(abs(mixed - true), abs(mixed - believed)) < 0.05
finish(
    int(not right),
    (
        f"simulcast wins from an overhead of {mixed}; "
        f"on the true channels {true:.2f}, on the believed ones {believed:.2f}"
    ),
)
