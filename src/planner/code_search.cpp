#include "planner/code_search.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <optional>

#include "coding/cost.h"
#include "planner/chance.h"

namespace layercast {
namespace {

using Option = CodeSearch::Option;

constexpr std::uint32_t kMostCopies = 6;
constexpr std::array kDensities{0.4, 0.3, 0.22, 0.16, 0.12, 0.09, 0.065, 0.045, 0.03, 0.02, 0.012};

// Sampled phones that a weaker code can harm: the crowd, or the worst seat of a group.
class Audience {
 public:
  // A phone gains `worth[l]` if it gets layer l and all below it.
  Audience(std::span<const PathBlock> blocks, std::span<const PlacedLayer> layers,
           std::span<const double> worth)
      : blocks_(blocks), stakes_(worth.size()), failures_(worth.size()) {
    for (const PathBlock& paths : blocks) {
      PerLane<double> arriving = paths.weight;
      for (std::size_t layer = 0; layer < worth.size(); ++layer) {
        stakes_[layer].push_back(arriving);
        const PerLane<double>& failures = failures_[layer].emplace_back(
            Leftover(layers[layer], paths).failures(layers[layer].allocation.code));
        for (std::size_t path = 0; path < kLanes; ++path) arriving[path] *= 1 - failures[path];
      }
      PerLane<double> above{};
      for (std::size_t layer = worth.size(); layer-- > 0;) {
        for (std::size_t path = 0; path < kLanes; ++path) {
          stakes_[layer].back()[path] *= worth[layer] + above[path];
          above[path] = (worth[layer] + above[path]) * (1 - failures_[layer].back()[path]);
        }
      }
      for (std::size_t path = 0; path < kLanes; ++path) gained_ += paths.weight[path] * above[path];
    }
  }

  double gained() const { return gained_; }
  std::span<const Leftover> leftovers() const { return leftovers_; }

  // Turns to a layer, sent with some number of copies.
  void look_at(std::size_t layer, const PlacedLayer& placed) {
    layer_ = layer;
    leftovers_.clear();
    if (layer >= stakes_.size()) return;
    for (const PathBlock& paths : blocks_) leftovers_.emplace_back(placed, paths);
  }

  // What the audience loses to the code, and one standard error more.
  double harm_of(const LayerCode& code) const {
    double harm = 0;
    double squares = 0;
    for (std::size_t block = 0; block < leftovers_.size(); ++block) {
      const PerLane<double> failures = leftovers_[block].failures(code);
      for (std::size_t path = 0; path < kLanes; ++path) {
        const double lost =
            stakes_[layer_][block][path] * (failures[path] - failures_[layer_][block][path]);
        harm += lost;
        squares += lost * lost;
      }
    }
    return std::max(harm, 0.0) + std::sqrt(squares);
  }

 private:
  std::span<const PathBlock> blocks_;
  // By layer, block and path: what is lost if the layer fails, and the chance that it does now.
  std::vector<std::vector<PerLane<double>>> stakes_, failures_;
  double gained_ = 0;
  std::size_t layer_ = 0;
  std::vector<Leftover> leftovers_;
};

// The crowd's mean of cost(lost, repairs), from one path in `stride`.
double mean_cost(const Crowd& crowd, std::span<const Leftover> leftovers, std::size_t stride,
                 const auto& cost) {
  double mean = 0;
  for (std::size_t block = 0; block < crowd.size(); ++block) {
    const Leftover& left = leftovers[block];
    for (std::size_t path = 0; path < kLanes; path += stride) {
      mean += stride * crowd[block].weight[path] * cost(left.missing[path], left.repair[path]);
    }
  }
  return mean;
}

std::vector<double> limits_of(const Slack& slack) {
  std::vector<double> limits{slack.bitrate};
  limits.insert(limits.end(), slack.failure.begin(), slack.failure.end());
  return limits;
}

class OptionFinder {
 public:
  OptionFinder(const Scenario& scenario, const LayerSizes& sizes, const Crowd& crowd,
               Examiner& examiner, const Allocation& allocation, const Slack& most)
      : scenario_(scenario), crowd_(crowd), layers_(place(allocation)), limits_(limits_of(most)) {
    audiences_.emplace_back(crowd, layers_, std::vector<double>(sizes.begin(), sizes.end()));
    scales_.push_back(std::max(audiences_.back().gained(), kLeastChance));
    for (const Promise& promise : examiner.demand().promises) {
      const std::vector<PathBlock>& blocks = examiner.search_paths(audiences_.size() - 1);
      std::vector<double> worth(promise.end);
      worth.back() = 1;
      audiences_.emplace_back(blocks, layers_, worth);
      scales_.push_back(static_cast<double>(blocks.size() * kLanes));
    }
  }

  // More copies, and then ever sparser rows, until each does more harm than there is slack.
  std::vector<Option> options_for(std::size_t layer) {
    LayerAllocation allocation = layers_[layer].allocation;
    const LayerCode own = allocation.code;
    const std::uint32_t rounds = allocation.packets / std::max(allocation.source_packets, 1U);
    if (allocation.source_packets == 0 || rounds == 0) {
      return {{.code = own, .harms = std::vector<double>(limits_.size())}};
    }
    std::vector<Option> options;
    for (; allocation.code.copies <= std::min(rounds, kMostCopies); ++allocation.code.copies) {
      const PlacedLayer placed(allocation, layers_[layer].slots);
      for (Audience& audience : audiences_) audience.look_at(layer, placed);
      if (!add_option(allocation, options)) break;
      if (!scenario_.coding.density.empty()) continue;
      for (LayerAllocation sparse = allocation; const double density : kDensities) {
        sparse.code.density = density;
        if (!add_option(sparse, options)) break;
      }
    }
    return options;
  }

 private:
  bool add_option(const LayerAllocation& layer, std::vector<Option>& options) const {
    constexpr std::size_t kStride = 32;
    Option option{.code = layer.code};
    for (std::size_t index = 0; index < audiences_.size(); ++index) {
      option.harms.push_back(
          options.empty() ? 0 : audiences_[index].harm_of(layer.code) / scales_[index]);
      if (option.harms.back() > limits_[index]) return false;
    }
    option.nanoseconds = mean_cost(
        crowd_, audiences_.front().leftovers(), kStride, [&](double lost, double repairs) {
          return decode_ns(layer.code, layer.source_packets, lost, repairs, scenario_.packet_bytes);
        });
    options.push_back(std::move(option));
    return true;
  }

  const Scenario& scenario_;
  const Crowd& crowd_;
  std::vector<PlacedLayer> layers_;
  std::vector<double> limits_;
  std::vector<Audience> audiences_;
  std::vector<double> scales_;
};

// The share of all slack that going from one option to another takes. Nothing if it does not fit.
std::optional<double> price_of(const Option& from, const Option& to, std::span<const double> limits,
                               std::span<const double> used) {
  double price = 0;
  for (std::size_t index = 0; index < limits.size(); ++index) {
    const double more = to.harms[index] - from.harms[index];
    if (more <= 0) continue;
    if (used[index] + more > limits[index]) return std::nullopt;
    price += more / limits[index];
  }
  return price;
}

}  // namespace

CodeSearch::CodeSearch(const Scenario& scenario, const LayerSizes& sizes, const Crowd& crowd,
                       Examiner& examiner, const Allocation& allocation, const Slack& most)
    : allocation_(allocation) {
  OptionFinder finder(scenario, sizes, crowd, examiner, allocation, most);
  for (std::size_t layer = 0; layer < sizes.size(); ++layer) {
    options_.push_back(finder.options_for(layer));
  }
}

// A greedy knapsack: each step saves the most time for its price.
Allocation CodeSearch::cheapest(const Slack& slack) const {
  // A code without a formula makes predictions sampled, which a tiny saving is not worth.
  constexpr double kLeastSaving = 0.004;
  constexpr double kLeastPrice = 0.01;
  const std::vector<double> limits = limits_of(slack);
  std::vector<double> used(limits.size());
  std::vector<const Option*> chosen;
  double nanoseconds = 0;
  for (const std::vector<Option>& options : options_) {
    chosen.push_back(&options.front());
    nanoseconds += options.front().nanoseconds;
  }

  for (;;) {
    double best_return = 0;
    std::pair<std::size_t, const Option*> best{};
    for (std::size_t layer = 0; layer < options_.size(); ++layer) {
      for (const Option& option : options_[layer]) {
        const double saving = chosen[layer]->nanoseconds - option.nanoseconds;
        const std::optional<double> price = price_of(*chosen[layer], option, limits, used);
        if (!price || saving <= kLeastSaving * nanoseconds) continue;
        if (saving / (*price + kLeastPrice) <= best_return) continue;
        best_return = saving / (*price + kLeastPrice);
        best = {layer, &option};
      }
    }
    const auto [layer, option] = best;
    if (option == nullptr) break;
    for (std::size_t index = 0; index < used.size(); ++index) {
      used[index] += option->harms[index] - chosen[layer]->harms[index];
    }
    nanoseconds += option->nanoseconds - chosen[layer]->nanoseconds;
    chosen[layer] = option;
  }

  Allocation coded = allocation_;
  for (std::size_t layer = 0; layer < chosen.size(); ++layer) {
    coded.layers[layer].code = chosen[layer]->code;
  }
  return coded;
}

std::vector<double> mean_multiply_adds(const Crowd& crowd, const Allocation& allocation) {
  std::vector<double> means;
  for (const PlacedLayer& layer : place(allocation)) {
    std::vector<Leftover> leftovers;
    for (const PathBlock& paths : crowd) leftovers.emplace_back(layer, paths);
    means.push_back(mean_cost(crowd, leftovers, 1, [&](double lost, double repairs) {
      return multiply_adds(layer.allocation.code, layer.allocation.source_packets, lost, repairs);
    }));
  }
  return means;
}

}  // namespace layercast
