#include "core/planner/tables/odds_table.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "core/base/parallel.h"
#include "core/coding/codes/rank_odds.h"
#include "core/planner/channels/chain/recursion.h"
#include "core/planner/probability/chance.h"
#include "core/planner/sampling/path_set.h"
#include "core/scenario/limits.h"

namespace layercast::inline planner {
namespace {

// Each N below 32 has a step of its own. From there a step keeps N's two highest bits.
constexpr std::uint32_t kSmall = 32;

constexpr std::size_t step_below(std::uint32_t packets) {
  if (packets < kSmall) return packets;
  const int dropped = std::bit_width(packets) - 2;
  return kSmall - 10 + 2 * dropped + (packets >> dropped);
}

constexpr std::uint32_t packets_at(std::size_t step) {
  return step < kSmall ? step : (2 + step % 2) << (4 + (step - kSmall) / 2);
}

constexpr std::size_t kSteps = step_below(kMaxBudget) + 2;

// For each count, the chance of hearing just so many of the slots.
std::vector<double> sampled_counts(const UsedSlots& slots, const Lane& lane, std::uint8_t mode,
                                   bool is_beyond_budget) {
  // Where paths cannot lean, it takes enough of them to see a hundred failures.
  const PhoneChannel channel(lane.phone, mode);
  double wanted = std::min(channel.is_only_sampled() ? 100 / lane.rarity / kLanes : 8, 32.0);
  // Dear paths need only show that so many packets take other tables, or another mode.
  if (channel.sampled && is_beyond_budget) wanted /= 8;
  const std::size_t batches =
      batches_for(slots, static_cast<std::size_t>(std::max(wanted, 4.0)), 2);
  std::vector<std::uint32_t> all(slots.size());
  std::iota(all.begin(), all.end(), 0);
  std::vector<double> counts(slots.size() + 1);
  PathSampler sampler(slots, lane.paths_for(lane.rarity / 10), mode);
  PathBatch batch;
  for (std::size_t key = 0; key < batches; ++key) {
    sampler.draw(key, batch);
    const PerLane<std::int32_t> heard = count_set(batch.heard, all);
    for (std::size_t path = 0; path < kLanes; ++path) counts[heard[path]] += batch.weight[path];
  }

  // Below the worst that was seen the chances only fade, so that a further packet is still worth
  // something.
  const auto worst = std::ranges::find_if(counts, [](double chance) { return chance > 0; });
  const double fading = portable_exp(-8 / std::sqrt(slots.size()));
  double unseen = std::min(*worst, 1.0) * (1 - fading) / 2;
  for (auto count = worst; count != counts.begin() && unseen > kLeastChance; unseen *= fading)
    *--count = unseen;
  const double all_counts = std::accumulate(counts.begin(), counts.end(), 0.0);
  for (double& chance : counts) chance /= all_counts;
  return counts;
}

// `fewer` has the chance of hearing fewer than each count, up to N + 1.
double failure_of(const RandomCode& code, std::uint32_t sources, std::span<const double> fewer) {
  const std::uint32_t packets = fewer.size() - 2;
  double failure = fewer[sources];
  // Most K lie far below or above all the counts that are likely.
  constexpr std::uint32_t kAmpleSpare = 48;
  const std::uint32_t ample = code.density < 1 ? packets + 1 : sources + kAmpleSpare;
  if (fewer[std::min(ample, packets + 1)] == failure) return failure;
  RankOdds& rank = RankOdds::of(code);
  // Sparse rows stay singular far beyond K, so the steps grow.
  for (std::uint32_t spare = 0, step = 1; sources + spare <= packets;
       spare += step, step = 1 + spare / 8) {
    const std::uint32_t heard = sources + spare;
    const double chance = fewer[std::min(heard + step, packets + 1)] - fewer[heard];
    std::uint32_t unknowns =
        code.copies == 0 ? sources : divide_up(std::size_t{sources} * (packets - heard), packets);
    // Each number of unknowns costs a bound of its own, so only its four highest bits count.
    unknowns &= ~0U << std::max<int>(std::bit_width(unknowns) - 4, 0);
    const double singular = unknowns > 0 ? rank.failure(unknowns, unknowns + spare + step / 2) : 0;
    if (singular < failure * 1e-4 || singular == 0) break;
    failure += chance * singular;
  }
  return failure;
}

// For each K from 1 to N + 2, from the chance of each count.
std::vector<float> log_hazards_of(const RandomCode& code, std::vector<double> fewer) {
  const std::size_t packets = fewer.size() - 1;
  fewer.push_back(0);
  std::exclusive_scan(fewer.begin(), fewer.end(), fewer.begin(), 0.0);
  std::vector<float> found;
  found.reserve(packets + 2);
  double before = -1;
  for (std::uint32_t sources = 1; sources <= packets + 2; ++sources) {
    const double failure = sources > packets ? 1 : failure_of(code, sources, fewer);
    found.push_back(failure == before ? found.back() : static_cast<float>(log_hazard(failure)));
    before = failure;
  }
  return found;
}

}  // namespace

Block SlotOrder::block(const Scenario& scenario, std::uint32_t slots) const {
  const FrameTiming frame{slots, 1.0 * scenario.segment_ms, scenario.air};
  return {{frame, spread, scenario.deadline_ms}, slots};
}

OddsTable::OddsTable(const Problem& problem, const SlotOrder& order, std::vector<Lane> lanes)
    : problem_(problem),
      order_(order),
      block_(order.block(problem.scenario(), order.budget)),
      lanes_(std::move(lanes)),
      columns_(std::max<std::size_t>(problem.scenario().modes.size(), 1) * problem.layers() *
               kSteps) {}

void OddsTable::look_up(std::size_t layer, std::uint8_t mode, std::uint32_t sources,
                        std::uint32_t packets, Quad* log_hazards) const {
  const std::size_t width = quads();
  if (width == 0 || sources == 0 || packets < sources) {
    for (std::size_t quad = 0; quad < width; ++quad) {
      for (std::size_t place = 0; place < kQuad; ++place) {
        const Lane& lane = lanes_[std::min(quad * kQuad + place, lanes_.size() - 1)];
        const bool fails = sources > 0 && lane.first <= layer && layer < lane.end;
        log_hazards[quad][place] = fails ? kAlwaysFails : kNeverFails;
      }
    }
    return;
  }

  const std::size_t below = step_below(packets);
  const float onwards =
      static_cast<float>(packets - packets_at(below)) / (packets_at(below + 1) - packets_at(below));
  const float share = (sources - 0.5F) / packets;
  std::fill_n(log_hazards, width, Quad{});
  const auto add = [&](std::size_t step, float weight) {
    const float place = share * packets_at(step) - 0.5F;
    const auto row = static_cast<std::size_t>(std::max(place, 0.0F));
    const Quad* const one = &column(layer, mode, step)[row * width];
    const float next = weight * (place - row);
    for (std::size_t quad = 0; quad < width; ++quad)
      log_hazards[quad] += (weight - next) * one[quad] + next * one[width + quad];
  };
  add(below, 1 - onwards);
  if (onwards > 0) add(below + 1, onwards);
}

const OddsTable::Column& OddsTable::column(std::size_t layer, std::uint8_t mode,
                                           std::size_t step) const {
  return columns_[(mode * problem_.layers() + layer) * kSteps + step].get(
      [&] { return work_out(layer, mode, packets_at(step)); });
}

OddsTable::Column OddsTable::work_out(std::size_t layer, std::uint8_t mode,
                                      std::uint32_t packets) const {
  std::optional<Block> larger;
  if (packets > block_.size()) larger = order_.block(problem_.scenario(), packets);
  const Block& block = larger ? *larger : block_;
  const UsedSlots slots = block.slots.only(order_.profile.slots_of(block, layer, packets));

  std::vector<std::vector<float>> by_lane(lanes_.size());
  constexpr std::uint32_t kWorthAThread = 32;
  const std::size_t threads = std::min<std::size_t>(packets / kWorthAThread, threads_for(packets));
  in_parallel(lanes_.size(), threads, [&](std::size_t index) {
    const Lane& lane = lanes_[index];
    if (layer < lane.first || layer >= lane.end) return;
    std::vector<double> counts = exact_counts({lane.phone, mode}, slots);
    if (counts.empty()) counts = sampled_counts(slots, lane, mode, packets > 2 * block_.size());
    by_lane[index] = log_hazards_of(problem_.plain_code(layer), std::move(counts));
  });
  Column column((packets + 2) * quads(), Quad{} + kNeverFails);
  for (std::size_t index = 0; index < lanes_.size(); ++index) {
    for (std::size_t row = 0; row < by_lane[index].size(); ++row)
      column[row * quads() + index / kQuad][index % kQuad] = by_lane[index][row];
  }
  return column;
}

}  // namespace layercast::inline planner
