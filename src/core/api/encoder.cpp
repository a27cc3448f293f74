#include "layercast/encoder.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "core/api/announcing.h"
#include "core/api/layer_assembler.h"
#include "core/api/plan_state.h"
#include "core/api/signature.h"
#include "core/coding/encoder.h"
#include "core/scenario/layer_limit.h"
#include "core/scenario/limits.h"

namespace layercast::inline api {
namespace {

void check_layers(const Planner& planner, std::uint32_t segment, std::span<const Bytes> layers) {
  const Scenario& scenario = planner.scenario();
  if (layers.size() != scenario.video.layers()) {
    throw std::invalid_argument(fmt::format("segment {} has {} layers, but the scenario has {}",
                                            segment, layers.size(), scenario.video.layers()));
  }
}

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

// For a phone that loses nothing. Without the source packets, that takes more than a count.
bool is_decodable(const Announcement& announcement, const Plan& plan, const EncodedSegment& encoded,
                  std::uint32_t index) {
  const LayerAllocation& layer = plan.allocation.layers[index];
  if (layer.source_packets == 0 || layer.as_random().copies > 0)
    return layer.packets >= layer.source_packets;
  std::optional<LayerAssembler> assembler;
  Decoder decoder(chosen_kernel());
  for (std::uint32_t slot = 0; slot < plan.allocation.schedule.size(); ++slot) {
    if (plan.allocation.schedule[slot] != index + 1) continue;
    const ByteView on_air = without_label(encoded.packet(slot));
    const ParsedDatagram packet{parse_header(on_air).value(), plan.packet_bytes_of(layer),
                                on_air.subspan(kPacketHeaderBytes)};
    if (!assembler) assembler.emplace(packet);
    if (!assembler->has(packet.header) && assembler->add(announcement, packet, decoder))
      return true;
  }
  return false;
}

// Those that such a phone can use.
std::vector<bool> layers_to_send(const Video& video, const Announcement& announcement,
                                 const Plan& plan, const EncodedSegment& encoded,
                                 const LayerSet& cut) {
  std::vector<bool> sent(video.layers());
  for (const Ladder& ladder : video.ladders()) {
    for (std::uint32_t index = ladder.first; index < ladder.end; ++index) {
      const bool is_of_use = ladder.renditions ? plan.contents[index].bytes > 0
                                               : index == ladder.first || sent[index - 1];
      sent[index] = is_of_use && !cut[index] && is_decodable(announcement, plan, encoded, index);
    }
  }
  return sent;
}

// A segment that can keep the promises gets the same plan either way, so senders can take turns.
Plan plan_of(const Planner& planner, RunId run, std::uint32_t segment,
             std::span<const Bytes> layers, Oversize oversize) {
  std::optional<Plan> plan = planner.promised_plan(run, segment, layers);
  if (oversize == Oversize::kShed)
    return plan ? *std::move(plan) : planner.plan(run, segment, layers);
  if (!plan) {
    LayerSizes sizes;
    for (const Bytes& layer : layers) sizes.push_back(layer.size());
    throw BudgetTooSmall(
        fmt::format("{} slots cannot keep the promises for segment {}, whose layers have {} bytes",
                    planner.scenario().stated_budget(), segment, fmt::join(sizes, ", ")));
  }
  return *std::move(plan);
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
  const Timeline& timeline = plan_.state_->timeline;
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
  const EncodedSegment encoded(plan, layers,
                               signer_->signatures_of_layers(announcement_, plan, layers));
  std::vector<bool> sent =
      layers_to_send(planner.scenario().video, announcement_, plan, encoded, over_limit);

  std::vector<TimedPacket> packets;
  for (std::uint32_t slot = 0; slot < timeline.slots(); ++slot) {
    const std::uint32_t layer = plan.allocation.schedule[slot];
    if (layer == 0 || !sent[layer - 1]) continue;
    const ByteView packet = without_label(encoded.packet(slot));
    packets.push_back({.air_time = timeline.start_of_slot(timeline.run_slot({segment, slot})),
                       .layer = layer,
                       .mode = plan.allocation.layers[layer - 1].mode,
                       .bytes = Bytes(packet.begin(), packet.end())});
  }
  if (packets.empty()) return {.is_sent = std::vector<bool>(layers.size())};
  const auto from_base =
      static_cast<std::uint32_t>(std::find(sent.begin(), sent.end(), false) - sent.begin());
  return {std::move(packets), from_base, std::move(sent), digest(plan)};
}

}  // namespace layercast::inline api
