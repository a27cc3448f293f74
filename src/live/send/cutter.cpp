#include "live/send/cutter.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace layercast::inline live {

using namespace std::chrono_literals;

namespace {

// Some muxers write no DTS. The n-th picture is then decoded a fixed time before the n-th is shown,
// which is the least that decodes none too late.
void mend_decoding_times(Clip& gop) {
  std::vector<MediaUnit*> pictures;
  std::vector<MediaTime> shown;
  for (MediaUnit& unit : gop.units) {
    if (unit.is_picture()) shown.push_back(pictures.emplace_back(&unit)->pts);
  }
  if (std::ranges::is_sorted(pictures, {}, &MediaUnit::dts)) return;
  std::ranges::sort(shown);
  MediaTime delay{};
  for (std::size_t index = 0; index < shown.size(); ++index)
    delay = std::max(delay, shown[index] - pictures[index]->pts);
  for (std::size_t index = 0; index < shown.size(); ++index)
    pictures[index]->dts = shown[index] - delay;
}

}  // namespace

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
      demuxer_([this](const Complaint& its) {
        this->complain(its.topic.c_str(), its.text, its.is_lasting, its.left_out);
      }),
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

std::vector<Clip> Cutter::abandon() {
  demuxer_.drop_unfinished_picture();
  return finish();
}

std::vector<Clip> Cutter::pause() {
  take(demuxer_.pause());
  const MediaTime length =
      time_between(without_key_since_, last_dts_.value_or(without_key_since_)) + last_step_;
  if (length >= segment_ && !demuxer_.is_within_picture()) close();
  return std::exchange(closed_, {});
}

void Cutter::take(std::vector<Demuxed> found) {
  for (Demuxed& item : found) {
    if (auto* tracks = std::get_if<std::vector<MediaTrack>>(&item)) take_tracks(std::move(*tracks));
    if (const auto* key = std::get_if<KeyFrameStart>(&item)) take_key_frame(*key);
    if (std::holds_alternative<Hole>(item)) has_hole_ = true;
    if (std::holds_alternative<UntimedPicture>(item)) {
      complain("timestamps", "has pictures with no timestamp after its start or a hole", false,
               {.pictures = 1});
    }
    if (auto* unit = std::get_if<MediaUnit>(&item)) take_unit(std::move(*unit));
  }
}

void Cutter::take_tracks(std::vector<MediaTrack> tracks) {
  if (tracks.empty() || (open_ && open_->tracks[0].type != tracks[0].type)) close();
  if (tracks.empty())
    complain("video", "has no video in H.264, H.265 or MPEG-2: give ffmpeg -c:v libx264", true);
  if (open_) places_ = open_->take_tracks(tracks);
  tracks_ = std::move(tracks);
}

void Cutter::take_key_frame(const KeyFrameStart& key) {
  if (is_leap(key.dts) || time_between(last_dts_.value_or(key.dts), key.dts) < 0s) break_off();
  close(key.pts);
  last_dts_ = without_key_since_ = key.dts;
  has_hole_ = false;
  open_ = Clip{.start = key.pts};
  places_ = open_->take_tracks(tracks_.value());
  open_bytes_ = 0;
}

void Cutter::take_unit(MediaUnit unit) {
  if (unit.is_picture()) follow_time(unit.dts);
  if (!open_) {
    return complain("between key frames",
                    "began or broke off between two key frames, and cannot play until the next",
                    false, unit.count());
  }
  if (places_[unit.track] == kMaxTracks) {
    return complain("tracks", "changes its tracks, and the new ones begin at the next key frame",
                    false, unit.count());
  }
  unit.track = places_[unit.track];
  open_bytes_ += sizeof unit + unit.bytes.size();
  if (open_bytes_ > kMaxGopBytes) {
    open_->units.push_back(std::move(unit));
    complain("size",
             fmt::format("has over {} MiB between two key frames: lower its bitrate",
                         kMaxGopBytes >> 20),
             true, open_->count());
    open_.reset();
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
  const auto last =
      std::ranges::find_if(open_->units.rbegin(), open_->units.rend(), &MediaUnit::is_picture);
  if (unit.is_picture() && last != open_->units.rend() && last->pts == unit.pts) {
    last->bytes.insert(last->bytes.end(), unit.bytes.begin(), unit.bytes.end());
    last->pictures += unit.pictures;
  } else {
    open_->units.push_back(std::move(unit));
  }
}

// Pictures with no DTS go back and forth within their GOP, so that is no leap.
bool Cutter::is_leap(MediaTime dts) const {
  return !last_dts_ || time_between(*last_dts_, dts) > longest_gop_ ||
         time_between(without_key_since_, dts) < -longest_gop_;
}

void Cutter::follow_time(MediaTime dts) {
  const MediaTime without_key = time_between(without_key_since_, dts);
  const bool has_lost_its_key = has_hole_ && without_key >= segment_;
  const bool breaks_off = is_leap(dts) || has_lost_its_key;
  if (breaks_off || without_key >= longest_gop_) {
    breaks_off ? break_off() : miss_key_frame();
    last_dts_ = without_key_since_ = dts;
    has_hole_ = false;
  } else if (const MediaTime step = time_between(last_dts_.value_or(dts), dts); step > 0s) {
    last_step_ = step;
    last_dts_ = dts;
  }
}

// The encoder began again or paused, or pictures were lost. Receivers close that gap, so sound from
// beyond it would be played over other pictures.
void Cutter::break_off() {
  constexpr MediaTime kMostSoundBehind = 3s;
  const std::size_t before = closed_.size();
  close();
  if (closed_.size() == before) return;
  Clip& gop = closed_.back();
  const std::size_t erased = std::erase_if(gop.units, [&](const MediaUnit& unit) {
    return !unit.is_picture() && (unit.pts >= gop.length || unit.pts < -kMostSoundBehind);
  });
  if (erased > 0)
    complain("gaps", "has sound in a gap between its pictures", false, {.sound = erased});
}

void Cutter::miss_key_frame() {
  const UnitCount left_out = open_ ? open_->count() : UnitCount();
  open_.reset();
  if (demuxer_.lacks_parameters()) {
    return complain("parameter sets",
                    "has key frames, but no parameter sets (SPS and PPS) have come: start `send` "
                    "before the encoder, or let that repeat them",
                    true, left_out);
  }
  complain("key frames",
           fmt::format("has no key frame for {} ms, but each segment of {} ms must begin with "
                       "one: give ffmpeg {}, or set segment_ms to the encoder's interval",
                       longest_gop_ / 1ms, segment_ / 1ms,
                       key_frame_options(segment_, tracks_.value().front())),
           true, left_out);
}

void Cutter::close(std::optional<MediaTime> next) {
  std::optional<Clip> gop = std::exchange(open_, std::nullopt);
  if (!gop) return;
  const auto first = std::ranges::find_if(gop->units, &MediaUnit::is_picture);
  if (first == gop->units.end() || !first->is_key) {
    return complain("damaged key frames", "lacks a part of a key frame, so its GOP cannot play",
                    false, gop->count());
  }
  mend_decoding_times(*gop);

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

void Cutter::complain(const char* topic, const std::string& text, bool is_lasting,
                      UnitCount left_out) {
  complain_({name_ + ", " + topic, name_ + " " + text, is_lasting, left_out});
}

}  // namespace layercast::inline live
