#include "core/scenario/lte_broadcast.h"

#include <algorithm>
#include <cmath>

#include "core/base/error.h"

namespace layercast::inline scenario {
namespace {

using ByBandwidth = std::array<std::uint32_t, kLteMhz.size()>;

constexpr ByBandwidth kResourceBlocks{15, 25, 50, 75, 100};

// 3GPP TS 36.213, tables 7.1.7.1-1 and 7.1.7.2.1-1.
constexpr std::array<ByBandwidth, kMaxLteMcs + 1> kBlockBits{{
    {392, 680, 1384, 2088, 2792},  // MCS 0, the first of QPSK.
    {520, 904, 1800, 2728, 3624},
    {648, 1096, 2216, 3368, 4584},
    {872, 1416, 2856, 4392, 5736},
    {1064, 1800, 3624, 5352, 7224},
    {1320, 2216, 4392, 6712, 8760},
    {1544, 2600, 5160, 7736, 10296},
    {1800, 3112, 6200, 9144, 12216},
    {2088, 3496, 6968, 10680, 14112},
    {2344, 4008, 7992, 11832, 15840},
    {2344, 4008, 7992, 11832, 15840},  // MCS 10, the first of 16QAM.
    {2664, 4392, 8760, 12960, 17568},
    {2984, 4968, 9912, 15264, 19848},
    {3368, 5736, 11448, 16992, 22920},
    {3880, 6456, 12960, 19080, 25456},
    {4264, 7224, 14112, 21384, 28336},
    {4584, 7736, 15264, 22920, 30576},
    {4584, 7736, 15264, 22920, 30576},  // MCS 17, the first of 64QAM.
    {4968, 7992, 16416, 24496, 32856},
    {5352, 9144, 18336, 27376, 36696},
    {5992, 9912, 19848, 29296, 39232},
    {6456, 10680, 21384, 32856, 43816},
    {6968, 11448, 22920, 35160, 46888},
    {7480, 12576, 25456, 37888, 51024},
    {7992, 13536, 27376, 40576, 55056},
    {8504, 14112, 28336, 43816, 57336},
}};

std::size_t bandwidth_index(std::uint32_t mhz) {
  const std::size_t index = std::ranges::find(kLteMhz, mhz) - kLteMhz.begin();
  ensure(index < kLteMhz.size());
  return index;
}

}  // namespace

std::uint32_t lte_block_bytes(std::uint32_t mhz, std::uint32_t mcs) {
  ensure(mcs <= kMaxLteMcs);
  return kBlockBits[mcs][bandwidth_index(mhz)] / 8;
}

static double bits_per_element(std::uint32_t mhz, std::uint32_t mcs) {
  constexpr double kDataElementsPerBlock = 102;
  return 8.0 * lte_block_bytes(mhz, mcs) /
         (kDataElementsPerBlock * kResourceBlocks[bandwidth_index(mhz)]);
}

double lte_code_rate(std::uint32_t mhz, std::uint32_t mcs) {
  return bits_per_element(mhz, mcs) / (mcs < 10 ? 2 : mcs < 17 ? 4 : 6);
}

double lte_threshold_db(std::uint32_t mhz, std::uint32_t mcs) {
  constexpr double kGapDb = 4.5;
  // Rounded, so that no plan depends on the last bit of a logarithm.
  return std::round(100 * (10 * std::log10(std::exp2(bits_per_element(mhz, mcs)) - 1) + kGapDb)) /
         100;
}

}  // namespace layercast::inline scenario
