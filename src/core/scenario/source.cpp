#include "core/scenario/source.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "core/base/error.h"
#include "core/base/random.h"
#include "core/coding/air.h"
#include "core/coding/checksum.h"

namespace layercast::inline scenario {
namespace {

void replace_all(std::string& text, const std::string& blank, const std::string& filling) {
  for (std::size_t at = text.find(blank); at != std::string::npos; at = text.find(blank, at))
    text.replace(at, blank.size(), filling);
}

// A blank is {name}, or {name=001} if it counts otherwise than from a plain 0.
void fill_in(std::string& text, const std::string& name, std::uint32_t number) {
  replace_all(text, "{" + name + "}", std::to_string(number));
  const std::string opening = "{" + name + "=";
  const std::size_t at = text.rfind(opening);
  if (at == std::string::npos) return;
  const std::size_t digits = at + opening.size();
  const std::string first = text.substr(digits, text.find_first_not_of("01", digits) - digits);
  if (first.empty()) return;
  replace_all(text, opening + first + "}",
              fmt::format("{:0{}}", number + (first.back() - '0'), first.size()));
}

Bytes synthetic_bytes(Random random, std::size_t size) {
  static_assert(std::endian::native == std::endian::little, "the bytes would differ");
  Bytes bytes(round_up(size, sizeof(std::uint64_t)));
  std::uint8_t* const end = bytes.data() + bytes.size();
  for (std::uint8_t* at = bytes.data(); at != end; at += sizeof(std::uint64_t)) {
    const std::uint64_t word = random.next();
    std::memcpy(at, &word, sizeof word);
  }
  bytes.resize(size);
  return bytes;
}

Bytes file_bytes(const Path& file, std::size_t size) {
  const std::string content = read_file(file);
  if (content.size() != size) {
    throw BadInput(file.string() + " has changed from " + std::to_string(size) + " to " +
                   std::to_string(content.size()) + " bytes since the scenario was read");
  }
  return {content.begin(), content.end()};
}

Bytes pinned_bytes(const Video& video, std::uint32_t row, std::uint32_t layer, std::size_t size) {
  const VideoStream& stream = video.streams[video.stream_of(layer)];
  const Path file = layer_file(stream, row, layer - stream.first);
  Bytes bytes = file_bytes(file, size);
  if (video.hashes.empty()) return bytes;
  if (row >= video.hashes.size() || layer >= video.hashes[row].size() ||
      video.hashes[row][layer] != checksum(bytes).low) {
    throw BadInput(file.string() + " has changed since the run began, or is a bad copy");
  }
  return bytes;
}

}  // namespace

std::string counting_from(std::string pattern, const std::string& name, const std::string& first) {
  if (first != "0") replace_all(pattern, "{" + name + "}", "{" + name + "=" + first + "}");
  return pattern;
}

Path layer_file(const VideoStream& stream, std::uint32_t segment, std::uint32_t layer) {
  std::string pattern = stream.files;
  fill_in(pattern, "segment", segment);
  fill_in(pattern, "layer", stream.base_file + layer);
  return pattern;
}

double video_kbps(const Scenario& scenario) {
  const std::vector<double> kbps = scenario.layer_kbps();
  double sum = 0;
  for (const Ladder& ladder : scenario.video.ladders()) sum += kbps[ladder.end - 1];
  return sum;
}

Scenario with_video_pinned(Scenario scenario) {
  if (!scenario.video.has_files()) return scenario;
  std::vector<std::vector<std::uint64_t>> hashes(
      std::min<std::size_t>(scenario.video.sizes.size(), scenario.segments));
  for (std::uint32_t row = 0; row < hashes.size(); ++row) {
    for (const Bytes& layer : read_layers(scenario, row))
      hashes[row].push_back(checksum(layer).low);
  }
  scenario.video.hashes = std::move(hashes);
  return scenario;
}

Bytes made_up_layer(const Scenario& scenario, std::uint32_t segment, std::uint32_t layer,
                    std::size_t size) {
  return synthetic_bytes(Random(Stream::kLayerBytes, {scenario.seed, segment, layer}), size);
}

std::vector<Bytes> read_layers(const Scenario& scenario, std::uint32_t segment) {
  const Video& video = scenario.video;
  const auto row = static_cast<std::uint32_t>(segment % video.sizes.size());
  std::vector<Bytes> layers;
  std::uint32_t layer = 0;
  for (const std::uint32_t size : layer_sizes(scenario, segment)) {
    ++layer;
    layers.push_back(video.streams[video.stream_of(layer - 1)].files.empty()
                         ? made_up_layer(scenario, segment, layer, size)
                         : pinned_bytes(video, row, layer - 1, size));
  }
  return layers;
}

}  // namespace layercast::inline scenario
