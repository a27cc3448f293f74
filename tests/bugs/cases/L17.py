"""Below `min_budget`, the default encoder must throw for sizes that cannot keep the promises."""

import json
import subprocess
from pathlib import Path

from bugs.harness.case import UNSURE, finish
from bugs.harness.commands import call
from bugs.harness.library import build

SCENARIO = """budget = 300
[video]
layer_kbps = [400, 1600]
[[group]]
name = "near"
phones = 100
target_layer = 1
loss = [0.01, 0.1]
burst_ms = 10
[[group]]
name = "far"
phones = 100
target_layer = 2
loss = [0.4, 0.5]
burst_ms = 20
"""
# Prints -1 if it throws. Else, in how many of 40 segments far's BEST phone, at 40% loss, gets its
# target.
PROBE = r"""
#include <layercast/decoder.h>
#include <layercast/encoder.h>
#include <cstdio>
#include <random>
using namespace layercast;
using Layer = std::vector<std::uint8_t>;
int main(int argc, char** argv) try {
  const PacketEncoder encoder(BroadcastPlan(argv[1], {argv[2]}), SecretKey{1});
  PacketDecoder decoder(encoder.announcement());
  std::mt19937 random(1);
  int reached = 0;
  for (std::uint32_t segment = 0; segment < 40; ++segment)
    for (const TimedPacket& packet :
         encoder.encode(segment, {{Layer(50000, 1), Layer(std::atoi(argv[3]), 2)}}))
      if (random() % 100 >= 40)
        for (const DecodedLayer& layer : decoder.receive(packet.bytes)) reached += layer.layer == 2;
  std::printf("%d", reached);
} catch (const BudgetTooSmall&) {
  std::printf("-1");
}
"""

Path("s.toml").write_text(SCENARIO)
probe = build("probe", PROBE)


def reached(budget, top):
    return int(subprocess.check_output([probe, "s.toml", f"budget={budget}", str(top)]))


needed = json.loads(call("plan", "s.toml", "--json").stdout)["min_budget"]
controls = reached(needed, 150000), reached(380, 150000)
cases = {
    (budget, top): reached(budget, top)
    for budget, top in [(300, 150000), (300, 149000), (200, 150000)]
}
if controls != (40, -1):
    finish(UNSURE, f"the controls gave {controls}")
finish(
    int(any(got != -1 for got in cases.values())),
    f"min_budget is {needed}, and 380 slots throw. "
    + "; ".join(
        f"{budget} slots, top layer of {top}: "
        + ("throws" if got < 0 else f"sent, and far's best phone got its target in {got} of 40")
        for (budget, top), got in cases.items()
    ),
)
