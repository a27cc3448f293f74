"""Cuts that are too short to show whether the feed works."""

from cases.harness.case import conclude
from cases.harness.schedule import rehearse
from cases.marks import fault_case


@fault_case("S229", cores=3)
def test_a_short_cut_after_a_failed_feed_leaves_its_last_block_in_doubt():
    """The feed fails for 3 s, and is whole again during a cut of 4.8 s. After that, the
    collectors are in reach a moment before the towers. No node can tell that from a feed that
    was dead all along, so the last block is neither excused nor a sure miss.
    """
    host = ["host-2"]
    faults = [
        (host, "cut", 0.3, 4.0, "tower", "host"),
        (host, "cut", 3.3, 8.1),
        (host, "cut", 8.0, 8.8, "tower", "host"),
    ]
    _, rows = rehearse(faults, hosts=2, segments=11)
    within, last = ({row.absent or row.cause for row in rows if row.segment == n} for n in (6, 7))
    conclude(
        "cut_off" in within and "in_doubt" in last and not last & {"cut_off", "feed"},
        f"segment 6 has {sorted(within)}, and segment 7 has {sorted(last)}",
    )
