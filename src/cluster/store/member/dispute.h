// Which value stands where the ledgers disagree about a key, as a pure rule.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

namespace layercast::inline store {

// What one ledger holds under the key.
struct LedgerClaim {
  std::uint64_t generation = 0;  // The last that had the value, as far as the ledger knows.
  std::uint64_t digest = 0;
};

// By member.
using Claims = std::map<std::uint32_t, LedgerClaim>;

// The digest of the value of the latest generation. If that has several, the one that two ledgers
// hold, since only such a one can be known to have been confirmed. Nothing if there is none.
std::optional<std::uint64_t> settle(const Claims& claims);

}  // namespace layercast::inline store
