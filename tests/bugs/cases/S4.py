"""A scenario kills a host for the rest of its run. The cluster must serve the next run."""

from bugs.harness.case import TMP, conclude, need
from bugs.harness.cluster import TWO_GROUPS, small_cluster


def trial(cluster):
    scenario = TMP / "faulty.toml"
    faults = (
        f'[[fault]]\nat_s = 2\naction = "{action}"\nnode = "{node}"\nfor_s = 3600\n'
        for action, node in (("kill", "store-1"), ("cut", "host-2"))
    )
    scenario.write_text(TWO_GROUPS.read_text() + "".join(faults))
    cluster.start()
    cluster.serving()
    first = cluster.run("first", "--wait=5", scenario=scenario).finish(60)
    if first.status == 2:
        return True, f"refused: {first.verdict}"
    need(first.status in (0, 1), f"the first run failed: {first.verdict}")
    second = cluster.run("second", "--wait=20").finish(60)
    return second.status == 0, f"the next run: {second.verdict}"


conclude(*trial(small_cluster(2, TWO_GROUPS)))
