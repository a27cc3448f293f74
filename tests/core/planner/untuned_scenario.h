// Seeded scenarios that the planner was not tuned to: 1 to 8 layers, 1 to 16 groups of very
// different sizes, segments of 50 ms to 4 s, and every kind of chain.
#pragma once

#include <cstdint>

#include "core/scenario/scenario.h"

namespace layercast {

// No layer has more than `most_packets` source packets. The budget is left for the caller to set.
Scenario untuned_scenario(std::uint64_t seed, std::uint32_t most_packets);

// The same with every kind of channel and option, small layers and a modest promise, so that real
// decoders can soon tell whether it is kept.
Scenario motley_scenario(std::uint64_t seed);

// A motley one whose sizes come from add_peaks(), and which may protect only its groups.
Scenario peaky_scenario(std::uint64_t seed);

// Each is as large as a layer with all below it.
Scenario as_renditions(Scenario scenario);

// With a second camera, whose sizes are the first's from the end, and smaller. Each group has a
// twin that watches it.
Scenario with_second_camera(Scenario scenario, bool as_renditions);

// Steps of `step_ms` or a periodic trace that go into a segment evenly, so that each phone meets
// every segment in the same way.
Scenario in_step_scenario(std::uint64_t seed);

// The same but for a few stray losses, in a trace of any length that the run goes through once.
// Peaks in its sizes keep in step with the trace's outages, and half of the seeds may shed them.
Scenario near_step_scenario(std::uint64_t seed);

// Steps that nearly alternate, in windows of air time that make a few phases far worse than the
// rest. Half of the seeds vary their sizes, and protect only the group.
Scenario few_bad_phases_scenario(std::uint64_t seed);

// Packets so large that XOR rows pay, and phones that all lose alike, and much.
Scenario xor_scenario(std::uint64_t seed);

// A few phones, a short run and a channel with a long memory, at a budget that leaves a high risk.
Scenario risky_scenario(std::uint64_t seed);

// Varies its sizes as a real ladder does: slow scenes, a key frame in every second segment, layers
// that move together, and rare peaks of two to four times the rest.
void add_peaks(Scenario& scenario, std::uint64_t seed);

// Gives it a few modes, in each of which a group loses the more the worse it sits.
void add_modes(Scenario& scenario, std::uint64_t seed, std::size_t modes);

}  // namespace layercast
