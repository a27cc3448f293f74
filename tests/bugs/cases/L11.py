"""Two senders with the same scenario, key, segment and layers must send the same bytes."""

import subprocess

from bugs.harness.case import EXAMPLES, UNSURE, finish
from bugs.harness.library import build

# The second sender takes over in the middle of each segment. The receiver loses nothing.
HANDOVER = r"""
#include <layercast/decoder.h>
#include <layercast/encoder.h>
#include <cstdio>
using namespace layercast;
int main(int argc, char** argv) {
  const BroadcastPlan plan(argv[1]);
  const PacketEncoder first(plan, SecretKey{1});
  const PacketEncoder second(plan, SecretKey{1}, argc > 2 ? Oversize::kShed : Oversize::kThrow);
  PacketDecoder decoder(first.announcement());
  std::size_t decoded = 0;
  for (std::uint32_t segment = 0; segment < 10; ++segment) {
    std::vector<std::vector<std::uint8_t>> layers;
    for (const std::uint32_t bytes : plan.layer_bytes(segment))
      layers.emplace_back(bytes * (0.99 - 0.01 * segment), 7);
    const auto early = first.encode(segment, layers), late = second.encode(segment, layers);
    const auto middle = early[early.size() / 2].air_time;
    for (const auto& packet : early)
      if (packet.air_time < middle) decoded += decoder.receive(packet.bytes).size();
    for (const auto& packet : late)
      if (packet.air_time >= middle) decoded += decoder.receive(packet.bytes).size();
  }
  std::printf("%zu %lu", decoded, decoder.counts().rejected);
}
"""

program = [build("handover", HANDOVER), EXAMPLES / "tight-cell.toml"]
control, mixed = (
    tuple(map(int, subprocess.check_output(program + more).split())) for more in ([], ["shed"])
)
if control != (40, 0):
    finish(UNSURE, f"the control failed: {control}")
finish(
    int(mixed != control),
    (
        f"when a kShed sender takes over, {mixed[0]} of 40 layers arrive, and {mixed[1]} "
        "of its datagrams are rejected"
    ),
)
