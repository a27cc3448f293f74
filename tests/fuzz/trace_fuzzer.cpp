#include "core/base/bytes.h"
#include "core/base/error.h"
#include "core/scenario/tables/trace_file.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  for (const TraceOptions& options :
       {TraceOptions{}, TraceOptions{.sent = {20, 5}}, TraceOptions{.column = "2"},
        TraceOptions{TraceFormat::kCounts}, TraceOptions{TraceFormat::kOneIsLost}}) {
    try {
      std::vector<std::string> notes;
      ensure(!parse_trace(std::string(as_text({data, size})), "fuzz.txt", options, notes)
                  .lost.empty());
    } catch (const BadInput&) {
    }
  }
  return 0;
}
