#include "web/report_plan.h"

#include <nlohmann/json.hpp>

#include "core/coding/code_record.h"
#include "results/export/cost_json.h"
#include "results/export/json.h"

namespace layercast::inline web {
namespace {

using Json = nlohmann::ordered_json;

// The schedule is drawn in at most about this many parts, each from its first kSlotsOfAPart.
constexpr std::uint64_t kParts = 70;
constexpr std::uint64_t kSlotsOfAPart = 10'000;
constexpr std::uint64_t kCloseUpSlots = 64;

// What is on air during a block's span. Offsets count slots from the start of the block's frame.
class BlockSpan {
 public:
  BlockSpan(const Timeline& timeline, const Allocation& allocation)
      : timeline_(timeline),
        allocation_(allocation),
        segment_(static_cast<std::uint32_t>(timeline.span_slots() / timeline.slots())) {}

  // Each layer's, and then idle, an earlier segment's and a later one's.
  std::size_t kinds() const { return allocation_.layers.size() + 3; }

  std::size_t kind_at(std::uint64_t offset) const {
    const std::size_t idle = allocation_.layers.size();
    const std::optional<BlockSlot> owner =
        timeline_.owner(std::uint64_t{segment_} * timeline_.slots() + offset);
    if (!owner || owner->segment < segment_) return idle + 1;
    if (owner->segment > segment_) return idle + 2;
    const std::uint8_t layer = allocation_.schedule[owner->slot];
    return layer == 0 ? idle : layer - 1U;
  }

 private:
  const Timeline& timeline_;
  const Allocation& allocation_;
  std::uint32_t segment_;  // One from the middle of a run, which has all its neighbours.
};

Json parts_json(const Timeline& timeline, const BlockSpan& block) {
  const std::uint64_t span = timeline.span_slots();
  // Segments take turns, and so do their layers. A part of few turns would draw a ripple.
  const std::uint64_t frames = (span - 1) / timeline.slots() + 1;
  const std::uint64_t length = frames * std::max(span / (kParts * frames), 2 * block.kinds());
  Json parts = Json::array();
  for (std::uint64_t begin = 0, end = 0; begin < span; begin = end) {
    // A part ends with its frame, unless there are too many. The last takes in what is left over.
    end =
        frames > kParts ? span : std::min(span, (begin / timeline.slots() + 1) * timeline.slots());
    if (end - begin >= 2 * length) end = begin + length;
    std::vector<std::uint32_t> slots(block.kinds());
    for (std::uint64_t offset = begin; offset < std::min(end, begin + kSlotsOfAPart); ++offset) {
      ++slots[block.kind_at(offset)];
    }
    parts.push_back({{"from_ms", timeline.offset_ms(begin)},
                     {"to_ms", timeline.offset_ms(end)},
                     {"slots", slots}});
  }
  return parts;
}

// From the middle of the block's tail, or of the block if it has none.
Json close_up_json(const Timeline& timeline, const BlockSpan& block) {
  const std::uint64_t span = timeline.span_slots();
  const std::uint64_t middle = (span > timeline.slots() ? span + timeline.slots() : span) / 2;
  const std::uint64_t begin = std::min(middle, span - std::min(span, kCloseUpSlots));
  Json slots = Json::array();
  for (std::uint64_t offset = begin; offset < std::min(span, begin + kCloseUpSlots); ++offset) {
    slots.push_back(block.kind_at(offset));
  }
  return {{"from_ms", timeline.offset_ms(begin)}, {"slots", slots}};
}

Json layer_json(const Scenario& scenario, const LayerAllocation& layer, std::uint32_t bytes) {
  Json json{{"source_packets", layer.source_packets},
            {"packets", layer.packets},
            {"fec_overhead", or_null(fec_overhead(layer))},
            {"mode", scenario.modes.empty() ? Json() : Json(scenario.modes[layer.mode].name)},
            {"packet_bytes", scenario.packet_bytes_in(layer.mode)},
            {"kbps", 8.0 * bytes / scenario.segment_ms}};
  json.update(code_json(layer.code));
  return json;
}

}  // namespace

Json plan_json(const Scenario& scenario, const Plan& plan) {
  Json layers = Json::array();
  for (const LayerAllocation& layer : plan.allocation.layers) {
    layers.push_back(layer_json(scenario, layer, plan.contents[layers.size()].bytes));
    if (scenario.video.streams.size() == 1) continue;
    const VideoStream& stream = scenario.video.streams[scenario.video.stream_of(layers.size() - 1)];
    layers.back()["stream"] = {{"name", stream.name},
                               {"layer", layers.size() - stream.first},
                               {"renditions", stream.renditions}};
  }
  const Timeline timeline = scenario.timeline();
  const BlockSpan block(timeline, plan.allocation);
  return {{"segment", plan.segment},
          {"budget", scenario.stated_budget()},
          {"packet_slots", scenario.packet_slots()},
          {"layers", layers},
          {"schedule",
           {{"spread_ms", scenario.spread().ms},
            {"deadline_ms", timeline.deadline(0) / std::chrono::milliseconds(1)},
            {"parts", parts_json(timeline, block)},
            {"close_up", close_up_json(timeline, block)}}}};
}

}  // namespace layercast::inline web
