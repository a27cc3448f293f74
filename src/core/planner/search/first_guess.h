// Where the search begins: each layer by itself, spread evenly, in the mode that takes fewest
// slots.
#pragma once

#include <optional>
#include <vector>

#include "core/planner/search/search.h"

namespace layercast::inline planner {

struct FirstGuess {
  // A layer that nobody is promised has the rate 0.
  Design design;
  // Those that set some layer's packets in some mode, or all if they are few.
  Watched watched;
  // For each layer and mode, about the packets that the layer needs. Infinite where none will do.
  std::vector<std::vector<double>> packets;
  // A promise that some layer cannot keep even with the largest budget to itself.
  std::optional<std::uint32_t> hopeless;
};

FirstGuess first_guess(const Problem& problem, Spread spread);

// Packets for each source packet with which about half of the crowd decodes a layer in this mode.
double usual_rate(const Scenario& scenario, std::uint8_t mode);

// The design with another mode for one layer, and the rate that should do about as well.
Design with_mode(const Problem& problem, const FirstGuess& guess, Design design, std::size_t layer,
                 std::uint8_t mode);

}  // namespace layercast::inline planner
