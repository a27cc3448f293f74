// Chooses each segment's packets, slots and codes. The same scenario gives the same plans on any
// CPU and with any number of threads, in whatever order the segments are asked for.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "core/base/bytes.h"
#include "core/coding/plan.h"
#include "core/scenario/scenario.h"

namespace layercast::inline planner {

// Several threads may use one planner at once. It plans equal sizes once.
class Planner {
 public:
  // `hint` is empty, or the hint() of a planner of the same scenario. Throws BadInput otherwise.
  explicit Planner(const Scenario& scenario, std::string_view hint = {});
  ~Planner();

  const Scenario& scenario() const;

  // The best plan that the budget allows, even where that keeps no promise.
  Plan plan(RunId run, std::uint32_t segment, std::span<const Bytes> layers) const;

  // Text that spares another planner of this scenario the slow first search.
  std::string hint() const;

  // Its work so far, for the rest of this folder.
  class Memory;
  Memory& memory() const { return *memory_; }

 private:
  std::unique_ptr<Memory> memory_;
};

}  // namespace layercast::inline planner
