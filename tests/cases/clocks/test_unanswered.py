"""Decodes that no reading of the run time follows."""

from cases.harness.case import conclude, enter_namespaces, need
from cases.harness.cluster import small_cluster
from cases.harness.commands import rows
from cases.harness.runs import STAND
from cases.marks import fault_case


def lose_the_keepers_of_the_time(place, leaving=()):
    """The hosts then play the blocks that they already hold, which nobody confirms."""
    enter_namespaces()
    cluster = small_cluster(2, STAND, place=place).start().serving()
    run = cluster.run("run", "--segments=12").on_air()
    run.kill()
    run.at(3.5)
    cluster.kill("tower-1", "tower-2")
    run.at(9)
    for host in leaving:
        cluster.stop(host)
    cluster.fetch("run", "--wait=1")
    early = [row for row in rows(run.out) if row.segment <= 4]
    absent = sorted({(row.segment, row.absent) for row in early if row.absent})
    need(absent or any(row.cause == "in_doubt" for row in early), "every decode was confirmed")
    conclude(not absent, f"absent before any fault of a host: {absent}")


@fault_case("T110")
def test_a_hosts_end_excuses_no_decode_that_was_long_unconfirmed():
    lose_the_keepers_of_the_time(lambda name: "127.106.0.1", leaving=["host-1"])


@fault_case("T205")
def test_hosts_beside_the_only_collector_without_a_tower_are_not_cut_off():
    lose_the_keepers_of_the_time(lambda name: f"127.106.0.{3 if 'host' in name else name[-1]}")
