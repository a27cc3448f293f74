// The numbers that are fixed for a run. With them, a segment's plan depends on its own sizes alone.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "core/coding/plan.h"
#include "core/planner/tables/tables.h"

namespace layercast::inline planner {

// What a segment's cost counts, besides the prices of its failures.
enum class Goal {
  kPromises,       // Nothing. Layers that nobody is promised are not sent.
  kBitrate,        // The share of the crowd's bitrate that is missed.
  kTargets,        // Mostly the share of each phone's bytes up to its target that is missed.
  kEqualOverhead,  // Nothing, and packets go in proportion to the layers' sizes.
};

// At the smallest budget.
inline constexpr double kLoosestGuard = 0.25;

// What the policy holds for one binding promise.
struct Terms {
  // Of a failure in one segment.
  double price = 1;
  // The mean failure over the run that the price is to bring about.
  double aim = 0;
  // What the tables' hazard is multiplied by, to agree with the certificate.
  double correction = 1;
};

// For each layer, 0 for its plain code. Otherwise it is sent in the lightest shuffled code that
// wastes at most waste_of() its grade, wherever its packets have room for one.
using Grades = std::array<std::uint8_t, kMaxLayers>;
inline constexpr std::uint8_t kSturdyGrade = 1;
inline constexpr std::uint8_t kLightestGrade = 46;
double waste_of(std::uint8_t grade);

struct Codes {
  const Grades& of(const LayerSizes& cover) const {
    const auto exception = exceptions.find(cover);
    return exception != exceptions.end() ? exception->second : usual;
  }

  Grades usual{};
  // For the covers that have others.
  std::map<LayerSizes, Grades> exceptions;
};

struct Policy {
  const Problem& problem() const { return tables->problem(); }
  // The segments that it is for, and a few that stand for them, by falling need.
  std::span<const SizeClass> classes() const { return only ? strata() : problem().classes(); }
  std::span<const SizeClass> strata() const {
    return only ? std::span(only.get(), 1) : tables->strata();
  }
  bool has_one_plan() const { return classes().size() == 1; }
  std::uint32_t used_slots() const;
  // Whether segments of different sizes are each to keep the promises, in their covers' slots.
  bool uses_covers() const { return each_segment && !has_one_plan(); }
  // The sizes whose slots, modes and certificate these have.
  const LayerSizes& cover_of(const LayerSizes& sizes) const {
    return uses_covers() ? tables->covers().of(sizes) : sizes;
  }
  // What these failures of the binding promises cost, and what they would at their aims.
  double cost_of(std::span<const double> failures) const;
  double cost_at_aims() const;
  // The same with tables of its own. Promises that are new to it get prices that are too low.
  Policy with_tables(SlotOrder order, std::vector<std::uint32_t> binding_promises) const;
  Policy with_order(SlotOrder order) const {
    return with_tables(std::move(order), tables->binding_promises());
  }
  // For each group, how often it may fail. The aims are that too.
  Policy with_allowed(std::vector<double> allowed) const;
  // For a problem with the same promises and other sizes, under the same restriction and bearers.
  Policy for_problem(const Problem& other) const;
  // For one segment, which is to keep all that the run is allowed.
  Policy for_only(const LayerSizes& sizes) const;
  // For the segment that the tables expect to set the budget, if any one does.
  Policy for_neediest() const { return uses_covers() ? for_only(strata().front().sizes) : *this; }
  Policy for_all() const;
  // With the promises held only for the mean of its segments.
  Policy shedding() const;
  // With only the binding promises for which `stays` is set.
  Policy with_only(const std::vector<bool>& stays) const;
  // With new tables only if the old ones were made for too different a budget.
  Policy at_budget(std::uint32_t slots) const;
  // By the tables' rates alone.
  std::uint32_t slots_needed_by(const LayerSizes& sizes) const {
    return problem().within_limits(tables->need(sizes));
  }
  // The `most_slots` for these sizes, or for sizes that are known to need `needed`.
  std::uint32_t most_slots_for(const LayerSizes& sizes, std::uint32_t needed = 0) const;
  Timeline timeline() const;
  // The slots that carry packets.
  Block block() const { return {timeline(), used_slots()}; }

  std::shared_ptr<const Tables> tables;
  // In place of the problem's segments.
  std::shared_ptr<const SizeClass> only;
  std::uint32_t budget = 0;
  // Many times what the promises need. Slots beyond these would add nothing, and stay idle.
  std::uint32_t most_slots = ~0U;
  Goal goal = Goal::kPromises;
  // For each of the tables' binding promises.
  std::vector<Terms> terms;
  // A layer is sent only while every lower target fails at most so often in that segment.
  double guard = kLoosestGuard;
  // Whether each segment is to keep the promises by itself.
  bool each_segment = false;
  // Whether it then leaves out a layer that nobody is promised, where the tables say that a promise
  // needs its slots. They may be too cautious, so that is only for when no certificate passes.
  bool makes_room = false;
  // As in Profile::deal().
  std::uint32_t dither = 0;
  Codes codes;
  // Unless empty, each layer's mode. It lets one set of tables judge many fixed bearers.
  std::vector<std::uint8_t> bearers;
  // Whether the scenario's own packets are sent, whatever they cost.
  bool has_own_packets = false;
};

}  // namespace layercast::inline planner
