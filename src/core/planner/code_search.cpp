#include "core/planner/code_search.h"

#include <algorithm>
#include <optional>

namespace layercast::inline planner {
namespace {

// A knapsack, solved by choosing the best pair of options for two layers at a time.
class Knapsack {
 public:
  Knapsack(std::span<const std::vector<CodeOption>> options, const Room& room)
      : options_(options), room_(room), chosen_(options.size()) {}

  bool improve(std::size_t first, std::size_t second) {
    const std::vector<std::size_t> before = chosen_;
    std::vector<std::size_t> trial = chosen_;
    double least = *burden_of(chosen_);
    for (std::size_t one = 0; one < options_[first].size(); ++one) {
      for (std::size_t other = 0; other < (first == second ? 1 : options_[second].size());
           ++other) {
        trial[second] = other;
        trial[first] = one;
        if (nanoseconds_of(trial) >= least) continue;
        if (const std::optional<double> burden = burden_of(trial); burden && *burden < least) {
          least = *burden;
          chosen_ = trial;
        }
      }
    }
    return chosen_ != before;
  }

  Codes codes() const {
    Codes codes{.harm = harm_of(chosen_)};
    for (std::size_t layer = 0; layer < options_.size(); ++layer) {
      codes.layers.push_back(options_[layer][chosen_[layer]].code);
    }
    return codes;
  }

 private:
  Harm harm_of(std::span<const std::size_t> picks) const {
    Harm harm{.failure = PerPromise(room_.free.size())};
    for (std::size_t layer = 0; layer < picks.size(); ++layer) {
      harm += options_[layer][picks[layer]].harm;
    }
    return harm;
  }

  double nanoseconds_of(std::span<const std::size_t> picks) const {
    double sum = 0;
    for (std::size_t layer = 0; layer < picks.size(); ++layer) {
      sum += options_[layer][picks[layer]].nanoseconds;
    }
    return sum;
  }

  // The time, and a little more for the bitrate and for each code without a formula, so that
  // neither is given up for a trifle. Nothing if the picks do not fit the room.
  std::optional<double> burden_of(std::span<const std::size_t> picks) const {
    constexpr double kForAllBitrate = 0.1;
    constexpr double kNanosecondsForEachCode = 150;
    Harm harm = harm_of(picks);
    harm.bitrate += room_.cost_of_making(harm);
    if (harm.exceeds(room_.most)) return std::nullopt;
    const double changed = std::ssize(picks) - std::ranges::count(picks, 0);
    return nanoseconds_of(picks) * (1 + kForAllBitrate * harm.bitrate / kBitrateForSpeed) +
           kNanosecondsForEachCode * changed;
  }

  std::span<const std::vector<CodeOption>> options_;
  const Room& room_;
  std::vector<std::size_t> chosen_;
};

}  // namespace

double Room::cost_of_making(const Harm& harm) const {
  double cost = 0;
  for (std::size_t promise = 0; promise < prices.size(); ++promise) {
    cost += prices[promise] * std::max(harm.failure[promise] - free[promise], 0.0);
  }
  return cost;
}

Allocation Codes::applied_to(Allocation allocation) const {
  for (std::size_t index = 0; index < layers.size(); ++index) {
    LayerAllocation& layer = allocation.layers[index];
    layer.code = layers[index];
    while (layer.code.copies > 1 && layer.code.copies * layer.source_packets > layer.packets) {
      --layer.code.copies;
    }
  }
  return allocation;
}

Codes fastest_codes(std::span<const std::vector<CodeOption>> options, const Room& room) {
  Knapsack knapsack(options, room);
  for (bool improved = true; improved;) {
    improved = false;
    for (std::size_t first = 0; first < options.size(); ++first) {
      for (std::size_t second = 0; second <= first; ++second) {
        improved |= knapsack.improve(first, second);
      }
    }
  }
  return knapsack.codes();
}

}  // namespace layercast::inline planner
