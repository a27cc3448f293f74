// What one segment asks of a plan.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/planner/evaluation/phone_sets.h"
#include "core/planner/probability/placed_layer.h"
#include "core/scenario/scenario.h"

namespace layercast::inline planner {

// Some phones of a group must get the layers from `first` up to, but not including, `end`.
struct Promise {
  std::span<const PlacedLayer> wanted(std::span<const PlacedLayer> layers) const {
    return layers.subspan(first, end - first);
  }

  std::size_t group = 0;
  // One phone that may be the worst, or with `protect = "group"` all that are judged.
  std::vector<WeightedPhone> phones;
  std::size_t first = 0;
  std::size_t end = 0;
  // How often they may fail, corruption included.
  double allowed = 0;
};

// Refers to the scenario that it was made from. Its promises are the same for any sizes.
class Problem {
 public:
  // Whether a layer is decoded on top of those below it, or is a stream of its own.
  enum class Streams { kLayered, kApart };

  // `allowed` has a chance of failure for each group.
  Problem(const Scenario& scenario, LayerSizes sizes, std::span<const double> allowed,
          Streams streams = Streams::kLayered);

  Problem with_sizes(LayerSizes sizes) const;

  const Scenario& scenario() const { return *scenario_; }
  const LayerSizes& sizes() const { return sizes_; }
  std::size_t layers() const { return sizes_.size(); }
  std::span<const Promise> promises() const { return promises_; }
  std::uint32_t largest_budget() const;

  // If some phone wants only empty layers, the base counts as one packet, since it takes a header
  // to learn that they are empty.
  std::uint32_t source_packets(std::size_t layer, std::uint8_t mode) const;
  // The code that the scenario asks for, before the planner makes it cheaper.
  LayerCode plain_code(std::size_t layer) const;
  // The modes that the layer may be sent in, by rising payload.
  std::vector<std::uint8_t> modes(std::size_t layer) const;
  bool is_promised(std::size_t layer) const;

  // How often the promise's layers may lack packets, after what corruption spoils. Not positive if
  // no plan in these modes can keep it.
  double room(const Promise& promise, std::span<const PlacedLayer> layers) const;

  // Whether one slot more can fall much worse than one fewer, as on a trace or a chain with a
  // period.
  bool is_rough() const;
  // Whether some chain is likelier to change its state in a step than independent losses are.
  bool alternates() const;
  bool is_memoryless() const;

 private:
  bool base_is_only_headers() const;

  const Scenario* scenario_;
  LayerSizes sizes_;
  std::vector<Promise> promises_;
};

}  // namespace layercast::inline planner
