// The messages of feed.proto, as plain values. That file describes the protocol.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "core/base/ranges.h"
#include "core/coding/plan.h"
#include "os/clock_reading.h"

namespace layercast::inline feed {

inline constexpr const char* kFeedService = "feed";
inline constexpr const char* kTimeService = "time";

// The feed numbers slots block after block: segment * budget + the slot's place in its block.
using SlotNumber = std::uint64_t;

// One past the highest slot of the set.
inline SlotNumber front_of(const RangeSet& slots) {
  return slots.empty() ? 0 : slots.ranges().back().end;
}

// How a parent would come by the slots that it offers.
enum class Supply : std::uint8_t {
  kNone,     // It has lost the way to the towers, or it is a tower with no room for this child.
  kRelayed,  // Through other hosts.
  kDirect,   // It is a tower, or hears one.
};

struct TimedRun {
  RunId id = 0;
  std::uint64_t serial = 0;

  bool operator==(const TimedRun&) const = default;
};

struct Hello {
  std::uint64_t serial = 0;
  bool knows_time = false;
  TimedRun stopped;                  // Only in a blank run: see KnownRun::timed().
  std::uint64_t serial_on_disk = 0;  // See KnownRun.

  bool operator==(const Hello&) const = default;
};

struct SettingsQuestion {};

struct SettingsAnswer {
  std::string text;
};

struct TimeQuestion {
  Instant asked;
};

// For each of the last few runs before this one, how far its time is ahead of this one's at most.
using EarlierRuns = std::map<RunId, Duration>;
inline constexpr std::size_t kEarlierRunsKept = 8;

// The run times within which a node's clock may have been behind, before its last leap.
struct Lapse {
  Duration from{};
  Duration to{};

  bool operator==(const Lapse&) const = default;
};

struct TimeAnswer {
  Instant asked;
  Duration at_least{};
  Duration at_most{};
  // The latest word of a keeper of the time. Its instant is on the asker's clock, and lies as far
  // before the question as the word lay before the answer. The operator sends its own apart.
  std::optional<ClockReading> reading;
  EarlierRuns earlier;
  std::optional<Lapse> lapse;
  // The run time at which this process learnt it. It knows of no lapse before that.
  std::optional<Duration> kept_since;
};

struct Heartbeat {
  Supply supply = Supply::kNone;
  RangeSet held;
  std::uint64_t answered = 0;
  // Every way that it has leaves the towers through a host that is not of the first tier.
  bool detour = false;
  // The last HostProgress of this child in the run, from whichever process. 0 for none.
  std::uint32_t progress = 0;
  bool wants_stripes = false;  // See stripes.h.
  // It has no supply because both towers are down, and not because it is cut off from them.
  bool towers_down = false;
};

// A disk that hangs and then loses power forgets how far its host got, so the parents remember.
struct HostProgress {
  // The host has sealed, or owes, every segment before this one.
  std::uint32_t next_segment = 0;
  // So many of the last have been slow to reach any collector.
  std::uint32_t unsaved = 0;

  bool operator==(const HostProgress&) const = default;
};

struct FeedRequest {
  std::uint64_t number = 0;
  bool stream = false;
  RangeSet fetch;
};

// The packets of some slots in a row: the unit in which the feed carries them.
struct Bundle {
  SlotNumber first_slot = 0;
  std::vector<std::string> packets;

  Range slots() const { return {first_slot, first_slot + packets.size()}; }
};

struct FeedMessage {
  using Body = std::variant<Hello, SettingsQuestion, SettingsAnswer, TimeQuestion, TimeAnswer,
                            ClockReading, Heartbeat, FeedRequest, Bundle, HostProgress>;

  RunId run = 0;
  Body body;
};

std::string serialize(FeedMessage message);

// Throws BadInput unless the bytes are a whole message whose numbers are safe to compute with.
FeedMessage parse_feed_message(std::string_view bytes);

}  // namespace layercast::inline feed
