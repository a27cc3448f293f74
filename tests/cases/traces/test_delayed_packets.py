"""Packets that a queue or a link held back for longer than any deadline."""

import itertools
import random
from collections.abc import Callable, Iterable
from datetime import datetime, timedelta

from cases.harness.case import need, write
from cases.harness.tables import GROUP, ask, fit, judge, lost_of, record, sum_up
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


def expect_lost(
    name: str, heading: str, rows: Iterable[str], lost: int, *options: str, cautious: bool = False
) -> None:
    """To within 2%. A `cautious` reading may count up to half as many again, or be a refusal."""
    known = "--column=seq", "--first=0", f"--sent={SENT}"
    answer = fit(write("walk.csv", [heading, *rows]), "received-seq", *known, *options, interval=10)
    judge(
        name,
        answer,
        lambda told: lost_of(told)[0],
        lost,
        may_refuse=cautious,
        is_near=lambda got, right: 0.98 <= got / right <= (1.5 if cautious else 1.02),
    )


@case("Z502b")
def test_a_delay_that_comes_and_goes_is_told_from_a_clock_and_from_the_senders_pace() -> None:
    heard = [at for at in range(SENT) if at % 97 != 5]
    draw = random.Random(1)
    uneven = [*itertools.accumulate(0.01 + 0.004 * (at // 400 % 2 * 2 - 1) for at in range(SENT))]
    delays: dict[str, Callable[[int], float]] = {
        "a detour": lambda at: 1.2 * (500 <= at % 3000 < 600),
        "a long detour": lambda at: 0.8 * (500 <= at % 3000 < 1400),
        "a hold": lambda at: max(0.0, 2 - (at % 3000 - 500) * 0.009) * (at % 3000 >= 500),
        "a hold that drains slowly": lambda at: max(0.0, 3 - (at - 5000) * 0.004) * (at >= 5000),
        "a queue": lambda at: max(0.0, 3 - abs(at % 4000 - 2000) / 200),
        "a short queue": lambda at: max(0.0, 0.3 - abs(at % 4000 - 2000) / 200),
    }
    for name, delay_s in delays.items():
        lost = SENT - sum(delay_s(at) <= 0.5 for at in heard)
        for pace, sent_s in ("even", [at / 100 for at in range(SENT)]), ("uneven", uneven):
            rows = sorted((sent_s[at] + delay_s(at) + draw.random() / 1000, at) for at in heard)
            if pace == "even" and "queue" not in name:
                alone = (f"{time:.6f},{at}" for time, at in rows)
                expect_lost(name, "time,seq", alone, lost)
            both = (f"{1000 * time + 77_000:.3f},{sent_s[at]:.6f},{at}" for time, at in rows)
            # While packets are held, a sender that is slow too seems to add to their wait.
            cautious = pace == "uneven" and "queue" not in name
            expect_lost(f"{name}, {pace}", "rx_time,tx_time,seq", both, lost, cautious=cautious)
    for step_s, at_row in itertools.product((-3, 3), (600, 6000, 11_500)):
        set_by = (f"{100 + at / 100 + step_s * (at > at_row):.3f},{at}" for at in heard)
        name = f"a clock set by {step_s} s at {at_row}"
        expect_lost(name, "time,seq", set_by, SENT - len(heard), "--where=1=!none")
    sum_up()


@case("Z503b")
def test_times_to_the_minute_may_cross_midnight() -> None:
    heard = [at for at in range(SENT) if at % 97 != 5]
    for minutes in (
        ("2026-03-01 23:59", "2026-03-02 00:00", "2026-03-02 00:01"),
        ("3/1/2026 23:59", "3/2/2026 0:00", "3/2/2026 0:01"),
        ("23:59", "00:00", "00:01"),
    ):
        rows = (f"{minutes[(at + 1000) // 6000]},{at}" for at in heard)
        expect_lost(minutes[0], "time,seq", rows, SENT - len(heard))
    sum_up()


@case("Z2502")
def test_late_packets_show_in_rows_that_are_listed_by_their_numbers() -> None:
    heard = [at for at in range(SENT) if at % 97 != 5]
    start = datetime(2026, 10, 24, 23, 59)
    forms: dict[str, Callable[[float], str]] = {
        "seconds": lambda time: f"{time:.3f}",
        "across midnight": lambda time: f"{start + timedelta(seconds=time):%d.%m.%Y %H:%M:%S.%f}",
        "whole seconds": lambda time: f"{start + timedelta(seconds=time):%H:%M:%S}",
    }
    in_runs = {at for at in heard if 40 <= at % 100 < 50}
    scattered = set(random.Random(1).sample(heard[20:-400], 1500))
    for (name, written), late in itertools.product(forms.items(), (in_runs, scattered)):
        rows = (f"{written(at / 100 + 3 * (at in late))},{at}" for at in heard)
        expect_lost(name, "time,seq", rows, SENT - len(heard) + len(late))
    sum_up()


@case("Z2503")
def test_a_delay_is_not_passed_over_under_another_name() -> None:
    heard = [at for at in range(SENT) if at % 7 != 5]
    draw = random.Random(1)
    usual = {at: draw.lognormvariate(2.5, 0.8) for at in heard}
    late = {at: draw.uniform(600, 3000) for at in heard if 500 <= at % 3000 < 600}
    for heading in "time", "ms", "ping", "ResponseTime", "Antwortzeit (ms)", "latence":
        rows = (f"{at},{late.get(at, usual[at]):.1f}" for at in heard)
        lost = SENT - len(heard) + len(late)
        expect_lost(heading, f"seq,{heading}", rows, lost, cautious=True)
        prompt = (f"{at},{usual[at]:.1f}" for at in heard)
        expect_lost(f"{heading}, none late", f"seq,{heading}", prompt, SENT - len(heard))
    after_outages = [at for at in heard if not 500 <= at % 3000 < 600]
    pairs = itertools.pairwise([-1, *after_outages])
    gaps = (f"{at},{10 * (at - last) + draw.uniform(-5, 5):.3f}" for last, at in pairs)
    expect_lost("gaps", "seq,delta_ms", gaps, SENT - len(after_outages))
    sum_up()


@case("Z2504")
def test_a_row_of_no_bytes_is_no_arrival() -> None:
    rows = [f"{at},{0 if 500 <= at % 3000 < 600 else 1316}" for at in range(SENT) if at % 7 != 5]
    lost = SENT - sum(not row.endswith(",0") for row in rows)
    expect_lost("unsaid", "seq,bytes", rows, lost, cautious=True)
    expect_lost("left out", "seq,bytes", rows, lost, "--where=bytes=!0")
    sum_up()
