#include "core/scenario/recordings/recorded_spots.h"

#include <algorithm>
#include <cmath>

#include "core/base/error.h"
#include "core/scenario/limits.h"
#include "core/scenario/recordings/capture.h"
#include "core/scenario/recordings/probe_record.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

struct Walk {
  std::vector<std::uint8_t> lost;
  double ms = 0;
  std::optional<double> interval_ms;  // Unless it heard nothing.
};

Walk walk_in(std::span<const std::string_view> pieces, std::vector<Recording::Stretch>& captured,
             std::vector<std::string>& notes) {
  const std::string_view bytes = pieces.front();
  if (!is_probe_record(bytes) && !is_capture(bytes)) {
    throw BadInput(
        "is neither a probe's record nor a capture. A table needs `format` (--format) and "
        "`interval_ms` (--interval-ms)");
  }
  Recording recording = is_capture(bytes) ? read_capture(pieces, notes) : read_probe_record(bytes);
  if (const std::optional<double> origin = recording.since_1970_ms)
    captured.push_back({*origin + recording.listened.from_ms, *origin + recording.listened.to_ms});
  if (recording.packets.empty()) {
    notes.emplace_back("it heard nothing, and counts as a spot with no signal.");
    return {{1}, recording.listened.to_ms};
  }
  const double interval_ms = recording.interval_ms;
  std::vector<std::uint8_t> lost = losses_of(std::move(recording), notes);
  const double ms = static_cast<double>(lost.size()) * interval_ms;
  return {std::move(lost), ms, interval_ms};
}

}  // namespace

RecordedSpots read_recordings(std::span<const RecordedFile> files,
                              std::vector<std::string>& notes) {
  RecordedSpots spots;
  std::vector<Walk> walks;
  std::optional<double> shortest;
  double ms = 0;
  for (const RecordedFile& file : files) {
    std::vector<std::string> own;
    try {
      walks.push_back(walk_in(file.pieces, spots.captured, own));
    } catch (const BadInput& error) {
      throw BadInput(file.name + ": " + error.what());
    }
    for (const std::string& note : own) notes.push_back(file.name + ": " + note);
    if (const auto interval = walks.back().interval_ms)
      shortest = std::min(shortest.value_or(*interval), *interval);
    ms += walks.back().ms;
    if (shortest && ms / *shortest > kMaxTracePackets)
      throw BadInput("the traces pass the limit of " + counted(kMaxTracePackets, "packet"));
  }
  if (!shortest) {
    throw BadInput(files.front().name +
                   ": no packet of a probe was heard, so check its address and the interface");
  }

  spots.interval_ms = *shortest;
  for (const Walk& walk : walks) {
    std::vector<std::uint8_t>& lost =
        spots.lost.emplace_back(std::max(std::llround(walk.ms / *shortest), 1LL));
    for (std::size_t step = 0; step < lost.size(); ++step)
      lost[step] = walk.lost[(2 * step + 1) * walk.lost.size() / (2 * lost.size())];
  }
  return spots;
}

}  // namespace layercast::inline scenario
