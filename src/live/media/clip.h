// Pictures and their sound, as an encoder made them and without a container.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <tuple>
#include <vector>

#include "core/base/bytes.h"
#include "live/complaint.h"

namespace layercast::inline live {

// MPEG's clock. A timestamp has 33 bits, and so starts again after 26.5 hours.
using MediaTime = std::chrono::duration<std::int64_t, std::ratio<1, 90'000>>;
inline constexpr MediaTime kTimestampCycle{std::int64_t{1} << 33};

constexpr MediaTime as_timestamp(MediaTime time) {
  return MediaTime(time.count() & (kTimestampCycle.count() - 1));
}

// The shorter way round. Negative if `to` is the earlier one.
constexpr MediaTime time_between(MediaTime from, MediaTime to) {
  return as_timestamp(to - from + kTimestampCycle / 2) - kTimestampCycle / 2;
}

// So many of these fit in one table of MPEG-TS.
inline constexpr std::size_t kMaxTracks = 8;
inline constexpr std::size_t kMaxDescriptorBytes = 120;

struct MediaTrack {
  std::uint8_t type = 0;  // MPEG's stream_type, which names the codec.
  Bytes descriptors;
  // For a private type, whose it is by its program's table, such as "HDMV". Else 0.
  std::uint32_t registration = 0;

  bool operator==(const MediaTrack&) const = default;
};

// The payload of one PES packet: a picture, or some frames of sound.
struct MediaUnit {
  std::uint32_t track = 0;
  std::uint8_t stream_id = 0;
  MediaTime pts{};
  MediaTime dts{};
  bool is_key = false;
  Bytes bytes;
  // How many begin in it, if it is of pictures. Only the sender's account needs that, so it does
  // not go on air, and equal units may differ in it.
  std::uint32_t pictures = 1;

  bool is_picture() const { return track == 0; }
  UnitCount count() const {
    return is_picture() ? UnitCount{.pictures = pictures} : UnitCount{.sound = 1};
  }
  bool operator==(const MediaUnit& other) const {
    return std::tie(track, stream_id, pts, dts, is_key, bytes) ==
           std::tie(other.track, other.stream_id, other.pts, other.dts, other.is_key, other.bytes);
  }
};

// It begins with a key frame, so it plays by itself.
struct Clip {
  MediaTime start{};  // The key frame's timestamp. The units' times count from it.
  MediaTime length{};
  std::vector<MediaTrack> tracks;  // The pictures' comes first. "Sound" is all the others.
  std::vector<MediaUnit> units;

  MediaTime end() const { return as_timestamp(start + length); }
  // Whether `next` goes on where this one ends, from the same encoder.
  bool leads_to(const Clip& next) const {
    return end() == next.start && tracks[0].type == next.tracks[0].type;
  }
  // Makes room for the units of another table of tracks, and gives the place of each. One for which
  // no place is left gets kMaxTracks.
  std::vector<std::uint32_t> take_tracks(const std::vector<MediaTrack>& others);
  void append(Clip next);
  // In place of its own. Both clips start with the same picture.
  void take_sound_of(const Clip& other);
  std::size_t picture_bytes() const;
  UnitCount count() const;

  bool operator==(const Clip&) const = default;
};

// As it goes on air. That is smaller than MPEG-TS, which fills each picture up to a whole packet
// and repeats its tables.
Bytes packed_clip(const Clip& clip);

// Any bytes may follow the clip. Nothing unless it is whole, and within the limits above.
std::optional<Clip> unpacked_clip(ByteView bytes);

}  // namespace layercast::inline live
