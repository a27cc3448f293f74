#include "core/channel/fit/fit.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <optional>
#include <utility>

#include "core/base/portable_math.h"
#include "core/channel/fit/loss_counts.h"
#include "core/channel/fit/rhythm.h"

namespace layercast::inline channel {
namespace {

// A small layer, a middling one, and a whole budget.
constexpr std::array<std::uint32_t, 3> kLayerPackets{50, 250, 2000};

// Layers so small that one packet may be all of their repair.
constexpr std::array<std::uint32_t, 8> kFewPackets{2, 3, 4, 5, 6, 12, 24, 48};
// Fewer lie so far apart that only a higher loss is to answer for them.
constexpr std::uint32_t kFewestInBursts = 6;

// The model must meet, in its worst segments, losses that the replay meets only this much as often.
// That pays for the trace's few bad segments being a sample, and for layers not spread evenly.
constexpr double kRarer = 0.5;

// Variances and spreads are taken over windows so short that the trace holds this many.
constexpr double kFewestWindows = 8;

// The lengths of block that are tested lie this far apart.
constexpr double kBlockStep = 1.4;

// Each try makes the bursts this much longer, up to several segments, and then the loss higher.
constexpr double kBurstStep = 1.08;
constexpr double kLongestBurstSegments = 4;
constexpr double kLossStep = 1.25;

// Model and replay are unlike if they differ by this share of a segment's packets.
constexpr double kFarApart = 0.1;

// A rhythm is looked for up to this period.
constexpr double kLongestPeriodSegments = 16;

// Other slots meet other losses. Of so many segments, the share that their unluckiest offset may
// lose where the mean over offsets is this, by Poisson's law.
double with_bad_luck(double share, double segments) {
  constexpr double kRarestLuck = 1e-3;
  const double mean = share * segments;
  if (mean > 100) return (mean + 3.1 * std::sqrt(mean)) / segments;
  double chance = portable_exp(-mean);
  double above = 1 - chance;
  double count = 0;
  while (above > kRarestLuck) above -= chance *= mean / ++count;
  return count / segments;
}

// How badly the spots treat a segment, by two measures. The quantile is what a plan must
// survive, but a short trace understates it. The variance in shorter windows needs less data.
class Severity {
 public:
  Severity(const TraceReplay& replay, const FitGoal& goal) : goal_(goal) {
    for (const std::uint32_t packets : kLayerPackets) {
      for (const double share : {0.5, 0.9, goal.plan_for}) comparisons_.push_back({packets, share});
    }
    // A longer block meets slower fades, which a shorter one cannot tell from bad luck.
    for (const auto& spot : replay.spots) {
      const double longest_ms = std::clamp(replay.duration_ms(*spot) / kFewestWindows,
                                           goal.segment_ms, goal.segment_ms + goal.spread_ms);
      double block_ms = goal.segment_ms;
      while (block_ms < longest_ms) {
        add(*spot, replay, block_ms);
        block_ms *= kBlockStep;
      }
      add(*spot, replay, longest_ms);
    }
  }

  // Phases alone can move the replay's quantile by one packet, which must not pass for a burst.
  bool is_covered_by(const TimedBursts& model) const {
    for (const auto& [ms, variance] : variances_) {
      if (variance_of_losses(model, {kLayerPackets.back(), ms}) < variance) return false;
    }
    if (!covers(model, tails_)) return false;
    return std::ranges::all_of(worst_, [&](const auto& worst) {
      const auto& [packets, ms] = worst.first;
      const LossCounts counts(model, {packets, ms});
      return counts.quantile(goal_.plan_for) + 1 >= worst.second.at_plan_for &&
             counts.quantile(goal_.promise) + 1 >= worst.second.at_promise;
    });
  }

  bool worst_offsets_are_covered_by(const TimedBursts& model) const {
    return covers(model, worst_tails_);
  }

  std::vector<LossComparison> compared_with(const TimedBursts& model) const {
    std::vector<LossComparison> rows = comparisons_;
    for (LossComparison& row : rows) {
      row.model = LossCounts(model, {row.packets, goal_.segment_ms}).quantile(row.share);
    }
    return rows;
  }

 private:
  struct Worst {
    double at_plan_for = 0;
    double at_promise = 0;
  };

  // By a window's packets and length, and then by a count: the share of windows that lose more.
  using Tails = std::map<std::pair<std::uint32_t, double>, std::map<std::uint32_t, double>>;

  static bool covers(const TimedBursts& model, const Tails& tails) {
    for (const auto& [window, shares] : tails) {
      const LossCounts counts(model, {window.first, window.second});
      for (const auto& [count, share] : shares) {
        if (counts.share_above(count) < kRarer * share) return false;
      }
    }
    return true;
  }

  // A variance taken from n windows is good to a factor of 1 +- sqrt(2 / n). This is the top of
  // its one-sided 95% interval, so a shorter trace gets a more cautious model.
  static double allowance(double windows) { return 1 + 1.645 * std::sqrt(2 / windows); }

  void add(const LossTrace& spot, const TraceReplay& replay, double block_ms) {
    const auto raise = [](double& most, double value) { most = std::max(most, value); };
    const double duration_ms = replay.duration_ms(spot);
    for (const std::uint32_t packets : kLayerPackets) {
      const LossCounts counts(spot, replay.interval_ms, {packets, block_ms});
      Worst& worst = worst_[{packets, block_ms}];
      raise(worst.at_plan_for, counts.quantile(1 - kRarer * (1 - goal_.plan_for)));
      raise(worst.at_promise, counts.quantile(goal_.promise));
      if (packets == kLayerPackets.back()) {
        // Only a short trace needs a shorter window for its variance.
        const double ms = std::min(block_ms, duration_ms / kFewestWindows);
        const double variance =
            ms == block_ms ? counts.variance()
                           : LossCounts(spot, replay.interval_ms, {packets, ms}).variance();
        raise(variances_[ms], variance * allowance(duration_ms / ms));
      }
      if (block_ms > goal_.segment_ms) continue;
      for (LossComparison& row : comparisons_) {
        if (row.packets == packets) raise(row.replay, counts.quantile(row.share));
      }
    }
    // A plan for the model may miss half as often as promised. So the model must lose at least half
    // as often as the replay, wherever a layer of this size or one near it is close to the promise.
    constexpr double kNearThePromise = 4;
    const double allowed = 1 - goal_.promise;
    for (const std::uint32_t packets : kFewPackets) {
      const LossCounts counts(spot, replay.interval_ms, {packets, block_ms});
      for (std::uint32_t count = 0; packets >= kFewestInBursts && count < packets &&
                                    counts.share_above(count) > allowed / kNearThePromise;
           ++count) {
        const double share = counts.share_above(count);
        raise(tails_[{packets, block_ms}][count], std::min(share, kNearThePromise * allowed));
      }
      // By the rule of three, a shorter trace cannot show one phone's share.
      if (!goal_.has_true_times || duration_ms / goal_.segment_ms * allowed < 3) continue;
      std::vector<double> worst =
          worst_shares_above(spot, replay.interval_ms, {packets, block_ms}, goal_.segment_ms);
      for (std::uint32_t count = 0; count < packets; ++count)
        raise(worst[count],
              with_bad_luck(counts.share_above(count), duration_ms / goal_.segment_ms));
      for (std::uint32_t count = 0; count < packets && worst[count] >= allowed - 1e-9; ++count)
        raise(worst_tails_[{packets, block_ms}][count],
              std::min(worst[count], kNearThePromise * allowed));
    }
  }

  FitGoal goal_;
  std::map<double, double> variances_;                       // By the window's length.
  std::map<std::pair<std::uint32_t, double>, Worst> worst_;  // By its packets and length.
  Tails tails_;                                              // Over all offsets.
  Tails worst_tails_;                                        // At the worst.
  std::vector<LossComparison> comparisons_;
};

// To three significant digits, so that the model tested is the model printed.
double round_up(double value) {
  double scale = 1;
  while (value * scale < 100) scale *= 10;
  return std::ceil(value * scale - 1e-9) / scale;
}

TimedBursts mildest_safe_model(const TraceReplay& replay, const FitGoal& goal,
                               const Severity& severity) {
  double loss = replay.spots.back()->mean_loss();
  if (loss == 0) return {};
  // A replay holds each packet's fate for a whole interval, which is like bursts of half of one.
  const double longest_ms = kLongestBurstSegments * goal.segment_ms;
  const double shortest_ms = std::min(replay.interval_ms / 2, longest_ms / 2);
  while ((loss = round_up(loss)) < 1) {
    double burst_ms = round_up(shortest_ms);
    while (burst_ms <= longest_ms) {
      const TimedBursts model{{loss, loss}, burst_ms};
      if (severity.is_covered_by(model)) return model;
      burst_ms = round_up(burst_ms * kBurstStep);
    }
    loss *= kLossStep;
  }
  return {{1, 1}};
}

// A small layer's packets lie far apart, so each offset meets other losses, and the worst meets
// more than the mean. Bursts would have to span those gaps to match it, which can double the budget
// of a large layer. A little more loss costs far less. Nothing if a little will not do.
std::optional<TimedBursts> for_worst_offsets(TimedBursts model, const Severity& severity) {
  constexpr double kStep = 1.01;
  const double most = std::min(model.loss.worst + 2 * kFarApart, 1.0);
  if (severity.worst_offsets_are_covered_by(model)) return model;
  for (double loss = model.loss.worst; (loss = round_up(loss * kStep)) < most;) {
    model.loss = {loss, loss};
    if (!severity.worst_offsets_are_covered_by(model)) continue;
    // Above a loss of a third, more of it varies less.
    for (TimedBursts longer = model; longer.burst_ms < 2 * model.burst_ms;
         longer.burst_ms = round_up(longer.burst_ms * kBurstStep)) {
      if (severity.is_covered_by(longer)) return longer;
    }
  }
  return std::nullopt;
}

void find_disagreements(const TraceReplay& replay, const FitGoal& goal, TraceFit& fit) {
  const double mean_loss = replay.spots.back()->mean_loss();
  if (fit.burst_ms == 0 && fit.loss == mean_loss) return;

  // The model's outages are exponential, so this many of them would be as long in as much time.
  const auto& struck = *std::ranges::max_element(replay.spots, {}, &LossTrace::longest_outage);
  const double lost_ms = static_cast<double>(struck->losses()) * replay.interval_ms;
  const double as_long = lost_ms / fit.burst_ms * std::exp(-fit.longest_outage_ms / fit.burst_ms);
  if (fit.longest_outage_ms > goal.segment_ms / 2 &&
      (as_long < 0.01 || fit.longest_outage_ms > lost_ms / 3)) {
    fit.disagreements.emplace_back("one very long outage stands apart from the other losses");
  }
  if (fit.loss > round_up(mean_loss)) {
    fit.disagreements.emplace_back("no bursts are bad enough at the mean loss, so loss is raised");
  }
  const auto has_period = [&](const auto& spot) {
    return has_rhythm(*spot, kLongestPeriodSegments * goal.segment_ms / replay.interval_ms);
  };
  if (goal.has_true_times && std::ranges::any_of(replay.spots, has_period)) {
    fit.disagreements.emplace_back(
        "the losses come in a rhythm, which may meet the same slots of every segment");
  }
  const LossComparison& worst = fit.comparisons.back();
  if (worst.model == worst.packets && worst.replay < worst.packets) {
    fit.disagreements.emplace_back(
        "the model loses so many whole segments that no budget will do without a spread");
  }
  const auto far_apart = [](const LossComparison& row) {
    return std::abs(row.model - row.replay) > kFarApart * row.packets;
  };
  if (std::ranges::any_of(fit.comparisons, far_apart)) {
    fit.disagreements.emplace_back(
        "their losses in a segment differ by over a tenth of its packets");
  }
}

}  // namespace

TraceFit fit_trace(const TraceReplay& replay, const FitGoal& goal) {
  const Severity severity(replay, goal);
  const TimedBursts model = mildest_safe_model(replay, goal, severity);
  TraceFit fit{.loss = model.loss.worst,
               .burst_ms = model.burst_ms,
               .comparisons = severity.compared_with(model)};
  for (const auto& spot : replay.spots) {
    const auto ms = [&](std::size_t packets) {
      return static_cast<double>(packets) * replay.interval_ms;
    };
    const double outages = std::max(1.0, static_cast<double>(spot->outages()));
    fit.mean_outage_ms = std::max(fit.mean_outage_ms, ms(spot->losses()) / outages);
    fit.longest_outage_ms = std::max(fit.longest_outage_ms, ms(spot->longest_outage()));
  }
  find_disagreements(replay, goal, fit);
  const std::optional<TimedBursts> raised = for_worst_offsets(model, severity);
  if (raised) {
    fit.loss = raised->loss.worst;
    fit.burst_ms = raised->burst_ms;
    fit.comparisons = severity.compared_with(*raised);
  }
  if (!raised || fit.loss > model.loss.worst + kFarApart) {
    fit.disagreements.emplace_back("some phones of the replay lose far more of a small layer");
  }
  return fit;
}

}  // namespace layercast::inline channel
