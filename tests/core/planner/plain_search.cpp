#include "core/planner/plain_search.h"

#include <algorithm>
#include <functional>

#include "core/base/portable_math.h"
#include "core/planner/chance.h"
#include "core/planner/crowd.h"
#include "core/planner/examiner.h"
#include "core/scenario/source.h"

namespace layercast {
namespace {

class PlainSearch {
 public:
  explicit PlainSearch(const Scenario& scenario)
      : scenario_(scenario),
        sizes_(layer_sizes(scenario, 0)),
        demand_(scenario, sizes_, scenario.plan_for),
        examiner_(demand_, scenario.budget) {}

  Allocation spread(const Packets& packets) const {
    return allocate(demand_.layers, packets, {}, scenario_.budget);
  }

  // From equal overhead, towards the least of ever higher norms of the promises' failures.
  std::optional<Packets> safest() {
    Packets packets;
    for (const std::uint32_t bytes : sizes_) {
      packets.push_back(std::uint64_t{scenario_.budget} * bytes / total(sizes_));
    }
    packets.front() += scenario_.budget - total(packets);
    for (const int power : {2, 8, 32}) {
      packets =
          climb(packets, [&](const Packets& trial) { return -norm_of_failures(trial, power); });
      if (keeps_promises(packets)) return packets;
    }
    return std::nullopt;
  }

  Packets richest(const Packets& start) {
    const Crowd crowd = sample_crowd(scenario_);
    double best = 0;
    return climb(start, [&](const Packets& trial) {
      const double bytes = mean_bytes(crowd, trial);
      if (bytes <= best || !keeps_promises(trial)) return 0.0;
      return best = bytes;
    });
  }

 private:
  Packets climb(Packets best, const std::function<double(const Packets&)>& score) const {
    double best_score = score(best);
    for (std::uint32_t step = std::max(scenario_.budget / 4, 1U); step > 0;) {
      const Packets before = best;
      for (std::size_t from = 0; from < best.size(); ++from) {
        for (std::size_t to = 0; to < best.size(); ++to) {
          if (from == to || best[from] < step) continue;
          Packets trial = best;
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

  double norm_of_failures(const Packets& packets, int power) {
    const std::vector<PlacedLayer> layers = place(spread(packets));
    double sum = 0;
    for (std::size_t promise = 0; promise < demand_.promises.size(); ++promise) {
      sum += portable_exp(power * log_hazard(examiner_.estimate(promise, layers).failure));
    }
    return sum;
  }

  bool keeps_promises(const Packets& packets) {
    const std::vector<PlacedLayer> layers = place(spread(packets));
    for (std::size_t promise = 0; promise < demand_.promises.size(); ++promise) {
      if (examiner_.estimate(promise, layers).failure > demand_.promises[promise].allowed) {
        return false;
      }
    }
    return true;
  }

  double mean_bytes(const Crowd& crowd, const Packets& packets) const {
    const std::vector<PlacedLayer> layers = place(spread(packets));
    double bytes = 0;
    for (const PathBlock& paths : crowd) {
      for (const double its_bytes : bytes_delivered(paths, layers, sizes_)) bytes += its_bytes;
    }
    return bytes;
  }

  const Scenario& scenario_;
  LayerSizes sizes_;
  Demand demand_;
  Examiner examiner_;
};

}  // namespace

std::optional<Allocation> plainly_keep_promises(const Scenario& scenario) {
  PlainSearch search(scenario);
  const std::optional<Packets> packets = search.safest();
  return packets ? std::optional(search.spread(*packets)) : std::nullopt;
}

std::optional<Allocation> plainly_raise_bitrate(const Scenario& scenario) {
  PlainSearch search(scenario);
  const std::optional<Packets> packets = search.safest();
  return packets ? std::optional(search.spread(search.richest(*packets))) : std::nullopt;
}

}  // namespace layercast
