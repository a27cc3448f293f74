#include "cluster/store/member/dispute.h"

#include <algorithm>
#include <set>

namespace layercast::inline store {

std::optional<std::uint64_t> settle(const Claims& claims) {
  std::map<std::uint64_t, std::set<std::uint64_t>> by_generation;
  std::multiset<std::uint64_t> votes;
  for (const auto& [member, claim] : claims) {
    by_generation[claim.generation].insert(claim.digest);
    votes.insert(claim.digest);
  }
  if (claims.empty()) return std::nullopt;
  const std::set<std::uint64_t>& latest = by_generation.rbegin()->second;
  for (const std::uint64_t digest : latest) {
    if (latest.size() == 1 || votes.count(digest) > 1) return digest;
  }
  return std::nullopt;
}

}  // namespace layercast::inline store
