#include "layercast/encoder.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "core/api/plan_state.h"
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
  for (const Bytes& layer : layers) {
    if (divide_up(layer.size(), scenario.packet_bytes) > kMaxLayerPackets) {
      throw std::invalid_argument(
          fmt::format("segment {} has a layer of more than {} packets", segment, kMaxLayerPackets));
    }
  }
}

Plan plan_or_throw(const Planner& planner, RunId run, std::uint32_t segment,
                   std::span<const Bytes> layers) {
  std::optional<Plan> plan = planner.promised_plan(run, segment, layers);
  if (!plan) {
    LayerSizes sizes;
    for (const Bytes& layer : layers) sizes.push_back(layer.size());
    throw BudgetTooSmall(
        fmt::format("{} slots cannot keep the promises for segment {}, whose layers have {} bytes",
                    planner.scenario().budget, segment, fmt::join(sizes, ", ")));
  }
  // The planner takes fixed packets as they are, however large the layer has grown.
  for (const LayerAllocation& layer : plan->allocation.layers) {
    if (layer.packets > 0 && layer.packets < layer.source_packets) {
      throw BudgetTooSmall(fmt::format("segment {} has a layer of {} packets, but only {} are sent",
                                       segment, layer.source_packets, layer.packets));
    }
  }
  return *std::move(plan);
}

}  // namespace

PacketEncoder::PacketEncoder(BroadcastPlan plan, const SecretKey& key, Oversize oversize)
    : plan_(std::move(plan)),
      key_(key),
      announcement_{PacketSigner(key).public_key(), window_for(plan_.state_->timeline)},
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
  const RunId run = run_of(announcement_.public_key);
  const Plan plan = oversize_ == Oversize::kShed ? planner.plan(run, segment, layers)
                                                 : plan_or_throw(planner, run, segment, layers);
  const EncodedSegment encoded(plan, layers);

  const PacketSigner signer(key_);
  std::vector<TimedPacket> packets;
  for (std::uint32_t slot = 0; slot < timeline.slots(); ++slot) {
    const std::uint32_t layer = plan.allocation.schedule[slot];
    if (layer == 0) continue;
    packets.push_back({.air_time = timeline.start_of_slot(timeline.run_slot({segment, slot})),
                       .layer = layer,
                       .mode = plan.allocation.layers[layer - 1].mode,
                       .bytes = signer.datagram_of(encoded.packet(slot))});
  }
  return {std::move(packets), layers_sent(plan.allocation)};
}

}  // namespace layercast::inline api
