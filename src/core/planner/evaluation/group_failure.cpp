#include "core/planner/evaluation/group_failure.h"

#include <algorithm>
#include <cmath>

#include "core/base/random.h"
#include "core/planner/evaluation/phone_sets.h"
#include "core/planner/probability/chance.h"
#include "core/planner/probability/counted_odds.h"

namespace layercast::inline planner {
namespace {

constexpr double kTypical = 0.25;

LossModel own_losses(LossModel loss) {
  loss.group_fades = loss.cell_fades = std::nullopt;
  return loss;
}

LossModel shared_losses(const LossModel& loss) {
  return {.group_fades = loss.group_fades, .cell_fades = loss.cell_fades};
}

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
  const Evaluator evaluator(both, phone, twice, sampling);
  const Evaluator second(both, phone, std::span(twice).last(layers.size()), sampling);
  const double one = (evaluator.odds(layers.size()).failure + second.odds().failure) / 2;
  if (one <= kLeastChance || one >= 1) return 0;
  const double both_fail = 2 * one - evaluator.odds().failure;
  return std::clamp((both_fail / one - one) / (1 - one), 0.0, 1.0);
}

// The most that one of the phone's chains remembers of the segment before.
double memory_over_frame(const FrameTiming& frame, const PhoneModel& phone) {
  double most = 0;
  for (const std::optional<TwoStateChain>& chain : PhoneChannel(phone, 0).chains) {
    if (!chain || chain->is_memoryless()) continue;
    most = std::max(most, std::abs(chain->memory(chain->units_in(frame.slots, frame.segment_ms))));
  }
  return most;
}

// Phones at even steps through the judged ones, `shift` of a step from the best.
PathMix across(const LossModel& loss, double coverage, double shift) {
  PathMix phones;
  for (std::size_t word = 0; word < kLaneWords; ++word) {
    const double along = (word + shift) / kLaneWords;
    phones.phones[word] = {&loss, along * coverage, along};
  }
  return phones;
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

// Lays each of many paths of the shared fades over the own losses of hundreds of phones.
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
  for (const PathBatch& batch : shared_paths.in_mode(0)) {
    own_paths.renew();
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      const double share = share_failing(layers, own_paths, batch, lane, both);
      const double failures = batch.weight[lane] * share;
      all += failures;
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

// All phones hear the same rows, so a bad draw fails many at once if they lose the same packets.
// Phones fail on the same dependency when one phone that heard all their packets would. Merging the
// paths of two and of three phones so gives moments of the share that a draw fails, and the result
// is the clump that matches them. Its `fraction` is of all outcomes.
Clump bad_draws(const UsedSlots& slots, std::span<const PlacedLayer> layers, const Group& group,
                const Sampling& sampling) {
  const LossModel own = own_losses(group.loss);
  const LossModel shared = shared_losses(group.loss);
  const bool leans = shared.group_fades || shared.cell_fades;
  const std::size_t batches = batches_for(slots, sampling.batches, 2);
  PathSet own_paths(slots, {across(own, group.coverage, 0.5)}, batches + 2, sampling.key);
  PathSet shared_paths(slots, {PathMix::leaning({&shared}, leans ? sampling.rarity : 1)}, batches,
                       sampling.key + 1);
  Random random(Stream::kPlanSearch, {sampling.key});
  std::array<double, 3> moments{};
  for (const PlacedLayer& layer : layers) {
    const CountedOdds odds(layer);
    for (std::size_t batch = 0; batch < batches; ++batch) {
      const PathBatch& fades = shared_paths.in_mode(0)[batch];
      std::vector<Lanes> heard(slots.size());
      PerLane<float> fails;
      fails.fill(1);
      for (std::size_t phone = 0; phone < moments.size(); ++phone) {
        const PathBatch& its = own_paths.in_mode(layer.allocation.mode)[batch + phone];
        // A trace's lanes are evenly spaced, so the second phone's are taken out of step.
        const std::size_t turn = random.below(kLaneWords);
        for (const std::uint32_t slot : layer.slots) {
          for (std::size_t word = 0; word < kLaneWords; ++word) {
            const std::uint64_t lanes = its.heard[slot].words[(word + turn) % kLaneWords];
            heard[slot].words[word] |=
                fades.heard[slot].words[word] & (phone == 1 ? __builtin_bswap64(lanes) : lanes);
          }
        }
        const std::array counts{count_set(heard, odds.slots(0)), count_set(heard, odds.slots(1)),
                                count_set(heard, odds.slots(2))};
        for (std::size_t lane = 0; lane < kLanes; ++lane) {
          const CountedOdds::Heard in_lane{counts[0][lane], counts[1][lane], counts[2][lane]};
          if (odds.spare(in_lane) < 0 || fails[lane] < kLeastChance) fails[lane] = 0;
          if (fails[lane] > 0) fails[lane] = std::min<float>(fails[lane], odds.failure(in_lane));
        }
        moments[phone] += dot(fades.weight, fails) / static_cast<double>(batches * kLanes);
      }
    }
  }
  if (moments[1] == 0) return {.share = 1};
  // The first is never less, but a sample may hold no three phones that are alike.
  const double share = std::max(moments[2] / moments[1], moments[1] / moments[0]);
  return {moments[1] / share, share};
}

std::optional<double> blocks_in_trace(const Broadcast& broadcast, const Group& group) {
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
      const double blocks = ms / std::max(broadcast.slots.frame_ms, broadcast.slots.ms.back());
      shortest = std::min(blocks, shortest.value_or(blocks));
    }
  }
  return shortest;
}

}  // namespace

GroupFailure measure_group_failure(const Scenario& scenario, const PlannedRun& run,
                                   const Group& group, double mean, double worst) {
  const std::size_t typical = run.typical(group.target_layer, kTypical);
  const Timeline timeline = run.policy().timeline();
  const Broadcast broadcast = run.plain_broadcast(typical);
  const std::span<const PlacedLayer> layers = broadcast.needed_for(group.target_layer, group.loss);
  GroupFailure failure{mean, std::max(worst, mean)};
  if (broadcast.slots.size() == 0) return failure;
  failure.blocks_in_trace = blocks_in_trace(broadcast, group);
  Sampling sampling = Precision::for_groups_of(scenario, 32).sampling;
  sampling.rarity = std::clamp(worst, kSmallChance, 0.5);
  sampling.rows.sparse = SparseOdds::kBound;

  // Under shared fades XOR rows fail phones together as the fades do. On a trace with few patterns
  // of loss, a sample has too few draws even for their mean.
  const Broadcast sent = failure.blocks_in_trace ? run.broadcast(typical) : broadcast;
  const std::span<const PlacedLayer> coded = sent.needed_for(group.target_layer, group.loss);
  Clump draws = bad_draws(sent.slots, coded, group, sampling);
  if (has_xor_rows(coded)) failure.mean = mean = std::max(mean, draws.fraction);
  if (mean <= kLeastChance) return failure;
  draws.fraction = std::min(draws.fraction / mean, 1.0);

  // Corruption strikes each phone and segment by itself.
  const double unspoiled = std::max(1 - chance_spoiled(group.loss, layers) / mean, 0.0);
  const auto repeat_under = [&](const LossModel& loss) {
    if (scenario.segments == 1) return Repeat{};
    const PhoneModel phone{&loss, group.coverage};
    return Repeat{unspoiled * repeat_of(timeline, broadcast, layers, phone, sampling),
                  memory_over_frame(timeline.frame(), phone)};
  };
  failure.repeat = repeat_under(group.loss);
  if (failure.blocks_in_trace && scenario.segments > 1) {
    failure.misses = misses_in_run(scenario, broadcast.slots, layers, group, sampling);
  }
  if (group.loss.group_fades || group.loss.cell_fades) {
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

bool draws_keep_risk(const PlannedRun& run) {
  // Of the risk that is accepted, or that a short trace leaves anyway.
  constexpr double kShare = 0.25;
  const Scenario& scenario = run.policy().problem().scenario();
  if (!run.policy().problem().is_rough()) return true;
  return std::ranges::all_of(scenario.groups, [&](const Group& group) {
    const std::size_t typical = run.typical(group.target_layer, kTypical);
    const Broadcast sent = run.broadcast(typical);
    if (!has_xor_rows(sent.needed_for(group.target_layer, group.loss))) return true;
    const std::optional<double> blocks = blocks_in_trace(sent, group);
    if (!blocks) return true;
    const auto risk_of = [&](const Broadcast& broadcast) {
      const Clump draws =
          bad_draws(broadcast.slots, broadcast.needed_for(group.target_layer, group.loss), group,
                    Precision::for_groups_of(scenario, 32).sampling);
      return run_risk(scenario, group,
                      {.mean = draws.fraction, .worst = draws.fraction, .clumps{{1, draws.share}}});
    };
    const double risk = risk_of(sent);
    return risk <= kShare * std::max(kAcceptedRisk / scenario.groups.size(),
                                     risk_of_short_trace(scenario.promise, 0, *blocks)) ||
           risk <= (1 + kShare) * risk_of(run.plain_broadcast(typical));
  });
}

}  // namespace layercast::inline planner
