#include "cluster/receiver/cohorts.h"

#include <algorithm>
#include <array>
#include <numbers>
#include <numeric>
#include <utility>

namespace layercast::inline receiver {
namespace {

// Of the continued fraction. The lower it is, the more evenly the multiples of a / b lie.
std::uint32_t sum_of_quotients(std::uint32_t a, std::uint32_t b) {
  std::uint32_t sum = 0;
  for (; a > 0; b = std::exchange(a, b % a)) sum += b / a;
  return sum;
}

}  // namespace

// Steps of the golden ratio leave the most even gaps (Knuth, volume 3, section 6.4). But the
// nearest fraction may be a poor one: 123 / 200 is almost 8 / 13, and so keeps to 13 clumps.
std::uint32_t stride_among(std::uint32_t places) {
  std::array<std::uint32_t, 8> strides{};
  auto next = static_cast<std::uint32_t>(places / std::numbers::phi);
  for (std::uint32_t& stride : strides) {
    while (std::gcd(next, places) != 1) ++next;
    stride = next++ % std::max(places, 1U);
  }
  return std::ranges::min(strides, {},
                          [&](std::uint32_t stride) { return sum_of_quotients(stride, places); });
}

Pass::Pass(std::uint32_t places, std::uint32_t key, std::uint32_t segment)
    : segment_(segment),
      random_(Stream::kPlayingOrder, {key, segment}),
      places_(places),
      stride_(stride_among(places_)),
      place_(random_.below(places_)) {}

std::uint32_t Pass::next_place() {
  if (is_repeating()) {
    const std::uint32_t place = put_back_.back();
    put_back_.pop_back();
    return place;
  }
  --left_;
  place_ += stride_;
  if (place_ >= places_) place_ -= places_;
  return place_;
}

void Pass::rest(Instant now, Duration longest) {
  rests_until_ = now + from_seconds(to_seconds(longest) * random_.uniform());
}

std::uint32_t CohortSize::next() const {
  return std::clamp<std::int64_t>(allowed_ / std::max(of_a_phone_, Duration(1)), 1,
                                  std::min(kLargestCohort, played_ + 1));
}

void CohortSize::note(std::uint32_t phones, Duration took) {
  played_ += phones;
  of_a_phone_ = std::max(took / phones, of_a_phone_ * 7 / 8);
}

}  // namespace layercast::inline receiver
