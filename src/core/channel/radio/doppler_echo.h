// The scattered field's correlation J0 has an echo after each Doppler period, which dies away only
// as a square root. The power follows that field with a line of sight, and its square without.
// Packets that meet the echoes fade alike after a chain has forgotten, so they need a slower chain.
// journal/decisions/doppler-echoes.md compares that chain with true fading.
#pragma once

#include <optional>
#include <span>

#include "core/channel/radio/propagation.h"

namespace layercast::inline channel {

// The slower fading under whose chain the number heard varies as much as the echoes make it, for
// packets at these rising times. Nothing if the fading's own chain does.
//
// Packets that lie about an echo or more apart are taken to meet the peak of every echo.
// So a plan cannot hang on the last digit of the Doppler frequency.
std::optional<Fading> slowed_for_echoes(const Fading& fading, std::span<const double> ms);

}  // namespace layercast::inline channel
