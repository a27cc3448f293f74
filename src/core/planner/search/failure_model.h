// A smooth guess at a phone's failure with other numbers of packets, from one evaluation.
//
// Each layer's log hazard falls along a straight line. The hazards combine as a norm of order m
// (Gumbel's copula): 1 for layers that fail apart, and higher the more they fail together. Each is
// weighted so that the slopes are those that were measured.
#pragma once

#include <span>
#include <vector>

#include "core/planner/evaluation/sensitivity.h"

namespace layercast::inline planner {

// ln(sum of exp(sharpness * value)) / sharpness: a little more than the largest value.
double soft_maximum(std::span<const double> values, double sharpness);

class FailureModel {
 public:
  // `layers` are those from `first` on, and `failure` is their joint one.
  FailureModel(std::size_t first, std::span<const Sensitivity> layers, double failure);

  // With so many more packets for each of all the layers.
  double failure(std::span<const double> more) const;

 private:
  struct Term {
    std::size_t layer;
    double log_hazard;
    double decay;
  };

  std::vector<Term> terms_;
  double order_ = 1;
};

}  // namespace layercast::inline planner
