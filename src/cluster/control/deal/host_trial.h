// Before a run on a cluster, all hosts time its dearest segment at the same moment.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "cluster/net/worker.h"
#include "cluster/sizing/costs.h"

namespace layercast::inline control {

// A host's answer.
struct HostSpeed {
  std::uint64_t trial = 0;
  double cores = 0;  // Those that it really got.
  PhoneCost phone;
  // Why it could not be measured.
  std::string failure;
};

// The operator's message. It holds all that a host needs: no store, tower or video is involved.
std::string trial_order(std::uint64_t trial, const Planner& planner, std::uint32_t hosts,
                        std::optional<std::uint32_t> receivers_per_host);

// A host's end.
class HostTrial {
 public:
  explicit HostTrial(Loop& loop) : worker_(loop) {}

  // Each order is carried out once. While an earlier run is `on_air` here, its receivers take the
  // cores that they will give up, so the last count of those stands.
  void take(std::string_view order, bool on_air);

  // Of the last trial that has ended.
  const HostSpeed& speed() const { return speed_; }

 private:
  std::uint64_t ordered_ = 0;
  HostSpeed speed_;
  std::optional<double> cores_;  // The worker's alone.
  Worker worker_;
};

}  // namespace layercast::inline control
