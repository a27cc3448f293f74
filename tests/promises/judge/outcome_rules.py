"""Holds every outcome against the simulation, the faults and the stored batches."""

from collections.abc import Sequence, Set
from dataclasses import replace

import numpy as np

from promises.judge.allowances import ABSENT, COVERED_S, Excuse
from promises.judge.export import Absence, Cause, Mask, Outcomes
from promises.judge.findings import Findings, Rule
from promises.judge.precedence import Contest
from promises.judge.report_rules import Reports
from promises.judge.stalls import Leave
from promises.judge.timeline import LARGEST_COHORT, Timeline
from promises.run_directory import Batch

ONLY_STALLED = "outcomes that only a stall can have changed"
OVERDUE = "blocks that came late to an untouched host"
WITHHELD = "blocks that an untouched host held back"
PREVIEWED = "previews that were stored"
OVERRULED = "timely guests that gave way to a late try at home"
# A guest is held to these by what befell its stand-in.
OF_THE_PLAYER = Excuse.LOWER | Excuse.FROZEN | Excuse.DEAD | Excuse.UNFED
EVIDENCE = {
    Absence.DOWN: Excuse.DOWN,
    Absence.PAUSED: Excuse.PAUSED,
    Absence.CUT_OFF: Excuse.CUT_OFF,
    Absence.GONE: Excuse.GONE,
}


class SegmentCheck:
    def __init__(
        self,
        segment: int,
        run: Outcomes,
        simulated: Outcomes,
        timeline: Timeline,
        leave: Leave,
        findings: Findings,
    ) -> None:
        self._segment = segment
        self._run = run
        self._simulated = simulated
        self._timeline = timeline
        self._findings = findings
        self._leave = leave
        self._reported = run.rows > 0
        self._homes = timeline.settings.hosts_of(np.arange(len(run.rows)))
        self._players = self._homes if run.host is None else run.host
        self._is_guest: Mask = self._reported & (self._players != self._homes)
        self._excuses = leave.excuses.copy()
        players = range(self._players.max() + 1)
        granted = np.array([leave.of_guests.get(p, 0) & OF_THE_PLAYER for p in players], np.uint16)
        self._excuses[self._is_guest] &= np.uint16(Excuse.UNPROMISED)
        self._excuses[self._is_guest] |= granted[self._players[self._is_guest]]
        self._present = self._reported & (run.absent == Absence.PRESENT)
        self.unchanged: Mask = (
            self._present & (run.layer == simulated.layer) & (run.cause == simulated.cause)
        )
        self.promised: Mask = ~self._has(Excuse.UNPROMISED)
        self.changed_in_a_stall: Mask = leave.stalled & self._reported & ~self.unchanged
        self._touched: Mask = leave.excuses != 0
        # The lead covers brief stalls, so they alone take no slot away.
        if not leave.may_be_off_air and timeline.stalled_s((-np.inf, np.inf)) <= COVERED_S:
            lacked = np.isin(run.cause, (Cause.FEED, Cause.OFF_AIR))
            self.changed_in_a_stall &= ~(leave.only_stalled & lacked)
            self._touched = leave.struck | leave.stalled

    def check_outcomes(self) -> None:
        run, simulated = self._run, self._simulated
        self._forbid(Rule.EVIDENCE, simulated.rows != 1)
        self._forbid(Rule.COUNTED_ONCE, run.rows > 1)
        self._forbid(Rule.DEADLINE, self._has(Excuse.FROZEN) & (run.layer > 0))
        figures = self._findings.figures
        figures["outcomes scheduled"] += len(run.rows)
        figures["outcomes equal to the simulation"] += int(self.unchanged.sum())
        self._check_plain_absences()
        if not self.unchanged.all():
            self._check_absences()
            self._check_changes()

    def check_batches(
        self, batches: list[Batch], acknowledged: Reports, previews: Sequence[Batch] = ()
    ) -> None:
        stored = {(batch.host, batch.incarnation) for batch in batches}
        for host, _ in set(acknowledged.writers_of(self._segment)) - stored:
            self._complain(Rule.DURABLE, f"the run lacks an acknowledged batch of host-{host + 1}")
        if previews:
            self._findings.figures[PREVIEWED] += len(previews)
        batches = [*batches, *previews]
        if len({digest for batch in batches for digest in batch.plans_heard}) > 1:
            self._complain(Rule.ONE_PLAN, "the hosts heard two plans")

        # A batch does not say whether its claim of a cut was granted, but a guest shows it.
        excused = self._is_guest & (self._leave.excuses & np.uint16(ABSENT) != 0)
        contest = Contest(self._timeline.settings, list(map(self._as_believed, batches)), excused)
        altered = ~self._reported | (self._run.layer != contest.layers)
        self._forbid(Rule.DURABLE, contest.is_entered & altered & ~contest.overruled)
        self._forbid(Rule.DEADLINE, contest.overruled & (altered | self._is_guest))
        self._forbid(Rule.COUNTED_ONCE, ~contest.is_entered & (self._run.layer > 0))
        self._forbid(Rule.COUNTED_ONCE, self._reported & (self._players != contest.players))
        if contest.overruled.any():
            self._findings.figures[OVERRULED] += int(contest.overruled.sum())

    def _as_believed(self, batch: Batch) -> Batch:
        """No guest counts if its stand-in is ruled cut off, or never has its clock confirmed."""
        may_be_absent = self._leave.of_guests.get(batch.host, 0) & ABSENT
        is_suspect = may_be_absent and (batch.unconfirmed or batch.claims_a_zone)
        if is_suspect and not (self._is_guest & (self._players == batch.host)).any():
            return replace(batch, guests=())
        return batch

    def check_supply(self, batches: list[Batch], withheld: Set[tuple[int, int]]) -> None:
        """A small crowd would not feel a late block. `withheld` has segments and their hosts."""
        settings = self._timeline.settings
        # The block is then needed just as its lead runs out, and the head start is no more lead.
        has_no_slack = settings.spread_s == 0 and settings.head_start_s > 0
        is_needed_at_opening = settings.deadline_s <= settings.segment_s
        for batch in batches:
            seats = settings.phones_of(batch.host)
            if not (batch.lacked_slots or batch.overdue):
                held_back = is_needed_at_opening and (self._segment, batch.host) in withheld
                if held_back and not self._has(Excuse.LOWER)[seats].all():
                    self._findings.figures[WITHHELD] += 1
            elif self._touched[seats].all():
                continue
            elif batch.lacked_slots or has_no_slack:
                self._complain(Rule.ISOLATION, f"untouched host-{batch.host + 1} lacked slots")
            else:
                self._findings.figures[OVERDUE] += 1

    def _check_absences(self) -> None:
        for absence, excuse in EVIDENCE.items():
            claimed = self._run.absent == absence
            self._count(f"outcomes absent: {absence.name.lower()}", claimed)
            self._forbid_unless(excuse, Rule.ABSENCE, claimed)
        self._check_cut_off_together()
        self._count("outcomes unreported", ~self._reported)
        self._forbid_unless(Excuse.UNREPORTED, Rule.DURABLE, ~self._reported)
        self._forbid(Rule.OWN_FAULT, self._has(Excuse.PROVED_GONE) & ~self._reported)

    def _check_cut_off_together(self) -> None:
        """The evidence is the host's, so it holds for all its phones, however they decoded."""
        cut_off = np.isin(self._players, self._homes[self._run.absent == Absence.CUT_OFF])
        self._forbid(Rule.ABSENCE, cut_off & self._present & (self._run.cause != Cause.FAILED))

    def _check_changes(self) -> None:
        run, simulated = self._run, self._simulated
        changed = self._present & ~self.unchanged
        for cause in Cause:
            self._count(f"outcomes changed: {cause.name.lower()}", changed & (run.cause == cause))
        # Going without a corrupt packet can take a phone higher.
        spared = self._has(Excuse.LOWER) & (simulated.cause == Cause.FAILED)
        self._forbid(Rule.TRUE_LAYERS, (run.layer > simulated.layer) & ~spared)
        # And one that it takes in place of a slot that a stall cost can be corrupt.
        may_lack_slots = self._leave.stalled & self._leave.may_be_off_air
        unlucky = may_lack_slots & (run.cause == Cause.FAILED) & self._timeline.settings.corrupts
        self._forbid(Rule.CAUSE, changed & (run.cause < Cause.MISSED) & ~spared & ~unlucky)
        blames_the_feed = changed & (run.cause == Cause.FEED)
        self._forbid(Rule.CAUSE, blames_the_feed & self._has(Excuse.NOT_THE_FEED))
        unproven = (run.cause == Cause.IN_DOUBT) & ~self._has(Excuse.IN_DOUBT)
        stopped = self._single_cohorts(unproven & self._has(Excuse.STOPPED_EARLY))
        self._forbid_unless(Excuse.LOWER, Rule.ISOLATION, changed & ~stopped)
        self._forbid(Rule.CAUSE, unproven & ~stopped)

    def _single_cohorts(self, phones: Mask) -> Mask:
        """Leaves out those of any receiver that has more than a cohort among them."""
        settings, kept = self._timeline.settings, phones.copy()
        for host in np.unique(settings.hosts_of(np.flatnonzero(phones))):
            for receiver in range(settings.receivers_per_host):
                own = settings.phones_of(host, receiver)
                kept[own] &= phones[own].sum() <= LARGEST_COHORT
        return kept

    def _check_plain_absences(self) -> None:
        away = self._has(Excuse.UNFED) | self._has(Excuse.AWAY) & ~self.unchanged
        sure = self._present & (self._run.cause != Cause.IN_DOUBT)
        dead = self._has(Excuse.DEAD) & sure & (not self._leave.may_be_off_air)
        self._forbid(Rule.OWN_FAULT, self._present & away | dead)

    def _has(self, excuse: Excuse) -> Mask:
        has: Mask = self._excuses & np.uint16(excuse) != 0
        return has

    def _count(self, figure: str, phones: Mask) -> None:
        """What a stall alone did must not pass for a fault's bite."""
        stalled = phones & self.changed_in_a_stall
        only_stalled = stalled & self._leave.only_stalled
        for counts, name, counted in (
            (self._findings.figures, figure, phones & ~only_stalled),
            (self._findings.stalled, figure, stalled & ~only_stalled),
            (self._findings.figures, ONLY_STALLED, only_stalled),
        ):
            if counted.any():
                counts[name] += int(counted.sum())

    def _forbid_unless(self, excuse: Excuse, rule: Rule, phones: Mask) -> None:
        unexcused = phones & ~self._has(excuse)
        slow = self._has(Excuse.CONVALESCENT) & ~self._has(Excuse.LOWER)
        self._forbid(Rule.RESUME, unexcused & slow)
        self._forbid(rule, unexcused & ~slow)

    def _forbid(self, rule: Rule, mask: Mask) -> None:
        phones = np.flatnonzero(mask)
        if not phones.size:
            return
        phone = int(phones[0])
        hosts = np.unique(self._timeline.settings.hosts_of(phones))[:12] + 1
        self._complain(
            rule,
            f"{phones.size} phones of hosts {hosts}, such as phone {phone} "
            f"({self._run.describe(phone)}; simulated {self._simulated.describe(phone)})",
            phones.size,
        )

    def _complain(self, rule: Rule, what: str, count: int = 1) -> None:
        self._findings.violate(rule, f"{what} in {self._timeline.describe(self._segment)}", count)
