#include "core/planner/run/profile_fit.h"

#include <algorithm>
#include <cmath>
#include <deque>
#include <numeric>
#include <utility>

#include "core/base/parallel.h"
#include "core/base/portable_math.h"
#include "core/planner/segment/planned_run.h"

namespace layercast::inline planner {
namespace {

// For each layer and cell: what one more packet there is worth.
using Values = std::vector<PerCell>;

// The margins between which paths count.
struct Band {
  float low = 0;
  float high = 0;
};

// From where the paths below have 0.4 times the chance `failure`, to where they have twice that.
Band band_around(std::span<const PathBatch> batches, std::span<const float> margins,
                 double failure) {
  std::vector<std::pair<float, float>> ranked;
  for (std::size_t path = 0; path < margins.size(); ++path)
    ranked.emplace_back(margins[path], batches[path / kLanes].weight[path % kLanes]);
  std::ranges::sort(ranked);
  Band band{ranked.front().first, ranked.front().first};
  double below = 0;
  for (const auto& [margin, weight] : ranked) {
    if (below < 0.4 * failure * margins.size()) band.low = margin;
    if (below < 2 * failure * margins.size()) band.high = margin;
    below += weight;
  }
  return band;
}

// Adds the share of the layer's own slots in each cell that the paths heard, by their credit. Other
// slots would flatter a cell: a path that only just decodes has had bad luck with these. A cell
// with none is judged by the nearest on either side.
void add_heard(const Block& block, std::span<const std::uint32_t> slots, const PathBatch& batch,
               const PerLane<float>& credits, double scale, PerCell& values) {
  for (std::size_t cell = 0; cell < kCells && !slots.empty(); ++cell) {
    auto begin = std::ranges::lower_bound(slots, block.starts[cell]);
    auto end = std::ranges::lower_bound(slots, block.starts[cell + 1]);
    if (block.slots_in(cell) == 0) continue;
    if (begin == end) {
      begin -= begin != slots.begin();
      end += end != slots.end();
    }
    PerLane<float> heard;
    std::ranges::copy(count_set(batch.heard, {begin, end}), heard.begin());
    values[cell] += scale * dot(credits, heard) / static_cast<double>(end - begin);
  }
}

// Adds one promise's, for this share of the cost.
void add_values(const Block& block, std::span<const PlacedLayer> layers, const Promise& promise,
                PathSet& paths, double failure, double cost, Values& values) {
  const std::size_t count = paths.batches() * kLanes;
  std::vector<std::vector<float>> margins(layers.size());
  std::vector<float> least(count, 1e9F);
  std::span<const PathBatch> batches;
  for (std::size_t layer = promise.first; layer < promise.end; ++layer) {
    const LayerAllocation& allocation = layers[layer].allocation;
    if (allocation.source_packets == 0) continue;
    batches = paths.in_mode(allocation.mode);
    for (const PathBatch& batch : batches) {
      for (const std::int32_t heard : count_set(batch.heard, layers[layer].slots))
        margins[layer].push_back((heard + 0.5F) / allocation.source_packets);
    }
    std::ranges::transform(least, margins[layer], least.begin(), std::ranges::min);
  }
  if (batches.empty()) return;

  const Band band = band_around(batches, least, failure);
  const float width = std::max(band.high - band.low, 0.01F);
  for (std::size_t batch = 0; batch < batches.size(); ++batch) {
    std::vector<PerLane<float>> credits(layers.size());
    for (std::size_t lane = 0, path = batch * kLanes; lane < kLanes; ++lane, ++path) {
      if (least[path] < band.low || least[path] > band.high) continue;
      float sum = 0;
      for (std::size_t layer = 0; layer < layers.size(); ++layer) {
        if (margins[layer].empty()) continue;
        const float nearness =
            std::max(1 - (margins[layer][path] - least[path]) / (2 * width), 0.0F);
        sum += credits[layer][lane] = nearness * nearness;
      }
      for (PerLane<float>& credit : credits) credit[lane] *= batches[batch].weight[lane] / sum;
    }
    for (std::size_t layer = 0; layer < layers.size(); ++layer) {
      if (margins[layer].empty()) continue;
      const LayerAllocation& allocation = layers[layer].allocation;
      add_heard(block, layers[layer].slots, paths.in_mode(allocation.mode)[batch], credits[layer],
                cost / (failure * count * width * allocation.source_packets), values[layer]);
    }
  }
}

class OrderFit {
 public:
  explicit OrderFit(const Policy& policy)
      : run_(policy, policy.strata()), order_(policy.tables->order()) {
    order_.budget = policy.budget;
    draw_for_order();
  }

  const SlotOrder& order() const { return order_; }

  // On one segment, from where the failures are.
  void step(double boldness, int edge_step, double quantile) {
    constexpr double kLeastDensity = 0.01;
    const std::size_t index = run_.typical(0, quantile);
    const Packets& packets = run_.split(index).packets;
    Values values = values_in(index);
    // A chain looks the same backwards, so a cell and its mirror image pool their paths.
    for (PerCell& row : values) {
      for (std::size_t cell = 0, mirror = kCells - 1; cell < mirror; ++cell, --mirror) {
        if (row[cell] > 0 && row[mirror] > 0)
          row[cell] = row[mirror] = (row[cell] + row[mirror]) / 2;
      }
    }
    std::vector<PerCell> rows = order_.profile.scaled_to(block_, packets);
    PerCell slot_values{};
    for (std::size_t layer = 0; layer < packets.size(); ++layer) {
      const double mean =
          std::inner_product(rows[layer].begin(), rows[layer].end(), values[layer].begin(), 0.0) /
          std::max(packets[layer], 1U);
      for (std::size_t cell = 0; cell < kCells && packets[layer] > 0; ++cell) {
        if (block_.slots_in(cell) == 0) continue;
        const double value = mean > 0 ? std::clamp(values[layer][cell] / mean, 0.25, 8.0) : 1;
        slot_values[cell] += rows[layer][cell] / block_.slots_in(cell) * value;
        order_.profile.densities[layer][cell] *= portable_exp(boldness * portable_log(value));
      }
    }
    if (edge_step > 0) move_edge(slot_values, edge_step);

    // Tables take each layer's density by itself, so it must be the one that the layer really gets.
    rows = order_.profile.scaled_to(block_, packets);
    for (std::size_t layer = 0; layer < packets.size(); ++layer) {
      for (std::size_t cell = 0; cell < kCells && packets[layer] > 0; ++cell) {
        if (block_.slots_in(cell) == 0) continue;
        const double share = rows[layer][cell] / block_.slots_in(cell);
        order_.profile.densities[layer][cell] =
            std::max(share * block_.size() / packets[layer], kLeastDensity);
      }
    }
  }

 private:
  void draw_for_order() {
    constexpr std::size_t kBatches = 6;
    const Tables& tables = *run_.policy().tables;
    block_ = order_.block(tables.problem().scenario(), order_.budget);
    paths_.clear();
    // Of a group's many phones, the last lane is the best, and the second among the worst.
    for (std::size_t lane = 0; lane < tables.promises().owners.size(); ++lane) {
      const Lane& its = tables.promises().odds.lanes()[lane];
      const std::size_t binding = tables.promises().owners[lane];
      if (binding + 1 == paths_.size()) continue;
      paths_.emplace_back(block_.slots, std::vector{PathMix::leaning(its.phone, its.rarity)},
                          batches_for(block_.slots, kBatches, 1), ++keys_);
    }
  }

  Values values_in(std::size_t index) {
    // A promise that costs less than this share has no say.
    constexpr double kLeastShare = 0.01;
    const Policy& policy = run_.policy();
    const Split& split = run_.split(index);
    Allocation allocation = run_.allocation(index);
    allocation.schedule = order_.profile.deal(block_, split.packets);
    const std::vector<PlacedLayer> layers = place(allocation);
    std::vector<double> costs;
    for (const Terms& terms : policy.terms) {
      const bool is_served = split.serves(policy.tables->promise(costs.size()).end);
      costs.push_back(is_served ? terms.price * split.failures[costs.size()] : 0);
    }
    std::vector<Values> each(costs.size(), Values(layers.size()));
    in_parallel(costs.size(), threads_for(block_.size()), [&](std::size_t binding) {
      if (costs[binding] <= kLeastShare * std::ranges::max(costs)) return;
      paths_[binding].renew();
      add_values(block_, layers, policy.tables->promise(binding), paths_[binding],
                 std::min(split.failures[binding], 0.3), costs[binding], each[binding]);
    });
    Values values(layers.size());
    for (const Values& its : each) {
      for (std::size_t layer = 0; layer < layers.size(); ++layer)
        std::ranges::transform(values[layer], its[layer], values[layer].begin(), std::plus());
    }
    return values;
  }

  void move_edge(const PerCell& slot_values, int step) {
    const auto value_with = [&](int percent) {
      SlotOrder moved = order_;
      moved.spread.edge_percent = std::clamp<int>(percent, 0, kMaxEdgePercent);
      const Block block = moved.block(run_.policy().problem().scenario(), moved.budget);
      double value = 0;
      for (std::size_t cell = 0; cell < kCells; ++cell) {
        // A cell that had no slot is taken for an average one.
        value += block.slots_in(cell) * (slot_values[cell] > 0 ? slot_values[cell] : 1);
      }
      return std::pair(value, moved.spread.edge_percent);
    };
    const int present = static_cast<int>(order_.spread.edge_percent);
    order_.spread.edge_percent =
        std::max(value_with(present - step), value_with(present + step)).second;
    draw_for_order();
  }

  PlannedRun run_;
  SlotOrder order_;
  Block block_ = run_.block();
  std::deque<PathSet> paths_;  // For each binding promise.
  std::uint64_t keys_ = run_.key();
};

}  // namespace

SlotOrder better_order(const Policy& policy, double boldness, bool edge_is_free) {
  constexpr int kRounds = 15;
  constexpr int kRoundsForEachEdge = 3;
  constexpr double kEdgeStep = 4;
  OrderFit fit(policy);
  for (int round = 0; round < kRounds; ++round) {
    const double step = boldness / (1 + 2.0 * round / (kRounds - 1));
    const bool moves_edge =
        edge_is_free && fit.order().spread.ms > 0 && round % kRoundsForEachEdge == 0;
    fit.step(step, moves_edge ? static_cast<int>(std::ceil(kEdgeStep * step)) : 0,
             std::fmod(0.5 + round * std::numbers::phi, 1));
  }
  return fit.order();
}

}  // namespace layercast::inline planner
