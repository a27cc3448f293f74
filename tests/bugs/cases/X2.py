"""A tower must not take a run's settings from a host.

The test gives tower-1, on host-2's feed link, settings whose video is a marker file of its own.
"""

import asyncio
import json
import re
import subprocess
import time
from pathlib import Path

from bugs.harness.case import TMP, conclude, need, write
from bugs.harness.cluster import FOUR_PHONES, Cluster
from bugs.harness.commands import simulate
from promises.link import BROKEN, dial
from promises.schema import message

MARKER = b"a file that only the tower's machine has"
Feed = message("FeedMessage")


def text_of(settings, signer=None):
    text = json.dumps(settings).encode()
    if signer is None:
        return text
    keys = cluster.path / "keys" / signer
    own = ["-signer", keys / "certificate.pem", "-inkey", keys / "private-key.pem"]
    sign = ["openssl", "cms", "-sign", "-binary", "-outform", "PEM", *own]
    return text + subprocess.run(sign, input=text, capture_output=True, check=True).stdout


async def offer(settings, signer):
    """Whether the tower took the run, and whether the marker came back."""
    tower, run = cluster.places["tower-1"], settings["id"]
    took = greeted = False
    try:
        async with asyncio.timeout(12), dial(
            tower, "feed", cluster.layout.tls(owner="host-2")
        ) as link:

            def send(**body):
                link.send(Feed(run=run, **body).SerializeToString())

            await link.receive()
            greeted = True
            send(hello={"serial": settings["serial"], "knows_time": True})
            send(settings=text_of(settings, signer))
            send(request={"number": 1, "stream": True})
            start = time.monotonic_ns() + 3 * 10**9
            while True:
                raw = await link.receive()
                heard = Feed.FromString(raw)
                took |= heard.run == run
                if heard.HasField("time_question"):
                    now = time.monotonic_ns() - start
                    send(
                        time_answer={
                            "asked_ns": heard.time_question.asked_ns,
                            "at_least_ns": now,
                            "at_most_ns": now,
                        }
                    )
                if MARKER in raw:
                    return took, True
    except BROKEN:
        need(greeted, "the tower never spoke")
        return took, False


cluster = Cluster(2, FOUR_PHONES).start()
cluster.run("first", "--segments", 2).result()
cluster.stop("host-2")
# The product writes the settings, so that nothing but the sender's role can be wrong with them.
for segment in range(6):
    for layer in 1, 2:
        (TMP / f"marker-{segment}-{layer}").write_bytes(MARKER)
files = f'files = "{TMP}/marker-{{segment}}-{{layer}}"'
simulate(
    write("marked.toml", re.sub("layer_packets.*", files, FOUR_PHONES.read_text())), out="marked"
)
settings, marked = (json.loads(Path(run, "run.json").read_text()) for run in ("first", "marked"))
del settings["checksum"]
settings.update(id=settings["id"] ^ 1, serial=2**62, planner_hint="", scenario=marked["scenario"])
took, read = map(any, zip(*(asyncio.run(offer(settings, by)) for by in (None, "host-2"))))
cluster.stop()
second = cluster.start().run("second", "--segments", 2, "--wait", 15).finish(100)
print("after a restart of every node, the next run:", second.verdict)
if not took:
    cluster.stop("host-2")
    need(asyncio.run(offer(settings, "tower-2"))[0], "it refuses these settings from a tower too")
conclude(
    not took and not read and second.status in (0, 1),
    f"the tower took a host's settings: {took}; sent it a local file: {read}",
)
