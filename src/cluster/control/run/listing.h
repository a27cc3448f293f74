#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster/store/store_client.h"

namespace layercast::inline control {

// The runs that can be fetched: those of the store that the collectors have not erased, and those
// that only the collectors still know. Calls block, and throw StoreUnreachable.
class Listing {
 public:
  Listing(const ClusterDirectory& cluster, Duration limit);

  // Oldest first.
  const std::vector<KeptRun>& runs() const { return runs_; }
  // Nothing if it has been erased since.
  std::optional<RunSettings> settings_of(const KeptRun& run);
  bool is_lost_by_the_store(const KeptRun& run) const { return lost_.contains(run.id); }

 private:
  void add_lost_runs();

  StoreClient store_;
  const Duration limit_;
  std::vector<KeptRun> runs_;
  std::map<RunId, RunSettings> lost_;
};

}  // namespace layercast::inline control
