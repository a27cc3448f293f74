// The blocking half of one incarnation of a member: its ledger, and what it asks of etcd to get a
// vote. Calls throw EtcdFailure, or MachineFailure if the disk fails, and may be repeated after
// one.
#pragma once

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "cluster/layout/layout.h"
#include "cluster/store/member/ledger_sync.h"
#include "cluster/store/member/ledger_upload.h"
#include "cluster/store/member/recovery.h"

namespace layercast::inline store {

enum class Headway { kNone, kSome, kServing };

class Replica {
 public:
  Replica(const Layout& layout, const Node& self, const Keys& keys, Ledger ledger);

  Ledger& ledger() { return ledger_; }

  // Replaces our dead identity with a learner's, which the next etcd that we start will take.
  void enrol();

  // Takes the next short step towards serving as a voter of an open generation, with a ledger that
  // equals it. For a member that votes, it checks that this still holds.
  Headway advance(const MemberState& me);
  // In its place, for a member with no etcd: one step of filling the generation through another's.
  Headway lend(const ClusterConfig& config);

  // Whether the ledger now holds these records. Never before the generation is open.
  bool sync(const Digests& records) { return admitted_ && sync_.sync(records); }

  // Whether it confirms new plans already, while the older ones are still filled in or compared.
  bool serves_while_filling() const { return serves_while_filling_; }

  // Takes the next short step of copying an etcd that has lost its quorum, and returns whether all
  // of it is then in the ledger, or among the unwritten. Nothing else may follow it.
  bool rescue();
  Records take_unwritten() { return sync_.take_unwritten(); }

 private:
  Headway bootstrap(const ClusterConfig& config, EtcdGateway& etcd, LedgerSync& sync);
  bool seek_promotion();
  bool is_voting();

  std::vector<Node> members_;
  EtcdGateway own_;
  std::vector<EtcdGateway> others_;
  Ledger ledger_;
  LedgerSync sync_{own_, ledger_};
  std::optional<LedgerSync> lent_sync_;
  std::optional<LedgerUpload> upload_;
  // A turn of filling the generation, and whether that was open.
  std::optional<std::pair<std::size_t, bool>> deletions_shared_in_;
  bool promoted_ = false;
  bool filled_ = false;
  bool serves_while_filling_ = false;
  MemberId learner_ = 0;
  std::uint64_t revision_ = 0;  // The last seen while bootstrapping.
  bool admitted_ = false;       // Its etcd votes in an open generation.
};

}  // namespace layercast::inline store
