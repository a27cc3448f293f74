#include "core/scenario/file/file_attachments.h"

#include <fmt/core.h>

#include <limits>

#include "core/coding/plan.h"
#include "core/scenario/file/trace_spots.h"
#include "core/scenario/limits.h"
#include "core/scenario/source.h"
#include "core/scenario/tables/sizes_file.h"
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

// The sizes of a segment's files, from layer 1 up to the first that is missing.
LayerSizes sizes_on_disk(const Setting& files, const std::string& pattern, std::uint32_t segment) {
  LayerSizes sizes;
  for (std::uint32_t layer = 1;; ++layer) {
    const Path file = layer_file(pattern, segment, layer);
    std::error_code missing;
    const std::uintmax_t bytes = std::filesystem::file_size(file, missing);
    if (missing) return sizes;
    if (layer > kMaxLayers) files.refuse("passes the limit of " + counted(kMaxLayers, "layer"));
    if (bytes > std::numeric_limits<std::uint32_t>::max()) {
      files.refuse(file.string() + " is too large for one layer");
    }
    sizes.push_back(static_cast<std::uint32_t>(bytes));
  }
}

}  // namespace

std::vector<LayerSizes> FileAttachments::read_sizes(const Setting& sizes) {
  const Path file = directory_ / sizes.text();
  return read_for(sizes, [&] {
    return read_sizes_table({read_file(file, kMaxTableFileBytes), file}, notes_);
  });
}

Video FileAttachments::read_files(const Setting& files, std::uint32_t segments) {
  const std::string pattern = files.text();
  if (pattern.find("{segment}") == std::string::npos ||
      pattern.find("{layer}") == std::string::npos) {
    files.refuse("must have both {segment} and {layer} in it");
  }
  if (segments > kMaxSizeRows) files.refuse("can fill at most " + counted(kMaxSizeRows, "segment"));
  Video video{.files = std::filesystem::absolute(directory_ / pattern)};
  if (!is_storable(video.files)) files.refuse("lies in a directory whose name is not UTF-8");

  for (std::uint32_t segment = 0; segment < segments; ++segment) {
    video.sizes.push_back(sizes_on_disk(files, video.files, segment));
    const auto layers = static_cast<std::uint32_t>(video.sizes.back().size());
    const auto no_file = [&](std::uint32_t at, std::uint32_t layer) {
      return "there is no file " + layer_file(video.files, at, layer).string();
    };
    if (layers == 0) {
      files.refuse(no_file(segment, 1) +
                   (segment == 0
                        ? "; segments count from 0, and layers from 1"
                        : fmt::format("; if the video ends there, set segments = {}", segment)));
    }
    if (layers < video.layers()) files.refuse(no_file(segment, layers + 1));
    if (layers > video.layers()) files.refuse(no_file(0, video.layers() + 1));
  }
  return video;
}

TraceReplay FileAttachments::read_trace(const Setting& trace) {
  trace.allow_only({"file", "format", "column", "sent", "first", "joined", "interval_ms"});
  TraceRequest request{.directory = directory_};
  for (const Setting& file : trace["file"].list(kMaxTraceFiles))
    request.files.push_back(file.text());
  TraceOptions& options = request.options;
  options.format = static_cast<TraceFormat>(trace["format"].choice(kTraceFormatNames));
  if (const Setting column = trace["column"]) {
    options.column =
        column.is_text() ? column.text() : std::to_string(column.whole(1, kMaxTableColumns));
  }
  if (trace["sent"]) options.sent.count = trace["sent"].whole(1, kMaxTracePackets);
  if (trace["first"]) options.sent.first = trace["first"].whole();
  request.joined = trace["joined"] && trace["joined"].flag();
  const Setting interval = trace["interval_ms"];
  if (!interval)
    interval.refuse("is missing; give the time between the trace's packets, or its rows of counts");
  request.interval_ms = interval.number(kIntervalsMs);

  TraceReplay replay = read_for(trace, [&] { return load_spots(request, notes_); });
  for (const auto& spot : replay.spots) trace_packets_ += spot->packets();
  if (trace_packets_ > kMaxTracePackets) {
    trace.refuse("takes the traces past the limit of " + counted(kMaxTracePackets, "packet"));
  }
  return replay;
}

}  // namespace layercast::inline scenario
