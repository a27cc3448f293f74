// The one number that the search lowers, and the descent that lowers it.
//
//   cost = waste  +  10 * excess of the run's log risk  +  1000 * excess of the promises' log
//   failures
//
// The weights put the planner's priorities in order. The waste is what the goal spends or misses.
// An excess is rounded off at its corner, so that a descent can follow a limit; it gets sharper as
// the descent goes on.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "core/planner/search/crowd_model.h"
#include "core/planner/search/failure_model.h"
#include "core/planner/search/risk_curve.h"

namespace layercast::inline planner {

enum class Goal {
  kFewestSlots,   // That keep the promises.
  kSafest,        // The promise that is nearest its limit is as far from it as it can be.
  kMostBitrate,   // With the promises kept and the risk low.
  kMostOnTarget,  // Where the promises cannot be kept.
};

struct PromiseModel {
  double failure(std::span<const double> more) const;

  std::size_t promise = 0;
  std::size_t group = 0;
  std::vector<std::pair<double, FailureModel>> phones;  // With their weights.
  // As evaluated.
  double estimate = 0;
  double error = 0;
  // What the models' sum is multiplied by, to allow for that error and for what certificates found.
  double caution = 1;
  // As in Problem::room(), and what corruption takes.
  double room = 0;
  double spoiled = 0;
  const RiskCurve* risk = nullptr;
};

// Each layer's packets may move between these.
struct PacketBounds {
  std::vector<double> least;
  std::vector<double> most;
};

class Objective {
 public:
  // The models are of `packets`. It refers to the promises'.
  Objective(Goal goal, std::vector<double> packets, std::span<const PromiseModel> promises,
            std::optional<CrowdModel> crowd = std::nullopt);

  double cost(std::span<const double> packets) { return cost(packets, kSharpest); }
  // The share of the crowd's worth that it does not get. 0 where the goal is not about the crowd.
  double missed(std::span<const double> packets) { return crowd_ ? crowd_->missed(packets) : 0; }
  // The logarithm of the worst failure of a promise over what it allows.
  double log_ratio(std::span<const double> packets);
  // The logarithm of the sum of the groups' risks.
  double log_risk(std::span<const double> packets);

  // Packets of lower cost. They are whole and as many in all, but for Goal::kFewestSlots.
  std::vector<double> descend(const PacketBounds& bounds);

 private:
  static constexpr int kSharpest = 1024;

  double cost(std::span<const double> packets, double sharpness);
  void model_promises(std::span<const double> packets);
  // Makes the most promising moves of `step` packets from one layer to another that do lower the
  // cost.
  bool move_packets(std::vector<double>& packets, double step, double sharpness,
                    const PacketBounds& bounds);

  Goal goal_;
  std::vector<double> evaluated_;
  double slots_;
  std::span<const PromiseModel> promises_;
  std::optional<CrowdModel> crowd_;
  // What model_promises() found.
  std::vector<double> more_;
  std::vector<double> log_ratios_;
  std::vector<double> log_risks_;
};

}  // namespace layercast::inline planner
