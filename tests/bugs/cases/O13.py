"""A `run` whose directory was removed must not write into the next run that takes the same --out.

With --control, the second run has another --out.
"""

import shutil
import signal
import time

from bugs.harness.case import CONTROL, TMP, conclude, need
from bugs.harness.cluster import FORTY_PHONES, small_cluster
from bugs.harness.commands import run_id
from bugs.harness.runs import verdict_of


def trial(cluster):
    cluster.start().serving()
    first = cluster.run("match", "--segments=16", "--wait=3").on_air()
    time.sleep(3)
    run = run_id("match")
    # A run that sees another take the air ends at once, so this one must not see it yet.
    first.process.send_signal(signal.SIGSTOP)
    shutil.rmtree(TMP / "match")
    out = "other" if CONTROL else "match"
    need(cluster.run(out, "--segments=3").finish().status in (0, 1), "the second run failed")
    need(first.status is None, "the first had ended already")
    files = [TMP / out / name for name in ("log.json", "report.html")]
    before = [file.read_bytes() for file in files]
    first.process.send_signal(signal.SIGCONT)
    first.finish()
    replaced = [file.name for file, old in zip(files, before) if file.read_bytes() != old]
    collected = cluster.runs()[run]["collected"]
    print(*verdict_of(out)["notes"], sep="\n")
    return (
        not replaced and not collected,
        (
            f"files of the second run that the first replaced: {replaced}; "
            f"the first, which is in no directory, is listed as collected: {collected}"
        ),
    )


conclude(*trial(small_cluster(2, FORTY_PHONES)))
