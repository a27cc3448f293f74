"""The default encoder must not throw for sizes that the scenario foresaw, if it keeps its promises.
"""

import subprocess
from pathlib import Path

from bugs.harness.case import UNSURE, finish
from bugs.harness.commands import call
from bugs.harness.library import GROUPS, build

SENDER = r"""
#include <layercast/encoder.h>
#include <cstdio>
int main(int, char** argv) {
  const layercast::BroadcastPlan plan(argv[1]);
  if (!plan.keeps_promises()) return 2;
  const layercast::PacketEncoder encoder(plan, layercast::SecretKey{1});
  for (std::uint32_t segment = 295; segment < 305; ++segment) {
    std::vector<std::vector<std::uint8_t>> layers;
    for (const std::uint32_t bytes : plan.layer_bytes(segment)) layers.emplace_back(bytes, 7);
    try {
      encoder.encode(segment, layers);
    } catch (const layercast::BudgetTooSmall& error) {
      std::printf("BudgetTooSmall: %s", error.what());
      return 1;
    }
  }
  std::printf("every segment was encoded");
}
"""

sender = build("sender", SENDER)
Path("s.toml").write_text(
    'budget = 300\nshed_peaks = true\n[video]\nsizes = "sizes.csv"\n' + GROUPS
)
results = []
for peak in ("90000,320000", "320000,90000"):  # The control's peak is in the upper layer.
    rows = [peak if row == 300 else "25000,50000" for row in range(600)]
    Path("sizes.csv").write_text("\n".join(["layer1,layer2", *rows, ""]))
    if call("simulate", "s.toml", "--out", f"out{len(results)}").returncode != 0:
        finish(UNSURE, "simulate did not keep the promises")
    results.append(subprocess.run([sender, "s.toml"], capture_output=True, text=True))
control, struck = results
if control.returncode != 0 or struck.returncode not in (0, 1):
    finish(UNSURE, f"the control failed: {control.stdout}")
finish(
    struck.returncode, f"simulate says kept; with the same sizes the library says: {struck.stdout}"
)
