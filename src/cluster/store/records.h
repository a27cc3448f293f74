// What the store holds, and the one kind of request that changes it.
#pragma once

#include <map>
#include <string>
#include <vector>

namespace layercast::inline store {

using Records = std::map<std::string, std::string>;

// Written last when a generation is founded, with its number as the value. Until then the
// generation may lack records, so it answers nobody and its logs count for nothing.
inline constexpr const char* kOpenKey = "open";

// The keys from `begin` up to, but not including, `end`.
struct KeyRange {
  std::string begin;
  std::string end;
};

inline KeyRange only(const std::string& key) { return {key, key + '\0'}; }

// Keys are ASCII.
inline KeyRange with_prefix(const std::string& prefix) { return {prefix, prefix + '\x7f'}; }

// The writes happen if all of `absent` are absent and all of `present` are present. The reads
// follow either way. With any write in it, a transaction goes through the log and is never stale.
struct Transaction {
  std::vector<std::string> absent;
  std::vector<std::string> present;
  Records puts;
  std::vector<KeyRange> deletes;
  std::vector<KeyRange> reads;
};

}  // namespace layercast::inline store
