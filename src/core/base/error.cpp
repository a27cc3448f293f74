#include "core/base/error.h"

#include <array>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <system_error>

#include "core/base/exhausted.h"

namespace layercast::inline base {

void throw_errno(const std::string& attempt) {
  const int cause = errno;
  const std::string message = attempt + ": " + std::generic_category().message(cause);
  if (is_exhaustion(cause)) throw Exhausted(message);
  throw MachineFailure(message);
}

void refuse_newer_format(const std::string& what, double found, unsigned known) {
  if (found >= 0 && found <= known) return;
  std::array<char, 32> number{};
  std::snprintf(number.data(), number.size(), "%g", found);
  throw BadInput(what + " is in format " + number.data() +
                 ", but this Layercast reads formats up to " + std::to_string(known) +
                 "; use a newer Layercast");
}

void abort_on_bug(const char* file, int line) {
  std::fprintf(stderr, "layercast: bug: an invariant broke at %s:%d\n", file, line);
  std::abort();
}

}  // namespace layercast::inline base
