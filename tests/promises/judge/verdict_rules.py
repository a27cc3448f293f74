"""Counts the outcomes anew, and holds promise 3 and the product's verdict against the counts."""

from collections import Counter
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from promises.judge.export import Absence, Cause, Mask, Numbers, Outcomes
from promises.judge.findings import Findings, Rule
from promises.placement import placements
from promises.run_directory import Group, Settings
from promises.whereabouts import groups_by_segment


@dataclass
class Counts:
    """Of some phones of one group."""

    target_layer: int
    layers: Counter[int] = field(default_factory=Counter)
    misses_in_doubt: int = 0
    scheduled: int = 0

    def add(self, outcomes: Outcomes, members: Numbers, counted: Mask) -> None:
        self.scheduled += len(members)
        phones = members[counted[members]]
        layers = outcomes.layer[phones]
        in_doubt = (outcomes.cause[phones] == Cause.IN_DOUBT) & (layers < self.target_layer)
        self.misses_in_doubt += int(in_doubt.sum())
        self.layers.update(dict(enumerate(np.bincount(layers).tolist())))

    @property
    def present(self) -> int:
        return self.layers.total()

    @property
    def reached(self) -> int:
        return sum(count for layer, count in self.layers.items() if layer >= self.target_layer)

    def keeps(self, promise: float) -> bool:
        return not self.present or self.reached / self.present >= promise

    def surely_breaks(self, promise: float) -> bool:
        sure = self.present - self.misses_in_doubt
        return sure > 0 and self.reached / sure < promise


class GroupTally:
    def __init__(self, group: Group) -> None:
        self.group = group
        self.judged = Counts(group.target_layer)
        self.outside = Counts(group.target_layer)
        # The judged outcomes within the limits of promise 3, and the same in the simulation.
        self.promised = Counts(group.target_layer)
        self.simulated = Counts(group.target_layer)
        # The judged outcomes that were absent or missed in doubt, and what a replay must give.
        self.excused = 0
        self.replayed = Counts(group.target_layer)

    def needs_excuses(self, promise: float) -> bool:
        judged = self.judged
        return (
            judged.scheduled > 0
            and judged.target_layer > 0
            and judged.reached / judged.scheduled < promise
        )

    def replayed_share(self) -> float | None:
        judged = self.judged
        reported = judged.present - judged.misses_in_doubt + self.excused
        if not reported or not judged.target_layer:
            return None
        return (judged.reached + self.replayed.reached) / reported


class Tally:
    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._groups = [GroupTally(group) for group in settings.groups]
        self._placements = placements(settings.seed, slice(0, settings.phones))
        self._whereabouts = groups_by_segment(settings)
        self._causes = np.zeros(len(Cause), np.int64)
        self._unreported = 0

    def add(
        self, run: Outcomes, simulated: Outcomes, promised: Mask, has_plan: bool = True
    ) -> None:
        """Takes the segments in order. `promised` are the phones within promise 3's limits."""
        present = (run.rows > 0) & (run.absent == Absence.PRESENT)
        self._unreported += int((run.rows == 0).sum())
        self._causes += np.bincount(run.cause[present], minlength=len(Cause))
        where = next(self._whereabouts)
        for index, tally in enumerate(self._groups):
            members = np.flatnonzero(where == index)
            covered = self._placements[members] < tally.group.coverage
            judged = members[covered]
            tally.judged.add(run, judged, present)
            tally.outside.add(run, members[~covered], present)
            tally.promised.add(run, judged, present & promised)
            tally.simulated.add(simulated, judged, present & promised)
            in_doubt = (run.cause == Cause.IN_DOUBT) & (run.layer < tally.group.target_layer)
            excused = (run.rows > 0) & (~present | in_doubt) & (tally.group.target_layer > 0)
            tally.excused += int(excused[judged].sum())
            tally.replayed.add(simulated, judged, excused & has_plan)

    def check_share(self, findings: Findings) -> None:
        """Bad luck, which the simulation shares, is the planner's risk and no fault's doing.

        Even then, the faults may cost no more than the promise allows.
        """
        promise = self._settings.promise
        for tally in self._groups:
            run, simulated = tally.promised, tally.simulated
            findings.figures["outcomes held to the promised share"] += run.present
            excused = 0 if simulated.keeps(promise) else simulated.present - simulated.reached
            if run.present and (run.reached + excused) / run.present < promise:
                share = f"{run.reached} of {run.present}, simulated {simulated.reached}"
                findings.violate(Rule.SHARE, f"{tally.group.name} reached its target in {share}")

    def check_verdict(self, report: dict[str, Any], findings: Findings) -> None:
        figures: list[tuple[str, Any, Any]] = [
            ("unreported", report["unreported"], self._unreported)
        ]
        figures.append(("needs_excuses", report["needs_excuses"], self._needs_excuses()))
        stated_shares = [group["replayed_share"] for group in report["groups"]]
        figures.append(("replayed_share", stated_shares, self._replayed_shares()))
        for cause in Cause:
            name = cause.name.lower()
            figures.append((f"cause {name}", report["causes"].get(name, 0), self._causes[cause]))
        for tally, group in zip(self._groups, report["groups"], strict=True):
            name = tally.group.name
            figures += self._figures(name, group, tally.judged)
            if tally.group.coverage < 1:
                outside = group["outside_coverage"]
                figures += self._figures(f"{name} outside coverage", outside, tally.outside)
        for what, stated, counted in figures:
            if stated != counted:
                findings.violate(Rule.COUNTED_ONCE, f"{what}: stated {stated}, counted {counted}")

        findings.verdict = report["verdict"]
        if findings.verdict not in (right := self.right_verdicts()):
            findings.violate(Rule.VERDICT, f"{findings.verdict} in place of {' or '.join(right)}")

    def _needs_excuses(self) -> bool:
        return any(tally.needs_excuses(self._settings.promise) for tally in self._groups)

    def _replayed_shares(self) -> list[float | None]:
        is_needed = self._needs_excuses() and any(tally.excused for tally in self._groups)
        return [tally.replayed_share() if is_needed else None for tally in self._groups]

    def _figures(
        self, whose: str, stated: dict[str, Any], counts: Counts
    ) -> list[tuple[str, Any, Any]]:
        """What each is, as it was stated, and as it was counted."""
        counted = {
            "scheduled": counts.scheduled,
            "present": counts.present,
            "reached": counts.reached,
            "layer_counts": [counts.layers[n] for n in range(len(stated["layer_counts"]))],
        }
        return [(f"{key} of {whose}", stated[key], value) for key, value in counted.items()]

    def right_verdicts(self) -> list[str]:
        judged = [tally.judged for tally in self._groups if tally.judged.scheduled]
        right = []
        if any(counts.surely_breaks(self._settings.promise) for counts in judged):
            right.append("broken")
        elif not all(counts.keeps(self._settings.promise) for counts in judged):
            right.append("incomplete")
        if self._unreported or not all(counts.present for counts in judged):
            right.append("incomplete")
        shares = [share for share in self._replayed_shares() if share is not None]
        is_flattered = min(shares, default=1) < self._settings.promise
        return right or ["incomplete" if is_flattered else "kept"]
