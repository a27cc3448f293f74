// What each of several streams took of the air, by the plans that the run stored.
#pragma once

#include <string>
#include <vector>

#include "results/verdict/verdict.h"

namespace layercast::inline results {

struct StreamCost {
  std::string name;
  double audience = 0;    // Its share of the phones.
  double air_share = 0;   // Of the packets sent.
  double mean_slots = 0;  // In a segment.
};

// None with one stream, or with no stored plan.
std::vector<StreamCost> stream_costs(const Scenario& scenario, const Verdict& verdict);

}  // namespace layercast::inline results
