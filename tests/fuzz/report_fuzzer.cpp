#include "core/base/bytes.h"
#include "core/base/error.h"
#include "results/format/envelope.h"
#include "results/format/report.h"

namespace layercast {
namespace {

void try_to_unseal(const Report& report) {
  try {
    auto content = unseal(report);
    // Only format 1 has this, and nothing writes that format.
    if (auto* batch = std::get_if<Batch>(&content); batch != nullptr && format_of(report) == 1) {
      batch->witness_evidence.reset();
      batch->format = kReportFormat;
    }
    ensure(unseal(std::visit([](const auto& held) { return seal(held); }, content)) == content);
  } catch (const BadInput&) {
  }
}

}  // namespace
}  // namespace layercast

// The input is tried as it is, and under a checksum that lets it through to the parsers.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  const std::string_view bytes = as_text({data, size});
  try_to_unseal({{}, std::string(bytes)});
  try_to_unseal(wrap({.segment = 0}, bytes));
  try_to_unseal(wrap({.segment = kIncarnationRecord}, bytes));
  return 0;
}
