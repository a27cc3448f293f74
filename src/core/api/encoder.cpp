#include "layercast/encoder.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/api/announcing.h"
#include "core/api/plan_state.h"
#include "core/api/segment_packets.h"
#include "core/scenario/layer_limit.h"
#include "core/scenario/limits.h"

namespace layercast::inline api {
namespace {

// In whatever mode the planner may send it, a header must be able to tell its source packets.
std::size_t most_bytes_of(const Scenario& scenario, std::size_t index) {
  constexpr std::size_t kMostInHeader = (1U << kSourcePacketsBits) - 1;
  std::size_t most = std::size_t{kMaxLayerPackets} * scenario.packet_bytes;
  const std::vector<std::uint8_t>& fixed = scenario.coding.modes;
  for (std::size_t mode = 0; mode < scenario.modes.size(); ++mode) {
    if (fixed.empty() ? is_mode_open(scenario, mode, index) : fixed[index] == mode)
      most = std::min(most, kMostInHeader * scenario.packet_bytes_in(mode));
  }
  return most;
}

LayerSet layers_over_limit(const Scenario& scenario, std::span<const Bytes> layers) {
  LayerSet over;
  for (std::size_t index = 0; index < layers.size(); ++index)
    over[index] = layers[index].size() > most_bytes_of(scenario, index);
  return over;
}

// A plan cannot describe a larger layer, and an empty one in its place would reach the receivers.
std::vector<Bytes> cut_to_limit(const Scenario& scenario, std::span<const Bytes> layers) {
  std::vector<Bytes> cut;
  for (const Bytes& layer : layers) {
    const std::size_t size = std::min(layer.size(), most_bytes_of(scenario, cut.size()));
    cut.emplace_back(layer.data(), layer.data() + size);
  }
  return cut;
}

}  // namespace

PacketEncoder::PacketEncoder(BroadcastPlan plan, const SecretKey& key, Oversize oversize)
    : plan_(std::move(plan)),
      signer_(std::make_shared<PacketSigner>(key)),
      announcement_(announcement_of(plan_.state_->planner.scenario(), signer_->public_key())),
      oversize_(oversize) {
  if (key == SecretKey{}) throw std::invalid_argument("the secret key is all zeros");
}

std::size_t PacketEncoder::largest_datagram() const {
  return datagram_bytes(plan_.state_->planner.scenario().packet_bytes, 1,
                        signing_of(announcement_));
}

std::vector<TimedPacket> PacketEncoder::encode(std::uint32_t segment,
                                               std::span<const Bytes> layers) const {
  return encode_segment(segment, layers).packets;
}

SentSegment PacketEncoder::encode_segment(std::uint32_t segment,
                                          std::span<const Bytes> layers) const {
  SentSegment sent = encode_unsigned(segment, layers);
  for (TimedPacket& packet : sent.packets) packet.bytes = sign(packet.bytes);
  return sent;
}

Bytes PacketEncoder::sign(ByteView unsigned_bytes) const {
  return signer_->datagram_of(announcement_, unsigned_bytes);
}

SentSegment PacketEncoder::encode_unsigned(std::uint32_t segment,
                                           std::span<const Bytes> layers) const {
  const Planner& planner = plan_.state_->planner;
  if (planner.scenario().video.comes_in_chunks())
    return ChunkEncoder(*this, segment).finish(layers);
  plan_.state_->check_number(segment);
  check_layers(planner, segment, layers);
  const LayerSet over_limit = layers_over_limit(planner.scenario(), layers);
  std::vector<Bytes> cut;
  if (over_limit.any()) {
    if (oversize_ == Oversize::kThrow) {
      throw std::invalid_argument(
          fmt::format("segment {} has a layer of more than {} packets", segment, kMaxLayerPackets));
    }
    layers = cut = cut_to_limit(planner.scenario(), layers);
  }
  if (std::ranges::all_of(layers, &Bytes::empty))
    return {.is_sent = std::vector<bool>(layers.size())};
  const RunId run = run_of(announcement_.public_key);
  const Plan plan = plan_of(planner, run, segment, layers, oversize_);
  return packets_of(*plan_.state_, announcement_, *signer_, plan, layers, over_limit);
}

}  // namespace layercast::inline api
