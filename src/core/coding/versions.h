// Plans and headers have a version each. A new code needs no new header, nor a new header a new
// code.
//
//   plan   codes that it may have             header   its bytes   the layer's checksum
//   1      random                             2        64          XXH3 of the bytes
//   2      those, and groups; modes           2        64          the same
//   3      those, and XOR rows in rounds      3        64          XXH3 in strips
//   4      those, and shuffled in drawn rows  4        64          the same
//   5      random, and shuffled in drawn rows 5        16          layer_checksum.h, in a trailer
//   6      random, and shuffled in dealt rows 5        16          the same
#pragma once

#include <algorithm>
#include <cstdint>

namespace layercast::inline coding {

// A plan is stored in the format of the same number.
inline constexpr std::uint32_t kCodingVersion = 6;
inline constexpr std::uint8_t kHeaderVersion = 5;
inline constexpr std::uint32_t kLastWithRoundsAndGroups = 4;
inline constexpr std::uint32_t kLastWithDrawnRows = 5;

constexpr std::uint8_t header_version_for(std::uint32_t coding_version) {
  return std::clamp<std::uint32_t>(coding_version, 2, kHeaderVersion);
}

constexpr bool has_trailer(std::uint32_t header_version) { return header_version >= 5; }

}  // namespace layercast::inline coding
