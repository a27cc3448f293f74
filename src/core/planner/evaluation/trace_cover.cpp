#include "core/planner/evaluation/trace_cover.h"

#include <algorithm>

#include "core/planner/evaluation/path_outcomes.h"

namespace layercast::inline planner {
namespace {

constexpr TraceLanes::Place kOnePacket = TraceLanes::kOnePacket;

}  // namespace

std::optional<TraceCover> TraceCover::of(const UsedSlots& slots, const PhoneModel& phone,
                                         std::span<const PlacedLayer> layers) {
  const PhoneChannel first(phone, layers.front().allocation.mode);
  for (const PlacedLayer& layer : layers) {
    const PhoneChannel channel(phone, layer.allocation.mode);
    if (!channel.trace || channel.trace != first.trace || channel.independent_loss > 0 ||
        std::ranges::any_of(channel.chains, &std::optional<TwoStateChain>::has_value)) {
      return std::nullopt;
    }
  }
  return TraceCover({first.trace, first.trace_interval_ms, slots}, layers);
}

TraceCover::TraceCover(TraceLanes lanes, std::span<const PlacedLayer> layers)
    : lanes_(std::move(lanes)), layers_(layers), fractions_{0, kOnePacket} {
  // Fractions nearer than this differ only by rounding.
  constexpr TraceLanes::Place kRounding = 4;
  for (const PlacedLayer& layer : layers) {
    for (const std::uint32_t slot : layer.slots)
      fractions_.push_back(kOnePacket - lanes_.places()[slot] % kOnePacket);
  }
  std::ranges::sort(fractions_);
  fractions_.erase(std::unique(fractions_.begin(), fractions_.end(),
                               [](auto kept, auto next) { return next - kept <= 2 * kRounding; }),
                   fractions_.end());
  for (TraceLanes::Place& fraction : fractions_) fraction += kRounding;
}

double TraceCover::failure_bound(std::size_t stretches) const {
  stretches = std::min(stretches, fractions());
  double failing = 0;
  for (std::size_t stretch = 0; stretch < stretches; ++stretch) {
    const std::size_t begin = stretch * fractions() / stretches;
    const std::size_t end = (stretch + 1) * fractions() / stretches;
    failing += failing_offsets(fractions_[begin], fractions_[end - 1]) *
               static_cast<double>(fractions_[end] - fractions_[begin]) / kOnePacket;
  }
  return std::min(failing / static_cast<double>(packets()), 1.0);
}

double TraceCover::failing_offsets(TraceLanes::Place first, TraceLanes::Place last) const {
  Lanes all;
  all.words.fill(~std::uint64_t{0});
  PathBatch batch;
  double failing = 0;
  for (std::size_t begin = 0; begin < lanes_.stride(); begin += kLaneWords) {
    batch.heard.assign(lanes_.places().size(), all);
    batch.weight = {};
    for (std::size_t word = 0; word < kLaneWords && begin + word < lanes_.stride(); ++word) {
      const std::size_t offset = begin + word;
      lanes_.replay(offset * kOnePacket + first, batch.heard, word);
      if (last != first) lanes_.replay(offset * kOnePacket + last, batch.heard, word);
      // The last lanes have gone round the loop, to offsets that the first have had.
      const std::size_t new_offsets = (packets() - offset + lanes_.stride() - 1) / lanes_.stride();
      std::fill_n(&batch.weight[word * kWordLanes], std::min(new_offsets, kWordLanes), 1);
    }
    PerLane<float> fails{};
    for (const PlacedLayer& layer : layers_) add_failures(batch, layer, fails);
    failing += dot(batch.weight, fails);
  }
  return failing;
}

}  // namespace layercast::inline planner
