"""Packets that a queue or a link held back for longer than any deadline."""

from collections.abc import Callable

from cases.harness.case import need, write
from cases.harness.tables import GROUP, ask, record, sum_up
from cases.marks import case

SENT = 12_000


def budget_for(delay_s: Callable[[int], float], longest_s: float, keys: str = "") -> float:
    """From the packets that took at most so long. Infinite if it is refused, or none is enough."""
    arrived = (at for at in range(SENT) if at % 97 != 5 and delay_s(at) <= longest_s)
    rows = sorted((at / 100 + delay_s(at), at) for at in arrived)
    write("walk.csv", ["time,seq", *(f"{time:.6f},{at}" for time, at in rows)])
    form = f'interval_ms = 10, format = "received-seq", column = "seq", first = 0, sent = {SENT}'
    trace = f'trace = {{ file = "walk.csv", {form}{keys} }}'
    scenario = write("s.toml", f"budget = 5000\nvideo.layer_kbps = [800]\n{GROUP}{trace}\n")
    return float(ask("plan", scenario).get("min_budget") or "inf")


@case("Z502")
def test_late_packets_need_as_many_slots_as_lost_ones() -> None:
    def late(at: int) -> float:
        return 1.2 * (500 <= at % 1500 < 600)

    def held(at: int) -> float:
        return (700 - at % 1500) * 0.00999 * (500 <= at % 1500 < 700)

    for name, delay_s, keys in ("late", late, ""), ("held", held, ', where = { 1 = "!none" }'):
        right, got = budget_for(delay_s, 0.5), budget_for(delay_s, 9, keys)
        need(right < float("inf"), f"{name}: the timely packets alone give no budget")
        record(name, got >= right, f"{got} slots for {right}")
    sum_up()
