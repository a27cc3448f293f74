#include "cluster/store/member/ledger_sync.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>

#include "cluster/store/keys.h"

namespace layercast::inline store {
namespace {

constexpr std::size_t kRecordsPerCount = 500;

// Deletions come first, so that nothing which they cover is passed on. A run's key comes last, so
// that nobody meets the run without its plans.
std::deque<KeyRange> all_in_order(const std::vector<KeyRange>& unfilled) {
  std::deque ranges{deletion_keys(), KeyRange{run_keys().end, client_keys().end}, run_keys()};
  const std::vector<KeyRange> plans =
      without({client_keys().begin, deletion_keys().begin}, unfilled);
  ranges.insert(ranges.begin() + 1, plans.begin(), plans.end());
  return ranges;
}

}  // namespace

bool LedgerSync::sync(const Digests& records) {
  Transaction lacking;
  for (const auto& [key, digest] : records) {
    for (const KeyRange& range : unfilled_) {
      if (range.contains(key)) return false;
    }
    // What a joining ledger holds need not be what this generation does.
    if (joining_ != 0 || !ledger_.holds(key, digest)) lacking.reads.push_back(only(key));
  }
  if (lacking.reads.empty()) return true;
  Records found = etcd_.transact({.reads = lacking.reads, .local = true}).records;
  if (found.size() < lacking.reads.size()) found = etcd_.transact(lacking).records;
  if (found.size() < lacking.reads.size()) return false;
  found.merge(notes_for(found));
  ledger_.write(found);
  return std::ranges::all_of(records,
                             [&](const auto& one) { return ledger_.holds(one.first, one.second); });
}

bool LedgerSync::compare() {
  if (rest_.empty()) begin_pass(all_in_order(unfilled_));
  if (!step()) return false;
  compared_ = true;
  return true;
}

bool LedgerSync::share_deletions() {
  if (rest_.empty()) begin_pass({deletion_keys()});
  return step();
}

bool LedgerSync::rescue() {
  etcd_.accept_stale_reads();
  if (!std::exchange(rescuing_, true)) rest_.clear();
  return compare();
}

Records LedgerSync::notes_for(const Records& records) const {
  return joining_ == 0 ? Records{} : Ledger::notes_of_origin(records, joining_);
}

void LedgerSync::keep(const Records& records) {
  try {
    ledger_.write(records);
  } catch (const DamagedFile&) {
    throw;
  } catch (const MachineFailure&) {
    if (!rescuing_) throw;
    unwritten_.insert(records.begin(), records.end());
  }
}

// Only this first read of a pass waits for the leader, since confirmations wait behind each one.
void LedgerSync::begin_pass(std::deque<KeyRange> ranges) {
  revision_ = etcd_.transact({.reads = {only(kOpenKey)}}).revision;
  // A run's key may be held back, so their counts prove nothing.
  std::erase_if(
      ranges, [this](const KeyRange& range) { return range != run_keys() && counts_agree(range); });
  rest_ = std::move(ranges);
}

bool LedgerSync::counts_agree(const KeyRange& range) {
  return compared_ && etcd_.count(range, /*local=*/true) == ledger_.count(range);
}

bool LedgerSync::step() {
  KeyRange done = ledger_.front(rest_.front(), kRecordsPerCount);
  if (rest_.front().end == run_keys().end || !counts_agree(done)) {
    const std::size_t limit = page_size_.records();
    Records theirs = etcd_.transact({.reads = {done}, .read_limit = limit, .local = true}).records;
    if (theirs.size() == limit) done.end = key_after(theirs.rbegin()->first);
    const Records ours = ledger_.read(done, limit);
    if (ours.size() == limit) done.end = key_after(ours.rbegin()->first);
    page_size_.learn(theirs.empty() ? ours : theirs);
    theirs.erase(theirs.lower_bound(done.end), theirs.end());

    Records lacking;
    for (const auto& [key, value] : ours) {
      if (const auto found = theirs.find(key); found == theirs.end()) {
        lacking[key] = value;
      } else if (found->second != value && value != kUndecided) {
        spdlog::warn("the store holds another value of {}: this ledger's is kept as {}", key,
                     unsettled_key(key, value));
        theirs[unsettled_key(key, value)] = value;
      }
    }
    Records copied;
    std::ranges::set_difference(theirs, ours, std::inserter(copied, copied.end()));
    theirs.merge(notes_for(copied));
    keep(theirs);
    if (!rescuing_ && !offer(lacking)) {
      if (rest_.front().end != deletion_keys().end) rest_.push_front(deletion_keys());
      rest_.front() = deletion_keys();
      revision_ = etcd_.transact({.reads = {only(kOpenKey)}}).revision;
      return false;
    }
  }
  rest_.front().begin = done.end;
  if (rest_.front().begin == rest_.front().end) rest_.pop_front();
  return rest_.empty();
}

Transaction LedgerSync::unless_deleted() const {
  return {.unchanged = {{deletion_keys(), revision_}}};
}

bool LedgerSync::offer(const Records& records) {
  Transaction page = unless_deleted();
  std::size_t bytes = 0;
  const auto flush = [&] {
    bytes = 0;
    return page.puts.empty() || etcd_.transact(std::exchange(page, unless_deleted())).written;
  };
  for (const auto& [key, value] : records) {
    if (key.starts_with(deletion_keys().begin)) {
      Transaction deletion;
      add_deletion(parse_deletion_key(key), deletion);
      etcd_.transact(deletion);
    } else if (key.starts_with(run_keys().begin)) {
      if (!offer_run(key, value)) return false;
    } else {
      page.absent.push_back(only(key));
      page.puts[key] = value;
      bytes += value.size();
      if (bytes >= PageSize::kBytes && !flush()) return false;  // etcd takes 1.5 MiB.
    }
  }
  return flush();
}

// The highest key is the run on air. So one that would take the air from a run that was begun in
// this generation is held back, until the next run has begun above it.
bool LedgerSync::offer_run(const std::string& key, const std::string& header) {
  Transaction write = unless_deleted();
  write.absent = {only(key)};
  write.puts[key] = header;
  if (etcd_.count({key, run_keys().end}) == 0) {
    if (etcd_.count(only(kBegunKey)) > 0) return true;
    write.absent.push_back(only(kBegunKey));
  }
  return etcd_.transact(write).written;
}

}  // namespace layercast::inline store
