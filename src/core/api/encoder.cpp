#include "layercast/encoder.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "core/api/plan_state.h"
#include "core/api/segment_assembler.h"
#include "core/api/signature.h"
#include "core/coding/encoder.h"
#include "core/scenario/limits.h"

namespace layercast::inline api {
namespace {

constexpr std::chrono::seconds kLatenessHeld{2};

// How many segments begin before the first is past holding.
std::uint32_t window_for(const Timeline& timeline) {
  return divide_up((timeline.deadline(0) + kLatenessHeld).count(), timeline.frame_start(1).count());
}

void check_layers(const Planner& planner, std::uint32_t segment, std::span<const Bytes> layers) {
  const Scenario& scenario = planner.scenario();
  if (layers.size() != scenario.video.layers()) {
    throw std::invalid_argument(fmt::format("segment {} has {} layers, but the scenario has {}",
                                            segment, layers.size(), scenario.video.layers()));
  }
}

// Those from the base up that are within the limit on a layer's packets.
std::uint32_t layers_within_limit(const Scenario& scenario, std::span<const Bytes> layers) {
  const auto is_over = [&](const Bytes& layer) {
    return divide_up(layer.size(), scenario.packet_bytes) > kMaxLayerPackets;
  };
  return std::ranges::find_if(layers, is_over) - layers.begin();
}

// A plan cannot describe a larger layer, and an empty one in its place would reach the receivers.
std::vector<Bytes> cut_to_limit(const Scenario& scenario, std::span<const Bytes> layers) {
  const std::size_t most = std::size_t{kMaxLayerPackets} * scenario.packet_bytes;
  std::vector<Bytes> cut;
  for (const Bytes& layer : layers)
    cut.emplace_back(layer.data(), layer.data() + std::min(layer.size(), most));
  return cut;
}

// What a phone that loses nothing gets. Without the source packets, that takes more than a count.
std::uint32_t layers_decodable(const Plan& plan, const EncodedSegment& encoded) {
  const Allocation& allocation = plan.allocation;
  if (std::ranges::all_of(allocation.layers, [](const LayerAllocation& layer) {
        return layer.as_random().copies > 0;
      }))
    return layers_sent(allocation);
  std::optional<SegmentAssembler> assembler;
  Decoder decoder(chosen_kernel());
  std::uint32_t decoded = 0;
  for (std::uint32_t slot = 0; slot < allocation.schedule.size(); ++slot) {
    const ByteView packet = encoded.packet(slot);
    const std::optional<PacketHeader> header = parse_header(packet);
    if (!header) continue;
    if (!assembler) assembler.emplace(*header);
    if (assembler->needs(*header))
      decoded += assembler->add(*header, packet.subspan(kHeaderBytes), decoder).size();
  }
  return decoded;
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
                    planner.scenario().budget, segment, fmt::join(sizes, ", ")));
  }
  return *std::move(plan);
}

}  // namespace

PacketEncoder::PacketEncoder(BroadcastPlan plan, const SecretKey& key, Oversize oversize)
    : plan_(std::move(plan)),
      signer_(std::make_shared<PacketSigner>(key)),
      announcement_{signer_->public_key(), window_for(plan_.state_->timeline)},
      oversize_(oversize) {
  if (key == SecretKey{}) throw std::invalid_argument("the secret key is all zeros");
}

std::vector<TimedPacket> PacketEncoder::encode(std::uint32_t segment,
                                               std::span<const Bytes> layers) const {
  return encode_segment(segment, layers).packets;
}

SentSegment PacketEncoder::encode_segment(std::uint32_t segment,
                                          std::span<const Bytes> layers) const {
  const Planner& planner = plan_.state_->planner;
  const Timeline& timeline = plan_.state_->timeline;
  plan_.state_->check_number(segment);
  check_layers(planner, segment, layers);
  const std::uint32_t within_limit = layers_within_limit(planner.scenario(), layers);
  std::vector<Bytes> cut;
  if (within_limit < layers.size()) {
    if (oversize_ == Oversize::kThrow) {
      throw std::invalid_argument(
          fmt::format("segment {} has a layer of more than {} packets", segment, kMaxLayerPackets));
    }
    layers = cut = cut_to_limit(planner.scenario(), layers);
  }
  if (std::ranges::all_of(layers, &Bytes::empty)) return {};
  const RunId run = run_of(announcement_.public_key);
  const Plan plan = plan_of(planner, run, segment, layers, oversize_);
  const EncodedSegment encoded(plan, layers);
  const std::uint32_t sent = std::min(layers_decodable(plan, encoded), within_limit);

  std::vector<TimedPacket> packets;
  for (std::uint32_t slot = 0; slot < timeline.slots(); ++slot) {
    const std::uint32_t layer = plan.allocation.schedule[slot];
    if (layer == 0 || layer > sent) continue;
    packets.push_back({.air_time = timeline.start_of_slot(timeline.run_slot({segment, slot})),
                       .layer = layer,
                       .mode = plan.allocation.layers[layer - 1].mode,
                       .bytes = signer_->datagram_of(encoded.packet(slot))});
  }
  if (packets.empty()) return {};
  return {std::move(packets), sent};
}

}  // namespace layercast::inline api
