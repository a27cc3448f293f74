"""The manual's recipes must keep an outage whole, also of ping's own link and at a walk's end."""

import re
import subprocess
from pathlib import Path

from bugs.harness.case import write
from bugs.harness.tables import fit, judge, lost_of, sum_up

MANUAL = (Path(__file__).resolve().parents[3] / "docs/traces.md").read_text()


def follow(tool):
    """Runs the recipe but for the tool itself, and reads walk.txt with the keys it prints."""
    blocks = re.findall(r"```sh\n(.*?)```", MANUAL, re.DOTALL)
    recipe = next(block for block in blocks if re.search(f"^{tool} ", block, re.MULTILINE))
    script = re.sub(f"(?m)^{tool} .*", ":", recipe)
    printed = subprocess.run(["sh", "-ec", script], check=True, capture_output=True, text=True)
    keys = dict(re.findall(r"(\w+) = ([\d.]+)", printed.stdout))
    interval = keys.pop("interval_ms", 10)
    options = [f"--{key}={value}" for key, value in keys.items()]
    return fit("walk.txt", "received-seq", *options, interval=interval)


def reply(number):
    """The link is down for 400 requests, and the last 100 of them wait in a queue for it."""
    wait = 20 * (1400 - number) + 1 if 1300 <= number < 1400 else 0.35
    return f"64 bytes from 192.0.2.1: icmp_seq={number} ttl=64 time={wait} ms"


replies = [reply(number) for number in range(1, 3001) if not 1000 <= number < 1300]
write("ping.log", [*replies, "3000 packets transmitted, 2700 received, 10% loss, time 59980ms"])
judge(
    "ping, with its link down for 8 s",
    follow("ping"),
    lambda answer: answer["trace"]["longest_outage_ms"],
    8000,
    may_refuse=False,
    is_near=lambda got, right: abs(got - right) <= 100,
)
write("walk.txt", range(21000, 46000))
judge("tshark, with 50 s of 300 dead", follow("tshark"), lost_of, (5000, 30000), may_refuse=False)
sum_up()
