// Finds the pictures in a track of video by its own syntax, whatever its muxer flagged and wherever
// that cut its PES packets.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <variant>
#include <vector>

#include "live/media/clip.h"
#include "live/media/video_syntax.h"

namespace layercast::inline live {

struct Timestamps {
  MediaTime pts{};
  MediaTime dts{};

  bool operator==(const Timestamps&) const = default;
};

// Told with the frame's first slice, since its end shows only when the next frame begins.
struct KeyFrameStart : Timestamps {};

// Packets are missing here.
struct Hole {};

// One is left out here, since no timestamp has come after the start or a hole.
struct UntimedPicture {};

// Tracks come before their units, and again when they change. There are none if no program has
// video. Times are the stream's own timestamps.
using Demuxed =
    std::variant<std::vector<MediaTrack>, KeyFrameStart, MediaUnit, Hole, UntimedPicture>;

// A unit begins with each picture. One that has no timestamp and is no key frame gets the times of
// the one before. Joined with that, it is timed by a player as in the input. A key frame is given
// the parameter sets that it lacks, so a decoder can begin at any. No other byte changes.
class PictureReader {
 public:
  static constexpr std::size_t kMaxUnitBytes = 16 << 20;

  explicit PictureReader(std::uint8_t type) : type_(type) {}

  void begin_packet(std::uint8_t stream_id, std::optional<Timestamps> times);
  void add(ByteView payload, std::vector<Demuxed>& found);
  // Gives the unit so far. If more of it follows, that is another unit with the same times.
  void flush(std::vector<Demuxed>& found);
  // Bytes are missing here. Returns whether that cost a picture which had begun.
  bool skip_hole(std::vector<Demuxed>& found);

  // Whether a key frame was of no use, since no parameter set has ever come.
  bool lacks_parameters() const { return lacks_parameters_; }

 private:
  // Places count in `bytes_`.
  struct PacketStart {
    std::size_t at = 0;
    std::optional<Timestamps> times;
  };
  // What stands before a picture's first slice.
  struct Head {
    std::size_t at = 0;
    std::optional<Timestamps> times;
    std::vector<std::size_t> pieces;
    bool opens_packet = false;
  };

  void read_piece(std::size_t at, std::vector<Demuxed>& found);
  Head head_from(std::size_t start_code);
  bool begins_with(const PacketStart& packet, std::size_t start_code) const;
  void begin_picture(const Head& head, PictureKind kind, std::vector<Demuxed>& found);
  void remember(ParameterName name, ByteView set);
  std::optional<Timestamps> times_of(const Head& head, bool is_key);
  // Gives so many bytes as the open unit, if there is one, and forgets them.
  void give(std::size_t bytes, std::vector<Demuxed>& found);

  std::uint8_t type_;
  std::uint8_t stream_id_ = 0;
  Bytes bytes_;
  std::size_t scanned_ = 0;
  std::deque<PacketStart> packets_;
  std::optional<Head> head_;
  std::optional<MediaUnit> unit_;  // It has only the bytes that were put before those of `bytes_`.
  std::map<ParameterName, Bytes> parameters_;
  bool lacks_parameters_ = false;
  // What times a key frame that has no timestamp.
  std::optional<MediaTime> last_dts_;
  std::int64_t pictures_since_ = 0;
  MediaTime step_{};
  MediaTime key_delay_{};
};

}  // namespace layercast::inline live
