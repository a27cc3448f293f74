"""What the logged faults excuse. Whatever they do not excuse must equal the simulation."""

import enum
import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Set
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from promises.faults import CUTS, DISK_LOSSES, HARMLESS, HELD_UP, KILLS, Fault, Kind, Span, index_of
from promises.judge.links import MENDING_S, TOWERS, Links
from promises.judge.lost_hosts import Loss, losses, surely_gone
from promises.judge.timeline import LEAD_S, MOST_DOUBT_S, Timeline, overlap, widened

# A host seals a batch 250 ms after the deadline, and then has to sync it.
SEALING_S = 0.5
# It sends a batch from memory once its disk has kept it waiting for half of this.
BYPASS_S = 1.0
# The segment in which a fault ends, and the next. The one after those must be right.
RESUME_SEGMENTS = 2
# For this much longer, a wrong outcome is put down to a slow resumption.
CONVALESCENCE_SEGMENTS = 8
# TCP doubles its wait after each loss, so a link stays silent after a cut for as long again as the
# cut lasted, and for its first wait.
FIRST_RETRY_S = 0.3
# The lead covers a cut of a host, or a cut or pause of the towers, that lasts no longer.
COVERED_S = 1.2
# Less time away than this excuses no slot.
SHORTEST_CUT_S = 1.5
# From the end of a segment's turn until a witness can tell that its batches were due.
WITNESS_S = 1.25
# A host looks at its clock this often, so a pause may seem to begin that much sooner.
WATCH_S = 0.1
# From a host's start, or the end of a cut, until it has a link.
JOINING_S = 0.5
# The rows of one partition may begin and end this far apart, besides the log's slack.
STAGGER_S = 0.2


class Excuse(enum.IntFlag):
    LOWER = enum.auto()  # A lower layer, with the cause missed, feed or off_air.
    DOWN = enum.auto()
    PAUSED = enum.auto()
    CUT_OFF = enum.auto()
    GONE = enum.auto()
    UNREPORTED = enum.auto()
    UNPROMISED = enum.auto()  # Past the limits of promise 3.
    IN_DOUBT = enum.auto()  # It may have been away, and other faults struck the witnesses.
    STOPPED_EARLY = enum.auto()  # A pause before its turn leaves the running cohort in doubt.
    # The rest excuse nothing.
    FROZEN = enum.auto()  # The phone cannot have verified any layer in time.
    AWAY = enum.auto()  # What the phone lost must not count against the promised share.
    UNFED = enum.auto()  # The phone must be absent, even if it went on to decode everything.
    DEAD = enum.auto()  # Its host was. Its miss is sure only if the segment may have been off air.
    PROVED_GONE = enum.auto()  # Its host was lost, and others can account for it.
    NOT_THE_FEED = enum.auto()  # Its host was starved, or no tower sent some of the slots.
    CONVALESCENT = enum.auto()  # A fault ended lately.


@dataclass(frozen=True)
class Grant:
    host: int
    receiver: int | None
    excuse: Excuse


ABSENT = Excuse.DOWN | Excuse.PAUSED | Excuse.CUT_OFF | Excuse.GONE
UNPROVEN = Excuse.UNPROMISED | Excuse.IN_DOUBT


def _mended(span: Span) -> float:
    """By then the links are back, and the feed has caught up at twice the air's speed."""
    return span[1] + (span[1] - span[0]) + FIRST_RETRY_S


def _is_covered(span: Span) -> bool:
    return span[1] - span[0] <= COVERED_S


def _keeping_reports_back(kill: Fault) -> frozenset[Kind]:
    """The faults of its node that can leave reports, made or owed, for this kill to take."""
    return HELD_UP | {Kind.FULL, Kind.STARVE} | (CUTS if kill.kind in DISK_LOSSES else set())


def _beyond_the_lead(spans: list[Span]) -> list[Span]:
    """One that begins before the last is mended finds less than the whole lead, so they are one."""
    joined: list[Span] = []
    mended = -math.inf
    for start, end in spans:
        joined.append((joined.pop()[0] if start < mended else start, end))
        mended = max(mended, min(_mended((start, end)), end + MENDING_S))
    return [span for span in joined if not _is_covered(span)]


class Allowances:
    def __init__(
        self,
        timeline: Timeline,
        links: Links,
        outages: list[Span],
        unplanned: frozenset[int] = frozenset(),
        sent_whole: Set[tuple[str, int]] = frozenset(),
        fed_hosts: Callable[[int], Set[int]] = lambda _: frozenset(),
        previewing_hosts: Callable[[int], Set[int]] = lambda _: frozenset(),
    ) -> None:
        """`outages` are those of the store that faults explain. `unplanned` never had a plan.

        `sent_whole` has each tower and segment of which the recorder heard every slot.
        `fed_hosts` gives those whose batch of a segment lacks no slot, and `previewing_hosts` those
        whose preview of it counts.
        """
        self._previewing_hosts = previewing_hosts
        self._fed_hosts = fed_hosts
        self._sent_whole = sent_whole
        self._timeline = timeline
        self._links = links
        self._outages = outages
        self._unplanned = unplanned
        self._grants: dict[int, list[Grant]] = defaultdict(list)
        first, second = (self._silences(tower) for tower in TOWERS)
        # The segments in which no tower need have been on air.
        self.off_air = first & second
        for fault in timeline.faults_of("host"):
            self._grant_for(fault)
        for host in range(timeline.settings.hosts):
            for span in _beyond_the_lead(links.unfed[host]):
                self._grant_unfed(host, span)
                self._grant_cut_off(host, span)
        for loss in losses(timeline, links):
            self._grant_loss(loss)

    def excuses(self, segment: int) -> NDArray[np.uint16]:
        """Each phone's Excuse."""
        settings = self._timeline.settings
        everyone = Excuse.LOWER | Excuse.UNPROMISED if segment in self.off_air else 0
        if self._outlasts_a_slot(self._links.towers_silent, segment):
            everyone |= Excuse.NOT_THE_FEED
        excuses = np.full(settings.phones, everyone, np.uint16)
        for grant in self._grants.get(segment, []):
            excuses[settings.phones_of(grant.host, grant.receiver)] |= np.uint16(grant.excuse)
        if self._surely_never_aired(segment):
            excuses &= ~np.uint16(ABSENT)
        return excuses

    def excuses_of_guests(self, segment: int) -> dict[int, Excuse]:
        """By stand-in, from the faults that struck it or a receiver of its guests."""
        excuses: dict[int, Excuse] = defaultdict(lambda: Excuse(0))
        for grant in self._grants.get(segment, []):
            if grant.receiver is None:
                excuses[grant.host] |= grant.excuse
            elif grant.receiver >= self._timeline.settings.receivers_per_host:
                excuses[grant.host] |= grant.excuse & ~Excuse.FROZEN  # Another may have played.
        return excuses

    def _outlasts_a_slot(self, spans: list[Span], segment: int, until: float = -math.inf) -> bool:
        """From when some slot of it was due to be sent, past its air time and `until`."""
        timeline, settings = self._timeline, self._timeline.settings
        first_due, last_due = timeline.passage(segment)[0], timeline.last_passage(segment)[0]
        for span in spans:
            due = max(first_due, span[0] + 2 * timeline.slack_s)
            on_air = due + timeline.ahead_s + (settings.spread_s if due > first_due else 0)
            if due < last_due and timeline.surely_covers(span, (due, max(on_air, until))):
                return True
        return False

    def _surely_never_aired(self, segment: int) -> bool:
        """Some slot of it. One that a tower sent into a cut can be fetched until the block ends."""
        links, block_end = self._links, self._timeline.block_end(segment)
        return (
            segment in self._unplanned
            or self._outlasts_a_slot(links.towers_stopped, segment)
            or self._outlasts_a_slot(links.towers_silent, segment, block_end)
        )

    def _first_unsent(self, start: float) -> int:
        """The first segment that had not wholly come when the feed stopped."""
        timeline = self._timeline
        in_hand_s = COVERED_S + timeline.settings.head_start_s
        return timeline.segment_at(start + in_hand_s - timeline.slack_s)

    def _first_unsealed(self, fault: Fault, start: float) -> int:
        timeline = self._timeline
        sealing_s = 0 if fault.spares_the_node else SEALING_S
        open_s = timeline.settings.deadline_s + sealing_s + timeline.slack_s
        return timeline.segment_at(start - open_s)

    def _first_in_turn(self, kill: Fault, start: float) -> int:
        """A segment whose turn was over is sealed or owed, whatever its deadline."""
        timeline, settings = self._timeline, self._timeline.settings
        turn_s = min(settings.deadline_s, settings.segment_s + settings.spread_s)
        sealing_s = 0 if kill.spares_the_node else SEALING_S
        if self._hindered_since(kill, HELD_UP) < kill.start:
            sealing_s += BYPASS_S / 2
        return timeline.segment_at(start - turn_s - sealing_s - timeline.slack_s)

    def _resumed(self, seconds: float) -> int:
        """The first segment that must be right after a fault that ended then."""
        return self._timeline.segment_at(seconds + self._timeline.slack_s) + RESUME_SEGMENTS

    def _rejoined(self, seconds: float) -> int:
        """The same for a host, which may find nobody to learn the run from while all is off air."""
        beyond = self._resumed(seconds)
        while not self.off_air.isdisjoint(range(beyond - RESUME_SEGMENTS, beyond)):
            beyond += 1
        return beyond

    def _silences(self, tower: str) -> set[int]:
        timeline = self._timeline
        silent: set[int] = set()
        planless = self._outages + self._slow_commits()
        for fault in timeline.faults:
            if fault.node != tower or fault.kind in HARMLESS:
                continue
            if fault.kind in CUTS | {Kind.PAUSE} and _is_covered(fault.span):
                continue
            if fault.kind in CUTS and fault.cuts_from("store"):
                planless.append((fault.start, fault.end))
            if fault.kind not in CUTS or fault.cuts_from("host"):
                # It cannot make up for the plans that it missed until the store is back.
                end = max([fault.end, *(b for a, b in self._outages if a - 1 < fault.end < b)])
                struck = range(self._first_unsent(fault.start), self._resumed(end))
                # A tower's disk does not lie between it and the hosts.
                of_disk = fault.kind in HELD_UP | {Kind.FULL}
                silent.update(
                    s for s in struck if not of_disk or (tower, s) not in self._sent_whole
                )
        # The newest plan may still have been in the making.
        planned_s = timeline.air_time(timeline.settings.plan_ahead - 1)
        for start, end in planless:
            if end - start > planned_s:
                silent.update(range(timeline.segment_at(start + planned_s), self._resumed(end)))
        return silent

    def _slow_commits(self) -> list[Span]:
        """While two ledgers are slow to sync. The recorder's reads need no sync, and go on."""
        held_up = (f for f in self._timeline.faults_of("store") if f.kind in HELD_UP)
        pairs = itertools.combinations(held_up, 2)
        return [(max(a.start, b.start), min(a.end, b.end)) for a, b in pairs if a.node != b.node]

    def _grant_for(self, fault: Fault) -> None:
        """For a fault on a host. What a cut does to the feed is judged by the links."""
        first, beyond = self._first_unsealed(fault, fault.start), self._resumed(fault.end)
        if fault.kind in KILLS:
            self._grant_kill(fault)
        elif fault.kind is Kind.PAUSE:
            self._grant_lower(fault, range(first, beyond))
            for segment in range(first, beyond):
                self._grant(fault, range(segment, segment + 1), self._of_pause(fault, segment))
            self._grant(fault, self._opened_early_in(fault), Excuse.STOPPED_EARLY)
        elif fault.kind is Kind.STARVE:
            self._grant_lower(fault, range(first, beyond))
            self._grant(fault, range(first, beyond), Excuse.UNPROMISED | Excuse.NOT_THE_FEED)
        elif fault.kind in CUTS and all(map(fault.cuts_from, TOWERS)):
            if not _is_covered(fault.span):
                self._grant_lower(fault, range(self._first_unsent(fault.start), beyond))
        if math.isinf(fault.end) and fault.kind not in HARMLESS and fault.cuts_from("collector"):
            self._grant(fault, range(first, beyond), Excuse.UNREPORTED)

    def _grant_kill(self, kill: Fault) -> None:
        """The reports that it takes with it are lost, and the host was not down in those."""
        beyond = self._resumed(kill.end) if kill.spares_the_node else self._rejoined(kill.end)
        # A pause that ends in the kill leaves nothing by which to tell the two apart.
        stopped = self._hindered_since(kill, {Kind.PAUSE})
        first = self._first_unsealed(kill, stopped)
        self._grant_lower(kill, range(first, beyond))
        self._grant(
            kill, range(self._first_in_turn(kill, stopped), self._up_again(kill)), Excuse.DOWN
        )
        unseen_until = self._may_have_run_unseen_until(kill)
        for segment in range(first, beyond):
            if not self._surely_on_offer(kill, segment):
                due = self._timeline.segment_at(self._timeline.turn(segment)[1] + WITNESS_S)
                unproven = self._unproven(index_of(kill.node), segment, due)
                self._grant(kill, range(segment, segment + 1), unproven)
            if not kill.spares_the_node and self._may_have_been_unfed(kill, stopped, segment):
                self._grant(kill, range(segment, segment + 1), UNPROVEN)
            if not kill.spares_the_node and self._timeline.air_time(segment) < unseen_until:
                self._grant(kill, range(segment, segment + 1), UNPROVEN)
            throughout = self._first_chance(kill, segment), self._timeline.deadline(segment)
            if not kill.spares_the_node and self._timeline.lasted(kill, throughout):
                self._grant(kill, range(segment, segment + 1), Excuse.DEAD)
        # A process that never finds the feed never learns the run, and has nothing to report.
        unfed = self._links.unfed[index_of(kill.node)]
        if not kill.spares_the_node and any(a < kill.end and math.isinf(b) for a, b in unfed):
            self._grant(kill, range(first, self._timeline.settings.segments), Excuse.UNREPORTED)
        lost_disk = kill.kind in DISK_LOSSES
        since = self._hindered_since(kill, _keeping_reports_back(kill))
        if lost_disk or since < kill.start:
            if not lost_disk and self._links.surely_reported(kill.node, (since, kill.start)):
                since = max(since, kill.start - BYPASS_S)
            first = min(first, self._first_unsealed(kill, since))
            self._grant(kill, range(first, beyond), Excuse.UNREPORTED)

    def _first_chance(self, kill: Fault, segment: int) -> float:
        """A host that is dead from then on leaves no outcome. A head start can bring a preview."""
        settings, air_time = self._timeline.settings, self._timeline.air_time(segment)
        has_previewed = index_of(kill.node) in self._previewing_hosts(segment)
        return min(air_time, settings.opening_s(segment)) if has_previewed else air_time

    def _grant_loss(self, loss: Loss) -> None:
        """Without notice, a host is gone only from blocks that left wholly after it did."""
        timeline, (start, end) = self._timeline, loss.span
        as_a_wipe = Fault(loss.node, Kind.WIPE, start, end)
        beyond = self._rejoined(end)
        away = range(max(0, self._first_in_turn(as_a_wipe, start)), self._up_again(as_a_wipe))
        while away and not loss.has_notice and timeline.passage(away[0])[0] < start - STAGGER_S:
            away = away[1:]
        can_be_proved = away and timeline.air_time(away[0] + 1) < end + JOINING_S + BYPASS_S
        if not (can_be_proved or loss.has_notice or end > timeline.deadline(away.stop)):
            return
        sure = surely_gone(loss, away, timeline, self._links) - self.off_air
        since = self._hindered_since(as_a_wipe, _keeping_reports_back(as_a_wipe))
        for segment in range(max(0, self._first_unsealed(as_a_wipe, since)), beyond):
            # Its own batch is there and lacks no slot, so its loss explains nothing.
            if segment not in sure and loss.host in self._fed_hosts(segment):
                continue
            excuse = Excuse.AWAY | Excuse.PROVED_GONE if segment in sure else UNPROVEN
            known = loss.has_notice or any(map(self._fed_hosts, range(away.start, segment)))
            witnessed = self._fed_hosts(segment) or (known and self._were_all_away(segment))
            if segment in away and witnessed:
                excuse |= Excuse.GONE
            self._grant(as_a_wipe, range(segment, segment + 1), Excuse.LOWER | excuse)

    def _were_all_away(self, segment: int) -> bool:
        """Whether each host had a fault of its own that can keep it from reporting the block."""
        timeline = self._timeline
        span = timeline.passage(segment)[0], timeline.deadline(segment) + SEALING_S
        stops = (f for f in timeline.faults_of("host") if f.kind in KILLS | {Kind.PAUSE})
        stopped = {
            index_of(f.node) for f in stops if not f.spares_the_node and overlap(f.span, span)
        }
        return all(
            host in stopped or any(overlap(cut, span) for cut in self._links.alone[host])
            for host in range(timeline.settings.hosts)
        )

    def _may_have_been_unfed(self, kill: Fault, stopped: float, segment: int) -> bool:
        """Whether the feed may have lost the block anyway, just before the kill or after it."""
        timeline = self._timeline
        last_seen = stopped + timeline.settings.segment_s + BYPASS_S + timeline.slack_s
        if last_seen < timeline.air_time(segment) and timeline.block_end(segment) < kill.end:
            return False
        if not self.off_air.isdisjoint(range(self._first_unsealed(kill, stopped), segment)):
            return True
        own = (f for f in timeline.faults if f.node == kill.node and not f.spares_the_node)
        held_up = [
            f.span for f in own if f.kind in (Kind.PAUSE, Kind.STARVE) and f.end < kill.start
        ]
        passage = timeline.passage(segment)
        # Only a disk that keeps its writes says which blocks the host had.
        due = timeline.last_passage(segment)[0] if kill.kind is Kind.KILL else passage[1]
        return any(
            end - start > LEAD_S / 2 - JOINING_S
            and start < due + JOINING_S
            and overlap((start, end + MENDING_S), passage)
            and overlap((start, end + MENDING_S), (stopped, kill.end + LEAD_S))
            for start, end in self._links.unfed[index_of(kill.node)] + held_up
        )

    def _may_have_run_unseen_until(self, kill: Fault) -> float:
        """If its batches were reaching no collector, and a parent died that knew of them."""
        timeline, until = self._timeline, -math.inf
        for other in timeline.faults_of("tower") + timeline.faults_of("host"):
            if other.node == kill.node or other.kind not in KILLS or other.spares_the_node:
                continue
            # From then on it may have failed to record how the trouble ended.
            stopped = self._hindered_since(other, _keeping_reports_back(other) | {Kind.PAUSE})
            is_near = stopped < kill.start + MENDING_S + BYPASS_S
            if is_near and self._links.may_have_warned(kill, other, stopped):
                until = max(until, other.start + LEAD_S + timeline.slack_s)
        return until

    def _up_again(self, kill: Fault) -> int:
        """A host that cannot find the feed is no longer down soon after it starts."""
        resumed = self._resumed(kill.end)
        if kill.spares_the_node or self._surely_on_offer(kill, resumed - 1):
            return resumed
        settings = self._timeline.settings
        grace = max(LEAD_S / 2, SHORTEST_CUT_S - settings.segment_s - settings.spread_s)
        due = kill.end + JOINING_S + grace + self._timeline.slack_s
        return max(resumed, self._timeline.segment_at(due) + 1)

    def _hindered_since(self, kill: Fault, kinds: Set[Kind]) -> float:
        """Since when faults of these kinds can have kept the host's batches from being saved."""
        if kill.spares_the_node:
            return kill.start
        hindrances = [
            other
            for other in self._timeline.faults
            if (other.node == kill.node and other.kind in kinds)
            or (other.role == "collector" and Kind.CUT in kinds and other.kind not in HARMLESS)
        ]
        recent = (f for f in hindrances if f.end + 1 > kill.start)
        # Starved receivers do not hold up the host, which owes only what it has yet to seal.
        return min(
            [kill.start]
            + [
                max(f.start, kill.start - SEALING_S)
                if f.kind is Kind.STARVE and f.spares_the_node
                else f.start
                for f in recent
            ]
        )

    def _opened_early_in(self, pause: Fault) -> range:
        """The segments whose extra head start was running when it began."""
        timeline, settings = self._timeline, self._timeline.settings
        if not settings.extra_head_start_s or pause.part == "host":
            return range(0)
        since_first = pause.start - settings.opening_s(0)
        first = timeline.segment_at(since_first - settings.extra_head_start_s - timeline.slack_s)
        return range(first + 1, timeline.segment_at(since_first + timeline.slack_s) + 1)

    def _of_pause(self, pause: Fault, segment: int) -> Excuse:
        timeline, excuse = self._timeline, Excuse(0)
        seeming = widened((pause.start - WATCH_S, pause.end + MOST_DOUBT_S), timeline.slack_s)
        begins, ends = timeline.turn(segment)
        if seeming[1] - seeming[0] >= SHORTEST_CUT_S + MOST_DOUBT_S:
            begins = ends - timeline.settings.segment_s
        if not pause.spares_the_node and not _is_covered(pause.span):
            excuse |= Excuse.PAUSED if seeming[0] <= ends else Excuse(0)
        elif overlap(seeming, (begins, ends)):
            # It cost no slot, so it excuses none.
            unfed = self._surely_unfed(index_of(pause.node), segment)
            excuse |= Excuse(0) if unfed else Excuse.PAUSED
        throughout = timeline.lasted(
            pause, (timeline.air_time(segment), timeline.deadline(segment))
        )
        opened = timeline.settings.opening_s(segment), timeline.deadline(segment)
        if throughout and timeline.lasted(pause, opened) and pause.part != "host":
            excuse |= Excuse.FROZEN
        if not self._surely_on_offer(pause, segment):
            return excuse | UNPROVEN
        return excuse | Excuse.AWAY if throughout else excuse

    def _surely_on_offer(self, fault: Fault, segment: int) -> bool:
        """Whether the host had all the slots but for this fault, and the verdict can know it."""
        links, passage = self._links, self._timeline.passage(segment)
        dry = links.unfed[index_of(fault.node)] + links.feed_failed
        if segment in self.off_air or any(overlap(widened(s, MENDING_S), passage) for s in dry):
            return False
        if fault.spares_the_node:
            return True
        if fault.kind is Kind.PAUSE:
            return links.surely_vouched(passage) or links.surely_witnessed(passage)
        # A dead host's gap always needs a collector.
        return links.surely_vouched(passage) or links.surely_spoken_for(fault.node, passage)

    def _unproven(self, host: int, segment: int, last: int) -> Excuse:
        """Whatever befell the towers, a host that was fed until `last` leaves no room for doubt.

        It cannot show that slots which only came late were prompt elsewhere, nor that the
        collectors would have answered during a brief cut.
        """
        timeline = self._timeline
        segments = range(segment, min(last + 1, timeline.settings.segments))
        span = timeline.passage(segment)[0], timeline.deadline(last)
        near = (cut for cut in self._links.unheard[host] if overlap(cut, span))
        if any(end - start < LEAD_S + 2 * timeline.slack_s for start, end in near):
            return UNPROVEN
        if self._may_be_partly_away(host, segment):
            return UNPROVEN
        witnessed = host not in self._fed_hosts(segment) and any(
            all(other in self._fed_hosts(each) for each in segments)
            and self._links.surely_speaks(f"host-{other + 1}", f"host-{host + 1}", span)
            for other in self._fed_hosts(segment)
        )
        return Excuse.UNPROMISED if witnessed else UNPROVEN

    def _may_be_partly_away(self, host: int, segment: int) -> bool:
        """Whether another fault may share with the host's cut in the loss of this segment."""
        links, passage = self._links, self._timeline.passage(segment)
        cuts = [cut for cut in links.unheard[host] if overlap(cut, passage)]
        own = (f for f in self._timeline.faults_of("host") if index_of(f.node) == host)
        starved = (f.span for f in own if f.kind is Kind.STARVE and not f.spares_the_node)
        near = (span for span in starved if overlap(widened(span, MENDING_S), passage))
        if any(overlap(span, cut) for span in near for cut in cuts):
            return True
        # The feed was dry before the cut began, or after it while the cut alone explains the loss.
        dry = links.unfed[host] + links.towers_silent
        beside = [(passage[0], start - STAGGER_S) for start, _ in cuts]
        beside += [(end + STAGGER_S, passage[1]) for _, end in cuts if segment < self._resumed(end)]
        if any(a < b and overlap(span, (a, b)) for span in dry for a, b in beside):
            return True
        # A rack's only witnesses had the slots late.
        in_rack = any(not any(overlap(cut, span) for span in links.alone[host]) for cut in cuts)
        return in_rack and any(overlap(span, passage) for span in links.towers_silent)

    def _surely_unfed(self, host: int, segment: int) -> bool:
        last = self._timeline.last_passage(segment)
        return any(self._timeline.surely_covers(s, last) for s in self._links.unreachable[host])

    def _grant_unfed(self, host: int, span: Span) -> None:
        first, beyond = self._first_unsent(span[0]), self._rejoined(span[1])
        for segment in range(first, beyond + CONVALESCENCE_SEGMENTS):
            excuse = Excuse.CONVALESCENT
            if segment < beyond:
                excuse = Excuse.LOWER | self._certainty_of(host, span, segment)
            self._grants[segment].append(Grant(host, None, excuse))

    def _certainty_of(self, host: int, unfed: Span, segment: int) -> Excuse:
        """What a phone loses to a failed feed, or in doubt, is past the limits of promise 3."""
        cut = self._plain_cut(host, unfed, segment)
        if cut is None:
            passage = widened(self._timeline.passage(segment), JOINING_S)
            cuts = self._links.unheard[host]
            unheard = any(overlap(span, passage) for span in cuts)
            # A cut that struck a working feed may have healed link by link.
            ends = [
                end
                for start, end in _beyond_the_lead(cuts)
                if start < unfed[0] + LEAD_S + STAGGER_S
            ]
            if any(unfed[0] < end < min(unfed[1], passage[1]) - STAGGER_S for end in ends):
                return UNPROVEN
            return self._unproven(host, segment, segment) if unheard else Excuse.UNPROMISED
        if cut[1] - cut[0] < LEAD_S + 2 * self._timeline.slack_s:
            return Excuse(0)
        # Absence may not depend on the decode, so it holds wherever the block's last slot cannot
        # have come.
        return Excuse.AWAY | Excuse.UNFED if self._surely_unfed(host, segment) else Excuse.AWAY

    def _plain_cut(self, host: int, unfed: Span, segment: int) -> Span | None:
        """The host's isolation, if nothing else kept the segment from it, and all can see that."""
        timeline, links = self._timeline, self._links
        passage = timeline.passage(segment)
        own = (f for f in timeline.faults if f.node == f"host-{host + 1}" and not f.spares_the_node)
        stops = KILLS | {Kind.PAUSE, Kind.STARVE}
        if (
            segment in self.off_air
            or any(f.kind in stops and overlap(widened(f.span, MENDING_S), unfed) for f in own)
            or any(overlap(widened(span, MENDING_S), passage) for span in self._feed_failures())
            or not links.surely_vouched(passage)
        ):
            return None
        since, until = max(unfed[0], passage[0]), min(unfed[1], passage[1])
        for cut in (links.isolated if links.surely_witnessed(passage) else links.alone)[host]:
            start, end = widened(cut, STAGGER_S + timeline.slack_s)
            if start <= since and until <= end:
                return cut
        return None

    def _feed_failures(self) -> list[Span]:
        stagger_s = STAGGER_S + self._timeline.slack_s
        return [(start, end) for start, end in self._links.feed_failed if end - start > stagger_s]

    def _grant_cut_off(self, host: int, unfed: Span) -> None:
        """Where the host was cut off while slots that it lacks were on their way."""
        timeline, links = self._timeline, self._links
        mended = min(
            timeline.segment_at(_mended(unfed) + timeline.slack_s), self._resumed(unfed[1])
        )
        isolations = _beyond_the_lead(links.isolated[host])
        cuts = [cut for cut in links.passed_by[host] if any(overlap(cut, i) for i in isolations)]
        cuts += _beyond_the_lead(links.alone[host])
        for segment in range(self._first_unsent(unfed[0]), mended):
            passage = widened(timeline.passage(segment), timeline.slack_s)
            if any(overlap(cut, passage) for cut in cuts):
                self._grants[segment].append(Grant(host, None, Excuse.CUT_OFF))

    def _grant_lower(self, fault: Fault, segments: range) -> None:
        self._grant(fault, segments, Excuse.LOWER)
        after = range(segments.stop, segments.stop + CONVALESCENCE_SEGMENTS)
        self._grant(fault, after, Excuse.CONVALESCENT)

    def _grant(self, fault: Fault, segments: range, excuse: Excuse) -> None:
        # Once others have played its phones, what a host has not reported is a miss in doubt.
        if excuse & Excuse.UNREPORTED and self._timeline.settings.stand_ins:
            excuse |= UNPROVEN
        for segment in segments:
            self._grants[segment].append(Grant(index_of(fault.node), fault.receiver, excuse))
