// Takes MPEG-TS apart as it comes. It reads the first program, and needs to know no codec.
#pragma once

#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "live/media/clip.h"

namespace layercast::inline live {

// Told with the frame's first packet, since its end shows only when the next frame begins.
struct KeyFrameStart {
  MediaTime pts{};
  MediaTime dts{};

  bool operator==(const KeyFrameStart&) const = default;
};

// Tracks come before their units, and again when they change. There are none if the program has no
// video. Times are the stream's own timestamps.
using Demuxed = std::variant<std::vector<MediaTrack>, KeyFrameStart, MediaUnit>;

// It takes any bytes, in pieces of any size, and holds at most one unit for each track.
class Demuxer {
 public:
  static constexpr std::size_t kMaxUnitBytes = 16 << 20;

  std::vector<Demuxed> push(ByteView bytes);
  // At the end of the stream.
  std::vector<Demuxed> finish();

  // Bytes that were in no packet.
  std::uint64_t stray_bytes() const { return stray_bytes_; }
  // How often packets were missing from a track. A unit with a hole is left out.
  std::uint64_t holes() const { return holes_; }

 private:
  struct Packet {
    bool starts_unit = false;
    std::uint8_t counter = 0;
    std::uint8_t flags = 0;  // Of its adaptation field.
    ByteView payload;
  };
  // A track, and its PES packet so far.
  struct Lane {
    std::uint16_t pid = 0;
    std::optional<std::uint8_t> counter;
    Bytes last_payload;
    bool is_open = false;
    bool is_key = false;
    Bytes pes;
    std::size_t header_bytes = 0;  // 0 until the header has been read.
    std::optional<MediaTime> pts;  // Of the latest header that had one.
    MediaTime dts{};
  };

  void read_packet(ByteView bytes);
  void read_table_packet(const Packet& packet, Bytes& section);
  void read_section(Bytes& section);
  void read_pat(ByteView body);
  void read_pmt(ByteView body);
  void read_track_packet(const Packet& packet, std::uint32_t track);
  void read_pes_header(std::uint32_t track);
  void end_unit(std::uint32_t track);

  Bytes unread_;
  bool is_in_step_ = false;
  Bytes pat_;
  Bytes pmt_;
  std::uint16_t program_ = 0;
  std::optional<std::uint16_t> pmt_pid_;
  std::optional<std::vector<MediaTrack>> tracks_;
  std::vector<Lane> lanes_;
  std::vector<Demuxed> found_;
  std::uint64_t stray_bytes_ = 0;
  std::uint64_t holes_ = 0;
};

}  // namespace layercast::inline live
