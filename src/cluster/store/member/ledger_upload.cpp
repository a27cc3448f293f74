#include "cluster/store/member/ledger_upload.h"

#include <spdlog/spdlog.h>

#include "cluster/store/keys.h"
#include "cluster/store/messages.h"

namespace layercast::inline store {
namespace {

constexpr const char* kHeadwayKey = "filling";

Records marks_for_older_plans(Ledger& ledger) {
  Records marks;
  for (KeyRange rest = with_prefix("plans/");;) {
    const Records first = ledger.read(rest, 1);
    if (first.empty()) return marks;
    const KeyRange run = plans_beside(first.begin()->first);
    if (const std::uint64_t plans = ledger.count(run); plans > kNewestPlans) {
      marks[unfilled_key(ledger.front(run, plans - kNewestPlans).end)] = "";
    }
    rest.begin = run.end;
  }
}

}  // namespace

LedgerUpload::LedgerUpload(EtcdGateway& etcd, Ledger& ledger, std::uint32_t owner,
                           const std::vector<KeyRange>& unfilled)
    : etcd_(etcd), ledger_(ledger), owner_(owner), unfilled_(unfilled) {
  if (unfilled.empty()) marks_ = marks_for_older_plans(ledger);
  const std::vector<KeyRange> ranges =
      unfilled.empty() ? without(client_keys(), unfilled_ranges(marks_)) : unfilled;
  rest_ = {ranges.begin(), ranges.end()};
}

void LedgerUpload::advance(const ClusterConfig& config, std::size_t turn) {
  const std::size_t sources = config.sources.size();
  const std::string turn_over = turn_keys().begin + std::to_string(turn + 1);
  Transaction write{.absent = {only(turn_over)}};
  if (unfilled_.empty()) {
    write.absent.push_back(only(kOpenKey));
  } else {
    write.present.push_back(unfilled_key(unfilled_.front().end));
  }
  if (!(turn < sources ? upload_page(write) : claim_next(write))) return;

  const bool last = turn + 1 == 2 * sources ||
                    (turn + 1 == sources &&
                     etcd_.transact({.reads = {dispute_keys()}, .read_limit = 1}).records.empty());
  if (!last) {
    write.puts[turn_over] = std::to_string(config.generation);
  } else if (unfilled_.empty()) {
    write.puts[kOpenKey] = std::to_string(config.generation);
    write.deletes = {turn_keys(), dispute_keys()};
  } else {
    write.deletes = {unfilled_keys()};
  }
  etcd_.transact(write);
}

bool LedgerUpload::upload_page(Transaction write) {
  if (!marks_.empty()) {
    write.puts.insert(*marks_.begin());
    etcd_.transact(write);
    marks_.erase(marks_.begin());
    return false;
  }
  if (rest_.empty()) return true;
  const std::size_t limit = page_size_.records();
  const Records ours = ledger_.read(rest_.front(), limit);
  if (ours.empty()) {
    rest_.pop_front();
    return false;
  }
  page_size_.learn(ours);
  KeyRange done{ours.begin()->first, key_after(ours.rbegin()->first)};
  const Records theirs = etcd_.transact({.reads = {done}, .read_limit = limit}).records;
  if (theirs.size() == limit) done.end = key_after(theirs.rbegin()->first);

  std::size_t bytes = 0;
  for (const auto& [key, value] : ours) {
    if (bytes >= PageSize::kBytes) done.end = std::min(done.end, key);  // etcd takes 1.5 MiB.
    if (key >= done.end) break;
    if (const auto found = theirs.find(key); found == theirs.end()) {
      write.puts[key] = value;
      bytes += value.size();
    } else if (found->second != value) {
      write.puts[dispute_keys().begin + key] = serialize(Claims{});
    }
  }
  // The other members wait only for as long as they see etcd change.
  write.puts[kHeadwayKey] = "";
  etcd_.transact(write);
  rest_.front().begin = done.end;
  return false;
}

// One more claim can turn the ruling only to its own value, or to none.
bool LedgerUpload::claim_next(Transaction write) {
  const Records next = etcd_.transact({.reads = {unclaimed_}, .read_limit = 1}).records;
  if (next.empty()) return true;
  const auto& [dispute, earlier] = *next.begin();
  for (const auto& [key, value] :
       ledger_.read(only(dispute.substr(dispute_keys().begin.size())), 1)) {
    const std::uint64_t digest = digest_of(value);
    Claims claims = parse_claims(earlier);
    claims[owner_] = {ledger_.generation_of(key, value), digest};
    write.puts[dispute] = serialize(claims);
    const std::string copy = unsettled_key(key, value);
    write.puts[copy] = value;
    if (const std::optional<std::uint64_t> ruling = settle(claims); !ruling || ruling == digest) {
      write.puts[key] = ruling ? value : kUndecided;
    }
    spdlog::warn("the ledgers disagree about {}: this one's value is kept as {}", key, copy);
    etcd_.transact(write);
  }
  unclaimed_.begin = key_after(dispute);
  return false;
}

}  // namespace layercast::inline store
