// Writes clips as MPEG-TS.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "live/media/clip.h"

namespace layercast::inline live {

// Whichever renditions the clips are of, and whatever lies between them, the result is one program
// whose counters never skip and whose time never goes back. A gap stays a gap in the timestamps.
// Each clip begins with the tables, so a player can start at any.
class Muxer {
 public:
  // `elapsed` is the air time since the clip before. It places a clip whose own timestamps cannot
  // be right, as after the encoder was started again.
  Bytes write(const Clip& clip, MediaTime elapsed);

 private:
  // One PID.
  struct Lane {
    std::uint16_t pid = 0;
    std::uint8_t counter = 0;
  };

  MediaTime start_of(const Clip& clip, MediaTime elapsed) const;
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

  // Of the clip before. Only the first is a timestamp, and the others never start again.
  std::optional<MediaTime> own_start_;
  MediaTime start_{};
  MediaTime last_shown_{};
  std::array<std::optional<MediaTime>, kMaxTracks> last_dts_;
};

}  // namespace layercast::inline live
