"""A cut between two sides that spreads and heals link by link."""

import random
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import replace

from promises.cluster import Node
from promises.faults import Fault, Span, role_of
from promises.history import now
from promises.lab.network import Link, Network

STEP_S = 0.25


def cut_slowly(
    network: Network, near: list[Node], far: list[Node], span: Span, edge_s: float
) -> dict[str, dict[str, Span]]:
    """`span` includes both edges. Returns when each near node was really cut from each far one."""
    links = [(one, other) for one in near for other in far]
    dice = random.Random(len(links))
    with network.cutting_links():
        cut = _in_steps(network.cut, dice.sample(links, len(links)), span[0], edge_s)
        healed = _in_steps(network.heal, dice.sample(links, len(links)), span[1] - edge_s, edge_s)
    spans: dict[str, dict[str, Span]] = defaultdict(dict)
    for one, other in links:
        spans[one.name][other.name] = cut[one, other], healed[one, other]
    return spans


def stages(fault: Fault, links: dict[str, Span]) -> list[Fault]:
    """A node's cut as three rows: it spreads, it hides the far side's collectors, and it heals.

    Only the second can make a host absent, and it surely does only between the other two.
    """
    starts, ends = zip(*links.values())
    to_collectors = [span for peer, span in links.items() if role_of(peer) == "collector"]
    hidden_from, hidden_until = zip(*to_collectors)
    others = tuple(peer for peer in links if role_of(peer) != "collector")
    return [
        replace(fault, start=min(starts), end=max(starts), peers=others),
        replace(fault, start=max(hidden_from), end=min(hidden_until)),
        replace(fault, start=min(ends), end=max(ends), peers=others),
    ]


def _in_steps(
    change: Callable[[list[Link]], None], links: list[Link], start: float, length_s: float
) -> dict[Link, float]:
    steps = min(len(links), round(length_s / STEP_S))
    times: dict[Link, float] = {}
    for step in range(steps):
        time.sleep(max(0.0, start + length_s * step / steps - now()))
        change(links[step::steps])
        times |= dict.fromkeys(links[step::steps], now())
    return times
