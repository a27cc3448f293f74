// A guess at what the crowd would get with other numbers of packets, from one evaluation. Each path
// hears a packet that is added or withdrawn about as often as it heard the layer's others.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "core/planner/evaluation/crowd.h"

namespace layercast::inline planner {

class CrowdModel {
 public:
  // It is only asked about packets between `least` and `most`.
  CrowdModel(Crowd& crowd, std::span<const PlacedLayer> layers, const Worth& worth,
             std::span<const double> least, std::span<const double> most);

  // The share of the worth that the mean phone does not get. It is exact for the packets evaluated.
  double missed(std::span<const double> packets);

 private:
  // Only the paths are kept whose outcome can change.
  struct Layer {
    std::vector<float> success_with(double packets) const;
    void keep_only(std::span<const std::uint32_t> paths);

    LayerAllocation allocation;
    std::vector<float> spare;
    std::vector<float> heard_share;  // Of all slots.
    std::vector<float> singular;
    std::vector<float> worth;
    std::map<double, std::vector<float>> successes;  // By packets.
  };

  // Into `got_`, for each path.
  void find_worth(std::span<const double> packets);

  std::vector<Layer> layers_;
  std::vector<float> got_;
  std::vector<float> ones_;
  double paths_ = 0;
  double settled_ = 0;  // What the other paths get.
};

}  // namespace layercast::inline planner
