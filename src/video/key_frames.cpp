#include "video/key_frames.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "core/scenario/limits.h"

namespace layercast::inline real_video {
namespace {

// WebM rounds times to milliseconds.
constexpr double kRoundingS = 0.0015;
// At 29.97 frames a second, a GOP of 30 is longer than a second by this share.
constexpr double kNtscExcess = 0.001;

struct EntryPoint {
  std::size_t frame = 0;
  double time_s = 0;
};

// Times count from the first frame that is shown.
struct TrackTimes {
  // The key frames after which no frame is decoded that is shown before them.
  std::vector<EntryPoint> entries;
  double last_s = 0;
  double frame_s = 0;
};

TrackTimes times_of(const VideoTrack& track) {
  TrackTimes times;
  double earliest = std::numeric_limits<double>::infinity();
  double latest = -earliest;
  for (std::size_t index = track.frames.size(); index-- > 0;) {
    const CodedFrame& frame = track.frames[index];
    if (!frame.time_s) {
      throw BadInput(track.file.string() +
                     " does not say when its frames are shown; put it in an MP4 or WebM file");
    }
    if (frame.is_key && *frame.time_s <= earliest) times.entries.push_back({index, *frame.time_s});
    earliest = std::min(earliest, *frame.time_s);
    latest = std::max(latest, *frame.time_s);
  }
  std::ranges::reverse(times.entries);
  for (EntryPoint& entry : times.entries) entry.time_s -= earliest;
  times.last_s = latest - earliest;
  times.frame_s = times.last_s / std::max(static_cast<double>(track.frames.size()) - 1, 1.0);
  return times;
}

struct SegmentCuts {
  std::vector<std::size_t> starts;
  // Otherwise the next segment has no entry point.
  bool are_all = false;
};

// A segment begins with the first frame of its time, or else one segment after the one before.
SegmentCuts cuts_of(const TrackTimes& times, double segment_s) {
  if (times.entries.empty() || times.entries.front().frame != 0) return {};
  SegmentCuts cuts{.starts = {0}};
  double previous_s = 0;
  for (const EntryPoint& entry : times.entries) {
    const double late_s = entry.time_s - static_cast<double>(cuts.starts.size()) * segment_s;
    const double excess_s = entry.time_s - previous_s - segment_s;
    if (entry.frame == 0 || late_s < -kRoundingS || excess_s < -times.frame_s - kRoundingS)
      continue;
    if (late_s >= times.frame_s + kRoundingS &&
        std::abs(excess_s) > kNtscExcess * segment_s + kRoundingS) {
      continue;
    }
    cuts.starts.push_back(entry.frame);
    previous_s = entry.time_s;
  }
  cuts.are_all = times.last_s < previous_s + segment_s + times.frame_s / 2;
  return cuts;
}

std::string for_a_shell(const std::string& word) {
  std::string text = "'";
  for (const char letter : word) text += letter == '\'' ? "'\\''" : std::string(1, letter);
  return text + "'";
}

std::string remedies(const VideoTrack& track, const TrackTimes& times, double segment_s) {
  std::string text;
  if (times.entries.size() > 1) {
    const double own_ms = std::round(1000 * times.entries[1].time_s);
    if (own_ms >= 1 && own_ms <= kMaxSegmentMs && cuts_of(times, own_ms / 1000).are_all)
      text = fmt::format("Its key frames would fit --segment-ms {:.0f}. ", own_ms);
  }
  if (track.codec == "av1") text += "Spatial layers need their own encoder to move key frames. ";
  const double kbps =
      8e-3 * static_cast<double>(track.bytes) / std::max(times.last_s + times.frame_s, segment_s);
  const Path file = std::filesystem::absolute(track.file);
  const Path mended = file.parent_path() / (file.stem().string() + "-keyed.mp4");
  return text + fmt::format(
                    "This encodes it again with key frames that fit:\n"
                    "ffmpeg -i {} -an -c:v libx264 -b:v {:.0f}k -forced-idr 1 "
                    "-force_key_frames 'expr:gte(t+0.0001,n_forced*{})' {}",
                    for_a_shell(file.string()), std::ceil(kbps), segment_s,
                    for_a_shell(mended.string()));
}

}  // namespace

std::vector<std::size_t> segment_starts(const VideoTrack& track, std::uint32_t segment_ms) {
  const double segment_s = segment_ms / 1000.0;
  const TrackTimes times = times_of(track);
  const SegmentCuts cuts = cuts_of(times, segment_s);
  if (cuts.are_all) return cuts.starts;
  throw BadInput(
      fmt::format("{} has no key frame of a closed GOP at {:g} s, where segment {} begins. {}",
                  track.file.string(), static_cast<double>(cuts.starts.size()) * segment_s,
                  cuts.starts.size(), remedies(track, times, segment_s)));
}

}  // namespace layercast::inline real_video
