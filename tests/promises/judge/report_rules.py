"""Promise 4: what a collector acknowledged is never lost."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable

from promises.faults import DISK_LOSSES, index_of
from promises.history import FIRST_TOWER_WRITER, Acknowledged, Held, History, as_bits
from promises.judge.findings import Findings, Rule
from promises.judge.timeline import Timeline

COLLECTORS = 3
# The time that a collector may take to fill an empty disk again.
RECOPY_S = 5.0

# A host and one of its incarnations.
Writer = tuple[int, int]


class Reports:
    """A set of hosts' reports: a bit for each, by its writer and its series."""

    def __init__(self, segments: int, spans: Iterable[tuple[int, ...]] = ()) -> None:
        """A span is a host, an incarnation, a first segment and the one beyond the last."""
        self.bits: dict[tuple[Writer, int], int] = defaultdict(int)
        for host, incarnation, first, beyond in spans:
            if host >= FIRST_TOWER_WRITER:
                continue
            series, bits = as_bits(first, beyond)
            self.bits[(host, incarnation), series] |= bits

    def __len__(self) -> int:
        return sum(bits.bit_count() for bits in self.bits.values())

    def writers_of(self, segment: int) -> list[Writer]:
        return [w for (w, series), bits in self.bits.items() if not series and bits >> segment & 1]

    def without(self, other: "Reports") -> "Reports":
        rest = Reports(0)
        for writer, bits in self.bits.items():
            if lacking := bits & ~other.bits.get(writer, 0):
                rest.bits[writer] = lacking
        return rest

    def example(self) -> str:
        ((host, _), _), bits = next(iter(self.bits.items()))
        return f"{len(self)} reports, such as host-{host + 1}'s number {bits.bit_length() - 1}"


def on_two_disks(copies: list[Reports]) -> Reports:
    once, twice = Reports(0), Reports(0)
    for copy in copies:
        for writer, bits in copy.bits.items():
            twice.bits[writer] |= once.bits[writer] & bits
            once.bits[writer] |= bits
    return twice


def check_reports(history: History, timeline: Timeline, findings: Findings) -> Reports:
    """Returns the reports that two collectors acknowledged, and that must still exist."""
    segments = timeline.settings.segments
    answers: dict[str, list[Acknowledged]] = defaultdict(list)
    for answer in history.of(Acknowledged):
        answers[answer.node].append(answer)
    acknowledged = on_two_disks([_reports(each, segments) for each in answers.values()])
    findings.figures["reports acknowledged"] = len(acknowledged)

    final = {}
    for held in history.of(Held):
        spans = (tuple(span) for run, *span in held.spans if run == timeline.settings.run)
        reports = Reports(segments, spans)
        since = _last_disk_loss(held, timeline)
        owed = _reports((a for a in answers[held.node] if since < a.at < held.at), segments)
        findings.figures["collector disks inspected"] += 1
        if lost := owed.without(reports):
            where = timeline.describe(timeline.segment_at(held.at - timeline.start))
            complaint = f"{held.node} acknowledged and then lacked {lost.example()}: {where}"
            findings.violate(Rule.DURABLE, complaint, len(lost))
        if held.after_the_run:
            final[held.node] = reports
    acknowledged = acknowledged.without(_destroyed(history, timeline))
    # A host may report a mark even after the collectors were asked.
    asked = min((held.at for held in history.of(Held) if held.after_the_run), default=0.0)
    before = [_reports((a for a in each if a.at < asked), segments) for each in answers.values()]
    due = acknowledged.without(acknowledged.without(on_two_disks(before)))
    if len(final) == COLLECTORS and (thin := due.without(on_two_disks([*final.values()]))):
        findings.violate(Rule.DURABLE, f"not on two disks at the end: {thin.example()}", len(thin))
    return acknowledged


def _reports(answers: Iterable[Acknowledged], segments: int) -> Reports:
    return Reports(segments, ((a.host, a.incarnation, a.first, a.beyond) for a in answers))


def _destroyed(history: History, timeline: Timeline) -> Reports:
    """The reports whose every copy faults may have destroyed: the host's and two collectors'."""
    losses = [fault for fault in timeline.faults if fault.kind in DISK_LOSSES]
    pairs = itertools.permutations((loss for loss in losses if loss.role == "collector"), 2)
    last_double_loss = max(
        (b.end for a, b in pairs if a.node != b.node and a.start <= b.start < a.end + RECOPY_S),
        default=-math.inf,
    )
    # For each host, the last time that it lost what those two had lost.
    lost_at = {
        index_of(loss.node): timeline.start + min(loss.start, last_double_loss)
        for loss in sorted(losses, key=lambda loss: loss.start)
        if loss.role == "host" and loss.start < last_double_loss + RECOPY_S
    }
    answers = (a for a in history.of(Acknowledged) if a.at < lost_at.get(a.host, -math.inf))
    return _reports(answers, timeline.settings.segments)


def _last_disk_loss(held: Held, timeline: Timeline) -> float:
    """On the recorder's clock."""
    ends = [
        timeline.start + fault.end + timeline.slack_s
        for fault in timeline.faults
        if fault.node == held.node
        and fault.kind in DISK_LOSSES
        and timeline.start + fault.start - timeline.slack_s < held.at
    ]
    return max(ends, default=0.0)
