#include <cstddef>
#include <cstdint>

#include "cluster/collector/messages.h"
#include "core/base/bytes.h"
#include "core/base/error.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  ReportMessage message;
  try {
    message = parse_report_message(as_text({data, size}));
  } catch (const Error&) {
    return 0;
  }
  const std::string again = serialize(message);
  ensure(serialize(parse_report_message(again)) == again);
  if (const auto* inventory = std::get_if<Inventory>(&message)) {
    ensure(inventory->without(*inventory).empty());
    for (const ReportKey& key : inventory->earliest(8)) ensure(inventory->contains(key));
  }
  return 0;
}
