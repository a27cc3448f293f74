#include "core/base/toml_depth.h"

#include "core/base/error.h"

namespace layercast::inline base {

// Dots in strings count too, since to tell those would take a second parser.
void refuse_deep_keys(std::string_view text, const std::string& origin) {
  constexpr int kMostDots = 200;
  int dots = 0;
  for (const char letter : text) {
    dots = letter == '\n' ? 0 : dots + (letter == '.');
    if (dots > kMostDots) {
      throw BadInput(origin + ": a line has more than " + std::to_string(kMostDots) +
                     " dots; break it into several lines");
    }
  }
}

}  // namespace layercast::inline base
