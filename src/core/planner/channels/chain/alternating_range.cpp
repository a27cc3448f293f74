#include "core/planner/channels/chain/alternating_range.h"

#include <algorithm>
#include <cmath>
#include <memory>

#include "core/base/portable_math.h"

namespace layercast::inline planner {
namespace {

// Between two mean losses of the phone's own chain.
struct Stretch {
  double low = 0;
  double high = 0;
  double margin = 1;
};

class AlternatingRange {
 public:
  AlternatingRange(const UsedSlots& slots, const PhoneModel& phone)
      : phone_(phone),
        bursts_(std::get<SlotBursts>(phone.loss->process)),
        steps_(slots.size() == 0 ? 0 : slots.offsets.back() - slots.offsets.front() + 1) {}

  double least_loss() const {
    return bursts_.loss.at(std::max(phone_.placement - phone_.placements, 0.0));
  }

  // From the highest loss down to where the chain stops alternating. Any below does no worse than
  // that one.
  std::vector<Stretch> stretches() const {
    constexpr double kMostMargin = 1.1;
    constexpr int kMostHalvings = 40;
    double high = bursts_.loss.at(phone_.placement);
    const double least = std::clamp(1 - 1 / bursts_.burst_packets, least_loss(), high);
    std::vector<Stretch> all;
    while (all.empty() || high > least) {
      double low = least;
      for (int left = kMostHalvings; left > 0 && margin(low, high) > kMostMargin; --left)
        low = (low + high) / 2;
      all.push_back({low, high, margin(low, high)});
      high = low;
    }
    return all;
  }

  // Its other ranges stay at their worst.
  PhoneModel at(double loss) const {
    const auto model = std::make_shared<LossModel>(*phone_.loss);
    model->process = SlotBursts{{loss, loss}, bursts_.burst_packets};
    PhoneModel phone = phone_;
    phone.loss = model.get();
    phone.placements = 0;
    phone.owner = model;
    return phone;
  }

  // The s of the header, for the loss that lies this far along the stretch.
  double share_of_high(const Stretch& stretch, double along) const {
    if (begins(stretch.high) == 1) return 0;
    if (stretch.low == 0 || logit(stretch.high) <= logit(stretch.low)) return 1;
    return (logit(std::lerp(stretch.low, stretch.high, along)) - logit(stretch.low)) /
           (logit(stretch.high) - logit(stretch.low));
  }

 private:
  double ends() const { return 1 / bursts_.burst_packets; }
  double begins(double loss) const { return std::min(ends() * loss / (1 - loss), 1.0); }
  double logit(double loss) const { return portable_log(begins(loss) / (1 - begins(loss))); }

  double margin(double low, double high) const {
    const double p0 = begins(low);
    const double p1 = begins(high);
    const double likeness = std::min(std::sqrt(p0 * p1) + std::sqrt((1 - p0) * (1 - p1)), 1.0);
    return portable_exp(-2.0 * static_cast<double>(steps_) * portable_log(likeness)) *
           (p1 + ends()) / (p0 + ends());
  }

  const PhoneModel& phone_;
  SlotBursts bursts_;
  std::uint64_t steps_;
};

}  // namespace

bool stands_for_alternating(const PhoneModel& phone) {
  const auto* bursts = std::get_if<SlotBursts>(&phone.loss->process);
  return phone.placements > 0 && bursts != nullptr && bursts->loss.best < bursts->loss.worst &&
         chain_of(*bursts, phone.placement, phone.loss->span)->alternates;
}

std::vector<WeightedPhone> above_worst_of_range(const UsedSlots& slots, const PhoneModel& phone) {
  const AlternatingRange range(slots, phone);
  std::vector<WeightedPhone> phones;
  for (const Stretch& stretch : range.stretches()) {
    if (phones.empty()) phones.push_back({range.at(stretch.high)});
    phones.back().weight = std::max(phones.back().weight, stretch.margin);
    phones.push_back({range.at(stretch.low), stretch.margin});
  }
  return phones;
}

std::vector<WeightedPhone> above_mean_of_range(const UsedSlots& slots, const PhoneModel& phone) {
  // The share rises, so each end is charged with the most that it has in a part.
  constexpr int kParts = 128;
  const AlternatingRange range(slots, phone);
  const std::vector<Stretch> stretches = range.stretches();
  const double width = stretches.front().high - range.least_loss();
  if (width <= 0) return {{phone}};
  std::vector<WeightedPhone> phones{{range.at(stretches.front().high), 0}};
  for (const Stretch& stretch : stretches) {
    const double weight = stretch.margin * (stretch.high - stretch.low) / width / kParts;
    WeightedPhone low{range.at(stretch.low), 0};
    for (int part = 0; part < kParts; ++part) {
      phones.back().weight += weight * range.share_of_high(stretch, (part + 1.0) / kParts);
      low.weight += weight * (1 - range.share_of_high(stretch, 1.0 * part / kParts));
    }
    phones.push_back(low);
  }
  phones.back().weight += (stretches.back().low - range.least_loss()) / width;
  return phones;
}

}  // namespace layercast::inline planner
