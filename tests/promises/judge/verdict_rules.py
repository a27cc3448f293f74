"""Counts the outcomes anew, and holds promise 3 and the product's verdict against the counts."""

from collections import Counter
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from promises.judge.export import Absence, Cause, Outcomes
from promises.judge.findings import Findings, Rule
from promises.run_directory import Group, Settings


@dataclass
class GroupTally:
    group: Group
    present: int = 0
    reached: int = 0
    # What the simulation reached in those same phones and segments.
    reachable: int = 0
    layers: Counter[int] = field(default_factory=Counter)

    def keeps(self, reached: int, promise: float) -> bool:
        return not self.present or reached / self.present >= promise


class Tally:
    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._groups = [GroupTally(group) for group in settings.groups]
        self._causes = np.zeros(len(Cause), np.int64)
        self._unreported = 0

    def add(self, run: Outcomes, simulated: Outcomes) -> None:
        present = (run.rows > 0) & (run.absent == Absence.PRESENT)
        self._unreported += int((run.rows == 0).sum())
        self._causes += np.bincount(run.cause[present], minlength=len(Cause))
        for tally in self._groups:
            phones, target = tally.group.phones, tally.group.target_layer
            layers = run.layer[phones][present[phones]]
            tally.present += len(layers)
            tally.reached += int((layers >= target).sum())
            tally.reachable += int((simulated.layer[phones][present[phones]] >= target).sum())
            tally.layers.update(dict(enumerate(np.bincount(layers).tolist())))

    def check_share(self, findings: Findings) -> None:
        """Bad luck, which the simulation shares, is the planner's risk and no fault's doing."""
        promise = self._settings.promise
        for tally in self._groups:
            if tally.keeps(tally.reachable, promise) and not tally.keeps(tally.reached, promise):
                share = f"{tally.reached} of {tally.present}, simulated {tally.reachable}"
                findings.violate(Rule.SHARE, f"{tally.group.name} reached its target in {share}")

    def check_verdict(self, report: dict[str, Any], findings: Findings) -> None:
        def compare(what: str, stated: object, counted: object) -> None:
            if stated != counted:
                findings.violate(Rule.COUNTED_ONCE, f"{what}: stated {stated}, counted {counted}")

        compare("unreported", report["unreported"], self._unreported)
        for cause in Cause:
            name = cause.name.lower()
            compare(f"cause {name}", report["causes"].get(name, 0), self._causes[cause])
        for tally, stated in zip(self._groups, report["groups"], strict=True):
            group = tally.group
            counted = {
                "scheduled": (group.phones.stop - group.phones.start) * self._settings.segments,
                "present": tally.present,
                "reached": tally.reached,
                "layer_counts": [tally.layers[n] for n in range(len(stated["layer_counts"]))],
            }
            for key, value in counted.items():
                compare(f"{group.name}'s {key}", stated[key], value)

        findings.verdict = report["verdict"]
        if findings.verdict not in (right := self._right_verdicts()):
            findings.violate(Rule.VERDICT, f"{findings.verdict} in place of {' or '.join(right)}")

    def _right_verdicts(self) -> list[str]:
        right = []
        if not all(tally.keeps(tally.reached, self._settings.promise) for tally in self._groups):
            right.append("broken")
        if self._unreported or not all(tally.present for tally in self._groups):
            right.append("incomplete")
        return right or ["kept"]
