// The byte that stores an outcome's layer and cause.
//
//   0 to 118     layer * 7 + cause, for the first seven causes
//   119 to 254   17 codes for each later cause, one for each layer from 0
//
// So a cause that is added at the end of Cause changes the meaning of no stored byte, and a reader
// that does not know it refuses the batch.
#pragma once

#include <cstdint>

#include "core/coding/plan.h"
#include "core/phone/outcome.h"

namespace layercast::inline results {

inline constexpr unsigned kCauses = static_cast<unsigned>(Cause::kInDoubt) + 1;
inline constexpr unsigned kAbsences = static_cast<unsigned>(Absence::kGone) + 1;
inline constexpr unsigned kFirstCauses = 7;
inline constexpr unsigned kStoredLayers = 17;
// Every code is below this.
inline constexpr unsigned kOutcomeCodes = kCauses * kStoredLayers;
static_assert(kStoredLayers == kMaxLayers + 1 && kOutcomeCodes <= UINT8_MAX);

constexpr std::uint8_t code_of(Outcome outcome) {
  const auto cause = static_cast<unsigned>(outcome.cause);
  return cause < kFirstCauses ? outcome.layer * kFirstCauses + cause
                              : cause * kStoredLayers + outcome.layer;
}

// The outcome of a present phone.
constexpr Outcome outcome_of(std::uint8_t code) {
  const bool first = code < kFirstCauses * kStoredLayers;
  return {static_cast<std::uint8_t>(first ? code / kFirstCauses : code % kStoredLayers),
          static_cast<Cause>(first ? code % kFirstCauses : code / kStoredLayers)};
}

}  // namespace layercast::inline results
