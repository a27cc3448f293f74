// What became of one phone in one segment: three separate facts.
#pragma once

#include <cstdint>
#include <string_view>

namespace layercast::inline phone {

// Why the phone got no higher.
enum class Cause : std::uint8_t {
  kNone,     // It has every layer.
  kLoss,     // Too few packets.
  kRank,     // Enough packets, but dependent ones.
  kFailed,   // Verification failed, or the receiver did.
  kMissed,   // The deadline passed.
  kFeed,     // The simulator dropped packets.
  kOffAir,   // No tower sent them.
  kInDoubt,  // It may have been absent, and nothing can tell.
};

enum class Absence : std::uint8_t { kPresent, kDown, kPaused, kCutOff, kGone };

struct Outcome {
  // The highest layer verified by the deadline, 0 for none.
  std::uint8_t layer = 0;
  Cause cause = Cause::kMissed;
  Absence absent = Absence::kPresent;

  bool operator==(const Outcome&) const = default;
};

// The words that users read. A present phone's absence is the empty word.
std::string_view name_of(Cause cause);
std::string_view name_of(Absence absence);

}  // namespace layercast::inline phone
