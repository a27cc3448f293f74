// True fades are more even than a chain's, and the briefest are more frequent. So a layer with few
// packets to spare meets one that is too long for it oftener than its chain says.
// journal/decisions/doppler-echoes.md compares this allowance with true fading.
#pragma once

#include <span>
#include <vector>

#include "core/channel/radio/propagation.h"

namespace layercast::inline planner {

class EvenFades {
 public:
  // For two or more packets at these rising times.
  explicit EvenFades(std::span<const double> ms);

  // For each number of spare packets from 0, how much oftener more than those are lost. It ends
  // where the chain's own fades are the likelier.
  std::vector<double> excess(const Fading& fading, double margin_db) const;

 private:
  struct Gap {
    double ms = 0;
    double count = 0;
  };

  std::size_t packets_;
  std::vector<Gap> gaps_;
  double usual_gap_ms_ = 0;
};

}  // namespace layercast::inline planner
