#include "results/storage/checksummed_json.h"

#include <fmt/core.h>
#include <xxhash.h>

namespace layercast::inline results {
namespace {

constexpr std::string_view kStart = R"({"checksum":")";
constexpr std::size_t kHeadBytes = std::string_view(R"({"checksum":"0123456789abcdef",)").size();

std::string head_for(std::string_view fields, RunId run) {
  fields = fields.substr(0, fields.find_last_not_of(" \t\r\n") + 1);
  return fmt::format("{}{:016x}\",", kStart,
                     XXH3_64bits_withSeed(fields.data(), fields.size(), run));
}

}  // namespace

std::string with_checksum(std::string_view object, RunId run) {
  const std::string_view fields = object.substr(1);
  return head_for(fields, run).append(fields);
}

std::string without_checksum(std::string_view text) {
  return has_checksum(text) ? std::string("{").append(text.substr(kHeadBytes)) : std::string(text);
}

bool has_checksum(std::string_view text) {
  return text.size() > kHeadBytes && text.starts_with(kStart);
}

bool passes_checksum(std::string_view text, RunId run) {
  return has_checksum(text) && text.starts_with(head_for(text.substr(kHeadBytes), run));
}

}  // namespace layercast::inline results
