"""What `cut_to_fit` gives keeps the promises by itself."""

import subprocess

from cases.harness.case import CONTROL, finish, write
from cases.harness.library import GROUPS, build
from cases.marks import case

SENDER = r"""
#include <layercast/encoder.h>
#include <cstdio>
#include <cstdlib>
int main(int, char** argv) {
  const layercast::BroadcastPlan plan(argv[1]);
  if (!plan.keeps_promises()) return 2;
  auto peak = plan.layer_bytes(300);
  peak[1] += std::atoi(argv[2]);
  const auto cut = plan.cut_to_fit(peak);
  if (!cut) return 2;
  std::vector<std::vector<std::uint8_t>> layers;
  for (const std::uint32_t bytes : *cut) layers.emplace_back(bytes, 7);
  const layercast::PacketEncoder encoder(plan, layercast::SecretKey{1});
  const std::uint32_t sent = encoder.encode_segment(300, layers).layers_sent;
  std::printf("%u + %u bytes are cut to %u + %u, and %u of 2 promised layers are sent", peak[0],
              peak[1], (*cut)[0], (*cut)[1], sent);
  return sent < 2;
}
"""


@case("V80")
def test_cut_to_fit_cuts_a_foreseen_peak_that_would_be_shed():
    """The control's peak is one byte larger, and so not foreseen."""
    rows = ["25000,320000" if row == 300 else "25000,50000" for row in range(600)]
    write("sizes.csv", ["layer1,layer2", *rows])
    text = 'budget = 300\nshed_peaks = true\n[video]\nsizes = "sizes.csv"\n' + GROUPS
    words = [build("sender", SENDER), write("s.toml", text), str(int(CONTROL))]
    done = subprocess.run(words, capture_output=True, text=True)
    finish(done.returncode if done.returncode in (0, 1) else 2, done.stdout)
