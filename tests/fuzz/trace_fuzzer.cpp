#include "core/base/bytes.h"
#include "core/base/error.h"
#include "core/scenario/tables/trace_file.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  for (const TraceOptions& options : {TraceOptions{}, TraceOptions{.sent = 20, .first = 5},
                                      TraceOptions{TraceFormat::kOneIsLost}}) {
    try {
      std::vector<std::string> notes;
      ensure(!parse_trace(as_text({data, size}), "fuzz.txt", options, notes).empty());
    } catch (const BadInput&) {
    }
  }
  return 0;
}
