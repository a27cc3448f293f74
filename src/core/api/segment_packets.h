// The steps that a whole segment and one in chunks both take from their layers to their packets.
#pragma once

#include "core/api/plan_state.h"
#include "core/api/signature.h"
#include "layercast/encoder.h"

namespace layercast::inline api {

// Throws std::invalid_argument unless there are as many as the scenario has.
void check_layers(const Planner& planner, std::uint32_t segment, std::span<const Bytes> layers);

// A segment that can keep the promises gets the same plan either way, so senders can take turns.
Plan plan_of(const Planner& planner, RunId run, std::uint32_t segment,
             std::span<const Bytes> layers, Oversize oversize);

// In a slot that is not idle.
TimedPacket timed_packet(const Timeline& timeline, const Plan& plan, std::uint32_t slot,
                         Bytes bytes);

// Those from `first_slot` on, with no signature of their own. It leaves out the layers that are
// `cut`, and any that a phone could not use.
SentSegment packets_of(const BroadcastPlan::State& broadcast, const Announcement& announcement,
                       const PacketSigner& signer, const Plan& plan, std::span<const Bytes> layers,
                       const LayerSet& cut, std::uint32_t first_slot = 0);

}  // namespace layercast::inline api
