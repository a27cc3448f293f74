#include "cluster/host/speed/yardstick.h"

#include <array>
#include <numeric>
#include <vector>

#include "core/coding/encoder.h"
#include "os/thread_usage.h"

namespace layercast::inline host {
namespace {

constexpr std::uint32_t kPhones = 32;
constexpr std::uint32_t kPhonesToWarmUp = 4;
constexpr std::uint32_t kPacketBytes = 1000;
// The source packets and all the packets of each layer, as for a video of 4 Mbit/s in a stadium.
constexpr std::array<std::array<std::uint32_t, 2>, 4> kLayers{
    {{38, 170}, {88, 241}, {125, 231}, {250, 328}}};
constexpr std::uint32_t kSlots = 970;

EncodedSegment make_block() {
  constexpr std::uint32_t kStride = 373;  // It spreads each layer over the block.
  Plan plan{.packet_bytes = kPacketBytes};
  plan.allocation.schedule.resize(kSlots);
  std::vector<Bytes> layers;
  std::uint32_t sent = 0;
  for (const auto [sources, packets] : kLayers) {
    layers.emplace_back(std::size_t{sources} * kPacketBytes);
    plan.allocation.layers.push_back({sources, packets, shuffled_code(sources, packets)});
    for (const std::uint32_t end = sent + packets; sent < end; ++sent)
      plan.allocation.schedule[sent * kStride % kSlots] = layers.size();
  }
  plan.contents = contents_of(plan, layers);
  return {plan, layers};
}

const Scenario& stadium() {
  static const Scenario scenario{
      .packet_bytes = kPacketBytes,
      .budget = kSlots,
      .groups = {{.phones = kPhones, .loss = {.process = TimedBursts{{0.05, 0.3}, 60}}}}};
  return scenario;
}

std::array<std::uint32_t, kPhones> all_phones() {
  std::array<std::uint32_t, kPhones> numbers{};
  std::iota(numbers.begin(), numbers.end(), 0);
  return numbers;
}

}  // namespace

Yardstick::Yardstick() : phones_(stadium()) {
  static const EncodedSegment block = make_block();
  phones_.tune(block.air());
  play();  // The first phones also draw the rows, and get their memory.
}

std::span<const Outcome> Yardstick::play() { return phones_.play(all_phones()); }

Duration Yardstick::time() {
  const std::array numbers = all_phones();
  phones_.play(std::span(numbers).first(kPhonesToWarmUp));
  const Duration before = thread_cpu_time();
  play();
  return (thread_cpu_time() - before) / kPhones;
}

}  // namespace layercast::inline host
