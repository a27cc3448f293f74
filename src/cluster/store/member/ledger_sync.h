// Keeps a ledger and one etcd process equal, by giving each what only the other has. etcd's answers
// never go back in time. Nothing is deleted but by a Deletion. Where the two differ, etcd's value
// stands, and the ledger's is kept as unsettled.
//
// Calls block, throw EtcdFailure, and may be repeated after one.
#pragma once

#include <deque>
#include <utility>
#include <vector>

#include "cluster/store/etcd/gateway.h"
#include "cluster/store/member/ledger.h"

namespace layercast::inline store {

class LedgerSync {
 public:
  LedgerSync(EtcdGateway& etcd, Ledger& ledger) : etcd_(etcd), ledger_(ledger) {}

  // While the ledger does not equal etcd's generation, its number. Otherwise 0.
  void set_joining(std::uint64_t generation) { joining_ = generation; }
  // The plans of which etcd's values are not final yet. Nothing copies those.
  void set_unfilled(std::vector<KeyRange> ranges) { unfilled_ = std::move(ranges); }
  const std::vector<KeyRange>& unfilled() const { return unfilled_; }

  // Copies those of the records that the ledger lacks. Returns whether it then holds them all.
  bool sync(const Digests& records);

  // Each of these three takes one short step of a pass, and returns whether the pass is over.

  // Over all keys. The first pass compares every value, and later ones only where counts differ.
  bool compare();
  // Over the deletions alone. A ledger may fill a generation only after this.
  bool share_deletions();
  // Copies what the ledger lacks from an etcd that has no quorum. Nothing else may follow it.
  bool rescue();

  // What a rescue has read, and the ledger's disk would not take.
  Records take_unwritten() { return std::exchange(unwritten_, {}); }

 private:
  // Of their origin. None unless it is joining.
  Records notes_for(const Records& records) const;
  void keep(const Records& records);
  void begin_pass(std::deque<KeyRange> ranges);
  // Returns whether the pass is over.
  bool step();
  bool counts_agree(const KeyRange& range);
  // Both return false if etcd has changed meanwhile, so that the page must be compared again.
  bool offer(const Records& records);
  bool offer_run(const std::string& key, const std::string& header);
  Transaction unless_deleted() const;

  EtcdGateway& etcd_;
  Ledger& ledger_;
  std::deque<KeyRange> rest_;  // Of the pass.
  // The ledger has all deletions up to this revision, once the pass has got past them.
  std::uint64_t revision_ = 0;
  // Every value has been compared, so equal counts mean equal records.
  bool compared_ = false;
  std::uint64_t joining_ = 0;
  std::vector<KeyRange> unfilled_;
  bool rescuing_ = false;
  Records unwritten_;
  PageSize page_size_;
};

}  // namespace layercast::inline store
