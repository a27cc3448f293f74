"""The rules, and the violations of them that a judgement found."""

import enum
from collections import Counter, defaultdict
from typing import Any

from promises.faults import Span

EXAMPLES_PER_RULE = 8


class Rule(enum.StrEnum):
    TRUE_LAYERS = "true layers"
    ONE_PLAN = "one plan"
    COMMIT_FIRST = "commit before sending"
    EARLY = "no block before its opening"
    MARGIN = "margin"
    LOST_AIR = "lost air time stays lost"
    SHARE = "promised share"
    ISOLATION = "isolation"
    RESUME = "resume within 2 segments"
    RECOVERY = "recovery"
    DEADLINE = "deadline"
    ABSENCE = "absence by evidence"
    OWN_FAULT = "a plain absence is no miss"
    CAUSE = "honest cause"
    DURABLE = "durable reports"
    COUNTED_ONCE = "counted once"
    VERDICT = "honest verdict"
    STRANGERS = "strangers refused"
    # The record is too thin to prove anything, which must not pass for success.
    EVIDENCE = "enough evidence"


class Findings:
    def __init__(self) -> None:
        self.violations: Counter[Rule] = Counter()
        self.examples: dict[Rule, list[str]] = defaultdict(list)
        # What was checked, and how much of it.
        self.figures: Counter[str] = Counter()
        # How much of each figure a stall of the machine may have caused.
        self.stalled: Counter[str] = Counter()
        self.stalls: tuple[Span, ...] = ()
        self.verdict = ""
        # The right ones, had the outcomes that stalls changed been as simulated. Empty if none was.
        self.verdicts_but_for_stalls: list[str] = []

    def violate(self, rule: Rule, example: str, count: int = 1) -> None:
        self.violations[rule] += count
        if len(self.examples[rule]) < EXAMPLES_PER_RULE:
            self.examples[rule].append(example)

    def as_json(self) -> dict[str, Any]:
        return {
            "violations": self.violations,
            "examples": self.examples,
            "figures": self.figures,
            "stalled": self.stalled,
            "stalls": self.stalls,
            "verdict": self.verdict,
            "verdicts_but_for_stalls": self.verdicts_but_for_stalls,
        }

    def __str__(self) -> str:
        lines = [f"{count:>14,}  {what}" for what, count in self.figures.items()]
        lines += (f"The machine stalled from {a:.2f} s to {b:.2f} s." for a, b in self.stalls)
        lines.append(f"The product's verdict: {self.verdict}")
        for rule, count in self.violations.items():
            lines.append(f"VIOLATED: {rule}, {count:,} times")
            lines += (f"  {example}" for example in self.examples[rule])
        return "\n".join(lines if self.violations else [*lines, "No rule was violated."])
