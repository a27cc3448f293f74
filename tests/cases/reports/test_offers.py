"""What it costs to keep the operator's copy of the reports up to date."""

import asyncio
from pathlib import Path

from cases.harness.case import conclude, enter_namespaces, need
from cases.harness.cluster import FORTY_PHONES, far_machine, small_cluster
from cases.harness.commands import sets
from cases.harness.slow_way import SlowWay
from cases.marks import fault_case
from promises.history import SERIES
from promises.link import dial
from promises.schema import message

NEAR, FAR = "198.18.0.1", "198.18.0.2"


async def writers_and_marks(cluster):
    """How many of each a collector's offer lists."""
    async with dial(cluster.places["collector-1"], "reports/take", cluster.layout.tls()) as link:
        offer = message("ReportMessage").FromString(await link.receive()).offer
    writers = [writer for run in offer.runs for writer in run.writers]
    spans = [span for writer in writers for span in writer.segments if span.begin >= SERIES[1]]
    return len(writers), sum(span.end - span.begin for span in spans)


@fault_case("S553", cores=2)
def test_an_offer_does_not_grow_with_late_readings_of_the_clock():
    """All that goes to the hosts takes 500 ms, so readings come after the seal. Each of two hosts
    and two towers may have one entry for its batches, and one for its marks.
    """
    enter_namespaces()
    message("ReportMessage")  # Compiling it would leave the link silent.
    far = far_machine("10gbit")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")  # Of this namespace alone.
    way = SlowWay([FAR], 500_000)
    cluster = small_cluster(
        2,
        FORTY_PHONES,
        place=lambda name: FAR if name.startswith("host") else NEAR,
        prefix=lambda name: far if name.startswith("host") else (),
    )
    options = sets(segment_ms=100, spread_ms=0, plan_ahead=100)
    run = cluster.start().run("match", "--segments=600", "--wait=60", *options).on_air()
    way.begin()
    run.at(10)
    writers, marks = asyncio.run(writers_and_marks(cluster))
    need(marks > 16, f"only {marks} records were made")
    conclude(writers <= 8, f"an offer lists {writers} writers for {marks} records")
