// How 0.2.0 told a cut from silent towers. It is frozen, so that its runs keep their verdicts.
//
// Its towers reported nothing, so hosts are compared. A kFeed becomes kOffAir if nobody knows that
// any of the host's missing slots was aired. An isolated host's phones are kCutOff if another host,
// the witness, heard all of its overdue slots and had not itself just been without the towers.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "core/scenario/scenario.h"
#include "results/format/batch.h"

namespace layercast::inline results {

// The batches of a later segment, which tell how the outages went on.
using LaterBatches = std::function<std::vector<Batch>(std::uint32_t segment)>;

// The batches are one segment's, and all have witness evidence.
void apply_witness_rule(const Scenario& scenario, std::span<Batch> batches,
                        const LaterBatches& later);

}  // namespace layercast::inline results
