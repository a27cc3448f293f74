#include "core/planner/evaluation/phone_sets.h"

#include <algorithm>
#include <cmath>

namespace layercast::inline planner {
namespace {

constexpr std::size_t kPhases = 6;

std::size_t spots_in(const LossModel& loss) {
  const auto* replay = std::get_if<TraceReplay>(&loss.process);
  std::size_t spots = replay != nullptr ? replay->spots.size() : 1;
  for (const ModeLoss& mode : loss.modes) {
    if (mode.trace) spots = std::max(spots, mode.trace->spots.size());
  }
  return spots;
}

bool has_steps(const LossModel& loss) {
  const std::optional<TwoStateChain> chain = chain_of(loss.process, 1);
  return chain && chain->clock == TwoStateChain::Clock::kSteps;
}

bool own_loss_ranges(const LossModel& loss) {
  const std::optional<TwoStateChain> best = chain_of(loss.process, 0);
  return best && best->bad_share != chain_of(loss.process, 1)->bad_share;
}

bool ranges(const LossModel& loss) {
  const auto differs = [](const LossRange& range) { return range.best != range.worst; };
  return own_loss_ranges(loss) || differs(loss.extra) ||
         std::ranges::any_of(loss.modes, differs, &ModeLoss::extra);
}

// The block lies evenly about a step's edge and about its middle, where the extremes mostly are.
double phase_at(std::size_t index) { return 1.0 * index / kPhases; }

std::vector<PhoneModel> at_each_phase(const LossModel& loss, double placement) {
  if (!has_steps(loss)) return {{&loss, placement}};
  std::vector<PhoneModel> phones;
  for (std::size_t index = 0; index < kPhases; ++index) {
    phones.push_back(
        {.loss = &loss, .placement = placement, .phase = phase_at(index), .phases = 1.0 / kPhases});
  }
  return phones;
}

}  // namespace

std::vector<PhoneModel> worst_candidates(const Group& group, std::uint32_t segments) {
  const LossModel& loss = group.loss;
  std::vector<PhoneModel> worst;
  if (const std::size_t spots = spots_in(loss); spots > 1) {
    constexpr double kJustBelow = 1 - 1e-9;
    for (auto spot = static_cast<std::size_t>(std::ceil(group.coverage * spots * kJustBelow));
         spot > 0; --spot) {
      worst.push_back({&loss, std::min(1.0 * spot / spots, group.coverage) * kJustBelow});
    }
  } else {
    worst = at_each_phase(loss, group.coverage);
  }

  if (own_loss_ranges(loss) && chain_of(loss.process, group.coverage)->alternates) {
    // A chain that nearly always alternates changes fastest, so the grid is finest at that end.
    constexpr double kFinest = 1.0 / 4096;
    constexpr double kCoarsest = 1.0 / 16;
    for (double back = kFinest; back < 1 + kCoarsest;) {
      const double step = std::min(back / 2, kCoarsest);
      worst.push_back({.loss = &loss,
                       .placement = group.coverage * std::max(1 - back, 0.0),
                       .placements = group.coverage * step});
      back += step;
    }
  }
  for (PhoneModel& phone : worst) phone.segments = segments;
  return worst;
}

std::vector<WeightedPhone> kinds_of_phone(const LossModel& loss, double from, double to) {
  std::vector<WeightedPhone> phones;
  const std::size_t spots = spots_in(loss);
  if (spots > 1) {
    for (std::size_t spot = 0; spot < spots; ++spot) {
      const double begin = std::max(from, 1.0 * spot / spots);
      const double end = std::min(to, (spot + 1.0) / spots);
      if (begin < end) phones.push_back({{&loss, (begin + end) / 2}, (end - begin) / (to - from)});
    }
  } else if (!ranges(loss)) {
    for (const PhoneModel& phone : at_each_phase(loss, to)) phones.push_back({phone, phone.phases});
  }
  return phones;
}

// By the trapezoid rule, which errs upwards where the failure is convex.
std::vector<WeightedPhone> judged_phones(const Group& group, int steps) {
  std::vector<WeightedPhone> phones = kinds_of_phone(group.loss, 0, group.coverage);
  if (!phones.empty()) return phones;
  const auto back_at = [&](int step) {
    const double along = std::clamp(1.0 * step / steps, 0.0, 1.0);
    return along * along * std::sqrt(along);
  };
  for (int step = 0; step <= steps; ++step) {
    phones.push_back({{&group.loss, group.coverage * (1 - back_at(step)), phase_at(step % kPhases)},
                      (back_at(step + 1) - back_at(step - 1)) / 2});
  }
  return phones;
}

}  // namespace layercast::inline planner
