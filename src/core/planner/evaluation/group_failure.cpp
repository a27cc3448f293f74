#include "core/planner/evaluation/group_failure.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>

#include "core/base/parallel.h"
#include "core/planner/channels/phone_sets.h"
#include "core/planner/evaluation/bad_draws.h"
#include "core/planner/evaluation/crowd.h"
#include "core/planner/probability/chance.h"

namespace layercast::inline planner {
namespace {

// The correlation of a phone's failures in two segments in a row, from the chance that either
// fails.
double repeat_of(const Timeline& timeline, const Broadcast& broadcast,
                 std::span<const PlacedLayer> layers, const PhoneModel& phone, Sampling sampling) {
  const std::vector<std::uint32_t>& block = broadcast.slots.block_slots;
  UsedSlots both;
  std::array<std::vector<std::uint32_t>, 2> places;  // Of each segment's slots among `both`.
  while (places[1].size() < block.size()) {
    const bool first_is_next =
        places[0].size() < block.size() && timeline.run_slot({0, block[places[0].size()]}) <
                                               timeline.run_slot({1, block[places[1].size()]});
    const std::uint32_t segment = first_is_next ? 0 : 1;
    places[segment].push_back(both.size());
    both.add(timeline, block[places[segment].size() - 1], segment);
  }
  std::vector<PlacedLayer> twice;
  for (const std::vector<std::uint32_t>& place : places) {
    for (const PlacedLayer& layer : layers) {
      std::vector<std::uint32_t> slots;
      for (const std::uint32_t slot : layer.slots) slots.push_back(place[slot]);
      twice.emplace_back(layer.allocation, std::move(slots));
    }
  }

  sampling.batches = batches_for(both, sampling.batches, 2);
  Evaluator evaluator(both, phone, sampling, twice);
  const std::vector<LayerResult> results = evaluator.results(twice);
  const double one = (Evaluator::odds_of(std::span(results).first(layers.size())).failure +
                      Evaluator::odds_of(std::span(results).last(layers.size())).failure) /
                     2;
  if (one <= kLeastChance || one >= 1) return 0;
  const double both_fail = 2 * one - Evaluator::odds_of(results).failure;
  return std::clamp((both_fail / one - one) / (1 - one), 0.0, 1.0);
}

// Follows hundreds of phones through the run. Of a long run it looks at every few segments.
std::vector<float> misses_in_run(const Scenario& scenario, const UsedSlots& slots,
                                 std::span<const PlacedLayer> layers, const Group& group,
                                 const Sampling& sampling) {
  constexpr std::size_t kMostRounds = 8;
  const std::size_t batches = batches_for(slots, 64 * sampling.batches, 64);
  const std::size_t looked_at = std::min<std::size_t>(scenario.segments, batches);
  const std::size_t rounds = std::min(batches / looked_at, kMostRounds);
  std::vector<float> misses(rounds * kLanes);
  PathBatch batch;
  for (std::size_t round = 0; round < rounds; ++round) {
    std::map<std::uint8_t, PathSampler> samplers;
    for (const PlacedLayer& layer : layers) {
      samplers.try_emplace(layer.allocation.mode, slots,
                           across(group.loss, group.coverage, (round + 0.5) / rounds),
                           layer.allocation.mode);
    }
    for (std::size_t look = 0; look < looked_at; ++look) {
      const std::size_t segment = look * scenario.segments / looked_at;
      PerLane<float> fails{};
      for (auto& [mode, sampler] : samplers) {
        sampler.draw(round * looked_at + look, round, 1.0 * segment * scenario.segment_ms, batch);
        for (const PlacedLayer& layer : layers) {
          if (layer.allocation.mode == mode) add_failures(batch, layer, fails);
        }
      }
      for (std::size_t lane = 0; lane < kLanes; ++lane)
        misses[round * kLanes + lane] += fails[lane] * scenario.segments / looked_at;
    }
  }
  return misses;
}

// The share of the lanes that fail when the slots are lost that one lane of `shared` loses.
double share_failing(std::span<const PlacedLayer> layers, PathSet& own, const PathBatch& shared,
                     std::size_t lane, PathBatch& both) {
  PerLane<float> fails{};
  for (const PlacedLayer& layer : layers) {
    const std::vector<Lanes>& heard = own.in_mode(layer.allocation.mode).front().heard;
    for (const std::uint32_t slot : layer.slots) {
      const bool passes =
          (shared.heard[slot].words[lane / kWordLanes] >> lane % kWordLanes & 1) != 0;
      both.heard[slot] = passes ? heard[slot] : Lanes();
    }
    add_failures(both, layer, fails);
  }
  double sum = 0;
  for (const float failure : fails) sum += failure;
  return sum / kLanes;
}

// Lays each of many paths of the shared fades over the own losses of hundreds of phones. Those that
// fail without it are in no clump.
std::vector<Clump> shared_fade_clumps(const UsedSlots& slots, std::span<const PlacedLayer> layers,
                                      const Group& group, const Sampling& sampling) {
  // Fewer lanes than this may fail together by chance alone.
  constexpr double kLeastShare = 4.0 / kLanes;
  constexpr std::size_t kSizes = 32;
  const LossModel own = own_losses(group.loss);
  const LossModel shared = shared_losses(group.loss);
  PathSet own_paths(slots, {across(own, group.coverage, 0.5)}, 1, sampling.key);
  PathSet shared_paths(slots, {PathMix::leaning({&shared}, sampling.rarity)},
                       std::max<std::size_t>(batches_for(slots, sampling.batches, 1) / 8, 1),
                       sampling.key + 1);

  std::array<Clump, kSizes + 1> sums{};
  double all = 0;
  PathBatch both{.heard = std::vector<Lanes>(slots.size())};
  PathBatch no_fade;
  no_fade.reset(slots.size());
  for (const PathBatch& batch : shared_paths.in_mode(0)) {
    own_paths.renew();
    const double anyway = share_failing(layers, own_paths, no_fade, 0, both);
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      const double share = share_failing(layers, own_paths, batch, lane, both) - anyway;
      const double failures = batch.weight[lane] * share;
      all += failures + batch.weight[lane] * anyway;
      if (share < kLeastShare) continue;
      Clump& sum = sums[static_cast<std::size_t>(std::sqrt(share) * kSizes)];
      sum.fraction += failures;
      sum.share += failures * share;
    }
  }
  std::vector<Clump> clumps;
  for (const Clump& sum : sums) {
    if (sum.fraction > 0) clumps.push_back({sum.fraction / all, sum.share / sum.fraction});
  }
  return clumps;
}

double unevenness_of(const Scenario& scenario, const Broadcast& broadcast, const Group& group) {
  const Precision precision = Precision::for_groups_of(scenario, 4);
  const Reach all = judged_reach(broadcast, group, precision);
  const Reach last =
      reach_at(broadcast, {&group.loss, group.coverage}, group.target_layer, precision.sampling);
  const double most = (1 - all.chance.back()) * (all.chance.back() - last.chance.back());
  return most > 0 ? std::min(all.variance_over_phones() / most, 1.0) : 1;
}

std::optional<double> shortest_trace_ms(const Broadcast& broadcast, const Group& group) {
  // A header in a mode without a trace shows that a target is empty, however short the others are.
  const auto has_no_trace = [&](const PlacedLayer& layer) {
    return !PhoneChannel({&group.loss}, layer.allocation.mode).trace;
  };
  const std::span<const PlacedLayer> needed = broadcast.needed_for(group.target_layer, group.loss);
  std::optional<double> shortest;
  if (broadcast.has_other_headers(needed) && std::ranges::any_of(broadcast.headers, has_no_trace))
    return shortest;
  for (const PhoneModel& phone : worst_candidates(group, 0)) {
    for (const PlacedLayer& layer : needed) {
      const PhoneChannel channel(phone, layer.allocation.mode);
      if (!channel.trace) continue;
      const double ms = static_cast<double>(channel.trace->packets()) * channel.trace_interval_ms;
      shortest = std::min(ms, shortest.value_or(ms));
    }
  }
  return shortest;
}

// The segments that send this layer, in a few strata by their need. Each has its true share, and
// the class in its middle stands for it.
std::vector<Pick> strata_sending(const PlannedRun& run, std::uint32_t layer) {
  constexpr std::size_t kStrata = 4;
  constexpr std::size_t kPicks = 4096;
  std::vector<Pick> picks = run.picks(kPicks, 0);
  std::erase_if(picks, [&](const Pick& pick) { return !run.split(pick.index).sends(layer); });
  std::array<std::vector<Pick>, kStrata> members;
  for (std::size_t begin = 0, end = 0; begin < picks.size(); begin = end) {
    while (end < picks.size() && picks[end].index == picks[begin].index) ++end;
    std::vector<Pick>& its = members[(begin + end) * kStrata / (2 * picks.size())];
    its.push_back({picks[begin].index, picks[begin].weight * static_cast<double>(end - begin)});
  }
  std::vector<Pick> strata;
  double sent = 0;
  for (std::vector<Pick>& classes : members) {
    double share = 0;
    for (Pick& each : classes) each.weight = share += each.weight;
    if (share == 0) continue;
    strata.push_back(
        {std::ranges::lower_bound(classes, share / 2, {}, &Pick::weight)->index, share});
    sent += share;
  }
  for (Pick& stratum : strata) stratum.weight /= sent;
  return strata;
}

}  // namespace

static GroupFailure measure_as_modelled(const Scenario& scenario, const Timeline& timeline,
                                        const Broadcast& broadcast, const Group& group, double mean,
                                        double worst) {
  GroupFailure failure{mean, std::max(worst, mean)};
  const std::span<const PlacedLayer> layers = broadcast.needed_for(group.target_layer, group.loss);
  if (broadcast.slots.size() == 0) return failure;
  if (const std::optional<double> loop_ms = shortest_trace_ms(broadcast, group)) {
    failure.blocks_in_trace =
        *loop_ms / std::max<double>(scenario.segment_ms, broadcast.slots.ms.back());
  }
  if (mean <= kLeastChance) return failure;
  Sampling sampling = Precision::for_groups_of(scenario, 32).sampling;
  sampling.rarity = std::clamp(worst, kSmallChance, 0.5);
  sampling.sparse = SparseOdds::kBound;

  // Corruption strikes each phone and segment by itself.
  const double unspoiled = std::max(1 - chance_spoiled(group.loss, layers) / mean, 0.0);
  const auto repeat_under = [&](const LossModel& loss) {
    if (scenario.segments == 1) return Repeat{};
    const PhoneModel phone{&loss, group.coverage};
    return Repeat{unspoiled * repeat_of(timeline, broadcast, layers, phone, sampling),
                  memory_over_frame(timeline.frame(), phone)};
  };
  Clump draws;
  double unevenness = 0;
  side_by_side(
      threads_for(broadcast.slots.size()),
      [&] { draws = bad_draws(broadcast.slots, layers, group, sampling); },
      [&] { failure.repeat = repeat_under(group.loss); },
      [&] { unevenness = worst > mean ? unevenness_of(scenario, broadcast, group) : 0; });
  draws.fraction = std::min(draws.fraction / mean, 1.0);
  // A sample that finds the seats more even than usual may have missed the last few.
  failure.unevenness = std::max(failure.unevenness, unevenness);
  if (failure.blocks_in_trace && scenario.segments > 1) {
    failure.misses = misses_in_run(scenario, broadcast.slots, layers, group, sampling);
    // Each word of that sample has one seat.
    failure.has_unseen_spots = spot_edges(group.loss).size() * kWordLanes > failure.misses.size();
  }
  if (has_shared_fades({&group.loss})) {
    failure.clumps = shared_fade_clumps(broadcast.slots, layers, group, sampling);
    // Shared fades and a phone's own each last as long as they do without the other.
    const LossModel own = own_losses(group.loss);
    failure.repeat.next = std::max(failure.repeat.next, repeat_under(own).next);
    LossModel shared = without_bursts(own);
    shared.group_fades = group.loss.group_fades;
    shared.cell_fades = group.loss.cell_fades;
    const Repeat repeat = repeat_under(shared);
    double in_fades = kLeastChance;
    for (const Clump& clump : failure.clumps) in_fades += clump.fraction;
    const double part = std::min(unspoiled, (1 - draws.fraction) / in_fades);
    for (Clump& clump : failure.clumps) clump = {clump.fraction * part, clump.share, repeat};
  }
  if (draws.fraction > 0) failure.clumps.push_back(draws);
  return failure;
}

GroupFailure measure_group_failure(const Scenario& scenario, const Timeline& timeline,
                                   const Broadcast& broadcast, const Group& group, double mean,
                                   double worst) {
  GroupFailure failure = measure_as_modelled(scenario, timeline, broadcast, group, mean, worst);
  if (!group.has_own_fades || !group.loss.group_fades) return failure;
  Group without = group;
  without.loss = own_losses(group.loss);
  failure.clumps = measure_as_modelled(scenario, timeline, broadcast, without, mean, worst).clumps;
  return failure;
}

// Long or shared fades are few among the failures of a peak, and strike every quiet segment as
// well. So each stratum has its own pattern. What they leave of the mean is like a typical
// segment's.
GroupFailure measure_group_failure(const Scenario& scenario, const PlannedRun& run,
                                   const Group& group, double mean, double worst) {
  constexpr double kLongMemory = 0.01;

  const std::uint32_t in_plan = scenario.target_in_plan(group);
  const Timeline timeline = run.policy().timeline();
  const bool has_fades =
      has_shared_fades({&group.loss}) ||
      memory_over_frame(timeline.frame(), {&group.loss, group.coverage}) > kLongMemory;
  const std::vector<Pick> strata =
      has_fades && !run.is_steady() ? strata_sending(run, in_plan) : std::vector<Pick>();

  // As shares of all outcomes, and not yet of the failures.
  std::vector<Clump> clumps;
  double in_clumps = 0;
  double all = 0;
  double repeated = 0;
  double least = strata.empty() ? 0 : 1;
  const double worst_over_mean = mean > kLeastChance ? worst / mean : 1;
  for (const auto& [index, weight] : strata) {
    const Broadcast broadcast = run.broadcast(index, group.stream);
    const double its_mean =
        1 - judged_reach(broadcast, group, Precision::for_groups_of(scenario, 4)).chance.back();
    const GroupFailure its = measure_group_failure(scenario, timeline, broadcast, group, its_mean,
                                                   std::min(its_mean * worst_over_mean, 1.0));
    const double part = weight * its_mean;
    least = std::min(least, its_mean);
    all += part;
    repeated += part * its.repeat.next;
    for (const Clump& clump : its.clumps) {
      clumps.push_back({part * clump.fraction, clump.share, clump.repeat});
      in_clumps += clumps.back().fraction;
    }
  }
  // The run's mean is from a sample, which may have met no fade.
  mean = std::max({mean, least, in_clumps});
  GroupFailure failure = measure_group_failure(
      scenario, timeline, run.broadcast(run.typical(in_plan, 0.25), group.stream), group, mean,
      worst);
  if (all <= kLeastChance || mean <= kLeastChance) return failure;
  failure.repeat.next = std::max(failure.repeat.next, repeated / std::max(all, mean));
  for (const Clump& clump : failure.clumps) {
    if (mean > all) clumps.push_back({(mean - all) * clump.fraction, clump.share, clump.repeat});
  }
  for (Clump& clump : clumps) clump.fraction /= mean;
  failure.clumps = std::move(clumps);
  return failure;
}

}  // namespace layercast::inline planner
