// Fills a new etcd from the ledgers. The sources take turns, and go round twice:
//
//   1. Each creates the keys that etcd lacks, and notes those that it holds with another value.
//   2. Only if there are such keys: each adds its claim to them, and writes what dispute.h then
//   rules.
//
// The last turn opens the generation. Every write is for one turn alone, so one that timed out
// cannot take effect in a later one.
#pragma once

#include "cluster/store/etcd/gateway.h"
#include "cluster/store/member/ledger.h"
#include "cluster/store/member/recovery.h"

namespace layercast::inline store {

// The keys that count the turns that are over.
inline KeyRange turn_keys() { return with_prefix("filled/"); }

// Calls block, throw EtcdFailure, and may be repeated after one.
class LedgerUpload {
 public:
  LedgerUpload(EtcdGateway& etcd, Ledger& ledger) : etcd_(etcd), ledger_(ledger) {}

  // Takes one short step of the turn, which must be this member's.
  void advance(const ClusterConfig& config, std::size_t turn);

 private:
  // Both return whether the turn's work is done. `write` holds the turn's conditions.
  bool upload_page(Transaction write);
  bool claim_next(Transaction write);

  EtcdGateway& etcd_;
  Ledger& ledger_;
  KeyRange rest_ = client_keys();
  KeyRange unclaimed_ = dispute_keys();
  PageSize page_size_;
};

}  // namespace layercast::inline store
