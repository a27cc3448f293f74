#include "cluster/receiver/cohorts.h"

#include <algorithm>
#include <numbers>
#include <numeric>

#include "core/base/random.h"

namespace layercast::inline receiver {
namespace {

// Steps of the golden ratio leave the most even gaps (Knuth, volume 3, section 6.4).
std::uint32_t stride_among(std::uint32_t places) {
  auto stride = static_cast<std::uint32_t>(places / std::numbers::phi);
  while (std::gcd(stride, places) != 1) ++stride;
  return stride;
}

}  // namespace

Pass::Pass(const PhoneShare& share, std::uint32_t segment)
    : segment_(segment),
      places_(share.phones()),
      stride_(stride_among(places_)),
      place_(Random(Stream::kPlayingOrder, {share.phone_at(0), segment}).below(places_)) {}

std::uint32_t Pass::next_place() {
  --left_;
  place_ += stride_;
  if (place_ >= places_) place_ -= places_;
  return place_;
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
