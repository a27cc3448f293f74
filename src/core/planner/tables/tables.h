// All that a run's segments are steered by: odds for the promises that bind, and for the crowd.
// Tables only steer. No promise rests on them.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/base/made_once.h"
#include "core/planner/tables/covers.h"
#include "core/planner/tables/overlap.h"

namespace layercast::inline planner {

// A table, with what joins its layers.
struct JointTable {
  JointTable(const Problem& problem, const SlotOrder& order, std::vector<Lane> lanes);

  OddsTable odds;
  // For each stream: its layers in the order in which they are joined, and the quads that have a
  // lane of its phones.
  std::vector<std::vector<std::size_t>> orders;
  std::vector<std::vector<std::size_t>> quads_of;
  // For each layer, the lanes' quads.
  std::vector<Quad> overlaps;
  // The hazard of corruption for each source packet, and each lane's weight.
  std::vector<Quad> corruption;
  std::vector<Quad> weights;
  // For each lane, the index of its binding promise, or of its group.
  std::vector<std::size_t> owners;
};

// Packets for each source packet, where a search for them begins.
struct Rates {
  // With which the layer's worst phone hears just enough on average.
  double bare = 1;
  // With which its promises are kept, or about half of the crowd gets it if it has none.
  double ample = 1;
  // Whether no budget within the limits has that many. Then `limiting` cannot be kept.
  bool is_hopeless = false;
  std::size_t limiting = 0;
};

// They are a pure function of the constructor's arguments, and refer to the problem. Several
// threads may use them at once.
class Tables {
 public:
  // `allowed` has a chance of failure for each group. `binding_promises` are those that steer, so
  // that thousands of spots cost little more than the few that matter.
  Tables(const Problem& problem, SlotOrder order, std::vector<double> allowed,
         std::vector<std::uint32_t> binding_promises);

  const Problem& problem() const { return problem_; }
  const SlotOrder& order() const { return order_; }
  const std::vector<double>& allowed() const { return allowed_; }
  const std::vector<std::uint32_t>& binding_promises() const { return binding_; }
  const Promise& promise(std::size_t binding) const {
    return problem_.promises()[binding_[binding]];
  }

  const JointTable& promises() const { return promises_; }
  // Its lanes stand for all of the scenario's phones, and their weights add up to 1.
  const JointTable& crowd() const;

  const Rates& rates(std::size_t layer, std::uint8_t mode) const { return rates_[layer][mode]; }
  // The mode in which the layer takes fewest slots at its ample rate, and those slots.
  std::uint8_t leanest_mode(const LayerSizes& sizes, std::size_t layer) const;
  double ample_packets(const LayerSizes& sizes, std::size_t layer, std::uint8_t mode) const;
  // About the slots in which a segment keeps every promise by itself.
  double need(const LayerSizes& sizes) const;
  // A few of the problem's classes that stand for all, by falling need. Each of the neediest stands
  // for itself, and the others for strata that grow.
  std::span<const SizeClass> strata() const {
    return strata_.get([&] { return strata_of(problem_.classes()); });
  }
  // The same for those classes with other shares.
  std::vector<SizeClass> strata_of(std::span<const SizeClass> classes) const;
  const Covers& covers() const {
    return covers_.get([&] { return Covers(*this); });
  }

 private:
  std::vector<Lane> promised_lanes() const;
  Rates find_rates(std::size_t layer, std::uint8_t mode, double most_packets) const;
  void join_layers(JointTable& table, bool with_unpromised) const;

  const Problem& problem_;
  SlotOrder order_;
  std::vector<double> allowed_;
  std::vector<std::uint32_t> binding_;
  JointTable promises_;
  std::vector<std::vector<Rates>> rates_;
  mutable MadeOnce<std::unique_ptr<JointTable>> crowd_;
  mutable MadeOnce<std::vector<SizeClass>> strata_;
  mutable MadeOnce<Covers> covers_;
};

// Packets for each source packet with which about half of the crowd decodes a layer in this mode.
double usual_rate(const Scenario& scenario, std::uint8_t mode);

}  // namespace layercast::inline planner
