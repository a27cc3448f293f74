// A host's end of the collectors. It syncs each report to the host's spool, sends it to every
// collector, and sends it again to any that lacks it, also after a restart. No call waits for a
// disk or a link.
#pragma once

#include <cstdint>

#include "node/role.h"
#include "results/batch.h"
#include "scenario/run_settings.h"

namespace layercast {

class Reporter {
 public:
  explicit Reporter(const NodeContext& context);
  ~Reporter();

  // Starts an incarnation, chained to the last one that the spool holds for this run.
  void begin(const RunSettings& settings, std::uint32_t first_segment);

  // Takes the batches of that incarnation, in order and without gaps. It fills in the run, the
  // host, the incarnation and the acknowledgement times.
  void report(Batch batch);
};

}  // namespace layercast
