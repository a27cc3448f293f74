// What an allocation delivers to a phone or a range of them, corruption included.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "core/planner/evaluation/evaluator.h"
#include "core/planner/problem.h"
#include "core/scenario/scenario.h"

namespace layercast::inline planner {

// An allocation as phones meet it.
struct PlacedSegment {
  explicit PlacedSegment(const Allocation& allocation);

  // What a phone must decode to report these layers. If they are all empty, it must still hear a
  // header to know that, which is like a layer of one packet that any packet gives. Of several
  // modes, this takes the one in which it is likeliest to hear one.
  std::span<const PlacedLayer> needed_in(std::size_t first, std::size_t end,
                                         const LossModel& loss) const;
  // Whether `needed` is headers, and a phone may also hear one in another mode.
  bool has_other_headers(std::span<const PlacedLayer> needed) const;

  std::vector<PlacedLayer> layers;
  std::vector<PlacedLayer> headers;  // For each mode that is sent, if a layer is empty.
};

// The layers that the promise rests on.
std::span<const PlacedLayer> needed_by(const Promise& promise, const PlacedSegment& segment);

// A placed segment as the phones of one stream meet it, with the times of its slots. `layers` are
// only that stream's. Without a ladder, all layers are one stream.
struct Broadcast : PlacedSegment {
  Broadcast(const Timeline& timeline, const Allocation& allocation,
            std::optional<Ladder> ladder = {});
  // The schedule counts those slots.
  Broadcast(UsedSlots used, const Allocation& allocation, std::optional<Ladder> ladder = {});

  std::span<const PlacedLayer> needed_for(std::uint32_t target, const LossModel& loss) const {
    return needed_in(are_renditions && target > 0 ? target - 1 : 0, target, loss);
  }

  UsedSlots slots;
  bool are_renditions;
};

// The chance of getting each layer and all below it. Entry 0, for no layer, is 1.
// With renditions, of getting that one or a higher one.
struct Reach {
  std::vector<double> chance;
  std::vector<Certainty> certainty;
  // The mean, over the phones, of the square of each one's chance to miss the top layer.
  double square = 0;

  // Of that chance, from one phone to the next.
  double variance_over_phones() const;
  double mean_kbps(const Scenario& scenario, const Group& group, const LayerSizes& sizes) const;
};

// How much work goes into a prediction.
struct Precision {
  // For one group of the scenario. The more groups, the less for each.
  static Precision for_groups_of(const Scenario& scenario, std::size_t batches);

  // No work goes into telling failures far below this apart.
  double slight_failure() const;

  Sampling sampling;
  // The kinds of phone in a group share the paths of half so many phones.
  std::size_t points = 0;
  // If it only matters on which side of this chance the top layer's lies.
  std::optional<double> decides;
};

// Up to layer `top`, for just the evaluator's phone, in the evaluator's slots.
Reach reach_by(Evaluator& evaluator, const Broadcast& broadcast, const PhoneModel& phone,
               std::uint32_t top);

// Up to layer `top`, and over the phases that the phone stands for.
Reach reach_at(const Broadcast& broadcast, const PhoneModel& phone, std::uint32_t top,
               const Sampling& sampling);

// The mean over the phones between two placements.
Reach reach_over(const Broadcast& broadcast, const LossModel& loss, double from, double to,
                 std::uint32_t top, const Precision& precision);

// Of a group's judged phones, up to its target.
inline Reach judged_reach(const Broadcast& broadcast, const Group& group,
                          const Precision& precision) {
  return reach_over(broadcast, group.loss, 0, group.coverage, group.target_layer, precision);
}
// The same for whatever is sent in these slots. Several threads may ask for phones at once.
using ReachOfPhone = std::function<Reach(const PhoneModel&, const Sampling&)>;
Reach reach_over(const UsedSlots& slots, const ReachOfPhone& reach_of, const LossModel& loss,
                 double from, double to, const Precision& precision);

// The chance that a phone which decodes these layers has used a corrupted packet. It uses as many
// packets as there are source packets.
double chance_spoiled(const LossModel& loss, std::span<const PlacedLayer> layers);

}  // namespace layercast::inline planner
