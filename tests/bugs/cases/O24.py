"""With --wait 0, a fetch must still copy what the collectors hold.

With --control, it is --wait 1.
"""

from bugs.harness.case import CONTROL, conclude, need
from bugs.harness.cluster import FORTY_PHONES, small_cluster


def trial(cluster):
    run = cluster.start().serving().run("match", "--segments=4").finish()
    need(run.json.get("unreported") == 0, run.verdict)
    fetched = [cluster.fetch(f"again-{number}", f"--wait={int(CONTROL)}") for number in range(120)]
    lacking = [fetch.json.get("unreported") for fetch in fetched]
    need(None not in lacking, fetched[0].said)
    return (
        not any(lacking),
        f"{sum(map(bool, lacking))} of 120 fetches lacked outcomes, at most {max(lacking)} of 160",
    )


conclude(*trial(small_cluster(2, FORTY_PHONES)))
