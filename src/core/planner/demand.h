// What one segment asks of a plan.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "core/coding/code.h"
#include "core/scenario/scenario.h"

namespace layercast::inline planner {

// The worst phone of a group must get the layers from `first` up to, but not including, `end`.
struct Promise {
  double mean_loss() const { return loss_range(*loss).at(placement); }

  std::size_t group = 0;
  const LossModel* loss = nullptr;
  double placement = 1;
  std::size_t first = 0;
  std::size_t end = 0;
  // The chance that a corrupted packet spoils one of them, which no plan can change.
  double spoiled = 0;
  // The chance of too few useful packets that this leaves room for. Not positive if none.
  double allowed = 0;
};

// One number for each promise.
using PerPromise = std::vector<double>;

PerPromise scaled(PerPromise values, double factor);

// Refers to the scenario that it was made from.
struct Demand {
  // Whether a layer is decoded on top of those below it, or is a stream of its own.
  enum class Streams { kLayered, kApart };

  // Each group's worst phone must succeed with chance `success`.
  Demand(const Scenario& scenario, const LayerSizes& sizes, double success,
         Streams streams = Streams::kLayered);

  FrameTiming timing_at(std::uint32_t budget) const;
  PerPromise allowed() const;
  // The first promise that no budget could keep for a plain reason: corruption alone breaks it, or
  // its phone too often hears nothing in a whole segment.
  std::optional<std::size_t> hopeless_promise() const;
  // Whether some promise needs packets of the layer.
  bool needs(std::size_t layer) const;

  // Their source packets, and the code that the scenario asks for. If some phone wants only empty
  // layers, the base counts as one packet: it takes a header to learn that they are empty.
  std::vector<LayerAllocation> layers;
  // None for a group that is promised nothing.
  std::vector<Promise> promises;
  FrameTiming timing;
  std::uint32_t largest_budget = 0;
};

// The chance that a phone which decodes these layers has used a corrupted packet. It uses as many
// packets as there are source packets.
double chance_spoiled(const LossModel& loss, std::span<const LayerAllocation> layers);

// At most this many of the run's segments differ in size.
std::uint32_t different_segments(const Scenario& scenario);

}  // namespace layercast::inline planner
