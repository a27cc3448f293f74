"""An empty layer that is promised reaches the library's receivers under any scheme."""

import subprocess

from cases.harness.case import CONTROL, finish, write
from cases.harness.library import build
from cases.marks import case

SENDER = r"""
#include <layercast/encoder.h>
#include <cstdio>
int main(int, char** argv) {
  const layercast::BroadcastPlan plan(argv[1], {argv[2]});
  if (!plan.keeps_promises()) return 2;
  const std::vector<std::vector<std::uint8_t>> layers{{}, std::vector<std::uint8_t>(7000, 7)};
  const auto sent = layercast::PacketEncoder(plan, {1}).encode_segment(0, layers);
  std::printf("%u layers in %zu packets", sent.layers_sent, sent.packets.size());
  return sent.layers_sent == 0;
}
"""
SCENARIO = """
budget = 20
packet_bytes = 100
video.layer_kbps = [2, 8]
group = [{ name = "a", phones = 5000, target_layer = 1, loss = 0.05 }]
"""


@case("V87")
def test_a_plain_code_sends_an_empty_base_layer():
    scheme = f"coding.scheme={'systematic' if CONTROL else 'plain'}"
    words = [build("sender", SENDER), write("s.toml", SCENARIO), scheme]
    done = subprocess.run(words, capture_output=True, text=True)
    finish(done.returncode if done.returncode in (0, 1) else 2, done.stdout)
