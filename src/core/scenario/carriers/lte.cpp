#include "core/scenario/carriers/lte.h"

#include <algorithm>

#include "core/base/error.h"

namespace layercast::inline scenario {
namespace {

using ByBandwidth = std::array<std::uint32_t, k5gBroadcastMhz.size()>;

constexpr ByBandwidth kResourceBlocks{15, 25, 30, 35, 40, 50, 75, 100};
constexpr double kResourceBlockKhz = 180;
// What the pilots leave of a resource block, for each spacing of the subcarriers.
constexpr std::array<double, k5gBroadcastSpacingKhz.size()> kDataElements{120, 108, 126, 102};

// 3GPP TS 36.213, table 7.1.7.2.1-1, by the block's index.
constexpr std::array<ByBandwidth, 24> kBlockBits{{
    {392, 680, 808, 968, 1096, 1384, 2088, 2792},
    {520, 904, 1064, 1256, 1416, 1800, 2728, 3624},
    {648, 1096, 1320, 1544, 1800, 2216, 3368, 4584},
    {872, 1416, 1736, 2024, 2344, 2856, 4392, 5736},
    {1064, 1800, 2152, 2472, 2856, 3624, 5352, 7224},
    {1320, 2216, 2664, 3112, 3496, 4392, 6712, 8760},
    {1544, 2600, 3112, 3624, 4136, 5160, 7736, 10296},
    {1800, 3112, 3624, 4264, 4968, 6200, 9144, 12216},
    {2088, 3496, 4264, 4968, 5544, 6968, 10680, 14112},
    {2344, 4008, 4776, 5544, 6200, 7992, 11832, 15840},
    {2664, 4392, 5352, 6200, 6968, 8760, 12960, 17568},
    {2984, 4968, 5992, 6968, 7992, 9912, 15264, 19848},
    {3368, 5736, 6712, 7992, 9144, 11448, 16992, 22920},
    {3880, 6456, 7736, 9144, 10296, 12960, 19080, 25456},
    {4264, 7224, 8504, 9912, 11448, 14112, 21384, 28336},
    {4584, 7736, 9144, 10680, 12216, 15264, 22920, 30576},
    {4968, 7992, 9912, 11448, 12960, 16416, 24496, 32856},
    {5352, 9144, 10680, 12576, 14688, 18336, 27376, 36696},
    {5992, 9912, 11832, 14112, 15840, 19848, 29296, 39232},
    {6456, 10680, 12960, 15264, 16992, 21384, 32856, 43816},
    {6968, 11448, 14112, 16416, 18336, 22920, 35160, 46888},
    {7480, 12576, 15264, 17568, 19848, 25456, 37888, 51024},
    {7992, 13536, 16416, 19080, 21384, 27376, 40576, 55056},
    {8504, 14112, 16992, 19848, 22920, 28336, 43816, 57336},
}};

template <std::size_t kSize>
std::size_t index_in(const std::array<double, kSize>& known, double value) {
  const std::size_t index = std::ranges::find(known, value) - known.begin();
  ensure(index < kSize);
  return index;
}

}  // namespace

double lte_band_mhz(double mhz) {
  return kResourceBlockKhz * kResourceBlocks[index_in(k5gBroadcastMhz, mhz)] / 1000;
}

StandardMode lte_mode(double mhz, double spacing_khz, std::uint32_t mcs) {
  ensure(mcs <= kMaxLteMcs);
  // Table 7.1.7.1-1: the first MCS of 16QAM, and of 64QAM, repeats the block before it.
  const std::uint32_t steps_up = (mcs >= 10 ? 1 : 0) + (mcs >= 17 ? 1 : 0);
  const std::size_t width = index_in(k5gBroadcastMhz, mhz);
  const std::uint32_t bits = kBlockBits[mcs - steps_up][width];
  const double elements = kDataElements[index_in(k5gBroadcastSpacingKhz, spacing_khz)];
  return {.name = "mcs-" + std::to_string(mcs),
          .block_bytes = bits / 8,
          .bits_per_element = bits / (elements * kResourceBlocks[width]),
          .modulation_bits = 2 + 2 * steps_up,
          .blocks_per_s = 1000};
}

}  // namespace layercast::inline scenario
