// Takes MPEG-TS apart as it comes. It reads the one program that has video.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "live/complaint.h"
#include "live/media/picture_reader.h"

namespace layercast::inline live {

// It takes any bytes, in pieces of any size, and holds at most one unit for each track. Packets
// may have 188, 192 or 204 bytes, and a piece may be one datagram of RTP.
class Demuxer {
 public:
  // Complaints lack their subject, as in "has two videos".
  explicit Demuxer(Complain complain = [](const Complaint& /*any*/) {})
      : complain_(std::move(complain)) {}

  std::vector<Demuxed> push(ByteView bytes);
  // At the end of the stream.
  std::vector<Demuxed> finish();
  // Whether the latest picture may lack its end.
  bool is_within_picture() const { return !lanes_.empty() && lanes_[0].is_within_unit(); }
  // Gives that picture if it does not, and goes on as before.
  std::vector<Demuxed> pause();
  // Leaves it out if it does.
  void drop_unfinished_picture();

  // Packets of pictures or sound.
  std::uint64_t media_packets() const { return media_packets_; }
  // Bytes that were in no packet.
  std::uint64_t stray_bytes() const { return stray_bytes_; }
  // How often packets were missing from a track. A unit with a hole is left out.
  std::uint64_t holes() const { return holes_; }
  bool lacks_parameters() const { return pictures_.lacks_parameters(); }

 private:
  struct Packet {
    bool starts_unit = false;
    std::uint8_t counter = 0;
    std::uint8_t flags = 0;     // Of its adaptation field.
    bool has_stuffing = false;  // As a PES packet's last has, unless it just fits.
    ByteView payload;
  };
  // A track, and its PES packet so far.
  struct Lane {
    bool is_within_unit() const { return is_open && !seems_whole; }

    std::uint16_t pid = 0;
    std::optional<std::uint8_t> counter;
    Bytes last_payload;
    bool is_open = false;
    bool is_key = false;
    bool seems_whole = false;  // Its length is open, and its latest packet had stuffing.
    Bytes pes;
    std::size_t passed_on = 0;        // Bytes of pictures, which `pes` no longer holds.
    std::size_t header_bytes = 0;     // 0 until the header has been read.
    std::optional<Timestamps> times;  // Of the latest header that had any.
  };

  void read_packet(ByteView bytes);
  bool find_step(ByteView bytes);
  void read_table_packet(const Packet& packet, Bytes& section);
  void read_sections(Bytes& sections);
  void read_pat(ByteView body);
  void read_pmt(std::uint16_t program, ByteView body);
  void change_tracks(std::vector<MediaTrack> tracks, std::vector<Lane> lanes);
  void read_track_packet(const Packet& packet, std::uint32_t track);
  void read_pes_header(std::uint32_t track);
  void end_unit(std::uint32_t track);
  void drop_unit(std::uint32_t track);
  void complain_of_choice() const;

  Complain complain_;
  Bytes unread_;
  std::size_t stride_ = 0;  // From one packet to the next, or 0 if it is out of step.
  std::size_t to_skip_ = 0;
  std::map<std::uint16_t, Bytes> sections_{{0, {}}};  // By PID, the part that has come.
  std::set<std::uint16_t> programs_;
  std::set<std::uint16_t> without_video_;
  std::optional<std::uint16_t> program_;
  Bytes pmt_;
  PictureReader pictures_{0};
  std::optional<std::vector<MediaTrack>> tracks_;
  std::vector<Lane> lanes_;
  std::vector<Demuxed> found_;
  std::uint64_t media_packets_ = 0;
  std::uint64_t stray_bytes_ = 0;
  std::uint64_t holes_ = 0;
};

}  // namespace layercast::inline live
