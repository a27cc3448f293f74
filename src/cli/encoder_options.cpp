#include "cli/encoder_options.h"

#include <fmt/core.h>

namespace layercast::inline cli {
namespace {

// Rounded down, as FFmpeg takes it.
std::string bits_text(std::uint64_t bits) {
  return bits < 1000 ? std::to_string(bits) : fmt::format("{}k", bits / 1000);
}

}  // namespace

// In any stretch of time, an encoder with a buffer model (VBV) gives at most its buffer and what
// its rate adds meanwhile. So the two share what the container leaves of a segment's bytes.
std::string encoder_options(std::uint32_t whole, std::uint32_t container,
                            std::uint32_t segment_ms) {
  constexpr std::uint64_t kBuffersInSegment = 5;
  if (whole <= container) return whole == 0 ? "empty" : "the container takes it all";
  const std::uint64_t bytes = whole - container;
  const std::uint64_t buffer = 8 * bytes / kBuffersInSegment;
  const std::uint64_t rate = (8 * bytes - buffer) * 1000 / segment_ms;
  return fmt::format("-maxrate {} -bufsize {}", bits_text(rate), bits_text(buffer));
}

}  // namespace layercast::inline cli
