// The store as towers and the operator use it. Calls block, so keep them off a loop's thread.
// Each tries the members in turn for up to `limit`, and throws StoreUnreachable after that, when
// a write may or may not have happened. One thread at a time may use an object.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cluster/layout/layout.h"
#include "cluster/store/etcd_gateway.h"
#include "core/base/error.h"
#include "core/coding/plan.h"
#include "core/scenario/run_settings.h"
#include "os/clock.h"

namespace layercast::inline store {

struct StoreUnreachable : MachineFailure {
  using MachineFailure::MachineFailure;
};

class StoreClient {
 public:
  StoreClient(const Layout& layout, const Keys& keys);

  // Makes this the cluster's run, in place of any earlier one. Returns it with its serial, which
  // is higher than any before it, but not by a fixed step. Earlier runs are deleted.
  RunSettings begin_run(RunSettings settings, Duration limit);

  // The cluster's run, if its serial is above `known_serial`. The answer may be stale.
  std::optional<RunSettings> newer_run(std::uint64_t known_serial, Duration limit);

  // Stores the proposal unless its segment has a plan. Returns what the log proves stored.
  // Throws StoreUnreachable too if the run has been replaced.
  Plan commit(const Plan& proposal, Duration limit);

  // The stored plans from `first_segment` on, in order. The newest may be left out.
  std::vector<Plan> plans(RunId run, std::uint32_t first_segment, Duration limit);

 private:
  // Tries until a member of an open generation answers.
  EtcdGateway::Answer transact(Transaction transaction, Instant deadline);

  // Whether the key now holds this value.
  bool create(const std::string& key, std::string_view value, Instant deadline);
  bool publish(const RunSettings& settings, Instant deadline);
  void clear_away(const Records& earlier_runs, const RunSettings& current, Instant deadline);

  std::vector<EtcdGateway> members_;
  std::size_t current_ = 0;
  Duration last_wait_{};
};

}  // namespace layercast::inline store
