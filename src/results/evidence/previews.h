// A host's phones are done up to two seconds before it seals their batch, and a machine that is
// lost meanwhile takes their outcomes with it. So in a run with stand-ins it sends a *preview* of
// the batch to two collectors, which store that only if the host falls silent.
//
// A preview excuses nothing. It is made only if every phone was done on the whole block, and other
// nodes have confirmed the host's clock since. It is a mark and no batch, so that it proves nothing
// about where its host was. journal/decisions/previews.md has the reasons.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "core/scenario/run_settings.h"
#include "results/format/report.h"

namespace layercast::inline results {

// Where the preview of the batch with that key is stored.
ReportKey key_of_preview(const ReportKey& batch);
// Of the batch's run, host, incarnation, segment, outcomes, guests and plans.
Report seal_preview(const Batch& batch);
// A mark of the host that takes back an incarnation's previews, since its clock had stood still.
Incarnation::Mark withdrawal_of_previews(IncarnationId of, Range segments);

class Previews {
 public:
  // It passes over those that do not fit the run, and those of a block that a stop cut short.
  Previews(const RunSettings& settings, std::span<const Incarnation> records);

  // Adds those of the segment. Each is a report of its own, which competes with its process's
  // batch or draft by precedence.h, so nothing that the host says later takes back a decode.
  void add_to(std::vector<Batch>& batches, std::uint32_t segment) const;

 private:
  std::multimap<std::uint32_t, Batch> by_segment_;
};

}  // namespace layercast::inline results
