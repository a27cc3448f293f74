#include "cluster/store/member/ledger_upload.h"

#include <spdlog/spdlog.h>

#include "cluster/store/keys.h"
#include "cluster/store/messages.h"

namespace layercast::inline store {

void LedgerUpload::advance(const ClusterConfig& config, std::size_t turn) {
  const std::size_t sources = config.sources.size();
  const std::string turn_over = turn_keys().begin + std::to_string(turn + 1);
  Transaction write{.absent = {only(turn_over), only(kOpenKey)}};
  if (!(turn < sources ? upload_page(write) : claim_next(write))) return;

  const bool last = turn + 1 == 2 * sources ||
                    (turn + 1 == sources &&
                     etcd_.transact({.reads = {dispute_keys()}, .read_limit = 1}).records.empty());
  write.puts[last ? kOpenKey : turn_over] = std::to_string(config.generation);
  etcd_.transact(write);
}

bool LedgerUpload::upload_page(Transaction write) {
  const std::size_t limit = page_size_.records();
  const Records ours = ledger_.read(rest_, limit);
  if (ours.empty()) return true;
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
  if (!write.puts.empty()) etcd_.transact(write);
  rest_.begin = done.end;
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
    claims[etcd_.member().index] = {ledger_.generation(), digest};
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
