"""A trace whose losses could be hidden is read cautiously, or refused."""

import random

from cases.harness.case import CONTROL, write
from cases.harness.tables import fit, judge, lost_of, sum_up
from cases.marks import case


@case("KA5")
def test_a_list_of_the_lost_packets_does_not_pass_for_the_received():
    """They are those of one outage, in a walk of 8,000. With --control, the others are listed."""
    listed = (packet for packet in range(8000) if (3000 <= packet < 4000) != CONTROL)
    walk = write("walk.txt", listed)
    judge("the numbers alone", fit(walk, "received-seq"), lost_of, (1000, 8000))
    sum_up()


@case("KA33")
def test_duplicates_do_not_shorten_the_outage_before_them():
    """With --control, they come a minute later."""
    calm, doubled = ["250,250"] * 60, ["250,500"]
    after = calm + doubled if CONTROL else doubled + calm
    walk = write("walk.csv", ["sent,received", *calm, *["250,0"] * 4, *after, *calm])
    judge("an outage of 4 s", fit(walk, "counts", "--totals=false"), lost_of, (1000, 46250))
    answer = fit(walk, "counts", "--totals=false", "--surplus=duplicates")
    judge("with the key", answer, lost_of, (1000, 46250), may_refuse=False)
    sum_up()


@case("KA34")
def test_a_few_missing_rows_show_beside_coarse_times():
    """One row in 2,000 is missing, and the times are whole seconds with a jitter of 20 ms.

    With --control, they are exact.
    """
    draw = random.Random(1)
    kept = [at for at in range(50_000) if at % 2000 != 1060]
    times = sorted(at / 100 if CONTROL else int(at / 100 + draw.expovariate(50)) for at in kept)
    lines = (f"{time},{int(at % 50 == 7)}" for time, at in zip(times, kept))
    walk = write("walk.csv", ["time,lost", *lines])
    judge("flags", fit(walk, "1-is-lost", "--column=lost", interval=10), lost_of, (1025, 50_000))
    for key, lost in ("--skips=time", 1025), ("--where=time=!none", 1000):
        answer = fit(walk, "1-is-lost", "--column=lost", key, interval=10)
        # The jitter blurs two rows.
        judge(key, answer, lost_of, lost, False, lambda got, right: abs(got[0] - right) <= 2)
    sum_up()


@case("V120")
def test_an_outage_of_a_whole_turn_shows():
    """With --control, `sent` is given."""
    arrived = [*range(1000), *range(66_556, 68_000)]
    walk = write("walk.txt", (packet % 65_536 for packet in arrived))
    answer = fit(walk, "received-seq", *["--sent=68000"] * CONTROL, interval=1)
    judge("an outage of 65,556 packets", answer, lost_of, (65_556, 68_000))
    sum_up()


@case("V150")
def test_a_surplus_does_not_mend_an_outage_minutes_before():
    """The link is dead for 3 s. Over a minute later, the sender's counter is once read early, so
    that packets count as sent a row after they arrived. With --control, it is read on time."""
    for rate, at, early in (100, 200, 40), (10, 110, 4):
        rows = [(rate, rate)] * 300
        rows[20:23] = [(rate, 0)] * 3
        if not CONTROL:
            rows[at : at + 2] = (rate - early, rate), (rate + early, rate)
        walk = write("walk.csv", ["sent,received", *(f"{sent},{got}" for sent, got in rows)])
        answer = fit(walk, "counts", "--surplus=late")
        name = f"the outage, at {rate} packets a second"
        judge(name, answer, lambda told: round(told["trace"]["longest_outage_ms"]), 3000)
    sum_up()


@case("V152")
def test_duplicates_do_not_excuse_impossible_counts():
    """With --control, `surplus` is not given."""
    keys = [] if CONTROL else ["--surplus=duplicates"]
    for mark in -1, -9999:
        lines = (f"100,{mark if 50 <= row < 80 else 2}" for row in range(300))
        walk = write("walk.csv", ["sent,lost", *lines])
        judge(f"30 s with no report, as {mark}", fit(walk, "counts", *keys), lost_of, None)
    sum_up()
