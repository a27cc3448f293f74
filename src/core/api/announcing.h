#pragma once

#include "core/api/signature.h"
#include "core/scenario/scenario.h"

namespace layercast::inline api {

// Of the packets of a PacketEncoder, or else of those of a cluster's `run`.
Announcement announcement_of(const Scenario& scenario, const PublicKey& key, RunId run = 0);

}  // namespace layercast::inline api
