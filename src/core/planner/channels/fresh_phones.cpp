#include "core/planner/channels/fresh_phones.h"

#include <algorithm>
#include <cmath>

#include "core/base/random.h"
#include "core/planner/channels/chain/alternating_range.h"

namespace layercast::inline planner {
namespace {

// Of all phases together.
constexpr double kStretches = 72;

double fresh_share(std::uint64_t key) { return Random(Stream::kPlanCertificate, {key}).uniform(); }

// From `begin` to `end`, no slot moves on to the next step.
struct Phase {
  double begin = 0;
  double end = 0;
  // The slots that move at `begin`.
  std::size_t moved = 0;

  double middle() const { return (begin + end) / 2; }
};

// All that the phone stands for, rising.
std::vector<Phase> different_phases(const UsedSlots& slots, const PhoneModel& phone) {
  // Phases nearer than this differ only by rounding.
  constexpr double kRounding = 1e-8;
  const double step_ms = chain_of(phone.loss->process, phone.placement)->step_ms;
  const double first = phone.phase - phone.phases / 2;
  const double last = first + phone.phases;
  std::vector<double> edges;
  for (std::uint32_t slot = 0; slot < slots.size(); ++slot) {
    const double steps = steps_from_middle(slots, slot, step_ms) + first;
    edges.push_back(first + (std::ceil(steps) - steps));
  }
  std::ranges::sort(edges);
  std::vector<Phase> phases{{first, last}};
  for (const double edge : edges) {
    if (edge > last - kRounding) break;
    if (edge - phases.back().begin >= kRounding) {
      phases.back().end = edge;
      phases.push_back({edge, last});
    }
    ++phases.back().moved;
  }
  return phases;
}

PhoneModel at_phase(PhoneModel phone, double phase, double blur = 0) {
  phone.phase = phase;
  phone.blur = blur;
  phone.phases = 0;
  return phone;
}

// Their weights add up to 1. Just the phone if it stands for no others.
std::vector<WeightedPhone> stretches_of(const UsedSlots& slots, const PhoneModel& phone,
                                        double stretches_in_all) {
  if (stands_for_alternating(phone)) return above_mean_of_range(slots, phone);
  if (!has_steps(phone) || phone.phases == 0) return {{phone}};
  const auto most_moved = static_cast<std::size_t>(slots.size() / stretches_in_all);
  const std::vector<Phase> phases = different_phases(slots, phone);
  std::vector<WeightedPhone> stretches;
  for (auto first = phases.begin(); first != phases.end();) {
    auto last = first;
    std::size_t moved = 0;
    while (last + 1 != phases.end() && (moved += last[1].moved) <= most_moved) ++last;
    const double blur = (last->middle() - first->middle()) / 2;
    stretches.push_back(
        {at_phase(phone, first->middle() + blur, blur), (last->end - first->begin) / phone.phases});
    first = last + 1;
  }
  return stretches;
}

}  // namespace

Phases phases_of(const UsedSlots& slots, const PhoneModel& phone, std::size_t most,
                 std::uint64_t key) {
  if (!has_steps(phone) || phone.phases == 0) return {{{phone}}};
  const std::vector<Phase> all = different_phases(slots, phone);
  Phases phases{.are_all = all.size() <= most};
  for (std::size_t index = 0; index < std::min(all.size(), most); ++index) {
    const double even = all.front().begin + (index + fresh_share(key)) / most * phone.phases;
    const double width = (all[index].end - all[index].begin) / phone.phases;
    phases.phones.push_back(phases.are_all
                                ? WeightedPhone{at_phase(phone, all[index].middle()), width}
                                : WeightedPhone{at_phase(phone, even), 1.0 / most});
  }
  return phases;
}

std::vector<WeightedPhone> worst_phones(const UsedSlots& slots, const PhoneModel& phone) {
  if (stands_for_alternating(phone)) return above_worst_of_range(slots, phone);
  std::vector<WeightedPhone> fresh = stretches_of(slots, phone, kStretches);
  for (WeightedPhone& stretch : fresh) stretch.weight = 1;
  return fresh;
}

std::vector<WeightedPhone> phones_above_mean(const UsedSlots& slots,
                                             std::span<const WeightedPhone> phones) {
  // Each holds paths of its own, so many placements get wider stretches.
  constexpr double kMostPhones = 4 * kStretches;
  double placements = 0;
  for (const WeightedPhone& phone : phones) placements += phone.phone.phases;
  const double stretches =
      std::clamp(kMostPhones / std::max(placements, 1.0), kStretches / 6, kStretches);
  std::vector<WeightedPhone> fresh;
  for (const WeightedPhone& phone : phones) {
    for (const WeightedPhone& stretch : stretches_of(slots, phone.phone, stretches))
      fresh.push_back({stretch.phone, phone.weight * stretch.weight});
  }
  return fresh;
}

}  // namespace layercast::inline planner
