#include <sstream>

#include "cluster/store/etcd_files.h"
#include "cluster/store/messages.h"
#include "core/base/bytes.h"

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
  std::istringstream file{std::string(bytes)};
  WriteAheadLog().read(file);
  offer(bytes, parse_database);
  offer(bytes, parse_log);
  offer(bytes, parse_stored_run);
  offer(bytes, parse_presence);
  return 0;
}
