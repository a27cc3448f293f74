#pragma once

#include <optional>

#include "cluster/store/etcd/gateway.h"
#include "cluster/store/member/ledger.h"

namespace layercast::inline store {

// Keeps a ledger equal to one etcd process, whose answers never go back in time. Calls block, throw
// EtcdFailure, and may be repeated after one.
class LedgerSync {
 public:
  LedgerSync(EtcdGateway& etcd, Ledger& ledger) : etcd_(etcd), ledger_(ledger) {}

  // Copies those of the records that the ledger lacks. Returns whether it then holds them all.
  bool sync(const Digests& records);

  // Takes one short step of a pass over all keys, and returns whether the pass is over. The first
  // pass compares every value. Later ones find what no client asked for, and what was deleted.
  bool compare();

 private:
  bool counts_agree(const KeyRange& range) { return etcd_.count(range) == ledger_.count(range); }

  EtcdGateway& etcd_;
  Ledger& ledger_;
  std::optional<KeyRange> rest_;
  // Between deletions the ledger is a subset of etcd, and equal counts mean equal records.
  bool is_subset_ = false;
  PageSize page_size_;
};

}  // namespace layercast::inline store
