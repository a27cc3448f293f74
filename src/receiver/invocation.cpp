#include "receiver/invocation.h"

#include <charconv>

#include "base/error.h"

namespace layercast {
namespace {

template <typename Number>
bool read_number(const std::string& word, Number& number) {
  const char* end = word.data() + word.size();
  const std::from_chars_result read = std::from_chars(word.data(), end, number);
  return read.ec == std::errc() && read.ptr == end;
}

}  // namespace

std::vector<std::string> Invocation::arguments() const {
  return {std::to_string(host), std::to_string(receiver), std::to_string(ring),
          std::to_string(slates)};
}

Invocation Invocation::parse(const std::vector<std::string>& arguments) {
  Invocation invocation;
  if (arguments.size() != 4 || !read_number(arguments[0], invocation.host) ||
      !read_number(arguments[1], invocation.receiver) ||
      !read_number(arguments[2], invocation.ring) ||
      !read_number(arguments[3], invocation.slates)) {
    throw BadInput("only a host starts this program; see `layercast run --help`");
  }
  return invocation;
}

}  // namespace layercast
