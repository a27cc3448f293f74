#include "cluster/store/messages.h"
#include "core/base/bytes.h"
#include "core/base/error.h"

namespace layercast {
namespace {

template <typename Parser>
void offer(std::string_view bytes, Parser parse) {
  try {
    parse(bytes);
  } catch (const Error&) {
  }
}

}  // namespace
}  // namespace layercast

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  const std::string_view bytes = as_text({data, size});
  offer(bytes, parse_ledger_request);
  offer(bytes, parse_ledger_reply);
  offer(bytes, parse_stored_run);
  offer(bytes, parse_member_state);
  return 0;
}
