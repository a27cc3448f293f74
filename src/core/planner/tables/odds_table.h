// How often some phones lose a layer, for any numbers of source packets K and of packets N.
//
// One recursion over the slots that the profile gives N packets has the failure for every K. That
// is done for each small N, and for two in each doubling beyond, when one is first asked for. In
// between, the log hazard runs straight at a fixed K / N. Traces and very large layers are sampled.
#pragma once

#include <span>
#include <vector>

#include "core/base/made_once.h"
#include "core/planner/channels/loss_kind.h"
#include "core/planner/problem.h"
#include "core/planner/segment/profile.h"
#include "core/planner/tables/hazards.h"

namespace layercast::inline planner {

// When a block's slots are on air, and in what order the layers take them.
struct SlotOrder {
  Block block(const Scenario& scenario, std::uint32_t slots) const;

  Spread spread;
  Profile profile;
  // The budget that tables are made for. Only fades that are counted in slots depend much on it.
  std::uint32_t budget = 0;
};

// A phone in a table, and the layers that it is asked about.
struct Lane {
  PathMix paths_for(double chance) const {
    PathMix mix = PathMix::leaning(phone, chance);
    mix.only_steers = true;
    return mix;
  }

  PhoneModel phone;
  std::size_t first = 0;
  std::size_t end = 0;
  // About the chance of the failures that matter.
  double rarity = 0;
  double weight = 1;
  // The index of its binding promise, or of its group.
  std::size_t owner = 0;
};

// It refers to the problem and the order. Several threads may use it at once.
class OddsTable {
 public:
  OddsTable(const Problem& problem, const SlotOrder& order, std::vector<Lane> lanes);

  std::span<const Lane> lanes() const { return lanes_; }
  std::size_t quads() const { return (lanes_.size() + kQuad - 1) / kQuad; }

  // Each lane's log hazard, in the scenario's own code. Corruption is left out.
  void look_up(std::size_t layer, std::uint8_t mode, std::uint32_t sources, std::uint32_t packets,
               Quad* log_hazards) const;

 private:
  // The quads for each K from 1 to N + 2.
  using Column = std::vector<Quad>;

  const Column& column(std::size_t layer, std::uint8_t mode, std::size_t step) const;
  Column work_out(std::size_t layer, std::uint8_t mode, std::uint32_t packets) const;

  const Problem& problem_;
  const SlotOrder& order_;
  Block block_;
  std::vector<Lane> lanes_;
  mutable std::vector<MadeOnce<Column>> columns_;
};

}  // namespace layercast::inline planner
