#include "cluster/store/member/ledger_sync.h"

namespace layercast::inline store {
namespace {

constexpr std::size_t kRecordsPerCount = 500;

}  // namespace

bool LedgerSync::sync(const Digests& records) {
  Transaction lacking;
  for (const auto& [key, digest] : records) {
    if (!ledger_.holds(key, digest)) lacking.reads.push_back(only(key));
  }
  if (lacking.reads.empty()) return true;
  ledger_.write(etcd_.transact(lacking).records);
  return std::ranges::all_of(records,
                             [&](const auto& one) { return ledger_.holds(one.first, one.second); });
}

bool LedgerSync::compare() {
  if (!rest_) {
    // Whatever deletes records deletes a run's key with them.
    const Records runs = etcd_.transact({.reads = {run_keys()}}).records;
    is_subset_ = is_subset_ && runs == ledger_.read(run_keys(), runs.size() + 1);
    if (is_subset_ && counts_agree(client_keys())) return true;
    rest_ = client_keys();
  }
  KeyRange done = ledger_.front(*rest_, kRecordsPerCount);
  if (!is_subset_ || !counts_agree(done)) {
    const std::size_t limit = page_size_.records();
    const Records page = etcd_.transact({.reads = {done}, .read_limit = limit}).records;
    if (page.size() == limit) done.end = key_after(page.rbegin()->first);
    ledger_.write(page, done);
    page_size_.learn(page);
  }
  rest_->begin = done.end;
  if (rest_->begin != rest_->end) return false;
  rest_.reset();
  is_subset_ = true;
  return true;
}

}  // namespace layercast::inline store
