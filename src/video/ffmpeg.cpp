#include "video/ffmpeg.h"

#include <fmt/core.h>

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

void run_tool(const std::string& name, const Path& file, Launch launch) {
  const MemoryFile log;
  launch.program = find_tool(name);
  launch.log = log.path();
  launch.arguments.insert(launch.arguments.begin(),
                          {"-loglevel", "repeat+error", "-protocol_whitelist", "file"});
  const Ending ending = Child(launch).wait();
  if (ending.signal != 0) throw MachineFailure(name + " " + ending.describe());
  if (ending.exit_status == 0) return;
  const std::string words =
      fmt::format("{} failed on {}: {}", name, file.string(), last_line(log.path()));
  if (read_file(log.path()).find("No space left") != std::string::npos) throw MachineFailure(words);
  throw BadInput(words);
}

}  // namespace

VideoTrack probe_video(const Path& file) {
  const MemoryFile answer;
  run_tool("ffprobe", file,
           {.arguments = {"-select_streams", "V:0", "-show_entries",
                          "stream=codec_name,width,height:packet=pts_time,size,flags", "-of",
                          "json=compact=1", "-o", ffmpeg_url(answer.path()), ffmpeg_url(file)},
            .shared = {answer.descriptor()}});
  nlohmann::json found = nlohmann::json::parse(read_file(answer.path()));
  if (found["streams"].empty() || found["packets"].empty()) {
    throw BadInput(file.string() + " holds no video");
  }
  const nlohmann::json& stream = found["streams"].front();
  VideoTrack track{.file = file,
                   .codec = stream.value("codec_name", "unknown"),
                   .width = stream.value("width", 0U),
                   .height = stream.value("height", 0U)};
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

}  // namespace layercast::inline real_video
