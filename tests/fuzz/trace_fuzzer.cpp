#include "core/base/bytes.h"
#include "core/base/error.h"
#include "core/scenario/tables/table.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  for (const TraceOptions& options :
       {TraceOptions{}, TraceOptions{.sent = 20, .first = 5, .wrap_bits = 8},
        TraceOptions{.column = "2", .where = {{"1", "!0"}}},
        TraceOptions{.format = TraceFormat::kCounts, .even_rows = true},
        TraceOptions{TraceFormat::kOneIsLost},
        TraceOptions{.column = "2", .skips = "1", .interval_ms = 20, .wrap_bits = 8},
        TraceOptions{.format = TraceFormat::kOneIsLost,
        .column = "2",
        .skips = "1",
        .interval_ms = 20,
        .where = {{"3", "a"}}},
        TraceOptions{.format = TraceFormat::kCounts,
        .interval_ms = 20,
        .counts = {{"sent", "4"}, {"lost", "2"}},
        .late_polls = true,
        .surplus = Surplus::kLate,
        .slowest_rate = 100}}) {
    try {
      std::vector<std::string> notes;
      ensure(!read_trace_table({as_text({data, size}), "fuzz.txt", notes}, options).lost.empty());
    } catch (const BadInput&) {
    }
  }
  return 0;
}
