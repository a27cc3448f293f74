// What a node tells of its machine, to and from the wire.
#pragma once

#include "cluster/control/control.pb.h"
#include "cluster/control/sizing/resources.h"
#include "cluster/control/sizing/room.h"

namespace layercast::inline control {

wire::NodeStatus::TrialResult::Speed message_of(const MachineSpeed& speed);
MachineSpeed speed_in(const wire::NodeStatus::TrialResult::Speed& message);

wire::NodeStatus::Resources message_of(const Resources& resources);
Resources resources_in(const wire::NodeStatus::Resources& message);

}  // namespace layercast::inline control
