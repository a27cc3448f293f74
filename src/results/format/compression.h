#pragma once

#include <string>
#include <string_view>

namespace layercast::inline results {

// One zstd frame.
std::string compress(std::string_view message);

// Throws BadInput, which names `what`, unless the bytes are such a frame of at most 256 MiB.
std::string decompress(std::string_view frame, const std::string& what);

}  // namespace layercast::inline results
