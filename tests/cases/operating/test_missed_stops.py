"""A stop that some nodes miss ends the right run, and takes no outcome from it."""

import time

from cases.harness.case import CONTROL, conclude, need_within
from cases.harness.cluster import (
    FOUR_PHONES,
    STORES,
    TOWERS,
    cluster_with_far,
    dropping,
    small_cluster,
)
from cases.harness.commands import as_json, call, rows, run_id
from cases.marks import fault_case


@fault_case("V281")
def test_stop_takes_nothing_from_an_earlier_run_that_a_restored_store_has_as_its_last():
    """With --control, the members restart on their own disks."""
    cluster = small_cluster(1, FOUR_PHONES).start().serving()
    first = cluster.run("first", "--segments=14").on_air()
    first.at(5)
    first.kill()
    first.at(17)
    cluster.stop(*STORES)
    cluster.back_up(*STORES)
    second = cluster.start().serving().run("second", "--segments=60").on_air()
    second.kill()
    cluster.kill(*STORES)
    if not CONTROL:
        cluster.restore(*STORES)
    cluster.start().serving()
    second.at(9.7)  # So the stop comes at the time of the first run's last segments.
    cluster.kill(*TOWERS)
    stopped = as_json("stop", cluster.path).get("stopped")
    need_within(time.monotonic() - second.zero - 9.7, 15.3, "the stop came late")
    verdict = cluster.fetch("first", "--wait=3").verdict
    segments = len({row.segment for row in rows("first")})
    conclude(
        stopped == run_id("second") and verdict == "kept",
        f"stop named {stopped}; the first run is {verdict}, with {segments} of 14 segments",
    )


@fault_case("V283")
def test_what_a_host_decoded_from_a_tower_that_missed_the_stop_has_rows():
    """With --control, that tower lives to deliver its own records."""
    cluster, _ = cluster_with_far(["tower-2", "host-1"], 2, FOUR_PHONES)
    run = cluster.run("match", "--segments=40", "--receivers-per-host=1").on_air()
    run.at(2)
    run.kill()
    with dropping():
        call("stop", cluster.path, check=True)
        run.at(13)
        if not CONTROL:
            cluster.kill("tower-2")
    run.at(18)
    cluster.fetch("match")
    played = {row.segment for row in rows("match") if row.layer > 0}
    conclude(played >= set(range(10)), f"it has decodes of segments {sorted(played)}")
