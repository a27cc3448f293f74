// Moves packets between layers for the sake of bitrate, while the promises stay within an aim.
#pragma once

#include <map>
#include <optional>

#include "core/planner/bitrate_search.h"
#include "core/planner/examiner.h"

namespace layercast::inline planner {

// The share of an aim that a search uses, which leaves the certificate room for its bound.
inline constexpr double kBelowAim = 0.98;

// Refers to the examiner and the shape. One object serves one thread.
class PacketSearch {
 public:
  // `start` is balanced for `aim`.
  PacketSearch(Examiner& examiner, const Shape& shape, const Crowd& crowd, const LayerSizes& sizes,
               const Trial& start, const PerPromise& aim);

  // The best bitrate that the search finds within `aim`, if it finds any that stays within it.
  std::optional<Trial> richest(Trial trial, const PerPromise& aim) const;

  enum class Start { kAfresh, kFromTrial };

  // The best packets that stay within `aim` by the trial's model, or else the nearest to that.
  Packets propose(const Trial& trial, const PerPromise& aim, Start start = Start::kFromTrial) const;

  // The trial of these packets.
  Trial follow(const Packets& packets, const Trial& trial) const;

  // About the share of its bitrate that the trial would lose with these packets.
  double bitrate_lost(const Trial& trial, const Packets& packets) const;

 private:
  Trial shave_small_layers(Trial trial, const PerPromise& aim) const;

  Examiner& examiner_;
  const Shape& shape_;
  BitrateSearch bitrate_;
  // Searches for different aims often pass through the same packets.
  mutable std::map<Packets, Trial> examined_;
};

}  // namespace layercast::inline planner
