// How a given allocation fares when the channels are not what it was made for. No search is run.
// The scenario's spread must be settled.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "core/planner/evaluation/reach.h"
#include "core/planner/planner.h"

namespace layercast::inline planner {

inline constexpr double kLongestFadesTried = 256;

// Where the group's share of outcomes on target falls to `promise`, if one of its own channel's
// keys is changed. Shared fades and modes stay on top, and an open delay profile stays open. Each
// is good to a few percent, may lie below the present value, and has been seen to keep the promise.
// It is nothing if the group is promised nothing, if its channel has no such key, or if no value
// will do.
struct Headroom {
  // The mean loss of all its phones.
  std::optional<double> loss;
  // The factor on the length of its fades. At kLongestFadesTried it means: at least that.
  std::optional<double> fades;
  // The length itself, in place of `burst_packets` or of none. For `gilbert_elliott` it is the mean
  // stay in the bad state. Nothing if no fade that was tried is too long.
  std::optional<double> burst_ms;
  // Whether the share stays below `promise` at the least loss, and with the shortest fades.
  bool no_loss_will_do = false;
  bool no_fades_will_do = false;
  // How far the SINR of all its seats may fall. It is negative if that must rise.
  std::optional<double> sinr_db;
  bool no_sinr_will_do = false;
};

// Whether a group, which need not be the scenario's, reaches `promise`. It has the visitors of the
// group whose first phone it has.
using PromiseCheck = std::function<bool(const Group&)>;

// Over the whole run. It refers to the planner, and several threads may use it at once.
PromiseCheck promise_check(const Planner& planner);

// For each group, over the whole run.
std::vector<Headroom> headroom(const Planner& planner);
// For a run in which every segment is sent like this.
std::vector<Headroom> headroom(const Scenario& scenario, const Allocation& allocation);

struct QualityAtLoss {
  double loss = 0;
  Reach reach;  // Its mean_kbps() gives the bitrate.
};

// For a phone with the group's kind of channel, at each of `losses` that its own process can have.
std::vector<QualityAtLoss> quality_by_loss(const Scenario& scenario, const Group& group,
                                           const Allocation& allocation,
                                           std::span<const double> losses);

// For a seat of the group, which must have `sinr_db`, at that mean.
Reach quality_at_sinr(const Scenario& scenario, const Group& group, const Allocation& allocation,
                      double sinr_db);

}  // namespace layercast::inline planner
