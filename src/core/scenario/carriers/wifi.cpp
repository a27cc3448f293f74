#include "core/scenario/carriers/wifi.h"

#include <cmath>

#include "core/scenario/wire.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

constexpr double kSymbolUs = 4;

}  // namespace

// IEEE 802.11-2020, 17.4.3.
std::uint32_t wifi_frame_us(double rate, std::uint32_t frame_bytes) {
  constexpr double kPreambleUs = 20;
  constexpr double kServiceAndTailBits = 22;
  const double symbols = std::ceil((kServiceAndTailBits + 8.0 * frame_bytes) / (kSymbolUs * rate));
  return static_cast<std::uint32_t>(kPreambleUs + kSymbolUs * symbols);
}

StandardMode wifi_mode(double rate) {
  constexpr std::uint32_t kMacLlcAndFcsBytes = 24 + 8 + 4;
  // DIFS, and the mean backoff of 7.5 slots.
  constexpr double kAccessUs = 34 + 7.5 * 9;
  constexpr double kDataSubcarriers = 48;
  return {.name = to_text(rate) + "-mbps",
          .block_bytes = kMtuBytes,
          .bits_per_element = rate * kSymbolUs / kDataSubcarriers,
          .modulation_bits = rate < 12   ? 1U
                             : rate < 24 ? 2U
                             : rate < 48 ? 4U
                                         : 6U,
          .blocks_per_s = 1e6 / (kAccessUs + wifi_frame_us(rate, kMtuBytes + kMacLlcAndFcsBytes))};
}

}  // namespace layercast::inline scenario
