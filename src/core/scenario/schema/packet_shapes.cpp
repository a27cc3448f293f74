// The packets that a standard carrier can send.
#include <algorithm>
#include <exception>
#include <numeric>

#include "core/scenario/schema/schema.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

constexpr std::array<std::uint32_t, 10> kUsualSpans{1, 2, 3, 4, 6, 8, 12, 16, 24, kMaxPacketSlots};

// Packets follow each other without a gap, so some may have to wait for the next window. All are
// taken to wait as early as any does.
PacketSpan span_of(const Standard& standard, std::uint32_t subframes) {
  const double blocks_per_s = standard.modes.front().blocks_per_s;
  PacketSpan span;
  for (std::uint32_t later = 1; later < subframes; ++later) {
    if (const std::optional<AirWindows>& air = standard.air) {
      const auto in_window = static_cast<std::uint32_t>(air->on_ms * blocks_per_s / 1000);
      const std::uint32_t pauses = (in_window - std::gcd(in_window, subframes) + later) / in_window;
      span.later_ms.push_back(later * 1000 / blocks_per_s + pauses * (air->period_ms - air->on_ms));
    } else {
      span.later_ms.push_back(later * 1000 / (blocks_per_s * standard.share));
    }
  }
  return span;
}

// Those keys mean packets of one size.
bool counts_packets(const Setting& document) {
  const auto has_packets = [](const Setting& video) { return video && video["layer_packets"]; };
  return document["coding"]["packets"] || has_packets(document["video"]) ||
         (document["stream"] &&
          std::ranges::any_of(document["stream"].list(kMaxLayers), has_packets));
}

class ShapeReader {
 public:
  ShapeReader(const Setting& document, std::uint32_t segment_ms)
      : document_(document), segment_ms_(segment_ms) {}

  std::vector<PacketShape> read() {
    const Setting given = document_["carrier"]["packet_slots"];
    if (standard_.has_one_mode) {
      add_each_mode();
    } else if (given) {
      const std::uint32_t subframes = given.whole(1, kMaxPacketSlots);
      if (!is_within_limit(subframes))
        given.refuse("takes a packet past the limit of " + counted(kMaxPacketBytes, "byte"));
      add(subframes, std::nullopt);
    } else {
      add_usual_spans();
    }
    if (shapes_.empty()) std::rethrow_exception(refusal_);
    return std::move(shapes_);
  }

 private:
  std::uint32_t payload(const StandardMode& mode, std::uint32_t subframes) const {
    return payload_of_blocks(mode.block_bytes, subframes, standard_.link, document_);
  }

  // A single block that passes it is padded.
  bool is_within_limit(std::uint32_t subframes) const {
    return subframes == 1 || std::ranges::all_of(standard_.modes, [&](const StandardMode& mode) {
             return payload(mode, subframes) <= kMaxPacketBytes;
           });
  }

  void add_each_mode() {
    std::vector<std::uint8_t> modes(standard_.modes.size());
    std::iota(modes.begin(), modes.end(), 0);
    std::ranges::sort(modes, {},
                      [&](std::uint8_t mode) { return standard_.modes[mode].blocks_per_s; });
    // The fastest must have room for a budget. A slower one may give all the slots that it has.
    if (document_["budget"]) shape_of(1, modes.back(), /*takes_all_slots=*/false);
    for (const std::uint8_t mode : modes) {
      if (!add(1, mode) && document_["budget"]) add(1, mode, /*takes_all_slots=*/true);
    }
  }

  // Each must carry a little more in a subframe than the one before, in the sturdiest mode.
  void add_usual_spans() {
    constexpr double kWorthwhile = 1.02;
    const auto [sturdiest, fastest] =
        std::ranges::minmax(standard_.modes, {}, &StandardMode::block_bytes);
    double best = 0;
    for (const std::uint32_t subframes : kUsualSpans) {
      if (!is_within_limit(subframes) || (!shapes_.empty() && counts_packets(document_))) break;
      const double in_subframe = 1.0 * payload(sturdiest, subframes) / subframes;
      // Until the sturdiest has room, each span may serve the others.
      const bool serves_others =
          best == 0 && payload(fastest, subframes) > 0 && !counts_packets(document_);
      const bool is_new = in_subframe > kWorthwhile * best || serves_others;
      if (is_new && add(subframes, std::nullopt)) best = in_subframe;
    }
    if (shapes_.empty() && !refusal_) add(1, std::nullopt);  // For its refusal.
  }

  bool add(std::uint32_t subframes, std::optional<std::uint8_t> only_mode,
           bool takes_all_slots = false) {
    try {
      shapes_.push_back(shape_of(subframes, only_mode, takes_all_slots));
      return true;
    } catch (const BadSetting&) {
      // That of the shape with the most slots says most.
      if (!refusal_ || only_mode) refusal_ = std::current_exception();
      return false;
    }
  }

  PacketShape shape_of(std::uint32_t subframes, std::optional<std::uint8_t> only_mode,
                       bool takes_all_slots) const {
    const Setting table = document_["carrier"];
    const StandardMode& timed = standard_.modes[only_mode.value_or(0)];
    const PacketSpan span = span_of(standard_, subframes);
    Scenario trial{.segment_ms = segment_ms_};
    trial.carrier = {.slots_per_s = timed.blocks_per_s * standard_.share / subframes,
                     .mhz = standard_.mhz * standard_.share,
                     .is_standard = true,
                     .band_mhz = standard_.band_mhz,
                     .span = span,
                     .chosen = only_mode ? "coding.mode=" + timed.name : setting_for(span)};
    std::vector<std::uint8_t> too_small;
    for (const StandardMode& mode : standard_.modes) {
      const std::uint32_t bytes = std::min(payload(mode, subframes), kMaxPacketBytes);
      if (bytes == 0) too_small.push_back(trial.modes.size());
      if (too_small.size() == standard_.modes.size()) {
        table[only_mode ? "rates" : "mcs"].refuse(
            "in " + mode.name + ", the headers leave no room for video in " +
            counted(subframes, "block") + " of " + counted(mode.block_bytes, "byte"));
      }
      // The scenario is read with all its modes.
      trial.modes.push_back(
          {.name = mode.name, .packet_bytes = std::max(bytes, 1U), .code_rate = mode.code_rate()});
    }
    trial.packet_bytes = std::ranges::max(trial.modes, {}, &Mode::packet_bytes).packet_bytes;
    read_standard_thresholds(document_, table, trial);
    if (takes_all_slots) trial.budget = trial.most_slots();
    if (!takes_all_slots || trial.budget == 0) read_budget(document_, trial);
    return {*trial.carrier, trial.modes, only_mode, trial.budget, too_small};
  }

  const Setting& document_;
  const std::uint32_t segment_ms_;
  const Standard standard_ = read_standard(document_["carrier"]);
  std::vector<PacketShape> shapes_;
  std::exception_ptr refusal_;
};

}  // namespace

std::vector<PacketShape> read_packet_shapes(const Setting& document, std::uint32_t segment_ms) {
  if (document["packet_bytes"])
    document["packet_bytes"].refuse("conflicts with carrier.standard, which gives the blocks");
  return ShapeReader(document, segment_ms).read();
}

void open_packet_choice(const Setting& document, bool assumes_independent, Scenario& scenario) {
  PacketChoice choice{.standard = read_standard(document["carrier"]),
                      .shapes = read_packet_shapes(document, scenario.segment_ms),
                      .has_budget = static_cast<bool>(document["budget"]),
                      .groups = scenario.groups,
                      .events = scenario.events,
                      .assumption = scenario.assumption,
                      .assumes_independent = assumes_independent};
  const Coding& coding = scenario.coding;
  std::erase_if(choice.shapes, [&](const PacketShape& shape) {
    const auto is_other = [&](std::uint8_t mode) {
      return mode != shape.only_mode.value_or(mode) ||
             std::ranges::count(shape.too_small, mode) > 0;
    };
    return std::ranges::any_of(coding.modes, is_other) ||
           std::reduce(coding.packets.begin(), coding.packets.end()) > shape.budget;
  });
  if (choice.shapes.empty() && !choice.standard.has_one_mode)
    document["coding"]["mode"].refuse("the headers leave it no room for video in so few blocks");
  if (choice.shapes.empty() || (choice.has_budget && choice.standard.has_one_mode &&
                                choice.shapes.back().budget < scenario.budget)) {
    document["coding"]["mode"].refuse(
        "an access point has one multicast rate, so give all layers one that has room for the "
        "budget and the packets");
  }
  scenario.packet_choice = std::make_shared<const PacketChoice>(std::move(choice));
  scenario = in_each_shape(scenario).front();
}

}  // namespace layercast::inline scenario
