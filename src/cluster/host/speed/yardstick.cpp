#include "cluster/host/speed/yardstick.h"

#include <algorithm>
#include <array>
#include <span>

#include "core/base/random.h"
#include "os/thread_usage.h"

namespace layercast::inline host {
namespace {

// Like a block's, they overflow the first cache and fit the second.
constexpr std::uint32_t kPackets = 256;
constexpr std::size_t kLines = 16;
constexpr std::size_t kPacketBytes = kLines * kCacheLine;
constexpr std::uint32_t kDraws = 8000;
constexpr std::size_t kRounds = 5;

}  // namespace

Yardstick::Yardstick() : packets_(kPackets * kPacketBytes, 1), sum_(kPacketBytes) {
  constexpr std::uint32_t kStride = 157;
  for (std::uint32_t i = 0; i < kPackets; ++i) {
    const std::size_t place = i * kStride % kPackets * kPacketBytes;
    terms_.push_back({&packets_[place], static_cast<std::uint8_t>(i | 2U)});
    places_.push_back(static_cast<Place>(place));
  }
  key_.packets.assign(kPackets, {1, 1});
}

// A phone's time goes to sums, products and the hash, and to scalar work such as its draws. A busy
// other thread of the core slows the first three less than it does a phone, and the last more.
void Yardstick::round() {
  kernel_.add(sum_.data(), terms_, kLines);
  kernel_.combine(sum_.data(), terms_, 1, kLines);
  HashState state{};
  kernel_.hash->absorb(packets_.data(), places_, kLines, key_, state);
  Random random(Stream::kLosses, {hits_});
  std::uint64_t hits = 0;
  for (std::uint32_t draw = 0; draw < kDraws; ++draw) hits += random.next() >> 61U == 0 ? 1 : 0;
  hits_ = hits;
}

Duration Yardstick::time() {
  std::array<Duration, kRounds> times{};
  for (Duration& time : times) {
    const Duration before = thread_cpu_time();
    round();
    time = thread_cpu_time() - before;
  }
  std::ranges::sort(times);
  return times[kRounds / 2];
}

}  // namespace layercast::inline host
