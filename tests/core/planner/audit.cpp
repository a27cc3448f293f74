#include "core/planner/audit.h"

#include <fmt/format.h>

#include <cmath>
#include <numeric>

#include "core/coding/encoder.h"
#include "core/phone/phone.h"
#include "core/planner/evaluation/phone_sets.h"
#include "core/planner/probability/run_risk.h"
#include "core/planner/report/alternatives.h"
#include "core/planner/run/size_classes.h"
#include "core/scenario/source.h"

namespace layercast {
namespace {

using Faults = std::vector<std::string>;

constexpr std::uint32_t kSegments = 600;
constexpr std::uint32_t kPhonesPerSegment = 8;

struct Share {
  double mean = 0;
  double error = 0;
};

// Of independent shares, each of so many outcomes.
Share mean_of(std::span<const double> shares, std::uint32_t outcomes_each) {
  const auto count = static_cast<double>(shares.size());
  const double mean = std::accumulate(shares.begin(), shares.end(), 0.0) / count;
  const double squares = std::inner_product(shares.begin(), shares.end(), shares.begin(), 0.0);
  return {mean, std::sqrt(std::max(squares / count - mean * mean, 0.0) / count) +
                    1 / (count * outcomes_each)};
}

// As many phones like the group's as a check may need.
Scenario crowd_of(Scenario scenario, Group group) {
  group.first_phone = 0;
  group.phones = 1'000'000;
  scenario.groups = {group};
  return scenario;
}

// The plan is sent again and again, each time to other phones, and so far apart that no fade lasts.
Share decoded_share(const Scenario& scenario, Plan plan, const Group& group) {
  constexpr std::uint32_t kApart = 23;
  const std::vector<Bytes> layers = read_layers(scenario, plan.segment);
  const Scenario crowd = crowd_of(scenario, group);
  Phones phones(crowd);
  std::uint32_t phone = 0;
  std::vector<double> shares;
  for (std::uint32_t round = 0; round < kSegments; ++round) {
    plan.segment = round * kApart;
    const EncodedSegment encoded(plan, layers);
    phones.tune(encoded.air());
    double& share = shares.emplace_back();
    for (std::uint32_t played = 0; played < kPhonesPerSegment; ++played, ++phone) {
      while (placement(crowd.seed, phone) >= group.coverage) ++phone;
      share += phones.play(phone).layer >= group.target_layer ? 1.0 / kPhonesPerSegment : 0;
    }
  }
  return mean_of(shares, kPhonesPerSegment);
}

// A group whose phones all sit where one of this group's does.
Group all_at(Group group, double place) {
  const auto pin = [&](LossRange& range) { range = {range.at(place), range.at(place)}; };
  std::visit(
      [&]<typename Process>(Process& process) {
        if constexpr (std::is_same_v<Process, TraceReplay>) {
          process.spots = {std::make_shared<const LossTrace>(process.spot_at(place))};
        } else if constexpr (!std::is_same_v<Process, GilbertElliott>) {
          pin(process.loss);
        }
      },
      group.loss.process);
  for (ModeLoss& mode : group.loss.modes) pin(mode.extra);
  return group;
}

// Follows the phones from segment `first` on. For each segment, whether each is on target.
std::vector<std::vector<bool>> follow(Phones& phones, Plan plan, std::span<const Bytes> layers,
                                      std::span<const std::uint32_t> followed, std::uint32_t target,
                                      std::uint32_t first, std::uint32_t segments) {
  std::vector<std::vector<bool>> on_target(segments);
  for (std::uint32_t segment = 0; segment < segments; ++segment) {
    plan.segment = first + segment;
    const EncodedSegment encoded(plan, layers);
    phones.tune(encoded.air());
    for (const std::uint32_t phone : followed)
      on_target[segment].push_back(phones.play(phone).layer >= target);
  }
  return on_target;
}

// A phone keeps its phase and its offset. So the one that does worst in some segments is followed
// through later ones, in which its bad luck no longer counts.
Share share_of_worst_phone(const Scenario& scenario, const Plan& plan, const Group& group) {
  constexpr std::uint32_t kPhones = 400;
  constexpr std::uint32_t kStretch = 40;
  constexpr std::uint32_t kStretches = 40;
  const std::vector<Bytes> layers = read_layers(scenario, plan.segment);
  const Scenario crowd = crowd_of(scenario, group);
  Phones phones(crowd);
  std::vector<std::uint32_t> judged;
  for (std::uint32_t phone = 0; judged.size() < kPhones; ++phone) {
    if (placement(crowd.seed, phone) < group.coverage) judged.push_back(phone);
  }
  std::vector<std::uint32_t> hits(kPhones);
  for (const auto& segment : follow(phones, plan, layers, judged, group.target_layer, 0, kStretch))
    std::ranges::transform(hits, segment, hits.begin(), std::plus());
  const std::array worst{judged[std::ranges::min_element(hits) - hits.begin()]};

  std::vector<double> shares(kStretches);
  for (std::uint32_t stretch = 0; stretch < kStretches; ++stretch) {
    for (const auto& segment : follow(phones, plan, layers, worst, group.target_layer,
                                      (stretch + 1) * kStretch, kStretch)) {
      shares[stretch] += segment.front() ? 1.0 / kStretch : 0;
    }
  }
  return mean_of(shares, kStretch);
}

void check_decoders(const Planner& planner, const Assessment& assessment, Faults& faults) {
  constexpr double kErrors = 4.5;
  const Scenario& scenario = planner.scenario();
  const Plan plan = planner.plan(1, assessment.limiting_segment,
                                 read_layers(scenario, assessment.limiting_segment));
  for (std::size_t index = 0; index < scenario.groups.size(); ++index) {
    const Group& group = scenario.groups[index];
    if (group.target_layer == 0) continue;
    const GroupPrediction& claim = assessment.groups[index];
    const Share mean = decoded_share(scenario, plan, group);
    const double expected_error =
        std::sqrt((1 - claim.mean_success) / (kSegments * kPhonesPerSegment));
    if (std::abs(mean.mean - claim.mean_success) > kErrors * std::max(mean.error, expected_error)) {
      faults.push_back(
          fmt::format("{} is predicted {} and gets {}", group.name, claim.mean_success, mean.mean));
    }
    if (claim.worst_success < scenario.plan_for)
      faults.push_back(fmt::format("{} is only promised {}", group.name, claim.worst_success));
    if (const Share worst = share_of_worst_phone(scenario, plan, group);
        worst.mean + kErrors * worst.error < claim.worst_success) {
      faults.push_back(fmt::format("{} has the bound {}, and one phone gets {}", group.name,
                                   claim.worst_success, worst.mean));
    }
    for (const double along : {0.3, 0.8, 0.999}) {
      const Share seat = decoded_share(scenario, plan, all_at(group, along * group.coverage));
      if (seat.mean + kErrors * seat.error >= claim.worst_success) continue;
      faults.push_back(fmt::format("{} has the bound {}, and gets {} at {}", group.name,
                                   claim.worst_success, seat.mean, along));
    }
  }
}

void check_every_segment(const Planner& planner, Faults& faults) {
  constexpr std::uint32_t kMostChecked = 6;
  for (std::uint32_t segment = 0;
       segment < std::min(different_segments(planner.scenario()), kMostChecked); ++segment) {
    if (must_refuse(planner, layer_sizes(planner.scenario(), segment)))
      faults.push_back(fmt::format("segment {} has no certificate", segment));
  }
}

// While the risk is too high, more slots go to lowering it, which comes before the bitrate.
void check_larger_budgets(Scenario scenario, Assessment before, Faults& faults) {
  // What a shorter spread and faster codes may each give up.
  constexpr double kTolerance = 0.005;
  const std::uint32_t smallest = scenario.budget;
  for (const double times : {1.0, 1.03, 1.15, 1.6}) {
    scenario.budget = std::max<std::uint32_t>(times * smallest, scenario.budget + 1);
    const Assessment assessment = assess(Planner(scenario));
    if (!assessment.feasible) {
      faults.push_back(fmt::format("{} slots are refused, above {}", scenario.budget, smallest));
      continue;
    }
    const bool is_safer = before.risk > kAcceptedRisk && assessment.risk < 0.9 * before.risk;
    if (assessment.mean_kbps < (1 - kTolerance) * before.mean_kbps && !is_safer) {
      faults.push_back(fmt::format("the bitrate falls from {} to {} at {} slots, above {}",
                                   before.mean_kbps, assessment.mean_kbps, scenario.budget,
                                   smallest));
    }
    before = assessment;
  }
}

void check_remedies(const Scenario& scenario, Faults& faults) {
  const Planner planner(scenario);
  const Assessment assessment = assess(planner);
  if (assessment.feasible) return faults.push_back("a budget below the smallest is accepted");
  const Alternatives remedies = what_would_fit(planner, assessment);
  const auto check = [&](const char* name, const auto& value, const auto& change) {
    if (!value) return;
    Scenario changed = scenario;
    for (Group& group : changed.groups) change(changed, group);
    if (must_refuse(Planner(changed)))
      faults.push_back(fmt::format("{} = {} does not fit", name, *value));
  };
  check("video_share", remedies.video_share, [&](Scenario& changed, Group& /*group*/) {
    changed.video = scenario.video;
    for (std::uint32_t& bytes : changed.video.sizes[0])
      bytes = divide_up(bytes * std::lround(100 * *remedies.video_share), 100);
  });
  check("limiting_target", remedies.limiting_target, [&](Scenario& /*changed*/, Group& group) {
    if (group.name == assessment.limiting_group) group.target_layer = *remedies.limiting_target;
  });
  check("top_target", remedies.top_target, [&](Scenario& /*changed*/, Group& group) {
    group.target_layer = std::min(group.target_layer, *remedies.top_target);
  });
  check("coverage", remedies.coverage, [&](Scenario& /*changed*/, Group& group) {
    group.coverage = std::min(group.coverage, *remedies.coverage);
  });
}

}  // namespace

std::vector<std::string> audit(Scenario scenario) {
  const std::optional<std::uint32_t> smallest = min_budget(scenario);
  if (!smallest) return {"no budget is enough"};
  scenario.budget = *smallest;
  const Planner planner(scenario);
  const Assessment assessment = assess(planner);
  if (!assessment.feasible || assessment.min_budget != smallest)
    return {"the smallest budget is refused"};

  Faults faults;
  check_decoders(planner, assessment, faults);
  check_every_segment(planner, faults);
  check_larger_budgets(scenario, assessment, faults);
  scenario.budget = std::min<std::uint32_t>(*smallest - 1, 0.9 * *smallest);
  if (scenario.budget > 0) check_remedies(scenario, faults);
  return faults;
}

std::vector<std::string> audit_bounds(Scenario scenario) {
  const std::optional<std::uint32_t> smallest = min_budget(scenario);
  if (!smallest) return {};
  scenario.budget = *smallest;
  const Planner planner(scenario);
  Faults faults;
  check_decoders(planner, assess(planner), faults);
  return faults;
}

std::vector<std::string> audit_risk(const Scenario& given) {
  constexpr std::uint32_t kRuns = 1500;
  // The risk is an estimate, which may err upwards more than downwards.
  constexpr double kMostTooLow = 1.5;
  constexpr double kMostTooHigh = 4;
  constexpr double kErrors = 3.5;
  const Planner planner(given);
  const Scenario& scenario = planner.scenario();
  const Group& group = scenario.groups.front();
  const std::vector<Bytes> layers = read_layers(scenario, 0);
  const Plan plan = planner.plan(1, 0, layers);
  const Scenario crowd = crowd_of(scenario, group);
  Phones phones(crowd);
  double broken = 0;
  for (std::uint32_t run = 0; run < kRuns; ++run) {
    std::vector<std::uint32_t> followed(group.phones);
    std::iota(followed.begin(), followed.end(), run * group.phones);
    double hits = 0;
    for (const auto& segment : follow(phones, plan, layers, followed, group.target_layer,
                                      2 * run * scenario.segments, scenario.segments)) {
      hits += std::ranges::count(segment, true);
    }
    broken += hits + 1e-6 < scenario.promise * group.phones * scenario.segments ? 1 : 0;
  }
  const double expected = kRuns * assess(planner).risk;
  const double chance = kErrors * std::sqrt(std::max(expected, 1.0));
  if (broken <= kMostTooLow * expected + chance && broken >= (expected - chance) / kMostTooHigh)
    return {};
  return {fmt::format("the risk is {:.1f} in {} runs, and {} break", expected, kRuns, broken)};
}

}  // namespace layercast
