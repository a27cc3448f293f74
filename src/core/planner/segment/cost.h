// The one cost that a segment's plan lowers, by the tables:
//
//   sum over the binding promises of price x failure   +   the share of the bitrate that is missed
//
// A failure past its limit adds a penalty that outweighs all of that.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "core/planner/segment/policy.h"

namespace layercast::inline planner {

// It holds one allocation of one segment at a time, refers to the policy, and serves one thread.
class SegmentCost {
 public:
  SegmentCost(const Policy& policy, const LayerSizes& sizes);

  // A layer with no packets is not sent. A phone needs `spare` more than its source packets.
  void set(std::size_t layer, std::uint8_t mode, std::uint32_t packets, std::uint32_t spare = 0);
  // For each binding promise, or empty for none.
  void set_limits(std::vector<double> limits) { limits_ = std::move(limits); }

  double total();
  // After total(): each binding promise's failure, and the share of the bitrate that is missed.
  const std::vector<double>& failures() const { return failures_; }
  double missed() const { return missed_; }

  // If only these layers are sent: what that adds to total(), and what both are at least.
  double for_shedding(LayerSet sent) const;
  double floor_without(LayerSet sent) const;

 private:
  // The log hazards of one table, for each layer.
  struct Hazards {
    const JointTable* table = nullptr;
    std::vector<Quad> by_layer;
  };

  void set_worth();
  void find_failures(std::size_t stream);
  void find_missed(std::size_t stream);
  void find_missed_apart(std::size_t stream);
  double penalty() const;

  const Policy& policy_;
  const LayerSizes& sizes_;
  std::vector<std::uint32_t> sources_;
  Hazards promises_;
  Hazards crowd_;
  std::vector<Quad> corrections_;
  // For each layer, the crowd's quads: what is missed by not getting it.
  std::vector<Quad> worth_;
  // The same for the layer with those below it, and what each layer adds to the bitrate missed.
  std::vector<Quad> from_base_;
  std::vector<float> missed_of_;
  // For each stream, the lowest layer that was set since total(), or else its end.
  std::array<std::size_t, kMaxLayers> changed_from_{};
  std::vector<double> limits_;
  std::vector<double> failures_;
  double missed_ = 0;
};

}  // namespace layercast::inline planner
