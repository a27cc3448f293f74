#include "video/ffmpeg.h"

#include <fmt/core.h>

#include <algorithm>
#include <cerrno>
#include <cmath>
#include <nlohmann/json.hpp>
#include <sstream>
#include <system_error>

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
  std::string errors = read_file(log.path());
  const auto failure = [&](const std::string& cause) {
    return fmt::format("{} failed on {}: {}", name, file.string(), cause);
  };
  // It exits with 0 if only its last writes fail.
  for (const int lack : {ENOSPC, EDQUOT, EFBIG, EMFILE, ENFILE, ENOMEM, EAGAIN}) {
    const std::string cause = std::generic_category().message(lack);
    if (errors.find(cause) != std::string::npos) throw MachineFailure(failure(cause));
  }
  constexpr int kNotLoaded = 127;
  if (ending.exit_status == kNotLoaded) throw MachineFailure(failure(last_line(log.path())));
  if (ending.exit_status != 0) throw BadInput(failure(last_line(log.path())));
  return errors;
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

// By its determinant. Each row of the matrix is a label and three numbers.
bool mirrors(const std::string& matrix) {
  std::istringstream cells(matrix);
  std::string other;
  double a = 0, b = 0, c = 0, d = 0;
  cells >> other >> a >> b >> other >> other >> c >> d;
  return a * d < b * c;
}

// A reader goes on past damage, and exits with 0.
void refuse_damage(const Path& file, const std::string& reader, const std::string& errors) {
  // As the readers of MP4 and of Matroska say it.
  for (const char* words : {"partial file", "ended prematurely"}) {
    if (errors.find(words) != std::string::npos)
      throw BadInput(file.string() + " is cut short: it ends inside its video");
  }
  // MP4's finds each frame by an index, and also complains of chapters and cover art.
  if (reader.starts_with("mov,")) return;
  if (errors.find("[" + reader + " @") != std::string::npos)
    throw BadInput(file.string() + " is damaged: FFmpeg cannot read all of it");
}

void refuse_several_tracks(const Path& given, const nlohmann::json& streams) {
  if (streams.size() == 1) return;
  const Path file = std::filesystem::absolute(given);
  std::string text =
      fmt::format("{} has {} video tracks. Part them, and import those you want:", given.string(),
                  streams.size());
  for (std::size_t index = 0; index < streams.size(); ++index) {
    const bool may_be_turned = streams[index].contains("side_data_list") &&
                               streams[index].value("codec_name", "") != "vp8";
    const std::string part =
        fmt::format("{}-{}.{}", file.string(), index + 1, may_be_turned ? "mp4" : "mkv");
    text += fmt::format("\nffmpeg -i {} -map 0:V:{} -c copy {}", in_single_quotes(file), index,
                        in_single_quotes(part));
  }
  throw BadInput(text);
}

std::uint64_t bytes_of(const nlohmann::json& packet) {
  return to_number<std::uint64_t>(packet.value("size", "")).value_or(0);
}

// Of the video alone.
nlohmann::json ask_ffprobe(const Path& file, const std::string& entries,
                           std::vector<std::string> words = {}) {
  const MemoryFile answer;
  words.insert(words.end(),
               {"-select_streams", "V", "-show_entries", entries + ":format=format_name,start_time",
                "-of", "json=compact=1", "-o", ffmpeg_url(answer.path()), ffmpeg_url(file)});
  const std::string errors =
      run_tool("ffprobe", file, {.arguments = std::move(words), .shared = {answer.descriptor()}});
  nlohmann::json found = nlohmann::json::parse(read_file(answer.path()));
  if (!found.contains("format")) found["format"] = nlohmann::json::object();
  refuse_damage(file, found["format"].value("format_name", ""), errors);
  return found;
}

}  // namespace

VideoTrack probe_video(const Path& file) {
  nlohmann::json found =
      ask_ffprobe(file,
                  "stream=id,extradata_size,"
                  "codec_name,color_space,width,height,sample_aspect_ratio,r_frame_rate,"
                  "avg_frame_rate:stream_side_data=rotation,displaymatrix:"
                  "packet=pts_time,dts_time,pos,size,flags");
  const nlohmann::json format = found["format"];
  if (found["streams"].empty() || found["packets"].empty()) {
    throw BadInput(file.string() + " holds no video");
  }
  refuse_several_tracks(file, found["streams"]);
  const nlohmann::json& stream = found["streams"].front();
  VideoTrack track{.file = file,
                   .codec = stream.value("codec_name", "unknown"),
                   .width = shown_width(stream),
                   .height = stream.value("height", 0U),
                   .frames_per_s = frame_rate_of(stream)};
  if (format.value("format_name", "") == "mpegts")
    track.packet_id = std::stoi(stream.value("id", "0"), nullptr, 16);
  track.has_square_pixels = track.width == stream.value("width", 0U);
  track.names_colour_matrix = stream.value("color_space", "unknown") != "unknown";
  track.has_global_header = stream.value("extradata_size", 0) > 0;
  track.file_start_s = to_number<double>(format.value("start_time", "")).value_or(0);
  for (const nlohmann::json& more : stream.value("side_data_list", nlohmann::json::array())) {
    track.degrees = more.value("rotation", track.degrees);
    track.is_flipped |= mirrors(more.value("displaymatrix", ""));
  }
  for (const nlohmann::json& packet : found["packets"]) {
    track.bytes += bytes_of(packet);
    track.frames.push_back({.time_s = to_number<double>(packet.value("pts_time", "")),
                            .is_key = packet.value("flags", "").starts_with('K'),
                            .is_hidden = packet.value("flags", "").find('D') != std::string::npos,
                            .decoded_s = to_number<double>(packet.value("dts_time", "")),
                            .position = to_number<std::int64_t>(packet.value("pos", "")),
                            .bytes = bytes_of(packet)});
  }
  return track;
}

// FFmpeg 5 does not list which frames its reader marks, but it can leave them out.
std::uint64_t bytes_in_whole_frames(const Path& file) {
  nlohmann::json found = ask_ffprobe(file, "packet=size", {"-fflags", "+discardcorrupt"});
  std::uint64_t bytes = 0;
  for (const nlohmann::json& packet : found["packets"]) bytes += bytes_of(packet);
  return bytes;
}

std::size_t run_ffmpeg(const Path& file, std::vector<std::string> arguments) {
  constexpr std::string_view kCount = "frame=";
  const MemoryFile progress;
  arguments.insert(arguments.begin(), {"-nostdin", "-progress", ffmpeg_url(progress.path())});
  run_tool("ffmpeg", file, {.arguments = std::move(arguments), .shared = {progress.descriptor()}});
  std::size_t frames = 0;
  std::istringstream lines(read_file(progress.path()));
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(kCount))
      frames = to_number<std::size_t>(line.substr(kCount.size())).value_or(0);
  }
  return frames;
}

std::vector<PictureHashes> hashes_of_pictures(const std::vector<Path>& files, Damaged damaged) {
  const std::vector<MemoryFile> answers(files.size());
  Launch launch{.arguments = {"-nostdin", "-y"}};
  std::vector<std::string>& words = launch.arguments;
  if (damaged == Damaged::kRefuse) words.emplace_back("-xerror");
  for (const Path& file : files)
    words.insert(words.end(), {"-noautorotate", "-i", ffmpeg_url(file)});
  for (std::size_t index = 0; index < files.size(); ++index) {
    words.insert(words.end(), {"-map", fmt::format("{}:V:0", index), "-fps_mode", "passthrough",
                               "-noautoscale", "-pix_fmt", "yuv420p", "-f", "framehash", "-hash",
                               "murmur3", ffmpeg_url(answers[index].path())});
    launch.shared.push_back(answers[index].descriptor());
  }
  run_tool("ffmpeg", files.front(), launch);
  std::vector<PictureHashes> hashes(files.size());
  for (std::size_t index = 0; index < files.size(); ++index) {
    std::istringstream lines(read_file(answers[index].path()));
    for (std::string line; std::getline(lines, line);) {
      if (!line.starts_with('#')) hashes[index].push_back(line.substr(line.rfind(',') + 1));
    }
  }
  return hashes;
}

std::string ffmpeg_url(const Path& file) { return "file:" + file.string(); }

std::string in_single_quotes(const std::string& word) {
  std::string text = "'";
  for (const char letter : word) text += letter == '\'' ? "'\\''" : std::string(1, letter);
  return text + "'";
}

}  // namespace layercast::inline real_video
