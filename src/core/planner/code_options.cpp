#include "core/planner/code_options.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "core/coding/cost.h"
#include "core/planner/chance.h"
#include "core/planner/rank.h"
#include "core/planner/risk.h"

namespace layercast::inline planner {
namespace {

constexpr std::uint32_t kMostCopies = 6;
constexpr std::array kDensities{0.3,  0.22, 0.16,  0.12, 0.09,  0.065, 0.045,
                                0.03, 0.02, 0.014, 0.01, 0.007, 0.004, 0.002};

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
    leftovers_.clear();
    exposed_.clear();
    for (std::size_t block = 0; layer < stakes_.size() && block < blocks_.size(); ++block) {
      const Leftover& left = leftovers_.emplace_back(placed, blocks_[block]);
      for (std::size_t path = 0; path < kLanes; ++path) {
        const double stake = stakes_[layer][block][path];
        const double failure = failures_[layer][block][path];
        if (left.missing[path] == 0 || stake * (1 - failure) == 0) continue;
        exposed_.push_back({left.missing[path], left.repair[path], stake, failure});
      }
    }
  }

  // What the audience loses to the code, and one standard error more. Only 0 if it does not
  // want the layer.
  double harm_of(const LayerCode& code) const {
    RankOdds& odds = RankOdds::of(code);
    double harm = 0;
    double squares = 0;
    for (const Exposed& path : exposed_) {
      const double lost = path.stake * (odds.failure(path.missing, path.repair) - path.failure);
      harm += lost;
      squares += lost * lost;
    }
    return leftovers_.empty() ? 0 : std::max(harm, kLeastChance) + std::sqrt(squares);
  }

 private:
  // A path that needs repair packets, and has something to lose.
  struct Exposed {
    std::uint32_t missing;
    std::uint32_t repair;
    double stake;
    double failure;
  };

  std::span<const PathBlock> blocks_;
  // By layer, block and path: what is lost if the layer fails, and the chance that it does now.
  std::vector<std::vector<PerLane<double>>> stakes_, failures_;
  double gained_ = 0;
  std::vector<Leftover> leftovers_;
  std::vector<Exposed> exposed_;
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

class OptionFinder {
 public:
  OptionFinder(const Scenario& scenario, const LayerSizes& sizes, const Crowd& crowd,
               Examiner& examiner, const Allocation& allocation, const Harm& most)
      : scenario_(scenario),
        crowd_(crowd),
        layers_(place(allocation)),
        most_(most),
        everyone_(crowd, layers_, std::vector<double>(sizes.begin(), sizes.end())) {
    for (const Promise& promise : examiner.demand().promises) {
      std::vector<double> worth(promise.end);
      const std::vector<PathBlock>& blocks = examiner.search_paths(worst_seats_.size());
      worth.back() = 1 / static_cast<double>(blocks.size() * kLanes);
      worst_seats_.emplace_back(blocks, layers_, worth);
    }
  }

  // More copies, and with each ever sparser rows, until they do too much harm.
  std::vector<CodeOption> options_for(std::size_t layer) {
    layer_ = layer;
    LayerAllocation allocation = layers_[layer].allocation;
    std::vector<CodeOption> options{
        {.code = allocation.code, .harm{.failure = PerPromise(worst_seats_.size())}}};
    if (allocation.source_packets == 0) return options;
    const std::uint32_t most_copies =
        std::min(allocation.packets / allocation.source_packets, kMostCopies);
    for (; allocation.code.copies <= most_copies; ++allocation.code.copies) {
      const PlacedLayer placed(allocation, layers_[layer].slots);
      everyone_.look_at(layer, placed);
      for (Audience& seat : worst_seats_) seat.look_at(layer, placed);
      if (allocation.code == options.front().code) {
        options.front().nanoseconds = nanoseconds(allocation);
      } else if (!add_option(allocation, options)) {
        break;
      }
      if (scenario_.coding.density.empty()) add_sparse_options(allocation, options);
    }
    return options;
  }

 private:
  // Stops, too, where sparser rows have little time left to save.
  void add_sparse_options(LayerAllocation layer, std::vector<CodeOption>& options) const {
    constexpr double kLittleLeft = 1.15;
    const double unrepaired =
        decode_ns(layer.code, layer.source_packets, 0, 0, scenario_.packet_bytes);
    for (const double density : kDensities) {
      if (options.back().nanoseconds < kLittleLeft * unrepaired) break;
      layer.code.density = density;
      if (!add_option(layer, options)) break;
    }
  }

  // Whether a bad draw of the layer's coefficients could use up a promise's margin.
  bool adds_risk(const LayerAllocation& allocation) const {
    constexpr double kNegligible = kAcceptedRisk / 20;
    return std::ranges::any_of(scenario_.groups, [&](const Group& group) {
      if (layer_ >= group.target_layer) return false;
      const BadDraw together = bad_draw({&allocation, 1}, judged_loss(group));
      return risk_of_bad_draws(scenario_, together) > kNegligible;
    });
  }

  bool add_option(const LayerAllocation& layer, std::vector<CodeOption>& options) const {
    Harm harm{.bitrate =
                  everyone_.harm_of(layer.code) / std::max(everyone_.gained(), kLeastChance)};
    for (const Audience& seat : worst_seats_) harm.failure.push_back(seat.harm_of(layer.code));
    if (harm.exceeds(most_) || adds_risk(layer)) return false;
    options.push_back({layer.code, nanoseconds(layer), std::move(harm)});
    return true;
  }

  double nanoseconds(const LayerAllocation& layer) const {
    constexpr std::size_t kStride = 64;
    return mean_cost(crowd_, everyone_.leftovers(), kStride, [&](double lost, double repairs) {
      return decode_ns(layer.code, layer.source_packets, lost, repairs, scenario_.packet_bytes);
    });
  }

  const Scenario& scenario_;
  const Crowd& crowd_;
  std::vector<PlacedLayer> layers_;
  const Harm& most_;
  Audience everyone_;
  std::vector<Audience> worst_seats_;
  std::size_t layer_ = 0;
};

}  // namespace

Harm& Harm::operator+=(const Harm& other) {
  bitrate += other.bitrate;
  for (std::size_t promise = 0; promise < failure.size(); ++promise) {
    failure[promise] += other.failure[promise];
  }
  return *this;
}

bool Harm::exceeds(const Harm& most) const {
  return bitrate > most.bitrate || !std::ranges::equal(failure, most.failure, std::less_equal{});
}

std::vector<std::vector<CodeOption>> code_options(const Scenario& scenario, const LayerSizes& sizes,
                                                  const Crowd& crowd, Examiner& examiner,
                                                  const Allocation& allocation, const Harm& most) {
  OptionFinder finder(scenario, sizes, crowd, examiner, allocation, most);
  std::vector<std::vector<CodeOption>> options;
  for (std::size_t layer = 0; layer < sizes.size(); ++layer) {
    options.push_back(finder.options_for(layer));
  }
  return options;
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

}  // namespace layercast::inline planner
