// What the store holds, and the one kind of request that changes it. store.proto lists the keys.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "cluster/net/release.h"
#include "core/coding/checksum.h"

namespace layercast::inline store {

using Records = std::map<std::string, std::string>;

// By key, a hash of each value.
using Digests = std::map<std::string, std::uint64_t>;

inline std::uint64_t digest_of(std::string_view value) { return checksum(as_bytes(value)).low; }

// Until this is written a generation may lack any record, so it
// answers nobody. Every request demands it, so clients of another version can change nothing.
inline const std::string kOpenKey = "open/" + release_name();

// Present once an operator has begun a run in this generation. It holds the latest one's serial.
inline constexpr const char* kBegunKey = "begun";

// The keys from `begin` up to, but not including, `end`.
struct KeyRange {
  std::string begin;
  std::string end;

  bool contains(const std::string& key) const { return begin <= key && key < end; }

  bool operator==(const KeyRange&) const = default;
};

// What is left of `range` around `holes`, which lie within it and in order.
inline std::vector<KeyRange> without(const KeyRange& range, const std::vector<KeyRange>& holes) {
  std::vector<KeyRange> rest{range};
  for (const KeyRange& hole : holes) {
    rest.back().end = hole.begin;
    rest.push_back({hole.end, range.end});
  }
  return rest;
}

inline std::string key_after(const std::string& key) { return key + '\0'; }

inline KeyRange only(const std::string& key) { return {key, key_after(key)}; }

// Keys are ASCII.
inline KeyRange with_prefix(const std::string& prefix) { return {prefix, prefix + '\x7f'}; }

inline KeyRange run_keys() { return with_prefix("runs/"); }

// While a generation is filled, one for each key about which the ledgers disagree.
inline KeyRange dispute_keys() { return with_prefix("disputed/"); }

// Stands in for a value that the ledgers could not settle, so that the key takes no other.
inline constexpr const char* kUndecided = "undecided";

// All that clients write. The keys before it are the members' own, and last for one generation.
inline KeyRange client_keys() { return {"plans/", "\x7f"}; }

// The writes happen if `absent` holds no key, all of `present` are present, and no key of
// `unchanged` was written after its revision. The reads follow either way. With any write in it, a
// transaction goes through the log and is never stale.
struct Transaction {
  struct Answer {
    bool written = false;
    std::uint64_t revision = 0;
    Records records;  // Of all the reads.
    // For each read, the keys in its range, whatever the limit.
    std::vector<std::uint64_t> counts;
  };

  std::vector<KeyRange> absent;
  std::vector<std::string> present;
  std::vector<std::pair<KeyRange, std::uint64_t>> unchanged;
  Records puts;
  std::vector<KeyRange> deletes;
  std::vector<KeyRange> reads;
  std::vector<KeyRange> reads_if_refused;
  // The most records that each read returns, from its start. 0 for all.
  std::size_t read_limit = 0;
  // The reads start from the ends of their ranges instead, and leave out the values.
  bool last_keys_only = false;
  // Without a write, the reads give what the member has applied, and wait for no other.
  bool local = false;
};

// How many records to ask for at once, so that a page stays near half a megabyte. etcd limits a
// read by its count alone, so the last page's sizes have to stand in for the next one's.
class PageSize {
 public:
  static constexpr std::size_t kBytes = std::size_t{512} << 10;
  static constexpr std::size_t kMostRecords = 100;  // etcd takes 128 operations in a transaction.

  std::size_t records() const { return records_; }

  void learn(const Records& page) {
    if (page.empty()) return;
    records_ = kMostRecords;
    for (const auto& [key, value] : page) {
      records_ = std::min(records_, 1 + kBytes / (key.size() + value.size()));
    }
  }

 private:
  std::size_t records_ = 16;
};

}  // namespace layercast::inline store
