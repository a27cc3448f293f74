// How much oftener layers fail under true fading than their seat's chain says: as much as they
// do under the slower chain of channel/radio/doppler_echo.h, and by even_fades.h. That differs from
// layer to layer, so no phone or path can follow it, and it is added to what they find.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <tuple>
#include <vector>

#include "core/channel/radio/propagation.h"
#include "core/planner/channels/phone_sets.h"
#include "core/planner/probability/placed_layer.h"

namespace layercast::inline planner {

// For the weighted sum of some phones of one group. It refers to their model, and serves one
// thread. A drift is taken to stand still within a block.
class EchoExcess {
 public:
  explicit EchoExcess(std::span<const WeightedPhone> phones);

  bool has_fading() const { return !levels_.empty(); }

  // For each count below that of the slots, of the chance to hear no more. Empty if there is none.
  // `left` may estimate the chance of each count under the phone's other losses alone. Without it
  // they are counted exactly, which in bursts takes time by the square of the slots.
  std::span<const double> by_count(const UsedSlots& slots, std::uint8_t mode,
                                   std::vector<double> left = {});
  // Of the chance that any of the layers fails.
  double of(const UsedSlots& slots, std::span<const PlacedLayer> layers);

 private:
  double threshold_db(std::uint8_t mode) const;
  std::vector<double> of_even_fades(const UsedSlots& slots, std::uint8_t mode,
                                    std::vector<double> left) const;
  void add_echoes(const UsedSlots& slots, std::uint8_t mode, const Fading& slowed,
                  std::span<double> excess) const;

  PhoneModel worst_;
  Fading fading_;
  // The weight of each mean SINR, over the seats and the drift.
  std::map<double, double> levels_;
  // Layers that agree in their mode, packets, slower fading and about in their span share one.
  std::map<std::tuple<std::uint8_t, std::size_t, double, double>, std::vector<double>> known_;
};

}  // namespace layercast::inline planner
