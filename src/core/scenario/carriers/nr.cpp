#include "core/scenario/carriers/nr.h"

#include <algorithm>
#include <cmath>

#include "core/base/bytes.h"
#include "core/base/error.h"

namespace layercast::inline scenario {
namespace {

struct Bandwidth {
  double mhz;
  // For each spacing. 0 where there is none.
  std::array<std::uint32_t, kNrSpacingKhz.size()> resource_blocks;
};

// 3GPP TS 38.101-1, table 5.3.2-1.
constexpr std::array<Bandwidth, 12> kBandwidths{{{5, {25, 11}},
                                                 {10, {52, 24}},
                                                 {15, {79, 38}},
                                                 {20, {106, 51}},
                                                 {25, {133, 65}},
                                                 {30, {160, 78}},
                                                 {40, {216, 106}},
                                                 {50, {270, 133}},
                                                 {60, {0, 162}},
                                                 {80, {0, 217}},
                                                 {90, {0, 245}},
                                                 {100, {0, 273}}}};

// TS 38.214, table 5.1.3.1-1, in 1/1,024.
constexpr std::array<std::uint32_t, kMaxNrMcs + 1> kCodeRates{
    120, 157, 193, 251, 308, 379, 449, 526, 602, 679, 340, 378, 434, 490, 553,
    616, 658, 438, 466, 517, 567, 616, 666, 719, 772, 822, 873, 910, 948};

// Its table 5.1.3.2-1.
constexpr std::array<std::uint32_t, 93> kSmallBlockBits{
    24,   32,   40,   48,   56,   64,   72,   80,   88,   96,   104,  112,  120,  128,  136,  144,
    152,  160,  168,  176,  184,  192,  208,  224,  240,  256,  272,  288,  304,  320,  336,  352,
    368,  384,  408,  432,  456,  480,  504,  528,  552,  576,  608,  640,  672,  704,  736,  768,
    808,  848,  888,  928,  984,  1032, 1064, 1128, 1160, 1192, 1224, 1256, 1288, 1320, 1352, 1416,
    1480, 1544, 1608, 1672, 1736, 1800, 1864, 1928, 2024, 2088, 2152, 2216, 2280, 2408, 2472, 2536,
    2600, 2664, 2728, 2792, 2856, 2976, 3104, 3240, 3368, 3496, 3624, 3752, 3824};

// Of a slot's 14 symbols, two carry control and three pilots. A broadcast is scheduled by DCI
// format 4_0, for which TS 38.214, 5.1.6.2 fixes those pilots, with no data beside them.
constexpr std::uint32_t kSubcarriers = 12;
constexpr std::uint32_t kDataElements = 9 * kSubcarriers;

std::uint32_t blocks_in(const Bandwidth& width, double spacing_khz) {
  return width.resource_blocks[spacing_khz == kNrSpacingKhz.front() ? 0 : 1];
}

std::uint32_t resource_blocks(double mhz, double spacing_khz) {
  const auto* const width = std::ranges::find(kBandwidths, mhz, &Bandwidth::mhz);
  ensure(width != kBandwidths.end() && blocks_in(*width, spacing_khz) > 0);
  return blocks_in(*width, spacing_khz);
}

}  // namespace

std::vector<double> nr_mhz(double spacing_khz) {
  std::vector<double> known;
  for (const Bandwidth& width : kBandwidths) {
    if (blocks_in(width, spacing_khz) > 0) known.push_back(width.mhz);
  }
  return known;
}

double nr_band_mhz(double mhz, double spacing_khz) {
  return resource_blocks(mhz, spacing_khz) * kSubcarriers * spacing_khz / 1000;
}

std::uint32_t nr_block_bits(std::uint32_t elements, std::uint32_t modulation_bits,
                            double code_rate) {
  constexpr std::uint32_t kCrcBits = 24;
  const double info = elements * code_rate * modulation_bits;
  if (info <= kSmallBlockBits.back()) {
    const double step = std::ldexp(1, std::max(3, std::ilogb(info) - 6));
    return *std::ranges::lower_bound(kSmallBlockBits, step * std::floor(info / step));
  }
  const double step = std::ldexp(1, std::ilogb(info - kCrcBits) - 5);
  const auto bits =
      static_cast<std::uint32_t>(std::max(3840.0, step * std::round((info - kCrcBits) / step)));
  const std::uint32_t longest = code_rate <= 0.25 ? 3816 : 8424;
  const std::uint32_t code_blocks = bits > longest ? divide_up(bits + kCrcBits, longest) : 1;
  return round_up(bits + kCrcBits, std::size_t{8} * code_blocks) - kCrcBits;
}

StandardMode nr_mode(double mhz, double spacing_khz, std::uint32_t mcs) {
  ensure(mcs <= kMaxNrMcs);
  const std::uint32_t modulation_bits = mcs < 10 ? 2 : mcs < 17 ? 4 : 6;
  const std::uint32_t elements = kDataElements * resource_blocks(mhz, spacing_khz);
  const std::uint32_t bits = nr_block_bits(elements, modulation_bits, kCodeRates[mcs] / 1024.0);
  return {.name = "mcs-" + std::to_string(mcs),
          .block_bytes = bits / 8,
          .bits_per_element = 1.0 * bits / elements,
          .modulation_bits = modulation_bits,
          .blocks_per_s = 1000 * spacing_khz / kNrSpacingKhz.front()};
}

}  // namespace layercast::inline scenario
