#include "core/planner/channels/phone_sets.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "core/base/bytes.h"

namespace layercast::inline planner {
namespace {

constexpr std::size_t kPhases = 6;
// A spot ends where the next begins.
constexpr double kJustBelow = 1 - 1e-9;

bool own_loss_ranges(const LossModel& loss) {
  const std::optional<TwoStateChain> best = chain_of(loss.process, 0);
  return best && best->bad_share != chain_of(loss.process, 1)->bad_share;
}

bool ranges(const LossModel& loss) {
  const auto differs = [](const StackedLoss& extra) { return extra.at(0) != extra.at(1); };
  if (loss.radio && loss.radio->seats->at(0) != loss.radio->seats->at(1)) return true;
  return own_loss_ranges(loss) || differs(loss.extra) ||
         std::ranges::any_of(loss.modes, differs, &ModeLoss::extra);
}

// The block lies evenly about a step's edge and about its middle, where the extremes mostly are.
double phase_at(std::size_t index) { return 1.0 * index / kPhases; }

std::vector<PhoneModel> at_each_phase(const LossModel& loss, double placement) {
  if (!has_steps({&loss})) return {{&loss, placement}};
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
  if (const std::vector<double> edges = spot_edges(loss); edges.size() > 1) {
    for (const double edge : edges) {
      worst.push_back({&loss, std::min(edge, group.coverage) * kJustBelow});
      if (edge >= group.coverage * kJustBelow) break;
    }
    std::ranges::reverse(worst);
  } else {
    worst = at_each_phase(loss, group.coverage);
  }

  if (own_loss_ranges(loss) && chain_of(loss.process, group.coverage, loss.span)->alternates) {
    // A chain that nearly always alternates changes fastest, so the grid is finest at that end.
    constexpr double kFinest = 1.0 / 4096;
    constexpr double kCoarsest = 1.0 / 16;
    worst.front().placements = group.coverage * kFinest;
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
  if (const std::vector<double> edges = spot_edges(loss); edges.size() > 1) {
    // The phones of one spot may still differ in what a mode adds.
    constexpr std::size_t kSeatsInRange = 32;
    const std::size_t seats = ranges(loss) ? divide_up(kSeatsInRange, edges.size()) : 1;
    for (double last = 0; const double edge : edges) {
      for (std::size_t seat = 0; seat < seats; ++seat) {
        const double begin = std::max(from, std::lerp(last, edge, 1.0 * seat / seats));
        const double end = std::min(to, std::lerp(last, edge, (seat + 1.0) / seats));
        if (begin < end)
          phones.push_back({{&loss, (begin + end) / 2}, (end - begin) / (to - from)});
      }
      last = edge;
    }
  } else if (!ranges(loss)) {
    for (const PhoneModel& phone : at_each_phase(loss, to)) phones.push_back({phone, phone.phases});
  }
  return phones;
}

std::vector<WeightedPhone> judged_phones(const Group& group) {
  constexpr double kWidth = 0.05;
  // Nearer than this to the worst seat, the stretches get no narrower.
  constexpr double kNear = 0.08;
  if (!ranges(group.loss)) return kinds_of_phone(group.loss, 0, group.coverage);
  std::set<double, std::greater<>> ends{0};
  for (double back = 0; back < 1;) {
    ends.insert(group.coverage * (1 - back));
    back += kWidth * std::max(back, kNear);
  }
  const std::vector<double> edges = spot_edges(group.loss);
  for (const double edge : edges) ends.insert(std::min(edge, group.coverage));
  std::vector<WeightedPhone> phones;
  for (auto end = ends.begin(); *end > 0; ++end) {
    phones.push_back({{&group.loss, edges.size() > 1 ? *end * kJustBelow : *end,
                       phase_at(phones.size() % kPhases)},
                      (*end - *std::next(end)) / group.coverage});
    phones.back().phone.placements = *end - *std::next(end);
  }
  return phones;
}

std::vector<WeightedPhone> in_wider_stretches(std::span<const WeightedPhone> judged) {
  constexpr std::size_t kTimesAsWide = 8;
  const LossModel& loss = *judged.front().phone.loss;
  const std::optional<TwoStateChain> chain = chain_of(loss.process, judged.front().phone.placement);
  std::vector<WeightedPhone> wide;
  if (!ranges(loss) || spot_edges(loss).size() > 1 || (chain && chain->alternates)) return wide;
  for (std::size_t index = 0; index < judged.size(); ++index) {
    if (index % kTimesAsWide == 0) wide.push_back({judged[index].phone, 0});
    wide.back().weight += judged[index].weight;
  }
  return wide;
}

}  // namespace layercast::inline planner
