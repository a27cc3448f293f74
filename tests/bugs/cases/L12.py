"""What `encode_segment` sends must be what library.md and `layers_sent` say."""

import subprocess
from pathlib import Path

from bugs.harness.case import UNSURE, finish
from bugs.harness.library import SMALL, build

PROBE = r"""
#include <layercast/decoder.h>
#include <layercast/encoder.h>
#include <cstdio>
using namespace layercast;
using Layer = std::vector<std::uint8_t>;
int main(int argc, char** argv) {
  const PacketEncoder encoder(BroadcastPlan(argv[1], {argv + 2, argv + argc}), SecretKey{1},
                              Oversize::kShed);
  int overstated = 0;
  for (std::uint32_t segment = 0; segment < 60; ++segment) {
    const SentSegment sent =
        encoder.encode_segment(segment, {{Layer(25000, 1), Layer(220000 + 1000 * segment, 2)}});
    PacketDecoder decoder(encoder.announcement());
    std::size_t decoded = 0;
    for (const TimedPacket& packet : sent.packets) decoded += decoder.receive(packet.bytes).size();
    overstated += decoded < sent.layers_sent;
  }
  std::printf("%zu %zu %d", encoder.encode(0, {{Layer(400000, 1), Layer(1000, 2)}}).size(),
              encoder.encode(0, {{Layer(), Layer()}}).size(), overstated);
}
"""

Path("s.toml").write_text(SMALL)
probe = [build("probe", PROBE), "s.toml"]
too_large, empty, control = map(int, subprocess.check_output(probe).split())
overstated = int(
    subprocess.check_output(probe + ["coding.scheme=plain", "coding.field=2"]).split()[2]
)
if control != 0:
    finish(UNSURE, "the control failed")
finish(
    int(too_large + empty + overstated > 0),
    (
        f"packets for a base that is too large: {too_large}; for an empty "
        f"segment: {empty}; segments whose layers_sent no receiver can get: {overstated} of 60"
    ),
)
