#include "video/presentation.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "core/base/error.h"

namespace layercast::inline real_video {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Presentation, degrees, is_flipped, width, height, times_s)

namespace {

constexpr const char* kFile = "presentation.json";

// The time of frame N as an expression of FFmpeg's, which halves the frames until one is left.
std::string time_of_frame(std::span<const double> times_s, std::size_t first = 0) {
  if (times_s.size() == 1) return fmt::format("{:.6f}", times_s.front());
  const std::size_t half = times_s.size() / 2;
  return fmt::format("if(lt(N,{}),{},{})", first + half, time_of_frame(times_s.first(half), first),
                     time_of_frame(times_s.subspan(half), first + half));
}

}  // namespace

std::string Presentation::filters(std::size_t segment) const {
  const std::string turn = degrees == 0     ? "null"
                           : degrees == 90  ? "transpose=cclock"
                           : degrees == -90 ? "transpose=clock"
                                            : fmt::format("rotate={}*-PI/180", degrees);
  return fmt::format("settb=AVTB,setpts='{}/TB',{}{},",
                     time_of_frame(times_s[segment % times_s.size()]), is_flipped ? "vflip," : "",
                     turn);
}

bool plays_as_bare_obus(const VideoTrack& track) {
  // Half a frame is more than any container's rounding.
  const auto is_uneven = [&](const CodedFrame& one, const CodedFrame& next) {
    return std::abs((*next.time_s - *one.time_s) * track.frames_per_s - 1) > 0.5;
  };
  return track.degrees == 0 && !track.is_flipped && track.has_square_pixels &&
         std::ranges::adjacent_find(track.frames, is_uneven) == track.frames.end();
}

void save_presentation(const VideoTrack& track, const SegmentStarts& starts, const Path& folder) {
  Presentation shown{track.degrees, track.is_flipped, track.width, track.height};
  for (std::size_t frame = 0, first = 0; frame < track.frames.size(); ++frame) {
    if (std::ranges::binary_search(starts, frame)) {
      first = frame;
      shown.times_s.emplace_back();
    }
    shown.times_s.back().push_back(*track.frames[frame].time_s - *track.frames[first].time_s);
  }
  write_file(folder / kFile, nlohmann::json(shown).dump());
}

std::optional<Presentation> load_presentation(const Path& folder) {
  const Path file = folder / kFile;
  if (!std::filesystem::exists(file)) return std::nullopt;
  Presentation shown;
  try {
    shown = nlohmann::json::parse(read_file(file));
  } catch (const nlohmann::json::exception&) {
    shown = {};
  }
  if (shown.times_s.empty() || std::ranges::any_of(shown.times_s, std::ranges::empty))
    throw BadInput(file.string() + " is damaged; import the video again");
  return shown;
}

}  // namespace layercast::inline real_video
