// Fills a new etcd from the ledgers. The sources take turns, and go round twice:
//
//   1. Each creates the keys that etcd lacks, and notes those that it holds with another value.
//   2. Only if there are such keys: each adds its claim to them, and writes what dispute.h then
//   rules.
//
// The last turn opens the generation. That leaves out the older plans of long runs, and marks them.
// The same turns then fill those in while towers commit, and the last takes the marks away. Every
// write is for one turn alone, so one that timed out cannot take effect in a later one.
#pragma once

#include <deque>
#include <vector>

#include "cluster/store/etcd/gateway.h"
#include "cluster/store/member/ledger.h"
#include "cluster/store/member/recovery.h"

namespace layercast::inline store {

// The keys that count the turns that are over.
inline KeyRange turn_keys() { return with_prefix("filled/"); }

// Of each run, how many plans a generation has when it opens. Towers need none of the older ones
// until they have aired this many segments.
inline constexpr std::size_t kNewestPlans = 1000;

// Calls block, throw EtcdFailure, and may be repeated after one.
class LedgerUpload {
 public:
  // It fills in `unfilled`, which the marks of an open generation stand for, or else opens one.
  LedgerUpload(EtcdGateway& etcd, Ledger& ledger, std::uint32_t owner,
               const std::vector<KeyRange>& unfilled);

  // Takes one short step of the turn, which must be this member's.
  void advance(const ClusterConfig& config, std::size_t turn);

 private:
  // Both return whether the turn's work is done. `write` holds the turn's conditions.
  bool upload_page(Transaction write);
  bool claim_next(Transaction write);

  EtcdGateway& etcd_;
  Ledger& ledger_;
  const std::uint32_t owner_;  // The ledger's member.
  std::vector<KeyRange> unfilled_;
  Records marks_;  // For what this ledger leaves out.
  std::deque<KeyRange> rest_;
  KeyRange unclaimed_ = dispute_keys();
  PageSize page_size_;
};

}  // namespace layercast::inline store
