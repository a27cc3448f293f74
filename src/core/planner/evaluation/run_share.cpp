#include "core/planner/evaluation/run_share.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "core/base/made_once.h"
#include "core/planner/probability/chance.h"

namespace layercast::inline planner {
namespace {

// A layer that a target rests on.
struct Load {
  auto operator<=>(const Load&) const = default;

  std::uint32_t sources = 0;
  std::uint32_t packets = 0;
  std::uint8_t mode = 0;
};

// The classes that ask the same of a group's phones. The first stands for them.
struct Demand {
  std::vector<Load> loads;
  std::size_t index = 0;
  double share = 0;
};

// How many of some evenly spaced packets a phone hears, by one batch of its paths. It only ranks.
class Hearing {
 public:
  explicit Hearing(const PathBatch& batch) {
    constexpr std::size_t kThinning = 4;
    const std::size_t slots = batch.heard.size();
    const double all = std::accumulate(batch.weight.begin(), batch.weight.end(), 0.0);
    for (std::size_t count = slots; count > 0; count /= kThinning) {
      std::vector<std::uint32_t> some(count);
      for (std::size_t slot = 0; slot < count; ++slot) some[slot] = slot * slots / count;
      double mean = 0;
      double square = 0;
      for (std::size_t lane = 0; const double heard : count_set(batch.heard, some)) {
        const double weight = batch.weight[lane++] / all;
        mean += weight * heard;
        square += weight * heard * heard;
      }
      if (count == slots) rate_ = mean / static_cast<double>(slots);
      variances_.emplace_back(count, std::max(square - mean * mean, 0.0));
    }
    variances_.emplace_back(0, 0);
  }

  // The packets to spare, in standard deviations.
  double margin(const Load& load) const {
    constexpr double kHalfPacket = 0.5;
    auto more = variances_.begin();
    while (more[1].first > load.packets) ++more;
    const double variance =
        std::lerp(more[1].second, more->second,
                  (load.packets - more[1].first) / (more->first - more[1].first));
    return (rate_ * load.packets - load.sources + kHalfPacket) /
           std::sqrt(variance + kHalfPacket * kHalfPacket);
  }

 private:
  double rate_ = 0;
  std::vector<std::pair<double, double>> variances_;  // By falling number of packets.
};

// A demand, in one phone's ranking.
struct Rank {
  double margin = 0;
  std::size_t demand = 0;
  double share = 0;
  double failure = 0;
};

// Ranks of which the two ends have been judged.
struct Stretch {
  // Gives the others their failures.
  explicit Stretch(std::span<Rank> its_ranks) : ranks(its_ranks) {
    if (ranks.size() <= 2) return;
    const Rank& hard = ranks.front();
    const Rank& easy = ranks.back();
    const double from = log_hazard(hard.failure);
    const double to = log_hazard(easy.failure);
    for (Rank& rank : ranks.subspan(1, ranks.size() - 2)) {
      const double along =
          (rank.margin - hard.margin) / std::max(easy.margin - hard.margin, kLeastChance);
      rank.failure = from == to ? hard.failure : failure_for(from + (to - from) * along);
      doubt += rank.share * std::abs(hard.failure - easy.failure);
    }
  }

  std::size_t middle() const {
    const double margin = std::midpoint(ranks.front().margin, ranks.back().margin);
    return std::clamp<std::size_t>(
        std::ranges::lower_bound(ranks, margin, {}, &Rank::margin) - ranks.begin(), 1,
        ranks.size() - 2);
  }

  std::span<Rank> ranks;
  // How much of the run's failure hangs on which end the others are like.
  double doubt = 0;
};

// What a run asks of one group in the segments that send its target. It refers to both.
class Demands {
 public:
  Demands(const PlannedRun& run, std::span<const SizeClass> met, const Group& group)
      : run_(run), group_(group), ladder_(run.policy().problem().ladders()[group.stream]) {
    std::map<std::vector<Load>, std::size_t> known;
    for (std::size_t index = 0; index < met.size(); ++index) {
      if (met[index].share == 0) continue;
      if (run.block().size() == 0 || !run.split(index).sends(ladder_.in_plan(group.target_layer))) {
        shed_ += met[index].share;
        continue;
      }
      const auto [place, is_new] = known.try_emplace(loads_of(index), all_.size());
      if (is_new) all_.push_back({place->first, index});
      all_[place->second].share += met[index].share;
    }
    placed_ = std::vector<MadeOnce<Broadcast>>(all_.size());
  }

  double sent() const { return all_.empty() ? 0 : std::max(1 - shed_, 0.0); }

  // In those segments. No stretch is left with more doubt than the share `doubt` of that and
  // `slight` together.
  double failure_of(const PhoneModel& phone, const Sampling& sampling, double doubt,
                    double slight) const {
    constexpr std::size_t kMostStretches = 64;
    Evaluator evaluator(run_.block().slots, phone, sampling);
    std::vector<Rank> ranks = hardest_first(evaluator.paths());
    const auto judge = [&](Rank& rank) { rank.failure = judged(evaluator, phone, rank.demand); };
    const auto sum = [&] {
      double failure = 0;
      for (const Rank& rank : ranks) failure += rank.share * rank.failure;
      return failure;
    };
    judge(ranks.front());
    if (ranks.size() > 1) judge(ranks.back());
    std::vector<Stretch> stretches{Stretch(ranks)};
    while (stretches.size() < kMostStretches) {
      Stretch& widest = *std::ranges::max_element(stretches, {}, &Stretch::doubt);
      if (widest.doubt <= doubt * (sum() + slight)) break;
      const std::span<Rank> both = widest.ranks;
      const std::size_t middle = widest.middle();
      judge(both[middle]);
      widest = Stretch(both.first(middle + 1));
      stretches.emplace_back(both.subspan(middle));
    }
    for (Rank& rank : ranks) rank.failure = either(rank.failure, spoiled(rank.demand));
    return std::min(sum() / sent(), 1.0);
  }

 private:
  // Any higher rendition meets the target too.
  std::vector<Load> loads_of(std::size_t index) const {
    const Split& split = run_.split(index);
    const std::size_t end = ladder_.renditions ? ladder_.end : ladder_.in_plan(group_.target_layer);
    std::vector<Load> loads;
    for (std::size_t layer = ladder_.first_needed_for(group_.target_layer); layer < end; ++layer) {
      const std::uint8_t mode = split.modes[layer];
      const std::uint32_t sources =
          divide_up(run_.classes()[index].sizes[layer],
                    run_.policy().problem().scenario().packet_bytes_in(mode));
      if (sources > 0) loads.push_back({sources, split.packets[layer], mode});
    }
    // Empty layers take a header, which any packet has.
    if (loads.empty()) {
      loads.push_back({0, std::accumulate(split.packets.begin(), split.packets.end(), 0U),
                       split.modes[ladder_.first]});
    }
    return loads;
  }

  std::vector<Rank> hardest_first(PathSet& paths) const {
    // Near the usual promises, a standard deviation more leaves about e^-2 of the failures.
    constexpr double kSteepness = 2;
    if (all_.size() == 1) return {{.share = all_.front().share}};
    std::map<std::uint8_t, Hearing> hearings;
    std::vector<Rank> ranks;
    std::vector<double> margins;
    for (const Demand& demand : all_) {
      margins.clear();
      for (const Load& load : demand.loads) {
        const auto known = hearings.try_emplace(load.mode, paths.in_mode(load.mode).front()).first;
        margins.push_back(known->second.margin(load));
      }
      const auto [least, most] = std::ranges::minmax(margins);
      double times = 0;
      for (const double margin : margins) times += portable_exp(kSteepness * (least - margin));
      ranks.push_back({ladder_.renditions ? most : least - portable_log(times) / kSteepness,
                       ranks.size(), demand.share});
    }
    std::ranges::stable_sort(ranks, {}, &Rank::margin);
    return ranks;
  }

  // Corruption does not go by the margin, so it stays out of the stretches where it can.
  double spoiled(std::size_t demand) const {
    if (ladder_.renditions || group_.loss.corrupt == 0) return 0;
    std::uint64_t sources = 0;
    for (const Load& load : all_[demand].loads) sources += load.sources;
    return any_of(group_.loss.corrupt, sources);
  }

  // Without what is spoiled().
  double judged(Evaluator& evaluator, const PhoneModel& phone, std::size_t demand) const {
    const Broadcast& broadcast = placed_[demand].get(
        [&] { return Broadcast(UsedSlots(), run_.allocation(all_[demand].index), ladder_); });
    const double chance = reach_by(evaluator, broadcast, phone, group_.target_layer).chance.back();
    return std::max(1 - chance / std::max(1 - spoiled(demand), kLeastChance), 0.0);
  }

  const PlannedRun& run_;
  const Group& group_;
  Ladder ladder_;
  std::vector<Demand> all_;
  double shed_ = 0;
  mutable std::vector<MadeOnce<Broadcast>> placed_;
};

}  // namespace

double share_on_target(const PlannedRun& run, std::span<const SizeClass> met, const Group& group,
                       const Precision& precision) {
  if (group.target_layer == 0) return 1;
  const Demands demands(run, met, group);
  const double sent = demands.sent();
  if (sent == 0 || sent < precision.decides) return sent;
  Precision when_sent = precision;
  if (precision.decides) when_sent.decides = *precision.decides / sent;
  const double doubt = precision.decides ? 0.1 : 0.03;
  const double slight =
      when_sent.decides ? (1 - *when_sent.decides) / 2 : precision.slight_failure();
  const auto reach_of = [&](const PhoneModel& phone, const Sampling& sampling) {
    return Reach{{1, 1 - demands.failure_of(phone, sampling, doubt, slight)},
                 {Certainty::kExact, Certainty::kSampled}};
  };
  return sent * reach_over(run.block().slots, reach_of, group.loss, 0, group.coverage, when_sent)
                    .chance.back();
}

bool reaches(double share, const Scenario& scenario, const PlannedRun& run,
             std::span<const SizeClass> met, const Group& group) {
  if (group.target_layer == 0) return true;

  Precision precision = Precision::for_groups_of(scenario, 4);
  precision.decides = share;

  return share_on_target(run, met, group, precision) >= share;
}

}  // namespace layercast::inline planner
