#include "core/scenario/file/file_attachments.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>

#include "core/coding/plan.h"
#include "core/scenario/file/trace_spots.h"
#include "core/scenario/limits.h"
#include "core/scenario/source.h"
#include "core/scenario/tables/table.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

// Lays the faults of a file at the door of the setting that names it.
auto read_for(const Setting& setting, const auto& read) {
  try {
    return read();
  } catch (const BadInput& error) {
    setting.refuse(error.what());
  }
}

bool has_file(const VideoStream& stream, std::uint32_t segment, std::uint32_t layer) {
  std::error_code unreadable;
  return std::filesystem::exists(layer_file(stream, segment, layer), unreadable);
}

// Any file of the first segment. Layers of two digits are not tried, lest they pass for padding.
std::optional<Path> first_file(const std::string& pattern) {
  const VideoStream stream{.files = pattern, .base_file = 0};
  for (std::uint32_t layer = 0; layer < 10; ++layer) {
    if (has_file(stream, 0, layer)) return layer_file(stream, 0, layer);
  }
  return std::nullopt;
}

// One pattern for each width at which the disk has a segment 0, or else a segment 1.
std::vector<std::string> segment_numberings(const std::string& pattern) {
  constexpr std::size_t kMostDigits = 12;
  std::vector<std::string> found;
  for (std::string zeros; zeros.size() < kMostDigits; zeros += '0') {
    for (const char first : {'0', '1'}) {
      std::string tried = counting_from(pattern, "segment", zeros + first);
      if (!first_file(tried)) continue;
      found.push_back(std::move(tried));
      break;
    }
  }
  return found;
}

// The pattern with the first segment and the padding that its files have.
std::string numbered_as_on_disk(const std::string& pattern) {
  constexpr std::size_t kMostLayerDigits = 5;
  for (std::string zero = "0"; zero.size() <= kMostLayerDigits; zero += '0') {
    const std::vector<std::string> found =
        segment_numberings(counting_from(pattern, "layer", zero));
    if (found.empty()) continue;
    if (found.size() == 1 || found[0] == pattern) return found[0];
    throw BadInput(fmt::format("both {} and {} could begin the video; move one set of files away",
                               first_file(found[0]).value_or("").string(),
                               first_file(found[1]).value_or("").string()));
  }
  return pattern;
}

// Up to the highest that has a file, so that a missing one below it is noticed.
std::uint32_t layers_on_disk(const VideoStream& stream, std::uint32_t segment) {
  std::uint32_t layers = kMaxLayers + 1;
  while (layers > 1 && !has_file(stream, segment, layers - 1)) --layers;
  return layers;
}

// Likewise, across gaps of up to kLongestGap.
std::uint32_t segments_on_disk(const VideoStream& stream) {
  constexpr std::uint32_t kLongestGap = 1000;
  std::uint32_t segments = 1;
  for (std::uint32_t next = 1; next <= std::min<std::size_t>(segments + kLongestGap, kMaxSizeRows);
       ++next) {
    if (has_file(stream, next, 0) || layers_on_disk(stream, next) > 1) segments = next + 1;
  }
  return segments;
}

std::uint32_t size_on_disk(const VideoStream& stream, std::uint32_t segment, std::uint32_t layer) {
  const Path file = layer_file(stream, segment, layer);
  std::error_code missing;
  const std::uintmax_t bytes = std::filesystem::file_size(file, missing);
  if (missing) {
    throw BadInput("there is no file " + file.string() +
                   (segment == 0 ? "; segments and layers count from 0 or 1"
                                 : fmt::format("; to end there, set segments = {}", segment)));
  }
  if (bytes > std::numeric_limits<std::uint32_t>::max())
    throw BadInput(file.string() + " is too large for one layer");
  return static_cast<std::uint32_t>(bytes);
}

}  // namespace

std::vector<LayerSizes> FileAttachments::read_sizes(const Setting& sizes, const Setting& columns,
                                                    std::uint32_t segment_ms) {
  const Path file = directory_ / sizes.text();
  std::vector<std::string> names;
  if (columns) {
    for (const Setting& column : columns.list(kMaxLayers)) names.push_back(column_name(column));
  }
  std::vector<LayerSizes> rows = read_for(sizes, [&] {
    return read_sizes_table({inputs_.read(file, kMaxTableFileBytes), file, notes_}, names,
                            segment_ms);
  });
  video_lengths_.insert(rows.size());
  return rows;
}

Video FileAttachments::read_files(const Setting& files, std::optional<std::uint32_t> segments) {
  const std::string key =
      fmt::format("{} {}", segments.value_or(0), (directory_ / files.text()).string());
  Video video = inputs_.videos.at(key, [&] { return measure_files(files, segments); });
  video_lengths_.insert(video.sizes.size());
  return video;
}

Video FileAttachments::measure_files(const Setting& files,
                                     std::optional<std::uint32_t> segments) const {
  const std::string pattern = files.text();
  if (pattern.find("{segment}") == std::string::npos ||
      pattern.find("{layer}") == std::string::npos) {
    files.refuse("must have both {segment} and {layer} in it");
  }
  VideoStream stream{.files = std::filesystem::absolute(directory_ / pattern), .base_file = 0};
  if (!is_storable(stream.files)) files.refuse("lies in a directory whose name is not UTF-8");
  stream.files = read_for(files, [&] { return numbered_as_on_disk(stream.files); });
  if (!segments) segments = segments_on_disk(stream);
  if (segments > kMaxSizeRows) files.refuse("can fill at most " + counted(kMaxSizeRows, "segment"));

  // Every segment must have each layer that any has.
  std::uint32_t without_zero = 0;
  while (without_zero < segments && !has_file(stream, without_zero, 0)) ++without_zero;
  if (without_zero == segments) stream.base_file = 1;
  std::uint32_t layers = 0;
  for (std::uint32_t segment = 0; segment < segments; ++segment)
    layers = std::max(layers, layers_on_disk(stream, segment));
  if (layers > kMaxLayers) files.refuse("passes the limit of " + counted(kMaxLayers, "layer"));
  Video video{.streams = {stream}};
  for (std::uint32_t segment = 0; segment < segments; ++segment) {
    LayerSizes& sizes = video.sizes.emplace_back();
    for (std::uint32_t layer = 0; layer < layers; ++layer)
      sizes.push_back(read_for(files, [&] { return size_on_disk(stream, segment, layer); }));
  }
  return video;
}

TraceReplay FileAttachments::read_trace(const Setting& trace) {
  const TraceRequest request = read_trace_request(trace, directory_);
  TraceReplay replay = read_for(trace, [&] { return load_spots(request, inputs_, notes_); });
  for (const auto& spot : replay.spots) trace_packets_ += spot->packets();
  if (trace_packets_ > kMaxTracePackets) {
    trace.refuse("takes the traces past the limit of " + counted(kMaxTracePackets, "packet"));
  }
  return replay;
}

SeatMap FileAttachments::read_seats(const Setting& table) {
  table.allow_only({"file", "column", "where", "empty", "skips"});
  const Path file = directory_ / table["file"].text();
  const TraceOptions options = read_options(table, TraceFormat::kOneIsLost);
  if (options.empty == EmptyRow::kReceived) table["empty"].refuse(R"(must be "lost" or "nothing")");
  return read_for(table, [&] {
    return read_seats_table({inputs_.read(file, kMaxTableFileBytes), file, notes_}, options.column,
                            options);
  });
}

}  // namespace layercast::inline scenario
