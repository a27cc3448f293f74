// How one promise depends on the packets per layer, near an allocation that was examined.
//
// A layer's hazard h = -ln(success) follows a power of its packets. Two hazards combine as their
// theta-norm (Gumbel's copula): from theta = 1 for layers that fail independently, to the larger
// of the two for layers that always fail together. Each layer has its own theta, towards all that
// are likelier to fail: a few packets fail by their own luck, and a few hundred with the rest.
#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

namespace layercast::inline planner {

struct LayerCurve {
  std::size_t layer = 0;
  double log_hazard = 0;
  // How much log_hazard falls for each unit of ln(packets).
  double elasticity = 0;
  // The share of its failures in which no likelier layer fails too, if that is known.
  std::optional<double> alone;
};

// The nested norms, rewritten as one sum with the same value, slopes and curvatures:
//
//   hazard^theta = (its value now)^theta * sum over layers of share * exp(-decay * growth)
//
// where growth is the logarithm of a layer's packets over those examined.
class PromiseModel {
 public:
  struct Term {
    double decay() const { return theta * curve.elasticity; }

    LayerCurve curve;
    double theta = 1;
    double log_share = 0;
    bool slope_is_secant = false;
  };

  // `failure` is the joint chance at the allocation. There is at least one curve.
  PromiseModel(std::span<const LayerCurve> curves, double failure);

  // `growth` has an entry for every layer of the segment.
  double log_hazard(std::span<const double> growth) const;

  double theta() const { return theta_; }
  double log_hazard_now() const { return log_hazard_; }
  std::span<const Term> terms() const { return terms_; }

  // Where the same promise at a nearby allocation shows how a layer's hazard really moved, takes
  // that secant for its slope. Runs of packets and sampling both mislead a tangent. `growth` is
  // from there to here, and 0 for a layer that moved too little to tell.
  void learn_from(const PromiseModel& earlier, std::span<const double> growth);

 private:
  std::vector<Term> terms_;  // In the order of the curves.
  double theta_ = 1;
  double log_hazard_ = 0;
};

}  // namespace layercast::inline planner
