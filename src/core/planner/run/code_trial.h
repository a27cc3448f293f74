// What a rule for XOR rows costs one layer of a run, in time and in harm, on sampled paths of a few
// segments. Every rule meets the same paths, and rules that give the same codes are measured once.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "core/planner/sampling/path_set.h"
#include "core/planner/segment/planned_run.h"

namespace layercast::inline planner {

// By account: the share of the bitrate that is lost, and then what each binding promise's failure
// grows by.
using Harm = std::vector<double>;
inline constexpr std::size_t kBitrate = 0;

// It refers to the run, which has the scenario's own codes.
class CodeTrial {
 public:
  explicit CodeTrial(const PlannedRun& run);

  const Harm& harm_of(std::size_t layer, const CodeRule& rule);
  // For the mean phone, but for a factor that all rules share.
  double ns_of(std::size_t layer, const CodeRule& rule);

 private:
  // One batch of paths of one segment, and what each path loses with one layer.
  struct Exposure {
    const PathBatch* paths = nullptr;
    std::size_t pick = 0;
    std::size_t account = 0;
    PerLane<float> stakes{};
    // The packets heard less K.
    PerLane<std::int32_t> spare{};
  };
  using Key = std::vector<std::uint32_t>;

  Key key_of(std::size_t layer, const CodeRule& rule) const;
  void expose(PathSet& paths, std::size_t account, std::size_t first, std::size_t end,
              double weight);
  // For each pick.
  std::vector<std::shared_ptr<const PlacedLayer>> placed(std::size_t layer,
                                                         const CodeRule& rule) const;

  const PlannedRun& run_;
  const Scenario& scenario_;
  std::vector<PlacedPick> picks_;
  PathSet crowd_;
  std::deque<PathSet> promised_;
  std::vector<std::vector<Exposure>> exposures_;  // For each layer. The crowd's come first.
  std::map<Key, Harm> harms_;
  std::map<Key, double> times_;
};

}  // namespace layercast::inline planner
