#include "video/ffmpeg.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "core/scenario/wording.h"
#include "os/memory_file.h"
#include "os/process.h"
#include "os/programs.h"

namespace layercast::inline real_video {
namespace {

Path find_tool(const std::string& name) {
  try {
    return find_program(name);
  } catch (const MachineFailure& missing) {
    throw MachineFailure(fmt::format("{}; install the package ffmpeg", missing.what()));
  }
}

// Returns the errors that it got over.
std::string run_tool(const std::string& name, const Path& file, Launch launch) {
  const MemoryFile log;
  launch.program = find_tool(name);
  launch.log = log.path();
  launch.arguments.insert(launch.arguments.begin(),
                          {"-loglevel", "repeat+error", "-protocol_whitelist", "file"});
  const Ending ending = Child(launch).wait();
  if (ending.signal != 0) throw MachineFailure(name + " " + ending.describe());
  if (ending.exit_status == 0) return read_file(log.path());
  const std::string words =
      fmt::format("{} failed on {}: {}", name, file.string(), last_line(log.path()));
  if (read_file(log.path()).find("No space left") != std::string::npos) throw MachineFailure(words);
  throw BadInput(words);
}

// Such as 30000/1001 or 64:45, or else 0.
double ratio_of(const nlohmann::json& stream, const char* key) {
  const std::string ratio = stream.value(key, "");
  const std::size_t sign = ratio.find_first_of("/:");
  const double above = to_number<double>(ratio.substr(0, sign)).value_or(0);
  const double below = to_number<double>(ratio.substr(sign + 1)).value_or(0);
  return below > 0 ? above / below : 0;
}

std::uint32_t shown_width(const nlohmann::json& stream) {
  constexpr double kMostStretch = 4;
  const double aspect = ratio_of(stream, "sample_aspect_ratio");
  const double stretch = aspect > 0 ? std::clamp(aspect, 1 / kMostStretch, kMostStretch) : 1;
  return static_cast<std::uint32_t>(std::llround(stream.value("width", 0U) * stretch));
}

// With a variable rate, the one that all frames' times fit may be that of the container's clock.
double frame_rate_of(const nlohmann::json& stream) {
  constexpr double kHighest = 240;
  constexpr double kUsual = 30;
  for (const char* key : {"r_frame_rate", "avg_frame_rate"}) {
    if (const double rate = ratio_of(stream, key); rate > 0 && rate <= kHighest) return rate;
  }
  return kUsual;
}

}  // namespace

VideoTrack probe_video(const Path& file) {
  const MemoryFile answer;
  constexpr const char* kEntries =
      "stream=codec_name,width,height,sample_aspect_ratio,r_frame_rate,avg_frame_rate:"
      "stream_side_data=rotation:packet=pts_time,size,flags";
  const std::string errors =
      run_tool("ffprobe", file,
               {.arguments = {"-select_streams", "V:0", "-show_entries", kEntries, "-of",
                              "json=compact=1", "-o", ffmpeg_url(answer.path()), ffmpeg_url(file)},
                .shared = {answer.descriptor()}});
  // As the readers of MP4 and of Matroska say it.
  for (const char* words : {"partial file", "ended prematurely"}) {
    if (errors.find(words) != std::string::npos)
      throw BadInput(file.string() + " is cut short: it ends inside its video");
  }
  nlohmann::json found = nlohmann::json::parse(read_file(answer.path()));
  if (found["streams"].empty() || found["packets"].empty()) {
    throw BadInput(file.string() + " holds no video");
  }
  const nlohmann::json& stream = found["streams"].front();
  VideoTrack track{.file = file,
                   .codec = stream.value("codec_name", "unknown"),
                   .width = shown_width(stream),
                   .height = stream.value("height", 0U),
                   .frames_per_s = frame_rate_of(stream)};
  for (const nlohmann::json& more : stream.value("side_data_list", nlohmann::json::array()))
    track.degrees = more.value("rotation", track.degrees);
  for (const nlohmann::json& packet : found["packets"]) {
    track.bytes += to_number<std::uint64_t>(packet.value("size", "")).value_or(0);
    track.frames.push_back({.time_s = to_number<double>(packet.value("pts_time", "")),
                            .is_key = packet.value("flags", "").starts_with('K')});
  }
  return track;
}

void run_ffmpeg(const Path& file, std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), "-nostdin");
  run_tool("ffmpeg", file, {.arguments = std::move(arguments)});
}

std::string ffmpeg_url(const Path& file) { return "file:" + file.string(); }

std::string in_single_quotes(const std::string& word) {
  std::string text = "'";
  for (const char letter : word) text += letter == '\'' ? "'\\''" : std::string(1, letter);
  return text + "'";
}

}  // namespace layercast::inline real_video
