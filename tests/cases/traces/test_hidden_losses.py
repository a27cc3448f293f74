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
