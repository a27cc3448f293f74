// The last priority: the least decoding work that the promises and a little bitrate allow.
#pragma once

#include <optional>

#include "core/planner/crowd.h"
#include "core/planner/examiner.h"
#include "core/planner/packet_search.h"
#include "core/scenario/scenario.h"

namespace layercast::inline planner {

struct WorkSearch {
  // The trial's allocation in faster codes. Nothing if the scenario fixes the codes, or if no
  // faster ones stay within the aim and kBitrateForSpeed and earn a certificate.
  std::optional<Certified> lower_work() const;

  const Scenario& scenario;
  const LayerSizes& sizes;
  const Crowds& crowds;
  Examiner& examiner;
  const Trial& trial;
  const PerPromise& aim;
  // Null if no packet may move to another layer.
  const PacketSearch* packets = nullptr;
};

}  // namespace layercast::inline planner
