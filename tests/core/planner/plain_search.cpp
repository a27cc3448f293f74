#include "core/planner/plain_search.h"

#include <algorithm>
#include <deque>
#include <functional>

#include "core/planner/evaluation/crowd.h"
#include "core/planner/evaluation/path_outcomes.h"
#include "core/planner/evaluation/reach.h"
#include "core/planner/probability/chance.h"
#include "core/planner/problem.h"
#include "core/planner/run/usual_spread.h"
#include "core/planner/segment/profile.h"

namespace layercast {
namespace {

using Counts = std::vector<double>;

Scenario with_longest_spread(Scenario scenario) {
  scenario.spread_ms = scenario.spread_ms.value_or(usual_spread_ms(Problem(scenario)));
  return scenario;
}

class PlainSearch {
 public:
  explicit PlainSearch(const Scenario& scenario)
      : scenario_(with_longest_spread(scenario)),
        problem_(scenario_),
        block_(scenario_.timeline(), scenario.budget),
        crowd_(crowd_paths(scenario_, block_.slots)),
        modes_(problem_.layers()) {
    for (const Promise& promise : problem_.promises())
      evaluators_.emplace_back(block_.slots, promise.phones.front().phone, Sampling{.batches = 16});
  }

  // Counts through all choices of modes. False after the last.
  bool next_modes() {
    for (std::uint8_t& mode : modes_) {
      if (++mode < scenario_.modes.size()) return true;
      mode = 0;
    }
    return false;
  }

  // From equal overhead, towards the least of ever higher norms of the promises' failures.
  std::optional<Counts> safest() {
    Counts sources;
    for (const std::uint8_t mode : modes_)
      sources.push_back(problem_.source_packets(sizes(), sources.size(), mode));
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
      const double bytes = crowd_bytes(trial);
      if (bytes <= best || !keeps_promises(trial)) return 0.0;
      return best = bytes;
    });
    const Broadcast broadcast(block_.slots, allocation_of(richest));
    double kbps = 0;
    for (const Group& group : scenario_.groups) {
      const Reach reach = reach_over(broadcast, group.loss, 0, 1, problem_.layers(),
                                     Precision::for_groups_of(scenario_, 24));
      kbps += reach.mean_kbps(scenario_, group, sizes()) * group.phones / scenario_.phones();
    }
    return kbps;
  }

 private:
  const LayerSizes& sizes() const { return problem_.classes().front().sizes; }

  Allocation allocation_of(const Counts& counts) const {
    const Packets packets(counts.begin(), counts.end());
    Allocation allocation{.schedule = Profile::even(packets.size()).deal(block_, packets)};
    for (std::size_t layer = 0; layer < packets.size(); ++layer) {
      allocation.layers.push_back({problem_.source_packets(sizes(), layer, modes_[layer]),
                                   packets[layer], problem_.plain_code(layer), modes_[layer]});
    }
    return allocation;
  }

  // Summed over the crowd's paths.
  double crowd_bytes(const Counts& packets) {
    const std::vector<PlacedLayer> layers = place(allocation_of(packets));
    std::vector<float> gets_there;
    for (const PathBatch& batch : crowd_.in_mode(0))
      gets_there.insert(gets_there.end(), batch.weight.begin(), batch.weight.end());
    double bytes = 0;
    for (std::size_t layer = 0; layer < layers.size(); ++layer) {
      const PathOutcomes outcomes(crowd_.in_mode(modes_[layer]), layers[layer]);
      for (std::size_t path = 0; path < gets_there.size(); ++path)
        bytes += 1.0 * sizes()[layer] * (gets_there[path] *= 1 - outcomes.failure[path]);
    }
    return bytes;
  }

  // For each promise.
  std::vector<double> failures(const Counts& packets) {
    const std::vector<PlacedLayer> layers = place(allocation_of(packets));
    std::vector<double> found;
    for (const Promise& promise : problem_.promises())
      found.push_back(evaluators_[found.size()].odds(std::span(layers).first(promise.end)).failure);
    return found;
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
    for (const double failure : failures(packets)) sum += portable_exp(power * log_hazard(failure));
    return sum;
  }

  bool keeps_promises(const Counts& packets) {
    return std::ranges::max(failures(packets)) <= 1 - scenario_.plan_for;
  }

  Scenario scenario_;
  Problem problem_;
  Block block_;
  PathSet crowd_;
  std::deque<Evaluator> evaluators_;
  std::vector<std::uint8_t> modes_;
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
