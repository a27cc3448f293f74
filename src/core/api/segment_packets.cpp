#include "core/api/segment_packets.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "core/api/layer_assembler.h"
#include "core/coding/encoder.h"

namespace layercast::inline api {
namespace {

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

}  // namespace

void check_layers(const Planner& planner, std::uint32_t segment, std::span<const Bytes> layers) {
  const Scenario& scenario = planner.scenario();
  if (layers.size() != scenario.video.layers()) {
    throw std::invalid_argument(fmt::format("segment {} has {} layers, but the scenario has {}",
                                            segment, layers.size(), scenario.video.layers()));
  }
}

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

TimedPacket timed_packet(const Timeline& timeline, const Plan& plan, std::uint32_t slot,
                         Bytes bytes) {
  const std::uint32_t layer = plan.allocation.schedule[slot];
  return {.air_time = timeline.start_of_slot(timeline.run_slot({plan.segment, slot})),
          .layer = layer,
          .mode = plan.allocation.layers[layer - 1].mode,
          .bytes = std::move(bytes)};
}

SentSegment packets_of(const BroadcastPlan::State& broadcast, const Announcement& announcement,
                       const PacketSigner& signer, const Plan& plan, std::span<const Bytes> layers,
                       const LayerSet& cut, std::uint32_t first_slot) {
  const EncodedSegment encoded(plan, layers,
                               signer.signatures_of_layers(announcement, plan, layers));
  std::vector<bool> sent =
      layers_to_send(broadcast.planner.scenario().video, announcement, plan, encoded, cut);

  std::vector<TimedPacket> packets;
  for (std::uint32_t slot = first_slot; slot < broadcast.timeline.slots(); ++slot) {
    const std::uint32_t layer = plan.allocation.schedule[slot];
    if (layer == 0 || !sent[layer - 1]) continue;
    const ByteView packet = without_label(encoded.packet(slot));
    packets.push_back(timed_packet(broadcast.timeline, plan, slot, {packet.begin(), packet.end()}));
  }
  if (packets.empty()) return {.is_sent = std::vector<bool>(layers.size())};
  const auto from_base =
      static_cast<std::uint32_t>(std::find(sent.begin(), sent.end(), false) - sent.begin());
  return {std::move(packets), from_base, std::move(sent), digest(plan)};
}

}  // namespace layercast::inline api
