// A broadcast through the public API alone, small enough to try in many ways.
#pragma once

#include <string>
#include <vector>

#include "layercast/decoder.h"
#include "layercast/encoder.h"
#include "support/made_up_segment.h"
#include "support/temporary_directory.h"

namespace layercast {

// `modes` is TOML for the end of the scenario. Without it, a packet has 100 bytes.
inline BroadcastPlan small_plan(const std::vector<std::string>& settings = {},
                                const std::string& modes = "") {
  const TemporaryDirectory directory;
  const std::string packet_bytes = modes.empty() ? "packet_bytes = 100" : "";
  write_file(directory / "small.toml", packet_bytes + R"(
    budget = 90
    spread_ms = 0
    [video]
    layer_kbps = [5, 15, 30]
    [[group]]
    name = "all"
    phones = 10
    target_layer = 3
    loss = 0.1
  )" + modes);
  return BroadcastPlan(directory / "small.toml", settings);
}

struct SmallBroadcast {
  // Another seed gives another key and other bytes.
  SmallBroadcast(const BroadcastPlan& plan, std::uint32_t segments, std::uint8_t seed = 1)
      : encoder(plan, {seed}) {
    for (std::uint32_t segment = 0; segment < segments; ++segment) {
      std::vector<Bytes> layers;
      for (const std::uint32_t size : plan.layer_bytes(segment)) {
        layers.push_back(random_bytes(size, seed << 16 | (sent.size() + layers.size())));
      }
      add(segment, layers);
    }
  }

  void add(std::uint32_t segment, const std::vector<Bytes>& layers) {
    for (TimedPacket& packet : encoder.encode(segment, layers)) {
      datagrams.push_back(std::move(packet.bytes));
    }
    const auto count = static_cast<std::uint32_t>(layers.size());
    for (std::uint32_t i = 0; i < count; ++i) sent.push_back({segment, i + 1, count, layers[i]});
  }

  PacketEncoder encoder;
  std::vector<Bytes> datagrams;
  std::vector<DecodedLayer> sent;
};

inline std::vector<DecodedLayer> receive_all(PacketDecoder& decoder,
                                             std::span<const Bytes> datagrams) {
  std::vector<DecodedLayer> all;
  for (const Bytes& datagram : datagrams) {
    for (DecodedLayer& layer : decoder.receive(datagram)) all.push_back(std::move(layer));
  }
  return all;
}

}  // namespace layercast
