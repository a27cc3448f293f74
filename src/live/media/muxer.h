// Writes clips as MPEG-TS.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "live/media/clip.h"

namespace layercast::inline live {

struct MuxedClip {
  struct UnitStart {
    MediaTime decoded{};  // After the clip's first picture.
    std::size_t byte = 0;
  };

  Bytes bytes;
  std::vector<UnitStart> units;

  // How many bytes a live encoder would have written, so long after the first picture.
  std::size_t bytes_due(MediaTime elapsed) const;
};

// Whichever renditions the clips are of, and whatever lies between them, the result is one program
// whose counters never skip, and in which each clip begins as the one before ends. Players wait
// through a gap, but one in the timestamps puts their sound out of step. Each clip begins with the
// tables, so a player can start at any.
class Muxer {
 public:
  MuxedClip write(const Clip& clip);

 private:
  // One PID.
  struct Lane {
    std::uint16_t pid = 0;
    std::uint8_t counter = 0;
  };

  void write_tables(const std::vector<MediaTrack>& tracks);
  void write_section(Lane& lane, std::uint8_t table, std::uint8_t version, ByteView body);
  void write_unit(const MediaUnit& unit, MediaTime pts, MediaTime dts);
  // `adaptation` is the first packet's field, without its length.
  void write_packets(Lane& lane, Bytes adaptation, ByteView payload);

  static constexpr std::uint16_t kPmtPid = 0x1000;
  static constexpr std::uint16_t kFirstTrackPid = 0x100;

  Bytes written_;
  Lane pat_;
  Lane pmt_{.pid = kPmtPid};
  std::array<Lane, kMaxTracks> lanes_;
  std::vector<MediaTrack> tracks_;
  std::uint8_t version_ = 0;

  // These times never start again.
  std::optional<MediaTime> next_start_;
  std::array<std::optional<MediaTime>, kMaxTracks> last_dts_;
};

}  // namespace layercast::inline live
