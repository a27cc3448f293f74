#include "core/planner/audit.h"

#include <fmt/format.h>

#include <cmath>
#include <numeric>

#include "core/coding/encoder.h"
#include "core/phone/phone.h"
#include "core/planner/measures.h"
#include "core/planner/probability/run_risk.h"
#include "core/planner/report/alternatives.h"
#include "core/planner/report/headroom.h"
#include "core/planner/report/peaks.h"
#include "core/scenario/source.h"

namespace layercast {
namespace {

using Faults = std::vector<std::string>;

constexpr std::uint32_t kSegments = 600;
constexpr std::uint32_t kPhonesPerSegment = 8;
constexpr std::uint32_t kApart = 23;
constexpr double kErrors = 4.5;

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

// The segments of a run in which a target is sent, as a tower plans them.
class SentSegments {
 public:
  SentSegments(const Planner& planner, std::size_t stream, std::uint32_t target) {
    const Scenario& scenario = planner.scenario();
    const std::uint32_t different = size_classes(scenario).size() == 1 ? 1 : scenario.segments;
    for (std::uint32_t segment = 0; segment < different; ++segment) {
      std::vector<Bytes> layers = read_layers(scenario, segment);
      Plan plan = planner.plan(1, segment, layers);
      const std::uint32_t top = scenario.video.ladder(stream).highest_sent(plan.allocation);
      if (top < target) continue;
      tops_.push_back(top);
      segments_.emplace_back(std::move(plan), std::move(layers));
    }
    share_ = 1.0 * size() / different;
  }

  std::uint32_t size() const { return segments_.size(); }
  std::uint32_t layers_in(std::uint32_t turn) const { return tops_[turn % size()]; }
  Share of_the_run(Share when_sent) const {
    return {share_ * when_sent.mean, share_ * when_sent.error};
  }

  // The one whose turn it is, under another number.
  EncodedSegment encoded(std::uint32_t turn, std::uint32_t number) const {
    const auto& [planned, layers] = segments_[turn % size()];
    Plan plan = planned;
    plan.segment = number;
    plan.contents = contents_of(plan, layers);
    return {plan, layers};
  }

 private:
  std::vector<std::pair<Plan, std::vector<Bytes>>> segments_;
  std::vector<std::uint32_t> tops_;
  double share_ = 0;
};

// The run is sent again and again, each segment to other phones, and so far apart that no fade
// lasts.
Share decoded_share(const Scenario& scenario, const SentSegments& sent, const Group& group,
                    std::uint32_t phones_each = kPhonesPerSegment) {
  const Scenario crowd = crowd_of(scenario, group);
  Phones phones(crowd);
  std::uint32_t phone = 0;
  std::vector<double> shares;
  for (std::uint32_t round = 0; round < kSegments || round % sent.size() > 0; ++round) {
    const EncodedSegment encoded = sent.encoded(round, round * kApart);
    phones.tune(encoded.air());
    double& share = shares.emplace_back();
    for (std::uint32_t played = 0; played < phones_each; ++played, ++phone) {
      while (placement(crowd.seed, phone) >= group.coverage) ++phone;
      share += phones.play(phone).layer >= group.target_layer ? 1.0 / phones_each : 0;
    }
  }
  return sent.of_the_run(mean_of(shares, phones_each));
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
  for (ModeLoss& mode : group.loss.modes) mode.extra = {mode.extra.at(place), mode.extra.at(place)};
  if (std::optional<RadioLink>& radio = group.loss.radio)
    radio->seats = std::make_shared<const SeatMap>(SeatMap{.sinr_db = {radio->seats->at(place)}});
  return group;
}

// Follows the phones from segment `first` on. For each segment, whether each is on target.
std::vector<std::vector<bool>> follow(Phones& phones, const SentSegments& sent,
                                      std::span<const std::uint32_t> followed, std::uint32_t target,
                                      std::uint32_t first, std::uint32_t segments) {
  std::vector<std::vector<bool>> on_target(segments);
  for (std::uint32_t segment = 0; segment < segments; ++segment) {
    const EncodedSegment encoded = sent.encoded(first + segment, first + segment);
    phones.tune(encoded.air());
    for (const std::uint32_t phone : followed)
      on_target[segment].push_back(phones.play(phone).layer >= target);
  }
  return on_target;
}

// A phone keeps its phase and its offset. So the one that does worst in some segments is followed
// through later ones, in which its bad luck no longer counts.
Share share_of_worst_phone(const Scenario& scenario, const SentSegments& sent, const Group& group) {
  constexpr std::uint32_t kPhones = 400;
  constexpr std::uint32_t kStretch = 40;
  constexpr std::uint32_t kStretches = 40;
  const Scenario crowd = crowd_of(scenario, group);
  Phones phones(crowd);
  std::vector<std::uint32_t> judged;
  for (std::uint32_t phone = 0; judged.size() < kPhones; ++phone) {
    if (placement(crowd.seed, phone) < group.coverage) judged.push_back(phone);
  }
  std::vector<std::uint32_t> hits(kPhones);
  for (const auto& segment : follow(phones, sent, judged, group.target_layer, 0, kStretch))
    std::ranges::transform(hits, segment, hits.begin(), std::plus());
  const std::array worst{judged[std::ranges::min_element(hits) - hits.begin()]};

  std::vector<double> shares(kStretches);
  for (std::uint32_t stretch = 0; stretch < kStretches; ++stretch) {
    for (const auto& segment :
         follow(phones, sent, worst, group.target_layer, (stretch + 1) * kStretch, kStretch)) {
      shares[stretch] += segment.front() ? 1.0 / kStretch : 0;
    }
  }
  return sent.of_the_run(mean_of(shares, kStretch));
}

// Over the whole crowd and the whole run, shed segments too.
void check_bitrate(const Planner& planner, const Assessment& assessment, Faults& faults) {
  const Scenario& scenario = planner.scenario();
  for (std::size_t index = 0; index < scenario.groups.size(); ++index) {
    const SentSegments all(planner, scenario.groups[index].stream, 0);
    const Scenario crowd = crowd_of(scenario, scenario.groups[index]);
    Phones phones(crowd);
    // What is lost of what is sent, which varies less than either.
    std::vector<double> lost;
    double sent_kbps = 0;
    for (std::uint32_t round = 0; round < kSegments || round % all.size() > 0; ++round) {
      const EncodedSegment encoded = all.encoded(round, round * kApart);
      phones.tune(encoded.air());
      const LayerSizes sizes = layer_sizes(scenario, round % all.size());
      const auto kbps_up_to = [&](std::uint32_t top) {
        const std::span played = scenario.ladder_of(scenario.groups[index]).needed_for(top, sizes);
        return 8 * std::accumulate(played.begin(), played.end(), 0.0) / scenario.segment_ms;
      };
      sent_kbps += kbps_up_to(all.layers_in(round));
      double& its = lost.emplace_back(kbps_up_to(all.layers_in(round)));
      for (std::uint32_t phone = 0; phone < kPhonesPerSegment; ++phone)
        its -= kbps_up_to(phones.play(round * kPhonesPerSegment + phone).layer) / kPhonesPerSegment;
    }
    sent_kbps /= lost.size();
    const Share loss = mean_of(lost, kPhonesPerSegment);
    const double claimed = assessment.groups[index].mean_kbps;
    if (std::abs(sent_kbps - loss.mean - claimed) <= kErrors * loss.error + 0.003 * sent_kbps)
      continue;
    faults.push_back(fmt::format("{} is predicted {} kbit/s and gets {}",
                                 scenario.groups[index].name, claimed, sent_kbps - loss.mean));
  }
}

void check_decoders(const Planner& planner, const Assessment& assessment, Faults& faults) {
  const Scenario& scenario = planner.scenario();
  for (std::size_t index = 0; index < scenario.groups.size(); ++index) {
    const Group& group = scenario.groups[index];
    if (group.target_layer == 0) continue;
    const GroupPrediction& claim = assessment.groups[index];
    const SentSegments sent(planner, group.stream, group.target_layer);
    const Share mean = decoded_share(scenario, sent, group);
    const double expected_error =
        std::sqrt((1 - claim.mean_success) / (kSegments * kPhonesPerSegment));
    if (std::abs(mean.mean - claim.mean_success) > kErrors * std::max(mean.error, expected_error)) {
      faults.push_back(
          fmt::format("{} is predicted {} and gets {}", group.name, claim.mean_success, mean.mean));
    }
    if (mean.mean + kErrors * mean.error < scenario.promise)
      faults.push_back(fmt::format("{} breaks its promise, with {}", group.name, mean.mean));
    if (scenario.protect == Protect::kWorstPhone && claim.worst_success < scenario.plan_for)
      faults.push_back(fmt::format("{} is only promised {}", group.name, claim.worst_success));
    if (const Share worst = share_of_worst_phone(scenario, sent, group);
        worst.mean + kErrors * worst.error < claim.worst_success) {
      faults.push_back(fmt::format("{} has the bound {}, and one phone gets {}", group.name,
                                   claim.worst_success, worst.mean));
    }
    for (const double along : {0.3, 0.8, 0.999}) {
      const Share seat = decoded_share(scenario, sent, all_at(group, along * group.coverage));
      if (seat.mean + kErrors * seat.error >= claim.worst_success) continue;
      faults.push_back(fmt::format("{} has the bound {}, and gets {} at {}", group.name,
                                   claim.worst_success, seat.mean, along));
    }
  }
}

double mean_failure(const Scenario& scenario, const Allocation& allocation, const Group& group) {
  return 1 - reach_over({scenario.timeline(), allocation, scenario.ladder_of(group)}, group.loss, 0,
                        group.coverage, group.target_layer, Precision::for_groups_of(scenario, 32))
                 .chance.back();
}

// There, each segment keeps the promises by itself. The neediest are the ones to look at.
void check_peak_budget(Scenario scenario, const Assessment& assessment, Faults& faults) {
  constexpr std::uint32_t kMostChecked = 6;
  if (assessment.peak_budget < assessment.min_budget)
    return faults.push_back("the peak budget is missing, or below the smallest");
  if (size_classes(scenario).size() == 1) return;
  scenario.budget = *assessment.peak_budget;
  const Planner planner(scenario);
  const std::vector<std::uint32_t> needs = peaks_of(planner).needs;
  std::vector<std::uint32_t> neediest(needs.size());
  std::iota(neediest.begin(), neediest.end(), 0);
  std::ranges::stable_sort(neediest, std::greater(), [&](std::uint32_t at) { return needs[at]; });
  neediest.resize(std::min(scenario.segments, kMostChecked));
  for (const std::uint32_t segment : neediest) {
    const Allocation allocation = plan_of(planner, segment).allocation;
    for (const Group& group : scenario.groups) {
      const bool is_mean = scenario.protect == Protect::kGroup;
      const double failure = is_mean ? mean_failure(planner.scenario(), allocation, group)
                                     : least_worst_failure(planner.scenario(), allocation, group);
      const double allowed = 1 - (is_mean ? scenario.promise : scenario.plan_for);
      if (failure <= allowed) continue;
      faults.push_back(fmt::format("at the peak budget {}, {} fails {} in segment {}, not {}",
                                   scenario.budget, group.name, failure, segment, allowed));
    }
  }
}

// While the risk is too high, more slots go to lowering it, which comes before the bitrate. So does
// a stricter guard of the peaks, but in these scenarios that stays within the tolerance.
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

// From the scenario's budget up, which is its smallest.
void check_accepted_budgets(const Scenario& scenario, Faults& faults) {
  const Planner planner(scenario);
  const Assessment assessment = assess(planner);
  if (!assessment.feasible || assessment.min_budget != scenario.budget)
    return faults.push_back("the smallest budget is refused");
  check_decoders(planner, assessment, faults);
  check_bitrate(planner, assessment, faults);
  check_peak_budget(scenario, assessment, faults);
  check_larger_budgets(scenario, assessment, faults);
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
    for (LayerSizes& sizes : changed.video.sizes) {
      for (std::uint32_t& bytes : sizes)
        bytes = divide_up(bytes * std::lround(100 * *remedies.video_share), 100);
    }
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

std::vector<std::string> audit(Scenario scenario, AuditedBudgets budgets) {
  const std::optional<std::uint32_t> smallest = min_budget(scenario);
  if (!smallest) return {"no budget is enough"};
  Faults faults;
  scenario.budget = *smallest;
  if (budgets != AuditedBudgets::kRefused) check_accepted_budgets(scenario, faults);
  scenario.budget = std::min<std::uint32_t>(*smallest - 1, 0.9 * *smallest);
  if (budgets != AuditedBudgets::kAccepted && scenario.budget > 0) check_remedies(scenario, faults);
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

std::vector<std::string> audit_closely(Scenario scenario, double times_smallest) {
  constexpr std::uint32_t kManyPhones = 96;
  // A figure that is sampled may err by this share of its failures.
  constexpr double kSampled = 0.2;
  scenario.budget = times_smallest * min_budget(scenario).value();
  const Planner planner(scenario);
  const Assessment assessment = assess(planner);
  const Group& group = scenario.groups.front();
  const SentSegments sent(planner, group.stream, group.target_layer);
  const auto share_at = [&](double loss, std::uint32_t phones_each) {
    Group changed = group;
    std::get<TimedBursts>(changed.loss.process).loss = {loss, loss};
    return decoded_share(planner.scenario(), sent, changed, phones_each);
  };
  Faults faults;
  const auto expect_near = [&](const char* what, double said, const Share& got, double more = 0) {
    if (std::abs(said - got.mean) > kErrors * got.error + kSampled * (1 - said) * said + more)
      faults.push_back(fmt::format("{} is {}, and decoders get {}", what, said, got.mean));
  };
  if (!assessment.limiting.allocation.layers.back().has_count_law())
    faults.emplace_back("it has no XOR rows to check");
  const Share share = share_at(mean_loss(group.loss, 1), kManyPhones);
  const GroupPrediction& claim = assessment.groups.front();
  if (share.mean + kErrors * share.error < claim.worst_success) {
    faults.push_back(
        fmt::format("the bound is {}, and decoders get {}", claim.worst_success, share.mean));
  }
  // Rare failures of XOR rows are sampled no more closely than this.
  constexpr double kRare = 3e-4;
  expect_near("the prediction", claim.mean_success, share, kRare);
  const double most_loss = headroom(planner).front().loss.value();
  expect_near("the share at the headroom", scenario.promise, share_at(most_loss, kManyPhones / 2));
  for (const auto& [loss, reach] :
       quality_by_loss(planner.scenario(), group, assessment.limiting.allocation,
                       std::array{most_loss + 0.04, most_loss + 0.08})) {
    expect_near("the line of quality", reach.chance.back(), share_at(loss, kPhonesPerSegment));
  }
  return faults;
}

std::vector<std::string> audit_risk(const Scenario& given) {
  constexpr std::uint32_t kRuns = 1500;
  // The risk is an estimate, which may err upwards more than downwards.
  constexpr double kMostTooLow = 1.5;
  constexpr double kMostTooHigh = 4;
  constexpr double kRiskErrors = 3.5;
  const Planner planner(given);
  const Scenario& scenario = planner.scenario();
  const Group& group = scenario.groups.front();
  const SentSegments sent(planner, group.stream, 0);
  const Scenario crowd = crowd_of(scenario, group);
  Phones phones(crowd);
  double broken = 0;
  for (std::uint32_t run = 0; run < kRuns; ++run) {
    std::vector<std::uint32_t> followed(group.phones);
    std::iota(followed.begin(), followed.end(), run * group.phones);
    double hits = 0;
    for (const auto& segment : follow(phones, sent, followed, group.target_layer,
                                      2 * run * scenario.segments, scenario.segments)) {
      hits += std::ranges::count(segment, true);
    }
    broken += hits + 1e-6 < scenario.promise * group.phones * scenario.segments ? 1 : 0;
  }
  const double expected = kRuns * assess(planner).risk;
  const double chance = kRiskErrors * std::sqrt(std::max(expected, 1.0));
  if (broken <= kMostTooLow * expected + chance && broken >= (expected - chance) / kMostTooHigh)
    return {};
  return {fmt::format("the risk is {:.1f} in {} runs, and {} break", expected, kRuns, broken)};
}

}  // namespace layercast
