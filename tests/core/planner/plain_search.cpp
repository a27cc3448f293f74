#include "core/planner/plain_search.h"

#include <algorithm>
#include <functional>
#include <numeric>

#include "core/planner/probability/chance.h"
#include "core/planner/report/prediction.h"
#include "core/planner/search/search.h"
#include "core/scenario/source.h"

namespace layercast {
namespace {

using Counts = std::vector<double>;

Scenario with_longest_spread(Scenario scenario) {
  scenario.spread_ms =
      scenario.spread_ms.value_or(longest_spread_ms(scenario.deadline_ms, scenario.segment_ms));
  return scenario;
}

class PlainSearch {
 public:
  explicit PlainSearch(const Scenario& scenario)
      : scenario_(with_longest_spread(scenario)),
        problem_(scenario_, layer_sizes(scenario, 0),
                 std::vector(scenario.groups.size(), 1 - scenario.plan_for)),
        watched_(problem_.promises().size()),
        search_(problem_, scenario.budget, scenario_.spread(), watched_),
        design_{std::vector<LayerDesign>(problem_.layers()), scenario_.spread()} {
    std::iota(watched_.begin(), watched_.end(), 0);
  }

  // Counts through all choices of modes. False after the last.
  bool next_modes() {
    for (LayerDesign& layer : design_.layers) {
      if (++layer.mode < scenario_.modes.size()) return true;
      layer.mode = 0;
    }
    return false;
  }

  // From equal overhead, towards the least of ever higher norms of the promises' failures.
  std::optional<Counts> safest() {
    Counts sources;
    for (const LayerDesign& layer : design_.layers)
      sources.push_back(problem_.source_packets(sources.size(), layer.mode));
    const Packets equal = apportion(sources, scenario_.budget);
    Counts packets(equal.begin(), equal.end());
    for (const int power : {2, 8, 32}) {
      packets =
          climb(packets, [&](const Counts& trial) { return -norm_of_failures(trial, power); });
      if (keeps_promises(packets)) return packets;
    }
    return std::nullopt;
  }

  double richest_kbps(const Counts& start) {
    double best = 0;
    const Counts richest = climb(start, [&](const Counts& trial) {
      const Evaluation evaluation = evaluate(trial, Goal::kMostOnTarget);
      const double share = Crowd::delivered(search_.worth(evaluation, Goal::kMostBitrate),
                                            search_.crowd().outcomes(evaluation.layers));
      if (share <= best || !keeps_promises(trial)) return 0.0;
      return best = share;
    });
    return predict(scenario_, problem_.sizes(), search_.whole_allocation(evaluate(richest)))
        .mean_kbps;
  }

 private:
  Evaluation evaluate(const Counts& packets, Goal goal = Goal::kSafest) {
    return search_.evaluate(with_packets(problem_, design_, packets), goal);
  }

  Counts climb(Counts best, const std::function<double(const Counts&)>& score) const {
    double best_score = score(best);
    for (std::uint32_t step = std::max(scenario_.budget / 4, 1U); step > 0;) {
      const Counts before = best;
      for (std::size_t from = 0; from < best.size(); ++from) {
        for (std::size_t to = 0; to < best.size(); ++to) {
          if (from == to || best[from] < step) continue;
          Counts trial = best;
          trial[from] -= step;
          trial[to] += step;
          if (const double its_score = score(trial); its_score > best_score) {
            best_score = its_score;
            best = trial;
          }
        }
      }
      if (best == before) step /= 2;
    }
    return best;
  }

  double norm_of_failures(const Counts& packets, int power) {
    double sum = 0;
    for (const PromiseModel& promise : evaluate(packets).promises)
      sum += portable_exp(power * log_hazard(promise.estimate));
    return sum;
  }

  bool keeps_promises(const Counts& packets) {
    return std::ranges::all_of(evaluate(packets).promises, [](const PromiseModel& promise) {
      return promise.estimate <= promise.room;
    });
  }

  Scenario scenario_;
  Problem problem_;
  Watched watched_;
  Search search_;
  Design design_;
};

}  // namespace

bool plainly_keep_promises(const Scenario& scenario) {
  PlainSearch search(scenario);
  do {
    if (search.safest()) return true;
  } while (search.next_modes());
  return false;
}

std::optional<double> plainly_raise_bitrate(const Scenario& scenario) {
  PlainSearch search(scenario);
  std::optional<double> best;
  do {
    if (const std::optional<Counts> packets = search.safest())
      best = std::max(best.value_or(0), search.richest_kbps(*packets));
  } while (search.next_modes());
  return best;
}

}  // namespace layercast
