#include "live/receive/unpacker.h"

#include <fmt/core.h>

#include <algorithm>
#include <iterator>
#include <memory>
#include <utility>

#include "live/send/cutter.h"
#include "os/memory_file.h"
#include "video/av1_layers.h"
#include "video/ffmpeg.h"

namespace layercast::inline live {
namespace {

using namespace std::chrono_literals;

// One that a child can open too.
Path path_of(const MemoryFile& file) {
  return std::filesystem::canonical("/proc/self/fd") / std::to_string(file.descriptor());
}

Clip clip_in(ByteView transport_stream, Duration frame) {
  // Before a late cut, an imported segment is up to twice as long.
  Cutter cutter("", std::chrono::ceil<MediaTime>(2 * frame), [](const Complaint& /*any*/) {});
  std::vector<Clip> gops = cutter.push(transport_stream);
  std::ranges::move(cutter.finish(), std::back_inserter(gops));
  if (gops.empty()) throw BadInput("it has no key frame");
  for (std::size_t next = 1; next < gops.size(); ++next) gops.front().append(std::move(gops[next]));
  if (gops.front().units.size() == 1) gops.front().length = MediaTime(1);
  return std::move(gops.front());
}

}  // namespace

Unpacker::Unpacker(Loop& loop, StreamContent content, Duration frame, Play play, Complain complain)
    : content_(content),
      frame_(frame),
      play_(std::move(play)),
      complain_(std::move(complain)),
      worker_(loop) {}

void Unpacker::add(PlayedSegment played) {
  if (content_ == StreamContent::kBytes) return;
  if (content_ != StreamContent::kClips) return convert_later(std::move(played));
  if (const std::optional<Clip> clip = unpacked_clip(played.layers.back())) {
    play_(played.segment, *clip, played.leads_in);
  } else {
    complain_({"content", "the sender's segments are not the video of `layercast send`"});
  }
}

void Unpacker::convert_later(PlayedSegment played) {
  constexpr Duration kMostBehind = 5s;
  if (std::ssize(in_hand_) > kMostBehind / frame_ + 2)
    return complain_({"slow", "FFmpeg is too slow for this video, so segments are left out"});
  struct Job {
    PlayedSegment played;
    std::optional<Clip> clip;
    std::string trouble;
  };
  const auto job = std::make_shared<Job>(Job{std::move(played)});
  in_hand_.insert(job->played.segment);
  worker_.submit(
      [this, job] {
        try {
          job->clip = converted(job->played);
        } catch (const BadInput& error) {
          job->trouble = error.what();
        }
      },
      [this, job] {
        const std::uint32_t segment = job->played.segment;
        in_hand_.erase(in_hand_.find(segment));
        if (job->clip) return play_(segment, *job->clip, job->played.leads_in);
        complain_(
            {"content", fmt::format("segment {} cannot be played: {}", segment, job->trouble)});
      });
}

Clip Unpacker::converted(const PlayedSegment& played) {
  const bool is_bare = content_ == StreamContent::kAv1Layers;
  const Bytes bytes = is_bare ? join_av1_layers(played.layers) : played.layers.back();
  const MemoryFile input(as_text(bytes));
  const MemoryFile output;
  std::vector<std::string> words{"-y"};
  if (is_bare) {
    // OBUs have no times, and the last segment may be short.
    av1_frames_ = std::max(av1_frames_, count_av1_frames(bytes));
    words.insert(words.end(), {"-f", "obu", "-framerate",
                               fmt::format("{}/{}", 1000 * av1_frames_, frame_ / 1ms)});
  } else if (!is_kept_as_it_is_.contains(played.rendition)) {
    const VideoTrack track = probe_video(path_of(input));
    is_kept_as_it_is_[played.rendition] =
        track.codec == "h264" && track.degrees == 0 && !track.is_flipped;
  }
  words.insert(words.end(), {"-i", ffmpeg_url(path_of(input)), "-map", "0:V:0"});
  if (is_kept_as_it_is_[played.rendition]) {
    words.insert(words.end(), {"-c", "copy"});
  } else {
    words.insert(words.end(),
                 {"-vf", "pad=ceil(iw/2)*2:ceil(ih/2)*2,format=yuv420p", "-fps_mode", "passthrough",
                  "-c:v", "libx264", "-preset", "ultrafast", "-crf", "16"});
  }
  words.insert(words.end(), {"-f", "mpegts", ffmpeg_url(path_of(output))});
  run_ffmpeg(path_of(input), std::move(words));
  Clip clip = clip_in(as_bytes(read_file(output.path())), frame_);
  // No cut comes before its frame ends, so the last picture stands until then.
  const auto frame = std::chrono::round<MediaTime>(frame_);
  clip.length = std::max(clip.length, frame - overrun_);
  overrun_ = std::min(overrun_ + clip.length - frame, frame);
  return clip;
}

}  // namespace layercast::inline live
