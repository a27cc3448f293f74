"""A run with faults is replaced on air by a run without any. Its faults must end with it."""

from bugs.harness.case import TMP, conclude, need
from bugs.harness.cluster import TOWERS, TWO_GROUPS, small_cluster


def trial(cluster):
    scenario = TMP / "faulty.toml"
    faults = (f'[[fault]]\nat_s = 12\naction = "pause"\nnode = "{n}"\nfor_s = 6\n' for n in TOWERS)
    scenario.write_text(TWO_GROUPS.read_text() + "".join(faults))
    cluster.start()
    cluster.serving()
    first = cluster.run("first", "--segments=600", scenario=scenario).on_air()
    second = cluster.run("second", "--segments=20").finish(90)
    need(second.status in (0, 1), f"the second run failed: {second.verdict}")
    off_air = second.json["causes"].get("off_air", 0)
    figure = (
        f"the run without faults is {second.verdict}, with {off_air} outcomes off air and "
        f"{len(second.json['events'])} events. The replaced run's operator "
        f"{'still runs' if first.status is None else 'has ended'}"
    )
    return off_air == 0, figure


conclude(*trial(small_cluster(1, TWO_GROUPS)))
