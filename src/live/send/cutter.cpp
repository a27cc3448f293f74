#include "live/send/cutter.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace layercast::inline live {

using namespace std::chrono_literals;

// By default the GOPs of x265 and MPEG-2 are open. Without the last option, the former forces no
// key frame within 25 pictures of another, and the latter refuses to close them. Without the
// 0.0001, rounding puts some key frames a picture late, which delays the segments after them.
std::string key_frame_options(MediaTime segment, const MediaTrack& pictures) {
  constexpr std::uint8_t kH264 = 0x1b;  // The types of later codecs are higher.
  return fmt::format("-force_key_frames 'expr:gte(t+0.0001,n_forced*{:g})' -flags +cgop {}",
                     std::chrono::duration<double>(segment).count(),
                     pictures.type >= kH264 ? "-forced-idr 1" : "-sc_threshold 1e9");
}

Cutter::Cutter(std::string name, MediaTime segment, Complain complain)
    : name_(std::move(name)),
      segment_(segment),
      longest_gop_(segment * 3 / 2),
      complain_(std::move(complain)),
      last_step_(segment) {}

std::vector<Clip> Cutter::push(ByteView bytes) {
  constexpr std::uint64_t kMostStrayBytes = 32 << 10;
  const std::uint64_t holes = demuxer_.holes();
  take(demuxer_.push(bytes));
  if (!tracks_ && demuxer_.stray_bytes() > kMostStrayBytes)
    complain("format", "is not MPEG-TS: give ffmpeg -f mpegts", true);
  if (demuxer_.holes() > holes) {
    complain(
        "holes",
        "lacks packets, so its encoder was started again or pictures are damaged. UDP can lose "
        "packets, and a pipe cannot",
        false);
  }
  return std::exchange(closed_, {});
}

std::vector<Clip> Cutter::finish() {
  take(demuxer_.finish());
  close();
  return std::exchange(closed_, {});
}

void Cutter::take(std::vector<Demuxed> found) {
  for (Demuxed& item : found) {
    if (auto* tracks = std::get_if<std::vector<MediaTrack>>(&item)) take_tracks(std::move(*tracks));
    if (const auto* key = std::get_if<KeyFrameStart>(&item)) take_key_frame(*key);
    if (auto* unit = std::get_if<MediaUnit>(&item)) take_unit(std::move(*unit));
  }
}

void Cutter::take_tracks(std::vector<MediaTrack> tracks) {
  close();
  if (tracks.empty())
    complain("video", "has no video in H.264, H.265 or MPEG-2: give ffmpeg -c:v libx264", true);
  tracks_ = std::move(tracks);
}

void Cutter::take_key_frame(const KeyFrameStart& key) {
  follow_time(key.dts);
  close(key.pts);
  without_key_since_ = key.dts;
  open_ = Clip{.start = key.pts, .tracks = tracks_.value()};
  open_bytes_ = 0;
}

void Cutter::take_unit(MediaUnit unit) {
  if (unit.is_picture()) {
    follow_time(unit.dts);
    if (time_between(without_key_since_, unit.dts) >= longest_gop_) {
      without_key_since_ = unit.dts;
      open_.reset();
      complain("key frames",
               fmt::format("has no key frame for {} ms, but each segment of {} ms must begin with "
                           "one: give ffmpeg {}, or set segment_ms to the encoder's interval",
                           longest_gop_ / 1ms, segment_ / 1ms,
                           key_frame_options(segment_, tracks_.value().front())),
               true);
    }
  }
  if (!open_) return;
  open_bytes_ += sizeof unit + unit.bytes.size();
  if (open_bytes_ > kMaxGopBytes) {
    open_.reset();
    complain("size",
             fmt::format("has over {} MiB between two key frames: lower its bitrate",
                         kMaxGopBytes >> 20),
             true);
    return;
  }
  unit.pts = time_between(open_->start, unit.pts);
  unit.dts = time_between(open_->start, unit.dts);
  if (unit.is_picture() && unit.pts < 0s) {
    complain("open GOPs",
             "has open GOPs, so pictures are lost or damaged after each gap and each change of "
             "quality: give ffmpeg " +
                 key_frame_options(segment_, open_->tracks.front()),
             false);
  }
  open_->units.push_back(std::move(unit));
}

// A leap is another run of the encoder, whose pictures do not belong to the open GOP. Or pictures
// paused, and receivers close that gap, so its sound would be played over the pictures after it.
void Cutter::follow_time(MediaTime dts) {
  const MediaTime step = time_between(last_dts_.value_or(dts), dts);
  if (!last_dts_ || step < 0s || step > longest_gop_) {
    const std::size_t before = closed_.size();
    close();
    if (closed_.size() > before) {
      Clip& gop = closed_.back();
      std::erase_if(gop.units, [&](const MediaUnit& unit) {
        return !unit.is_picture() && unit.pts >= gop.length;
      });
    }
    without_key_since_ = dts;
  } else if (step > 0s) {
    last_step_ = step;
  }
  last_dts_ = dts;
}

void Cutter::close(std::optional<MediaTime> next) {
  std::optional<Clip> gop = std::exchange(open_, std::nullopt);
  if (!gop) return;
  const auto first = std::ranges::find_if(gop->units, &MediaUnit::is_picture);
  if (first == gop->units.end() || !first->is_key) return;  // The key frame had a hole.

  std::int64_t pictures = 0;
  MediaTime last_shown{};
  MediaTime decoding_time{};
  for (const MediaUnit& unit : gop->units) {
    if (!unit.is_picture()) continue;
    ++pictures;
    last_shown = std::max(last_shown, unit.pts);
    decoding_time = unit.dts - first->dts;
  }
  const MediaTime own = last_shown + (pictures > 1 ? decoding_time / (pictures - 1) : last_step_);
  gop->length =
      std::clamp(next ? time_between(gop->start, *next) : own, MediaTime(1), 2 * longest_gop_);
  closed_.push_back(*std::move(gop));
  has_broken_off_ = !next;
}

void Cutter::complain(const char* topic, const std::string& text, bool is_lasting) {
  complain_({name_ + " " + topic, name_ + " " + text, is_lasting});
}

}  // namespace layercast::inline live
