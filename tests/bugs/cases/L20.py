"""The encoder must use the budget that it has for a segment that is far larger than foreseen."""

import json
import subprocess
from pathlib import Path

from bugs.harness.case import UNSURE, finish
from bugs.harness.commands import call
from bugs.harness.library import GROUPS, build

PROBE = r"""
#include <layercast/encoder.h>
#include <cstdio>
using namespace layercast;
using Layer = std::vector<std::uint8_t>;
int main(int argc, char** argv) {
  const BroadcastPlan plan(argv[1], {argv + 2, argv + argc});
  const std::vector<Layer> layers{Layer(250000, 1), Layer(850000, 2)};
  int thrown = 0;
  try {
    PacketEncoder(plan, SecretKey{1}).encode(0, layers);
  } catch (const BudgetTooSmall&) {
    thrown = 1;
  }
  const SentSegment sent =
      PacketEncoder(plan, SecretKey{1}, Oversize::kShed).encode_segment(0, layers);
  std::printf("%d %u %zu", thrown, sent.layers_sent, sent.packets.size());
}
"""

Path("s.toml").write_text(
    "budget = 12000\nspread_ms = 0\npacket_bytes = 250\n[video]\nlayer_kbps = [200, 880]\n" + GROUPS
)
probe = [build("probe", PROBE), "s.toml"]
needed = json.loads(
    call("plan", "s.toml", "--set", "video.layer_kbps=[2000,8800]", "--json").stdout
)["min_budget"]
thrown, layers, packets = map(
    int, subprocess.check_output(probe + ["video.layer_kbps=[160,700]"]).split()
)
control = list(map(int, subprocess.check_output(probe + ["video.layer_kbps=[1000,4400]"]).split()))
if needed > 9000 or control[:2] != [0, 2]:
    finish(UNSURE, f"the control gave {control}, and the sizes need {needed}")
finish(
    int(thrown or layers < 2),
    (
        f"the sizes need {needed} of 12,000 slots. The default {'throws' if thrown else 'sends'}; "
        f"kShed sends {layers} of 2 layers in {packets} packets"
    ),
)
