#include "base/error.h"

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <system_error>

namespace layercast {

void throw_errno(const std::string& attempt) {
  throw MachineFailure(attempt + ": " + std::generic_category().message(errno));
}

void refuse_newer_format(const std::string& what, unsigned found, unsigned known) {
  if (found <= known) return;
  throw BadInput(what + " is in format " + std::to_string(found) +
                 ", but this Layercast reads formats up to " + std::to_string(known) +
                 "; use a newer Layercast");
}

void abort_on_bug(const char* file, int line) {
  std::fprintf(stderr, "layercast: bug: an invariant broke at %s:%d\n", file, line);
  std::abort();
}

}  // namespace layercast
