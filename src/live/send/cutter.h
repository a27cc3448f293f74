// Cuts one encoder's MPEG-TS at each key frame.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "live/complaint.h"
#include "live/media/demuxer.h"

namespace layercast::inline live {

// What to tell FFmpeg, so that each segment begins with a key frame of a closed GOP.
std::string key_frame_options(MediaTime segment, const MediaTrack& pictures);

// Gives each group of pictures (GOP) with the sound that came meanwhile, as soon as the next key
// frame begins. It takes any bytes, and holds at most one GOP. Each unit of the input is in a GOP,
// or is counted in a complaint.
class Cutter {
 public:
  static constexpr std::size_t kMaxGopBytes = 64 << 20;

  // Complaints call the input by `name`.
  Cutter(std::string name, MediaTime segment, Complain complain);
  Cutter(const Cutter&) = delete;
  Cutter& operator=(const Cutter&) = delete;

  std::vector<Clip> push(ByteView bytes);
  // At the end of the stream, or of a part of it. It goes on at the next key frame.
  std::vector<Clip> finish();
  // The same where the stream may have broken off within a picture.
  std::vector<Clip> abandon();
  // The stream has stalled, and will go on. Gives the open GOP only if that fills a segment.
  std::vector<Clip> pause();
  bool holds_gop() const { return open_.has_value(); }
  std::uint64_t media_packets() const { return demuxer_.media_packets(); }
  // Whether the latest GOP ended with no key frame to go on from it.
  bool has_broken_off() const { return has_broken_off_; }

 private:
  void take(std::vector<Demuxed> found);
  void take_tracks(std::vector<MediaTrack> tracks);
  void take_key_frame(const KeyFrameStart& key);
  void take_unit(MediaUnit unit);
  void follow_time(MediaTime dts);
  bool is_leap(MediaTime dts) const;
  void break_off();
  void miss_key_frame();
  // Without the next key frame's time, the GOP ends one picture after its last.
  void close(std::optional<MediaTime> next = std::nullopt);
  void complain(const char* topic, const std::string& text, bool is_lasting,
                UnitCount left_out = {});

  std::string name_;
  MediaTime segment_;
  MediaTime longest_gop_;
  Complain complain_;
  Demuxer demuxer_;
  std::optional<std::vector<MediaTrack>> tracks_;
  std::optional<Clip> open_;
  std::vector<std::uint32_t> places_;  // Of the tracks, among those of the open GOP.
  std::size_t open_bytes_ = 0;
  bool has_hole_ = false;              // After `without_key_since_`.
  std::optional<MediaTime> last_dts_;  // The highest since the latest key frame or leap.
  MediaTime last_step_;                // Between two pictures.
  bool has_broken_off_ = false;
  MediaTime without_key_since_{};
  std::vector<Clip> closed_;
};

}  // namespace layercast::inline live
