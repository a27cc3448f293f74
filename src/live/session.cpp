#include "live/session.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include <algorithm>
#include <array>
#include <cmath>

#include "core/coding/plan.h"
#include "core/scenario/wording.h"
#include "live/hex.h"
#include "results/export/json.h"
#include "video/screen.h"

namespace layercast::inline live {
namespace {

using Json = nlohmann::json;

// It also stands for the packets' and the clips' formats.
constexpr unsigned kSessionFormat = 1;
constexpr const char* kFormatKey = "layercast_session";
constexpr std::size_t kMaxSessionBytes = 64 << 10;
constexpr std::uint32_t kMaxWindow = 1 << 20;
// In the order of their enum.
constexpr std::array<std::string_view, 4> kContentNames{"clips", "files", "av1-layers", "bytes"};

StreamContent content_of(const Video& video, std::size_t index) {
  const VideoStream& stream = video.streams[index];
  if (has_av1_layers(stream)) return StreamContent::kAv1Layers;
  const bool has_whole_videos = stream.renditions || video.ladder(index).layers() == 1;
  return has_whole_videos && !stream.files.empty() ? StreamContent::kFiles : StreamContent::kBytes;
}

class SessionReader {
 public:
  explicit SessionReader(const std::string& name) : name_(name) {}

  LiveSession read(const Json& json) const {
    if (!json.contains(kFormatKey))
      throw BadInput(name_ + " is not a session: name the --session of `layercast send`");
    refuse_newer_format(name_, json.at(kFormatKey).get<double>(), kSessionFormat);
    LiveSession session{.name = json.at("name").get<std::string>(),
                        .url = json.at("url").get<std::string>()};
    Announcement& announcement = session.announcement;
    if (!from_hex(json.at("public_key").get<std::string>(), announcement.public_key))
      refuse("public_key");
    announcement.window = whole(json, "window", 1, kMaxWindow);
    if (const auto run = json.find("run"); run != json.end()) {
      const std::optional<RunId> id = to_number<RunId>(run->get<std::string>());
      if (!id) refuse("run");
      announcement.run = *id;
    }
    std::uint32_t room = kMaxLayers;
    for (const Json& stream : json.at("streams")) {
      announcement.streams.push_back({stream.at("name").get<std::string>(),
                                      whole(stream, "layers", 1, room),
                                      stream.at("renditions").get<bool>()});
      room -= announcement.streams.back().layers;
      const auto* const content =
          std::ranges::find(kContentNames, stream.at("content").get<std::string>());
      if (content == kContentNames.end()) refuse("content");
      session.contents.push_back(static_cast<StreamContent>(content - kContentNames.begin()));
    }
    if (announcement.streams.empty()) refuse("streams");
    const auto seed = to_number<std::uint64_t>(json.at("seed").get<std::string>());
    if (!seed) refuse("seed");
    announcement.seed = *seed;
    announcement.signs_each_packet = json.at("signs_each_packet").get<bool>();

    const std::uint32_t segment_ms = whole(json, "segment_ms", 1, kMaxSegmentMs);
    session.frame = {whole(json, "budget", 1, kMaxBudget), static_cast<double>(segment_ms),
                     std::nullopt};
    if (const auto air = json.find("air"); air != json.end()) {
      const double period_ms = number(*air, "period_ms", kMinIntervalMs, kMaxIntervalMs);
      session.frame.air = AirWindows{period_ms, number(*air, "on_ms", kMinIntervalMs, period_ms)};
    }
    session.deadline_ms = whole(json, "deadline_ms", 0, kMaxDeadlineMs);
    session.spread = {
        whole(json, "spread_ms", 0, longest_spread_ms(session.deadline_ms, segment_ms)),
        whole(json, "spread_edge", 0, kMaxEdgePercent)};
    return session;
  }

 private:
  [[noreturn]] void refuse(const char* key) const {
    throw BadInput(
        fmt::format("{} is damaged at \"{}\": get it from the sender again", name_, key));
  }

  double number(const Json& table, const char* key, double least, double most) const {
    const auto value = table.at(key).get<double>();
    if (value < least || value > most) refuse(key);
    return value;
  }

  std::uint32_t whole(const Json& table, const char* key, std::uint32_t least,
                      std::uint32_t most) const {
    const double value = number(table, key, least, most);
    if (value != std::floor(value)) refuse(key);
    return static_cast<std::uint32_t>(value);
  }

  const std::string& name_;
};

// Discarded if it is no JSON.
Json json_in(std::string_view text) {
  return Json::parse(text, nullptr, /*allow_exceptions=*/false);
}

}  // namespace

LiveSession session_for(const Scenario& scenario, std::string url, Announcement announcement) {
  std::vector<StreamContent> contents(scenario.video.streams.size(), StreamContent::kClips);
  for (std::size_t index = 0; index < contents.size() && announcement.run != 0; ++index)
    contents[index] = content_of(scenario.video, index);
  return {scenario.name,     std::move(url),       std::move(announcement), scenario.timing(),
          scenario.spread(), scenario.deadline_ms, std::move(contents)};
}

std::string session_text(const LiveSession& session) {
  nlohmann::ordered_json streams = nlohmann::ordered_json::array();
  for (const StreamLayout& stream : session.announcement.streams) {
    const auto content = static_cast<std::size_t>(session.contents[streams.size()]);
    streams.push_back({{"name", stream.name},
                       {"layers", stream.layers},
                       {"renditions", stream.renditions},
                       {"content", kContentNames[content]}});
  }
  nlohmann::ordered_json json{{kFormatKey, kSessionFormat},
                              {"name", session.name},
                              {"url", session.url},
                              {"public_key", to_hex(session.announcement.public_key)},
                              {"window", session.announcement.window},
                              {"streams", streams},
                              {"seed", std::to_string(session.announcement.seed)},
                              {"signs_each_packet", session.announcement.signs_each_packet},
                              {"budget", session.frame.slots},
                              {"segment_ms", std::lround(session.frame.segment_ms)},
                              {"deadline_ms", session.deadline_ms},
                              {"spread_ms", session.spread.ms},
                              {"spread_edge", session.spread.edge_percent}};
  // As text, since many readers of JSON round a number of 64 bits.
  if (session.announcement.run != 0) json["run"] = std::to_string(session.announcement.run);
  if (const auto& air = session.frame.air)
    json["air"] = {{"period_ms", air->period_ms}, {"on_ms", air->on_ms}};
  return json_text(json, 2) + "\n";
}

LiveSession parse_session(std::string_view text, const std::string& name) {
  try {
    return SessionReader(name).read(json_in(text));
  } catch (const Json::exception& error) {
    throw BadInput(
        fmt::format("{} is damaged: get it from the sender again ({})", name, error.what()));
  }
}

LiveSession read_session(const Path& file) {
  return parse_session(read_file(file, kMaxSessionBytes), file.string());
}

void refuse_foreign_session_file(const Path& file) {
  if (!std::filesystem::exists(file)) return;
  if (std::filesystem::is_regular_file(file) &&
      std::filesystem::file_size(file) <= kMaxSessionBytes) {
    const std::string text = read_file(file, kMaxSessionBytes);
    if (text.empty() || json_in(text).contains(kFormatKey)) return;
  }
  throw BadInput(file.string() +
                 " is there and is not a session, so it is left alone: name another --session");
}

}  // namespace layercast::inline live
