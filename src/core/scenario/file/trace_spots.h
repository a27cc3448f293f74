// A group's trace files, as the spots of a venue.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "core/base/files.h"
#include "core/channel/loss_model.h"
#include "core/scenario/file/input_files.h"
#include "core/scenario/schema/setting.h"
#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {

// In the order of their enum.
inline constexpr std::array<std::string_view, 4> kTraceFormatNames{"received-seq", "1-is-lost",
                                                                   "0-is-lost", "counts"};

struct TraceRequest {
  // Paths or globs, relative to `directory`.
  std::vector<std::string> files;
  Path directory;
  TraceOptions options;
  // Between two packets, or two rows of counts.
  double interval_ms = 0;
  // The files are pieces of one walk, and make one spot. Unsaid, they must not look so.
  std::optional<bool> joined;
  // No `format` is given, so they are probes' records or captures, which need no options.
  bool are_recordings = false;
};

// As a Table takes it. Text is a heading wherever one fits, and a number is a position.
std::string column_name(const Setting& column);

// The keys that say how one file is read. A table of seats has some of them.
TraceOptions read_options(const Setting& trace, TraceFormat format);

// Reads a `trace` table, which `fit` makes of its options too. Throws BadSetting.
TraceRequest read_trace_request(const Setting& trace, const Path& directory);

// A spot for each file, from the lowest mean loss to the highest. Throws BadInput.
// `logged` gets what each one's log counts. Its replay has other packets if their rate varies.
TraceReplay load_spots(const TraceRequest& request, InputFiles& inputs,
                       std::vector<std::string>& notes, std::vector<RowCounts>* logged = nullptr);

// One sentence: what was read, how long it lasts and what it loses.
std::string describe_spot(const LossTrace& spot, const TraceReplay& replay);

// Why the shortest spot is too short to support the promise, if it is. To show with 95% confidence
// that at most a share f of segments fail takes 3 / f separate segments (the rule of three).
std::optional<std::string> shortfall(const TraceReplay& replay, double segment_ms, double promise);

}  // namespace layercast::inline scenario
