#include "core/planner/channels/seat/echo_excess.h"

#include <algorithm>
#include <cmath>

#include "core/base/portable_math.h"
#include "core/channel/radio/doppler_echo.h"
#include "core/planner/channels/chain/recursion.h"
#include "core/planner/channels/seat/even_fades.h"
#include "core/planner/channels/trace/thinned_odds.h"

namespace layercast::inline planner {
namespace {

// The chance of each offset in dB.
std::map<double, double> offsets_of(const SlowDrift& drift) {
  const int most = drift.deviation_db > 0 ? 5 * SlowDrift::kStepsInDeviation : 0;
  std::map<double, double> chances;
  double all = 0;
  for (int step = -most; step <= most; ++step) {
    const double deviations = 1.0 * step / SlowDrift::kStepsInDeviation;
    const double density = portable_exp(-deviations * deviations / 2);
    chances[drift.offset_db(step)] += density;
    all += density;
  }
  for (auto& [offset_db, chance] : chances) chance /= all;
  return chances;
}

PhoneChannel with_seat(const PhoneModel& phone, std::uint8_t mode,
                       std::optional<TwoStateChain> seat) {
  PhoneChannel channel(phone, mode);
  channel.chains.back() = seat;
  channel.sampled.reset();
  return channel;
}

}  // namespace

EchoExcess::EchoExcess(std::span<const WeightedPhone> phones)
    : worst_(std::ranges::max(phones, {}, [](const WeightedPhone& each) {
               return each.phone.placement;
             }).phone) {
  const std::optional<RadioLink>& radio = worst_.loss->radio;
  if (!radio) return;
  fading_ = radio->propagation->fading().value_or(Fading());
  if (fading_.doppler_hz == 0) return;
  // The levels lie about a third of the fading's deviation apart, and the worst seat is one of
  // them. What lies between two is shared between them.
  const double step_db = 2 / std::sqrt(std::max(fading_.rician_k, 4.0));
  const double worst_db = radio->seats->at(worst_.placement);
  for (const auto& [offset_db, chance] : offsets_of(radio->propagation->drift())) {
    for (const auto& [phone, weight] : phones) {
      const double steps = (radio->seats->at(phone.placement) - worst_db + offset_db) / step_db;
      const double below = std::floor(steps);
      const double onwards = steps - below;
      levels_[worst_db + below * step_db] += weight * chance * (1 - onwards);
      if (onwards > 0) levels_[worst_db + (below + 1) * step_db] += weight * chance * onwards;
    }
  }
}

std::span<const double> EchoExcess::by_count(const UsedSlots& slots, std::uint8_t mode,
                                             std::vector<double> left) {
  constexpr double kAlikeSpans = 0.05;
  if (!has_fading() || slots.size() < 2) return {};
  const std::optional<Fading> slowed = slowed_for_echoes(fading_, slots.ms);
  const double span = std::floor(portable_log(slots.ms.back() - slots.ms.front()) / kAlikeSpans);
  const auto [found, is_new] =
      known_.try_emplace({mode, slots.size(), slowed ? slowed->doppler_hz : 0, span});
  if (is_new) {
    found->second = of_even_fades(slots, mode, std::move(left));
    if (slowed) add_echoes(slots, mode, *slowed, found->second);
  }
  return found->second;
}

double EchoExcess::of(const UsedSlots& slots, std::span<const PlacedLayer> layers) {
  double sum = 0;
  for (const PlacedLayer& layer : layers) {
    if (!has_fading() || layer.allocation.source_packets == 0) continue;
    const std::span<const double> excess = by_count(slots.only(layer.slots), layer.allocation.mode);
    if (excess.empty()) continue;
    const std::vector<double> failures = failures_by_packets(layer, 0);
    for (std::size_t heard = 0; heard < layer.slots.size(); ++heard)
      sum += excess[heard] * (failures[heard] - failures[heard + 1]);
  }
  return std::min(sum, 1.0);
}

double EchoExcess::threshold_db(std::uint8_t mode) const {
  const std::vector<double> all = worst_.loss->radio.value_or(RadioLink()).thresholds_db;
  return all[std::min<std::size_t>(mode, all.size() - 1)];
}

std::vector<double> EchoExcess::of_even_fades(const UsedSlots& slots, std::uint8_t mode,
                                              std::vector<double> left) const {
  const EvenFades fades(slots.ms);
  std::vector<double> by_spare;
  for (const auto& [sinr_db, weight] : levels_) {
    const std::vector<double> its = fades.excess(fading_, sinr_db - threshold_db(mode));
    by_spare.resize(std::max(by_spare.size(), its.size()));
    for (std::size_t spare = 0; spare < its.size(); ++spare) by_spare[spare] += weight * its[spare];
  }
  // The phone's other losses use up spare packets.
  if (left.empty()) left = exact_counts(with_seat(worst_, mode, std::nullopt), slots, true);
  std::vector<double> excess(slots.size());
  for (std::size_t count = 1; count < left.size(); ++count) {
    for (std::size_t spare = 0; left[count] > 0 && spare < std::min(count, by_spare.size());
         ++spare)
      excess[count - 1 - spare] += left[count] * by_spare[spare];
  }
  return excess;
}

void EchoExcess::add_echoes(const UsedSlots& slots, std::uint8_t mode, const Fading& slowed,
                            std::span<double> excess) const {
  for (const auto& [sinr_db, weight] : levels_) {
    const auto counts_under = [&, margin_db = sinr_db - threshold_db(mode)](const Fading& fading) {
      return exact_counts(with_seat(worst_, mode, fading.chain_at(margin_db)), slots, true);
    };
    const std::vector<double> own = counts_under(fading_);
    const std::vector<double> slower = counts_under(slowed);
    // A slower chain has fewer fades, and gets no credit for that.
    double more = 0;
    for (std::size_t heard = 0; heard < excess.size(); ++heard) {
      more += slower[heard] - own[heard];
      excess[heard] += weight * std::max(more, 0.0);
    }
  }
}

}  // namespace layercast::inline planner
