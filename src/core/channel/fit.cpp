#include "core/channel/fit.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numeric>
#include <optional>

#include "core/channel/channel.h"

namespace layercast::inline channel {
namespace {

// A small layer, a middling one, and a whole budget.
constexpr std::array<std::uint32_t, 3> kLayerPackets{50, 250, 2000};

// The model must meet, in its worst segments, losses that the replay meets only this much as often.
// That pays for the trace's few bad segments being a sample, and for layers not spread evenly.
constexpr double kRarer = 0.5;

// Each quantile rests on this many sampled segments beyond it, where the limit allows.
constexpr double kSegmentsInTail = 200;
constexpr double kMostSegments = 400'000;
constexpr std::uint32_t kSpreadSamples = 10'000;

// The spread is taken over windows so short that the trace holds this many.
constexpr double kFewestWindows = 8;

// Each try makes the bursts this much longer, up to several segments, and then the loss higher.
constexpr double kBurstStep = 1.08;
constexpr double kLongestBurstSegments = 4;
constexpr double kLossStep = 1.25;

// How many of a window's evenly spread packets are lost, over many phones.
class LossCounts {
 public:
  LossCounts(const LossModel& model, const FrameTiming& window, std::uint32_t samples)
      : counts_(samples) {
    const Channel channel(model, window, 0);
    Reception reception;
    for (std::uint32_t phone = 0; phone < samples; ++phone) {
      channel.draw(0, phone, 0, reception);
      counts_[phone] = window.slots;
      for (const std::uint64_t word : reception.heard) counts_[phone] -= std::popcount(word);
    }
  }

  double quantile(double share) {
    const auto at = counts_.begin() + static_cast<std::ptrdiff_t>(share * size());
    std::ranges::nth_element(counts_, at);
    return *at;
  }

  double variance() const {
    const double mean = std::accumulate(counts_.begin(), counts_.end(), 0.0) / size();
    double sum = 0;
    for (const std::uint32_t count : counts_) sum += (count - mean) * (count - mean);
    return sum / size();
  }

 private:
  double size() const { return static_cast<double>(counts_.size()); }

  std::vector<std::uint32_t> counts_;
};

// How badly the trace treats a segment, by two measures. The quantile is what a plan must
// survive, but a short trace understates it. The variance in shorter windows needs less data.
class Yardstick {
 public:
  Yardstick(const TraceReplay& replay, const FitGoal& goal)
      : goal_(goal),
        window_{
            kLayerPackets.back(),
            std::min(goal.segment_ms, replay.duration_ms(*replay.spots.front()) / kFewestWindows)},
        variance_(variance({replay}) *
                  allowance(replay.duration_ms(*replay.spots.front()) / window_.segment_ms)) {
    for (const std::uint32_t packets : kLayerPackets) {
      worst_.push_back(segments({replay}, packets).quantile(1 - kRarer * (1 - goal.plan_for)));
    }
  }

  LossCounts segments(const LossModel& model, std::uint32_t packets) const {
    const auto samples =
        static_cast<std::uint32_t>(std::min(kSegmentsInTail / (1 - goal_.plan_for), kMostSegments));
    return {model, {packets, goal_.segment_ms}, samples};
  }

  // Sampling alone can move a quantile by one packet, which must not pass for a burst.
  bool is_covered_by(const LossModel& model) const {
    if (variance(model) < variance_) return false;
    for (std::size_t i = 0; i < kLayerPackets.size(); ++i) {
      if (segments(model, kLayerPackets[i]).quantile(goal_.plan_for) + 1 < worst_[i]) return false;
    }
    return true;
  }

 private:
  // A variance taken from n windows is good to a factor of 1 +- sqrt(2 / n). This is the top of
  // its one-sided 95% interval, so a shorter trace gets a more cautious model.
  static double allowance(double windows) { return 1 + 1.645 * std::sqrt(2 / windows); }

  double variance(const LossModel& model) const {
    return LossCounts(model, window_, kSpreadSamples).variance();
  }

  FitGoal goal_;
  FrameTiming window_;
  double variance_;
  std::vector<double> worst_;
};

// To three significant digits, so that the model tested is the model printed.
double round_up(double value) {
  double scale = 1;
  while (value * scale < 100) scale *= 10;
  return std::ceil(value * scale - 1e-9) / scale;
}

TimedBursts mildest_safe_model(const TraceReplay& replay, const FitGoal& goal,
                               const Yardstick& yardstick) {
  double loss = replay.spots.front()->mean_loss();
  if (loss == 0) return {};
  // A replay holds each packet's fate for a whole interval, which is like bursts of half of one.
  const double longest_ms = kLongestBurstSegments * goal.segment_ms;
  const double shortest_ms = std::min(replay.interval_ms / 2, longest_ms / 2);
  while ((loss = round_up(loss)) < 1) {
    double burst_ms = round_up(shortest_ms);
    while (burst_ms <= longest_ms) {
      const TimedBursts model{{loss, loss}, burst_ms};
      if (yardstick.is_covered_by({model})) return model;
      burst_ms = round_up(burst_ms * kBurstStep);
    }
    loss *= kLossStep;
  }
  return {{1, 1}};
}

void measure_outages(const TraceReplay& replay, TraceFit& fit) {
  const LossTrace& trace = *replay.spots.front();
  std::size_t outages = 0;
  std::size_t longest = 0;
  std::size_t length = 0;
  for (const std::uint8_t lost : trace.lost()) {
    length = lost != 0 ? length + 1 : 0;
    if (length == 1) ++outages;
    longest = std::max(longest, length);
  }
  if (outages == 0) return;
  fit.longest_outage_ms = static_cast<double>(longest) * replay.interval_ms;
  fit.mean_outage_ms =
      trace.mean_loss() * replay.duration_ms(*replay.spots.front()) / static_cast<double>(outages);
}

void find_disagreements(const TraceReplay& replay, const FitGoal& goal, TraceFit& fit) {
  const double mean_loss = replay.spots.front()->mean_loss();
  if (fit.burst_ms == 0 && fit.loss == mean_loss) return;

  // The model's outages are exponential, so this many of them would be as long in as much time.
  const double lost_ms = mean_loss * replay.duration_ms(*replay.spots.front());
  const double as_long = lost_ms / fit.burst_ms * std::exp(-fit.longest_outage_ms / fit.burst_ms);
  if (fit.longest_outage_ms > goal.segment_ms / 2 &&
      (as_long < 0.01 || fit.longest_outage_ms > lost_ms / 3)) {
    fit.disagreements.emplace_back("one very long outage stands apart from the other losses");
  }
  if (fit.loss > round_up(mean_loss)) {
    fit.disagreements.emplace_back("no bursts are bad enough at the mean loss, so loss is raised");
  }
  const LossComparison& worst = fit.comparisons.back();
  if (worst.model == worst.packets && worst.replay < worst.packets) {
    fit.disagreements.emplace_back("the model loses so many whole segments that no budget will do");
  }
  const auto far_apart = [](const LossComparison& row) {
    return std::abs(row.model - row.replay) > 0.1 * row.packets;
  };
  if (std::ranges::any_of(fit.comparisons, far_apart)) {
    fit.disagreements.emplace_back(
        "their losses in a segment differ by over a tenth of its packets");
  }
}

}  // namespace

TraceFit fit_trace(const TraceReplay& replay, const FitGoal& goal) {
  const Yardstick yardstick(replay, goal);
  const TimedBursts bursts = mildest_safe_model(replay, goal, yardstick);
  const LossModel model =
      bursts.burst_ms > 0 ? LossModel{bursts} : LossModel{IndependentLoss{bursts.loss}};

  TraceFit fit{.loss = bursts.loss.worst, .burst_ms = bursts.burst_ms};
  measure_outages(replay, fit);
  for (const std::uint32_t packets : kLayerPackets) {
    LossCounts replayed = yardstick.segments({replay}, packets);
    LossCounts modelled = yardstick.segments(model, packets);
    for (const double share : {0.5, 0.9, goal.plan_for}) {
      fit.comparisons.push_back(
          {packets, share, replayed.quantile(share), modelled.quantile(share)});
    }
  }
  find_disagreements(replay, goal, fit);
  return fit;
}

}  // namespace layercast::inline channel
