"""Hosts that cannot account for themselves, and where they may or must be `gone`.

It goes by the log of faults alone, and knows nothing of the product's rolls.
"""

from collections.abc import Iterator
from dataclasses import dataclass

from promises.faults import DISK_LOSSES, HARMLESS, KILLS, OPERATOR, Fault, Kind, Span
from promises.judge.links import Links
from promises.judge.timeline import Timeline, overlap, widened

# A link to a machine that has vanished is closed by then.
LINGER_S = 4.0
# After the last deadline, `run` waits so long for a host that is proved gone.
PATIENCE_S = 6.0
# A host that is back for less may have left no trace.
RETURN_S = 1.0


@dataclass(frozen=True)
class Loss:
    """A host's time away, which outlasts the run or takes its disk."""

    host: int
    span: Span
    # The faults of that time.
    faults: tuple[Fault, ...]

    @property
    def node(self) -> str:
        return f"host-{self.host + 1}"

    @property
    def has_notice(self) -> bool:
        return any(fault.kind is Kind.NOTICE for fault in self.faults)


def losses(timeline: Timeline, links: Links) -> Iterator[Loss]:
    given_up = timeline.deadline(timeline.settings.segments - 1) + PATIENCE_S - LINGER_S
    for host in range(timeline.settings.hosts):
        own = [f for f in timeline.faults if f.node == f"host-{host + 1}" and not f.spares_the_node]
        stops = [fault.span for fault in own if fault.kind in KILLS | {Kind.PAUSE}]
        spans: list[Span] = []
        for start, end in sorted(stops + links.unheard[host]):
            if spans and start < spans[-1][1] + RETURN_S:
                start, end = spans[-1][0], max(end, spans.pop()[1])
            spans.append((start, end))
        for span in spans:
            faults = tuple(fault for fault in own if overlap(fault.span, span))
            if span[1] > given_up or any(fault.kind in DISK_LOSSES for fault in faults):
                yield Loss(host, span, faults)


def surely_gone(loss: Loss, segments: range, timeline: Timeline, links: Links) -> set[int]:
    """Those of `segments`, in all of which the host was away, that leave no room for doubt."""
    if not any(f.kind in KILLS and f.end == loss.span[1] for f in loss.faults):
        return set()
    gone: set[int] = set()
    began = loss.span[0]
    proved = (
        len(loss.faults) == 1
        and loss.has_notice
        and began > 0
        and _is_calm(timeline, (began, began + 2 * LINGER_S), loss.faults)
    )
    for segment in segments:
        passage = timeline.passage(segment)
        if passage[1] + RETURN_S > loss.span[1]:
            break
        proved = proved or _is_calm(timeline, (passage[0], timeline.deadline(segment)), ())
        if proved and timeline.air_time(segment) > began:
            if links.surely_on_a_roll(loss.node, passage):
                gone.add(segment)
    return gone


def _is_calm(timeline: Timeline, span: Span, but_for: tuple[Fault, ...]) -> bool:
    """Whether every node was either well all that time, or long dead."""
    near = widened(span, LINGER_S)
    for fault in timeline.faults:
        if fault in but_for or fault.kind in HARMLESS or fault.role in ("store", OPERATOR):
            continue
        # A tower that has fallen silent may send on for as long as its plans last.
        planned_s = timeline.air_time(timeline.settings.plan_ahead) if fault.role == "tower" else 0
        watched = near[0] - planned_s, near[1]
        is_dead = fault.role != "collector" and any(
            f.target == fault.node and f.kind in KILLS and timeline.surely_covers(f.span, watched)
            for f in timeline.faults
        )
        if overlap(fault.span, watched) and not is_dead:
            return False
    return True
