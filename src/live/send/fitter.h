// Turns renditions of any sizes into packets, in the little time that a live segment has.
//
// Sizes that nobody planned for need a certificate, which takes too long to make for each segment.
// So renditions are padded up to sizes that have one: the scenario's, or some that came before.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "core/base/bytes.h"
#include "layercast/encoder.h"

namespace layercast::inline live {

using RenditionSizes = std::vector<std::uint32_t>;

struct FittedSegment {
  SentSegment sent;  // Its packets have yet to be signed.
  // Whether the renditions that are sent have a certificate, in the plan that they follow.
  bool keeps_promises = true;
};

class Fitter {
 public:
  Fitter(std::shared_ptr<const BroadcastPlan::State> plan, const SecretKey& key);

  const PacketEncoder& encoder() const { return strict_; }
  // The scenario's largest segment.
  const RenditionSizes& planned_sizes() const { return foreseen_.back(); }

  // A rendition may be empty, but not all. Receivers get each with zeros after it. Renditions
  // go from the top until the rest keep their promises or are within the video's headroom, and the
  // lowest alone gets all the slots.
  FittedSegment fit(std::uint32_t segment, std::vector<Bytes> renditions);

 private:
  std::optional<SentSegment> within_promises(std::uint32_t segment,
                                             const std::vector<Bytes>& renditions);
  std::optional<SentSegment> within_headroom(std::uint32_t segment,
                                             const std::vector<Bytes>& renditions);
  bool keeps_promises_in(const RenditionSizes& cover);
  // The sizes to pad to, the most promising first.
  std::vector<RenditionSizes> covers_of(const RenditionSizes& sizes) const;

  std::shared_ptr<const BroadcastPlan::State> plan_;
  PacketEncoder strict_;
  PacketEncoder lenient_;
  std::vector<RenditionSizes> foreseen_;  // By rising sum.
  std::map<RenditionSizes, bool> is_foreseen_certified_;
  std::optional<double> headroom_;  // Once it was needed.
  // The latest of the other sizes that were tried.
  std::vector<RenditionSizes> certified_;
  std::vector<RenditionSizes> refused_;
};

}  // namespace layercast::inline live
