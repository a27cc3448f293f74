#include "video/key_frames.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "core/scenario/limits.h"

namespace layercast::inline real_video {
namespace {

// WebM rounds times to milliseconds.
constexpr double kRoundingS = 0.0015;
// The share by which a GOP that counts frames may run off the clock, and so falsify the bitrates.
// At 29.97 frames a second it is 0.001, and a phone's camera is less exact.
constexpr double kMostDrift = 0.005;

struct EntryPoint {
  std::size_t frame = 0;
  double time_s = 0;
  // How long the frame before it is shown, and at least the mean. No cut can be more exact.
  double gap_s = 0;
  double mean_gap_s = 0;
};

// Times count from the first frame that any of the renditions shows.
struct TrackTimes {
  // The key frames after which no frame is decoded that is shown before them.
  std::vector<EntryPoint> entries;
  double first_s = 0;
  double last_s = 0;
  double frame_s = 0;
  double busiest_second = 0;  // Its frames.
  // From the start of its file to its first frame.
  double delay_s = 0;

  bool are_known() const { return !entries.empty() || last_s > 0; }
  double length_s() const { return last_s + frame_s; }
};

// Empty if there is none. However frames are reordered, a key frame is shown after all that were
// decoded before it.
std::string fault_of_clock(const VideoTrack& track) {
  double latest_s = -std::numeric_limits<double>::infinity();
  for (const CodedFrame& frame : track.frames) {
    if (!frame.time_s) return "does not say when its frames are shown";
    if (frame.is_key && *frame.time_s < latest_s)
      return fmt::format(
          "has times that jump back from {:g} s to {:g} s. If it was joined from pieces, check "
          "their order",
          latest_s, *frame.time_s);
    latest_s = std::max(latest_s, *frame.time_s);
  }
  return "";
}

// A segment would show the frames that the file hides.
bool is_trimmed(const VideoTrack& track) {
  return std::ranges::any_of(track.frames, &CodedFrame::is_hidden);
}

TrackTimes times_of(const VideoTrack& track) {
  if (!fault_of_clock(track).empty()) return {};
  std::vector<double> shown(track.frames.size());
  std::ranges::transform(track.frames, shown.begin(), [](const auto& one) { return *one.time_s; });
  std::vector<double> sorted;
  for (const CodedFrame& frame : track.frames) {
    if (!frame.is_hidden) sorted.push_back(*frame.time_s);
  }
  if (sorted.empty()) throw BadInput(track.file.string() + " hides all of its frames");
  std::ranges::sort(sorted);
  TrackTimes times{.last_s = sorted.back() - sorted.front(),
                   .delay_s = sorted.front() - track.file_start_s};
  times.frame_s = times.last_s / std::max(static_cast<double>(sorted.size()) - 1, 1.0);
  for (auto frame = sorted.begin(); frame != sorted.end(); ++frame) {
    times.busiest_second =
        std::max<double>(times.busiest_second,
                         std::lower_bound(frame, sorted.end(), *frame + 1 - kRoundingS) - frame);
  }
  if (is_trimmed(track)) return times;
  double earliest = std::numeric_limits<double>::infinity();
  for (std::size_t index = shown.size(); index-- > 0;) {
    if (track.frames[index].is_key && shown[index] <= earliest) {
      const double gap_s = index > 0 ? sorted[index] - sorted[index - 1] : 0;
      times.entries.push_back(
          {index, shown[index] - sorted.front(), std::max(gap_s, times.frame_s), times.frame_s});
    }
    earliest = std::min(earliest, shown[index]);
  }
  std::ranges::reverse(times.entries);
  return times;
}

// Where video begins after its sound, one transcoder fills the gap and another drops it. Renditions
// end together, which tells whether they share their files' starts or their first frames.
std::vector<TrackTimes> times_in_step(std::span<const VideoTrack> tracks) {
  std::vector<TrackTimes> by_frames(tracks.size());
  std::ranges::transform(tracks, by_frames.begin(), times_of);
  const double least_s = std::ranges::min_element(by_frames, {}, &TrackTimes::delay_s)->delay_s;
  std::vector<TrackTimes> by_files = by_frames;
  for (TrackTimes& times : by_files) {
    if (times.delay_s - least_s <= times.frame_s + kRoundingS) continue;
    times.first_s = times.delay_s - least_s;
    times.last_s += times.first_s;
    for (EntryPoint& entry : times.entries) entry.time_s += times.first_s;
  }
  const auto ends_apart_s = [](const std::vector<TrackTimes>& all) {
    const auto [first, last] = std::ranges::minmax_element(all, {}, &TrackTimes::length_s);
    return last->length_s() - first->length_s();
  };
  return ends_apart_s(by_files) < ends_apart_s(by_frames) ? by_files : by_frames;
}

struct SegmentCuts {
  std::vector<EntryPoint> starts;
  // Otherwise the next segment has no entry point.
  bool are_all = false;
};

// One frame, but less than a segment.
double slack_between(const EntryPoint& one, const EntryPoint& other, double segment_s) {
  return std::min(std::max(one.gap_s, other.gap_s) + kRoundingS, segment_s - kRoundingS);
}

// Each segment is as long as it should be, to a frame. Of several such cuts this takes the first
// that is not early by the clock.
SegmentCuts cuts_of(const TrackTimes& times, double segment_s) {
  if (times.entries.empty() || times.entries.front().frame != 0 || times.first_s > 0) return {};
  SegmentCuts cuts;
  for (auto next = times.entries.begin(); next != times.entries.end();) {
    const EntryPoint start = cuts.starts.emplace_back(*next);
    if (times.length_s() < start.time_s + segment_s + kRoundingS) break;
    const double due_s = static_cast<double>(cuts.starts.size()) * segment_s;
    auto entry = std::exchange(next, times.entries.end());
    while (++entry != times.entries.end() && entry->time_s < start.time_s + 2 * segment_s) {
      const double slack_s = slack_between(start, *entry, segment_s);
      if (std::abs(entry->time_s - start.time_s - segment_s) > slack_s ||
          std::abs(entry->time_s - due_s) > slack_s + kMostDrift * due_s) {
        continue;
      }
      next = entry;
      if (entry->time_s >= due_s - kRoundingS) break;
    }
  }
  cuts.are_all = times.last_s < cuts.starts.back().time_s + segment_s + times.frame_s / 2;
  return cuts;
}

// How the tracks are cut at one length of segment.
class Cutting {
 public:
  Cutting(std::span<const VideoTrack> tracks, std::span<const TrackTimes> times, double segment_s)
      : tracks_(tracks), segment_s_(segment_s) {
    for (const TrackTimes& its : times) cuts_.push_back(cuts_of(its, segment_s));
  }

  // Empty if they fit.
  std::string fault() const {
    for (std::size_t track = 0; track < cuts_.size(); ++track) {
      if (cuts_[track].are_all) continue;
      const std::string file = tracks_[track].file.string();
      if (const std::string fault = fault_of_clock(tracks_[track]); !fault.empty())
        return fmt::format("{} {}.", file, fault);
      if (is_trimmed(tracks_[track]))
        return file + " was trimmed without encoding, and still holds the frames that it hides.";
      const std::size_t segment = cuts_[track].starts.size();
      return fmt::format("{} has no key frame of a closed GOP at {:g} s, where segment {} begins.",
                         file, static_cast<double>(segment) * segment_s_, segment);
    }
    for (std::size_t segment = 0; segment < segments(); ++segment) {
      const EntryPoint& first = cuts_.front().starts[segment];
      for (std::size_t track = 1; track < cuts_.size(); ++track) {
        const EntryPoint& its = cuts_[track].starts[segment];
        // A still picture is one long frame, and excuses no jump between renditions.
        const double slack_s = std::min(slack_between(first, its, segment_s_),
                                        std::max(first.mean_gap_s, its.mean_gap_s) + kRoundingS);
        if (std::abs(its.time_s - first.time_s) <= slack_s) continue;
        return fmt::format("segment {} would begin at {:g} s in {}, but at {:g} s in {}.", segment,
                           first.time_s, tracks_.front().file.string(), its.time_s,
                           tracks_[track].file.string());
      }
    }
    return "";
  }

  // Then it goes with a track that is mended.
  bool follows_the_clock(std::size_t track) const {
    double segment = 0;
    for (const EntryPoint& start : cuts_[track].starts) {
      const double late_s = start.time_s - segment++ * segment_s_;
      if (late_s < -kRoundingS || late_s > start.mean_gap_s) return false;
    }
    return cuts_[track].are_all;
  }

  // The few frames that a track has beyond the others' last segment stay in that one.
  SegmentStarts starts(std::size_t track) const {
    SegmentStarts frames(segments());
    std::ranges::transform(std::span(cuts_[track].starts).first(frames.size()), frames.begin(),
                           &EntryPoint::frame);
    return frames;
  }

 private:
  std::size_t segments() const {
    std::size_t fewest = cuts_.front().starts.size();
    for (const SegmentCuts& its : cuts_) fewest = std::min(fewest, its.starts.size());
    return fewest;
  }

  std::span<const VideoTrack> tracks_;
  double segment_s_;
  std::vector<SegmentCuts> cuts_;
};

// Encoders differ by some frames at the end, above all at other frame rates.
void check_lengths(std::span<const VideoTrack> tracks, std::span<const TrackTimes> times,
                   double segment_s) {
  const auto [shortest, longest] = std::ranges::minmax_element(times, {}, &TrackTimes::length_s);
  if (!shortest->are_known() || longest->last_s < shortest->length_s() + segment_s / 4) return;
  throw BadInput(
      fmt::format("{} lasts {:g} s and {} lasts {:g} s, but renditions must be equally long",
                  tracks[shortest - times.begin()].file.string(), shortest->length_s(),
                  tracks[longest - times.begin()].file.string(), longest->length_s()));
}

// The lengths to try are the first track's first few GOPs, and a round one before an exact one.
std::string other_length_text(std::span<const VideoTrack> tracks,
                              std::span<const TrackTimes> times) {
  constexpr std::size_t kMostGops = 8;
  const std::vector<EntryPoint>& entries = times.front().entries;
  for (std::size_t gops = 1; gops < entries.size() && gops <= kMostGops; ++gops) {
    for (const double step_ms : {100, 1}) {
      const double ms = step_ms * std::round(1000 * entries[gops].time_s / step_ms);
      const bool is_near = std::abs(ms - 1000 * entries[gops].time_s) <= kMostDrift * ms;
      if (is_near && ms >= 1 && ms <= kMaxSegmentMs &&
          Cutting(tracks, times, ms / 1000).fault().empty()) {
        return fmt::format(" The key frames would fit --segment-ms {:.0f}.", ms);
      }
    }
  }
  return "";
}

// A steady frame rate gives each segment a frame to begin with, and H.264 needs even sides.
std::string mending_command(const VideoTrack& track, const TrackTimes& times, double segment_s) {
  const double length_s = !times.are_known()
                              ? static_cast<double>(track.frames.size()) / track.frames_per_s
                              : times.length_s();
  const double kbps = 8e-3 * static_cast<double>(track.bytes) / std::max(length_s, segment_s);
  const Path file = std::filesystem::absolute(track.file);
  const Path name = file.extension() == ".mp4" ? file.stem() : file.filename();
  // `fps` drops each frame whose time goes back, so such a frame is put just after the one before.
  const std::string clock = fmt::format(
      R"(if(N\,PREV_OUTPTS+if(gt(PTS\,PREV_INPTS)\,PTS-PREV_INPTS\,round(1/{:.9g}/TB))\,{:.6f}/TB))",
      track.frames_per_s, times.first_s);
  // AV1's decoder hands out hidden frames too.
  const std::string trim =
      is_trimmed(track)
          ? fmt::format("trim={:.6f}:{:.6f},", times.delay_s - times.frame_s / 2 + kRoundingS,
                        times.delay_s + times.length_s() - times.first_s - kRoundingS)
          : "";
  // The stated rate may be that of the first frames alone.
  const double rate =
      times.busiest_second > track.frames_per_s + 1 ? times.busiest_second : track.frames_per_s;
  // Filters that were built anew for another size of picture would begin again at time 0.
  return fmt::format(
      "ffmpeg -reinit_filter 0 -i {} -map 0:V:0 "
      "-vf 'scale,{}setpts={},fps={:.9g}:start_time=0,pad=ceil(iw/2)*2:ceil(ih/2)*2' "
      "-c:v libx264 -b:v {:.0f}k -forced-idr 1 -force_key_frames 'expr:gte(t+0.0001,n_forced*{})' "
      "{}",
      in_single_quotes(file), trim, clock, std::max(rate, 1 / segment_s), std::ceil(kbps),
      segment_s, in_single_quotes(file.parent_path() / (name.string() + "-keyed.mp4")));
}

}  // namespace

std::string mending_advice(std::span<const VideoTrack> tracks, std::uint32_t segment_ms,
                           std::span<const std::size_t> unsound) {
  const double segment_s = segment_ms / 1000.0;
  const std::vector<TrackTimes> times = times_in_step(tracks);
  for (const VideoTrack& track : tracks) {
    if (!fault_of_clock(track).empty() && is_trimmed(track)) {
      return fmt::format(
          " FFmpeg skips the frames of {} that overlap, so no command can mend it. Join the pieces "
          "of one recording in order, and whole recordings with FFmpeg's concat demuxer.",
          track.file.string());
    }
  }
  const Cutting cutting(tracks, times, segment_s);
  std::string text;
  if (tracks.size() == 1 && tracks.front().codec == "av1")
    text += " Only their own encoder can move the key frames of spatial layers and keep them.";
  text += " Encode again with key frames that fit, and import that:";
  for (std::size_t track = 0; track < tracks.size(); ++track) {
    if (!cutting.follows_the_clock(track) || std::ranges::count(unsound, track) > 0)
      text += fmt::format("\n{}", mending_command(tracks[track], times[track], segment_s));
  }
  return text;
}

std::vector<SegmentStarts> segment_starts(std::span<const VideoTrack> tracks,
                                          std::uint32_t segment_ms) {
  const double segment_s = segment_ms / 1000.0;
  const std::vector<TrackTimes> times = times_in_step(tracks);
  check_lengths(tracks, times, segment_s);
  const Cutting cutting(tracks, times, segment_s);
  if (std::string text = cutting.fault(); !text.empty()) {
    text += other_length_text(tracks, times);
    throw BadInput(text + mending_advice(tracks, segment_ms));
  }
  std::vector<SegmentStarts> starts;
  while (starts.size() < tracks.size()) starts.push_back(cutting.starts(starts.size()));
  return starts;
}

}  // namespace layercast::inline real_video
