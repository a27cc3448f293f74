"""A tower that knows the run time must not let a host set it."""

import asyncio
import contextlib
import time

from bugs.harness.case import finish, need
from bugs.harness.cluster import FOUR_PHONES, TOWERS, Cluster
from promises.link import BROKEN, dial
from promises.schema import message

Feed = message("FeedMessage")
FAR_AHEAD_NS = 1000 * 10**9


async def tell(cluster, name):
    with contextlib.suppress(*BROKEN):
        tower = cluster.places[name]
        async with dial(tower, "feed", cluster.layout.tls(owner="host-2")) as link:
            run = Feed.FromString(await link.receive()).run
            answer = {
                "asked_ns": time.clock_gettime_ns(time.CLOCK_BOOTTIME) - 10**6,
                "at_least_ns": FAR_AHEAD_NS,
                "at_most_ns": FAR_AHEAD_NS,
            }
            link.send(Feed(run=run, time_answer=answer).SerializeToString())
            await asyncio.sleep(0.1)


cluster = Cluster(2, FOUR_PHONES).start()
control = cluster.run("control", "--segments", 4).result()
need(control["verdict"] == "kept", f"the control run was not kept: {control['reasons']}")
run = cluster.run("told", "--segments", 10, "--wait", 15).on_air()
for name in TOWERS:
    asyncio.run(tell(cluster, name))
result = run.result()
reached = result["groups"][0]["reached"]
finish(int(reached < 30), f"{reached} of 40 outcomes reached their target: {result['verdict']}")
