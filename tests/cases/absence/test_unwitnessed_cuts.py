"""Where the evidence fits both a cut and a failed feed, neither is taken for sure."""

from cases.harness.case import CONTROL, conclude
from cases.harness.cluster import FOUR_PHONES
from cases.harness.schedule import each, rehearse
from cases.marks import fault_case


def rows_of(faults, segments, hosts=2):
    return rehearse(faults, hosts, segments, scenario=FOUR_PHONES, receivers=1)[1]


@fault_case("KA11")
def test_a_zones_cut_is_not_blamed_on_the_feed_while_the_only_other_host_is_dead():
    """Two hosts hear only each other. With --control, the third lives."""
    zone = each("host", 1, 2), "cut", 1.3, 7.3, "tower", "collector", "store", "operator", "host-3"
    rows = rows_of([zone] if CONTROL else [zone, (["host-3"], "kill", 0.3, 9.3)], 10, hosts=3)
    blamed = sorted({row.segment for row in rows if row.cause == "feed" and not row.absent})
    conclude(not blamed, f"sure misses in segments {blamed}")


@fault_case("KA31")
def test_a_feed_that_is_still_dead_after_a_long_cut_is_not_excused():
    """The cut ends within block 10. With --control, it lasts under 6 s."""
    host = ["host-2"]
    faults = [(host, "cut", 0.3, 14, "tower", "host"), (host, "cut", 6.3 if CONTROL else 3.3, 10.1)]
    last = {row.absent or row.cause for row in rows_of(faults, 13) if row.segment == 10}
    conclude("cut_off" not in last, f"segment 10 has {sorted(last)}")
