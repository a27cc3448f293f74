#pragma once

#include <cstdint>
#include <string>

namespace layercast::inline cli {

// FFmpeg's -maxrate and -bufsize for segments of `whole` bytes, of which `container` are no
// pictures.
std::string encoder_options(std::uint32_t whole, std::uint32_t container, std::uint32_t segment_ms);

}  // namespace layercast::inline cli
