#include "cluster/receiver/invocation.h"

#include "core/base/error.h"
#include "core/scenario/wording.h"

namespace layercast::inline receiver {
namespace {

// It stands where each receiver then shows its number.
constexpr const char* kStarter = "starter";
constexpr const char* kTrial = "trial";

template <typename Number>
bool read_number(const std::string& word, Number& number) {
  const std::optional<Number> read = to_number<Number>(word);
  if (read) number = *read;
  return read.has_value();
}

}  // namespace

std::vector<std::string> Invocation::arguments() const {
  std::vector<std::string> words{std::to_string(host),   kStarter,
                                 std::to_string(ring),   std::to_string(tables),
                                 std::to_string(roster), std::to_string(lanes),
                                 std::to_string(waves),  std::to_string(guest_tables)};
  if (is_a_trial) words.emplace_back(kTrial);
  return words;
}

Invocation Invocation::parse(const std::vector<std::string>& arguments) {
  Invocation invocation{.is_a_trial = !arguments.empty() && arguments.back() == kTrial};
  if (arguments.size() != (invocation.is_a_trial ? 9 : 8) ||
      !read_number(arguments[0], invocation.host) || arguments[1] != kStarter ||
      !read_number(arguments[2], invocation.ring) ||
      !read_number(arguments[3], invocation.tables) ||
      !read_number(arguments[4], invocation.roster) ||
      !read_number(arguments[5], invocation.lanes) ||
      !read_number(arguments[6], invocation.waves) || invocation.waves == 0 ||
      !read_number(arguments[7], invocation.guest_tables)) {
    throw BadInput("only a host starts this program; see `layercast run --help`");
  }
  return invocation;
}

}  // namespace layercast::inline receiver
