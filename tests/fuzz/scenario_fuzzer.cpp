// The input is a scenario file, and then --set options, each after a zero byte.
#include "core/base/bytes.h"
#include "core/scenario/file/document.h"
#include "core/scenario/run_settings.h"
#include "core/scenario/schema/schema.h"

namespace layercast {
namespace {

// Keeps the fuzzer from opening whatever paths it makes up.
class NoFiles : public Attachments {
  std::vector<LayerSizes> read_sizes(const Setting& sizes, const Setting& /*columns*/,
                                     std::uint32_t /*segment_ms*/) override {
    sizes.refuse("no files");
  }
  Video read_files(const Setting& files, std::optional<std::uint32_t> /*segments*/) override {
    files.refuse("no files");
  }
  TraceReplay read_trace(const Setting& trace) override { trace.refuse("no files"); }
  SeatMap read_seats(const Setting& table) override { table.refuse("no files"); }
};

Scenario read(std::string_view text) {
  Document document(text.substr(0, text.find('\0')), "fuzz.toml");
  while (text.find('\0') != std::string_view::npos) {
    text.remove_prefix(text.find('\0') + 1);
    document.set(text.substr(0, text.find('\0')), "--set");
  }
  try {
    NoFiles no_files;
    return read_scenario(document.root(), no_files);
  } catch (const BadSetting& error) {
    throw BadInput(document.locate(error));
  }
}

}  // namespace
}  // namespace layercast

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  std::string stored;
  try {
    stored = serialize(RunSettings{.scenario = read(as_text({data, size}))});
  } catch (const BadInput&) {
    return 0;
  }
  ensure(serialize(parse_run_settings(stored)) == stored);
  return 0;
}
