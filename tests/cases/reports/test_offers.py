"""What it costs to keep the operator's copy of the reports up to date."""

import asyncio

from cases.harness.case import conclude
from cases.harness.cluster import FORTY_PHONES, small_cluster
from cases.marks import fault_case
from promises.link import dial
from promises.schema import message


async def two_offers(cluster):
    """The writers in each, for a taker that claims to hold it all."""
    offers = []
    async with dial(cluster.places["collector-1"], "reports/take", cluster.layout.tls()) as link:
        while len(offers) < 2:
            offer = message("ReportMessage").FromString(await link.receive()).offer
            offers += [{w.SerializeToString() for w in run.writers} for run in offer.runs]
            link.send(message("ReportMessage")(inventory=offer).SerializeToString())
    return offers


@fault_case("S553", cores=2)
def test_an_offer_does_not_repeat_the_writers_that_have_nothing_new():
    """One host is dead, and the other goes on reporting."""
    message("ReportMessage")  # Compiling it would leave the link silent.
    cluster = small_cluster(2, FORTY_PHONES).start().serving()
    cluster.run("match", "--segments=600").on_air().at(4)
    cluster.await_reports()
    cluster.kill("host-2")
    first, second = asyncio.run(two_offers(cluster))
    conclude(not first & second, f"{len(first & second)} of {len(second)} writers were unchanged")
