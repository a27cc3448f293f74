"""Promise 2: each segment has one plan, committed before its first packet, and keeps its time."""

from collections import defaultdict

from promises.faults import HARMLESS, Fault, Kind, Span
from promises.history import Aired, Committed, Heard, History, Outage, Uncommitted
from promises.judge.findings import Findings, Rule
from promises.judge.timeline import Timeline, overlap, widened

# The longest that the store may be silent when it has lost a single member.
ELECTION_S = 4.0
# From the end of a fault until the member votes again, or the store is rebuilt.
STORE_RECOVERY_S = 15.0


def explain_outages(history: History, timeline: Timeline, findings: Findings) -> list[Span]:
    """Returns the store's outages that the loss of two members explains."""
    explained = []
    for outage in history.of(Outage):
        start, end = outage.at - timeline.start, outage.until - timeline.start
        causes = [f for f in timeline.faults_of("store") if _may_cause(f, start, end, timeline)]
        over = max((fault.end for fault in causes), default=0) + timeline.slack_s
        over += timeline.stalled_s((over, end))
        on_air = max(start, 0), end
        if len({fault.node for fault in causes}) >= 2 and end <= over + STORE_RECOVERY_S:
            explained.append((start, end))
            findings.figures["store outages"] += 1
        elif end - on_air[0] - timeline.stalled_s(on_air) > ELECTION_S:
            where = timeline.describe(timeline.segment_at(start))
            findings.violate(Rule.RECOVERY, f"the store was out for {end - start:.1f} s: {where}")
    return explained


def stalled_outages(history: History, timeline: Timeline) -> list[Span]:
    """Those with a stall in them. If one outlasts it by too much, `explain_outages` objects."""
    spans = ((o.at - timeline.start, o.until - timeline.start) for o in history.of(Outage))
    return [span for span in spans if timeline.stalled_s(span)]


def _may_cause(fault: Fault, start: float, end: float, timeline: Timeline) -> bool:
    over = fault.end + STORE_RECOVERY_S + timeline.slack_s
    return fault.kind not in HARMLESS and fault.start - timeline.slack_s < end and over > start


def check_plans(history: History, timeline: Timeline, findings: Findings) -> None:
    _check_one_plan(history, timeline, findings)
    _check_commit_first(history, timeline, findings)
    _check_lost_air(history, timeline, findings)


def _check_one_plan(history: History, timeline: Timeline, findings: Findings) -> None:
    witnesses: dict[int, dict[int, set[str]]] = defaultdict(lambda: defaultdict(set))
    sightings: list[Aired | Committed] = [*history.of(Aired), *history.of(Committed)]
    lapsed = _unconfirmed(history, timeline)
    for seen in sightings:
        if seen.digest not in lapsed:
            witnesses[seen.segment][seen.digest].add(seen.node)
    for segment, plans in sorted(witnesses.items()):
        if len(plans) > 1:
            sides = " against ".join(", ".join(sorted(nodes)) for nodes in plans.values())
            findings.violate(Rule.ONE_PLAN, f"{sides} in {timeline.describe(segment)}")
    for heard in history.of(Heard):
        findings.figures["slots tapped"] += heard.slots
        if heard.differing:
            where = timeline.describe(heard.segment)
            findings.violate(Rule.ONE_PLAN, f"{heard.node} aired other bytes in {where}")


def _unconfirmed(history: History, timeline: Timeline) -> set[int]:
    """Plans that etcd took while two ledgers could not, and that lapsed unaired in an outage."""
    first_seen = {seen.digest: seen.at for seen in reversed(history.of(Committed))}
    last_seen = {seen.digest: seen.at for seen in history.of(Committed)}
    faults = [fault for fault in timeline.faults_of("store") if fault.kind not in HARMLESS]

    def has_lapsed(digest: int) -> bool:
        at = first_seen[digest] - timeline.start
        struck = {f.node for f in faults if overlap(f.span, widened((at, at), timeline.slack_s))}
        later = (outage.at - last_seen[digest] for outage in history.of(Outage))
        return len(struck) >= 2 and any(0 <= wait + timeline.slack_s < ELECTION_S for wait in later)

    return set(filter(has_lapsed, first_seen.keys() - {a.digest for a in history.of(Aired)}))


def _check_commit_first(history: History, timeline: Timeline, findings: Findings) -> None:
    aired = {event.segment: event.at for event in reversed(history.of(Aired))}
    stored = {event.segment: event.at for event in reversed(history.of(Committed))}
    lacking = {event.segment: event for event in reversed(history.of(Uncommitted))}
    outages = history.of(Outage)
    for segment, at in sorted(aired.items()):
        seen = stored.get(segment, float("inf"))
        if segment in lacking:
            read = lacking[segment]
            what = "had forgotten the" if seen < read.at else "did not yet have the"
            complaint = f"{read.node} {what} aired plan"
        elif segment not in stored:
            complaint = "no member ever showed the aired plan"
        elif seen > at and _deep_in_outage(at, outages, timeline):
            complaint = "a plan was sent that the store was in no state to take"
        else:
            order = (
                "seen stored before they were sent"
                if seen <= at
                else "stored too near sending to tell"
            )
            findings.figures[f"plans {order}"] += 1
            continue
        findings.violate(Rule.COMMIT_FIRST, f"{complaint}: {timeline.describe(segment)}")


def _check_lost_air(history: History, timeline: Timeline, findings: Findings) -> None:
    """A tower that stood still through a segment must not make up for it."""
    pauses = [fault for fault in timeline.faults_of("tower") if fault.kind is Kind.PAUSE]
    for aired in history.of(Aired):
        span = timeline.passage(aired.segment)
        if any(p.node == aired.node and timeline.lasted(p, span) for p in pauses) or any(
            timeline.surely_covers(stall, span) for stall in timeline.stalls
        ):
            findings.violate(Rule.LOST_AIR, f"{aired.node}: {timeline.describe(aired.segment)}")


def _deep_in_outage(at: float, outages: list[Outage], timeline: Timeline) -> bool:
    planned_s = timeline.air_time(timeline.settings.plan_ahead + 2)
    return any(outage.at + planned_s < at < outage.until - ELECTION_S for outage in outages)
