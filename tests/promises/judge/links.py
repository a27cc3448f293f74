"""Who could hear whom, and when, by the log of faults alone.

A cut may be logged at either of its ends, and for each node of a rack or only for those outside.
So the rules ask what the faults did together, and never which node a row names.
"""

import itertools
from collections import defaultdict
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from promises.faults import CUTS, HARMLESS, KILLS, Fault, Kind, Span, index_of, role_of
from promises.judge.export import Mask
from promises.judge.timeline import Timeline, overlap, widened

TOWERS = ("tower-1", "tower-2")
STORES = ("store-1", "store-2", "store-3")
COLLECTORS = ("collector-1", "collector-2", "collector-3")
# The hosts that read from the towers themselves, and so need no relay.
FIRST_TIER = 8
# A host may take any of this many as a spare relay, and any with a lower number than its own.
SPARE_RELAYS = 16
# Nodes and links that a fault struck this recently may still be mending.
MENDING_S = 3.0
# A host warns its parents for this long after a collector has taken its late batches.
WARNING_S = 3.0

# For each pair of nodes, whether something holds from the first to the second.
Pairs = NDArray[np.bool_]
Spans = dict[int, list[Span]]


class Links:
    """Spans are in order, and those of hosts are by their number from 0."""

    def __init__(self, timeline: Timeline, addresses: dict[str, str]) -> None:
        """Nodes at one address share a machine, unless the whole cluster does."""
        self._timeline = timeline
        hosts = [f"host-{number + 1}" for number in range(timeline.settings.hosts)]
        self._first_tier = hosts[:FIRST_TIER]
        self._names = np.array([*hosts, *TOWERS, *COLLECTORS, *STORES])
        self._roles = np.array([role_of(name) for name in self._names])
        self._masks: dict[tuple[str, ...], Mask] = {}
        self._hosts, self._towers, self._collectors = map(
            self._named, ("host", "tower", "collector")
        )
        places = addresses if len(set(addresses.values())) > 1 else {}
        machines = np.array([places.get(name, name) for name in self._names])
        self._apart: Pairs = machines[:, None] != machines

        # No chain of two-way links joins the host to a running tower.
        self.unfed: Spans = defaultdict(list)
        # Not even a datagram can come that way.
        self.unreachable: Spans = defaultdict(list)
        # It is unfed, and has no link to a collector. While another host is fed, a collector that
        # is cut off from the towers and from every such host is none.
        self.unheard: Spans = defaultdict(list)
        # It is unfed, and has no link to a collector while a tower or a fed host has one.
        self.isolated: Spans = defaultdict(list)
        # It is isolated, and another host is fed.
        self.passed_by: Spans = defaultdict(list)
        # It is isolated and has no link to any host or collector, and the feed has not failed.
        self.alone: Spans = defaultdict(list)
        # No host is fed, although some run and are not alone.
        self.feed_failed: list[Span] = []
        self.towers_stopped: list[Span] = []
        # Nothing that a tower sends reaches any other node.
        self.towers_silent: list[Span] = []
        faults = [fault for fault in timeline.faults if fault.kind in CUTS or _stops(fault)]
        spans = [fault.span for fault in faults]
        # The newest plan may still have been in the making.
        self._maybe_planless = self._stranded(faults, timeline.settings.plan_ahead - 1)
        self._surely_planless = self._stranded(faults, timeline.settings.plan_ahead)
        spans += (span for _, span in self._maybe_planless + self._surely_planless)
        for span, lasting in _stretches(spans, faults):
            self._note(span, lasting)

    def surely_vouched(self, span: Span) -> bool:
        """Whether no fault came near some tower, a collector, or the link between them."""
        return any(self._undisturbed(*ends, span) for ends in itertools.product(TOWERS, COLLECTORS))

    def surely_witnessed(self, span: Span) -> bool:
        """The same for a tower and some host that reads from it."""
        pairs = itertools.product(TOWERS, self._first_tier)
        return any(self._undisturbed(*ends, span) for ends in pairs)

    def surely_spoken_for(self, host: str, span: Span) -> bool:
        """Whether some host that reads from a tower can speak for the towers about this one."""
        return any(
            self._undisturbed(tower, witness, span) and self.surely_speaks(witness, host, span)
            for tower, witness in itertools.product(TOWERS, self._first_tier)
        )

    def surely_on_a_roll(self, host: str, span: Span) -> bool:
        """Whether no fault came near a tower, a collector and another host that reads from it."""
        return any(
            witness != host
            and self._apart[self._named("tower")][:, self._named(collector)].all()
            and all(
                self._undisturbed(one, other, span)
                for one, other in itertools.combinations((tower, collector, witness), 2)
            )
            for tower, collector, witness in itertools.product(TOWERS, COLLECTORS, self._first_tier)
        )

    def surely_speaks(self, witness: str, host: str, span: Span) -> bool:
        """Whether it heard a collector that shares no machine with a tower or with `host`."""
        apart = self._apart[self._named(host, "tower")].all(axis=0)
        return witness != host and any(
            self._undisturbed(witness, collector, span)
            for collector in self._names[self._collectors & apart].tolist()
        )

    def surely_reported(self, host: str, span: Span) -> bool:
        """Whether no fault came near some collector, or the host's link to it."""
        faults = [f for f in self._timeline.faults if overlap(widened(span, MENDING_S), f.span)]
        return any(
            not any(
                f.node == collector
                or (f.node == host and f.kind in CUTS and f.cuts_from(collector))
                for f in faults
            )
            for collector in COLLECTORS
        )

    def may_have_warned(self, kill: Fault, other: Fault, stopped: float) -> bool:
        """Whether the node that `other` kills can hold the host's word that no collector hears it.

        `stopped` is the earliest time after which that node may have recorded nothing.
        A silence too brief for any log sends a host to spare relays, so each of those counts.
        """
        host, parent = kill.node, other.node
        if other.role == "host" and index_of(parent) >= max(index_of(host), SPARE_RELAYS):
            return False
        faults, slack_s = self._timeline.faults, self._timeline.slack_s
        last_word = min(kill.start, stopped), min(kill.start, other.start)
        for start, end in self._warnings(host):
            if not overlap((start, end), widened(last_word, slack_s)):
                continue
            # No warning comes in the first second, which leaves room for the log's slack.
            lasting = [f for f in faults if f.start <= start and other.start + slack_s <= f.end]
            if self._passes(lasting)[self._named(host), self._named(parent)].all():
                return True
        return False

    def _warnings(self, host: str) -> list[Span]:
        """From when faults keep its batches from all collectors at once, until it stops warning."""

        def hinders(fault: Fault, collector: str) -> bool:
            if fault.kind not in CUTS:
                return fault.node == collector and fault.kind not in HARMLESS
            far = {collector: host, host: collector}.get(fault.node)
            return far is not None and fault.cuts_from(far)

        hindered = [
            [(f.start, f.end + MENDING_S) for f in self._timeline.faults if hinders(f, collector)]
            for collector in COLLECTORS
        ]
        warnings: list[Span] = []
        edges = sorted({edge for spans in hindered for span in spans for edge in span})
        for start, end in itertools.pairwise(edges):
            if all(any(a <= start < b for a, b in spans) for spans in hindered):
                goes_on = warnings and start <= warnings[-1][1]
                warnings.append((warnings.pop()[0] if goes_on else start, end + WARNING_S))
        return warnings

    def _undisturbed(self, one: str, other: str, span: Span) -> bool:
        def disturbs(fault: Fault) -> bool:
            if fault.node not in (one, other) or fault.kind in HARMLESS or fault.spares_the_node:
                return False
            return fault.kind not in CUTS or fault.cuts_from(other if fault.node == one else one)

        near = (f for f in self._timeline.faults if overlap(widened(span, MENDING_S), f.span))
        apart = self._apart[self._named(one), self._named(other)].all()
        return bool(apart) and not any(map(disturbs, near))

    def _named(self, *nodes_or_roles: str) -> Mask:
        if (named := self._masks.get(nodes_or_roles)) is None:
            named = np.isin(self._names, nodes_or_roles) | np.isin(self._roles, nodes_or_roles)
            self._masks[nodes_or_roles] = named
        return named

    def _passes(self, faults: list[Fault]) -> Pairs:
        """No cut comes between the nodes of one machine."""
        passes = np.ones_like(self._apart)
        for cut in (fault for fault in faults if fault.kind in CUTS):
            near, far = self._named(cut.node), self._named(*cut.peers or self._roles)
            if cut.kind is not Kind.DEAF:
                passes[np.ix_(near, far)] = False
            if cut.kind is not Kind.MUTE:
                passes[np.ix_(far, near)] = False
        return passes | ~self._apart

    def _stranded(self, faults: list[Fault], segments: int) -> list[tuple[str, Span]]:
        """When one tower, and not the other, has been cut from the store for so many segments."""
        spans: dict[str, list[Span]] = defaultdict(list)
        for span, lasting in _stretches([fault.span for fault in faults], faults):
            passes = self._passes(lasting)
            members = (passes & passes.T)[self._towers][:, self._named("store")].sum(axis=1)
            if (members < 2).sum() == 1:
                _extend(spans[TOWERS[members.argmin()]], span)
        planned_s = self._timeline.air_time(segments)
        later = ((tower, (a + planned_s, b)) for tower, own in spans.items() for a, b in own)
        return [(tower, span) for tower, span in later if span[0] < span[1]]

    def _towers_but(self, planless: list[tuple[str, Span]], at: float, running: Mask) -> Mask:
        """With no other that runs, the cell is off air, which is judged apart."""
        rest = self._towers & ~self._named(*(tower for tower, (a, b) in planless if a <= at < b))
        return rest if (rest & running).any() else self._towers

    def _reached(self, links: Pairs, towers: Mask) -> Mask:
        """The hosts that they lead to from those towers, through other hosts."""
        reached, newest = np.zeros_like(self._hosts), towers
        while newest.any():
            newest = links[newest].any(axis=0) & self._hosts & ~reached
            reached |= newest
        return reached

    def _note(self, span: Span, faults: list[Fault]) -> None:
        """`faults` hold all that time."""
        running = ~self._named(*(fault.node for fault in faults if _stops(fault)))
        passes = self._passes(faults)
        # A host's own pause or death is judged apart, so only the sender has to run.
        sends = passes & running[:, None]
        links = sends & passes.T & ~np.eye(len(running), dtype=bool)
        sources = self._towers_but(self._maybe_planless, span[0], running)
        senders = self._towers_but(self._surely_planless, span[0], running)
        fed = self._reached(links, sources)
        hears_a_collector = (links & self._apart)[self._collectors].any(axis=0)
        off_the_towers = self._collectors & self._apart[self._towers].all(axis=0)
        speaks_for_them = fed & (links & self._apart)[off_the_towers].any(axis=0)
        witnesses = (hears_a_collector & self._towers | speaks_for_them) & running
        some_fed = (fed & running).any()
        in_reach = self._collectors & (links[sources | fed].any(axis=0) | ~some_fed)
        unheard = ~fed & ~(links & self._apart)[in_reach].any(axis=0)
        isolated = unheard & witnesses.any()
        alone = isolated & ~hears_a_collector & ~links[self._hosts].any(axis=0)
        feed_failed = not some_fed and (self._hosts & running & ~alone).any()
        for of_hosts, hosts in (
            (self.unfed, ~fed),
            (self.unreachable, ~self._reached(sends, senders)),
            (self.unheard, unheard),
            (self.isolated, isolated),
            (self.passed_by, isolated & some_fed),
            (self.alone, alone & (not feed_failed)),
        ):
            for host in np.flatnonzero(hosts[self._hosts]).tolist():
                _extend(of_hosts[host], span)
        for spans, holds in (
            (self.feed_failed, feed_failed),
            (self.towers_stopped, not running[self._towers].any()),
            (self.towers_silent, not sends[self._towers][:, ~self._towers].any()),
        ):
            if holds:
                _extend(spans, span)


def _stops(fault: Fault) -> bool:
    return fault.kind in KILLS | {Kind.PAUSE} and not fault.spares_the_node


def _stretches(spans: list[Span], faults: list[Fault]) -> Iterator[tuple[Span, list[Fault]]]:
    """From each edge of a span to the next, with the faults that hold meanwhile."""
    for start, end in itertools.pairwise(sorted({edge for span in spans for edge in span})):
        yield (start, end), [fault for fault in faults if fault.start <= start < fault.end]


def _extend(spans: list[Span], span: Span) -> None:
    if spans and spans[-1][1] == span[0]:
        span = spans.pop()[0], span[1]
    spans.append(span)
