#include "results/verdict/evidence.h"

#include <algorithm>
#include <utility>

#include "results/verdict/ruling.h"

namespace layercast::inline results {

Evidence::Evidence(const RunDirectory& run, const Bands& bands,
                   const std::set<std::uint32_t>& written_off, Extent extent)
    : run_(run),
      written_off_(written_off),
      tally_(run.settings(), bands, written_off),
      faults_(run.settings(), bands, written_off, extent),
      shed_(run.settings().scenario.groups.size()) {}

void Evidence::read_log() {
  try {
    verdict_.log = run_.log();
    verdict_.log_damage.clear();
    faults_.set_log(verdict_.log.events);
  } catch (const BadInput& damage) {
    verdict_.log_damage = damage.what();
  }
}

void Evidence::add(const SegmentOutcomes& outcomes, const std::optional<Plan>& plan) {
  const SentLayers sent = plan ? SentLayers(plan->allocation) : SentLayers();
  tally_.add(outcomes, sent);
  if (!run_.settings().simulated) faults_.add(outcomes, sent);
  add_hosts(outcomes);

  const Range segment = Range::only(outcomes.segment);
  std::set<PlanDigest> plans = outcomes.plans_heard;
  if (plan) {
    plans.insert(digest(*plan));
    add_plan(*plan);
  } else if (!plans.empty()) {
    verdict_.no_stored_plan.add(segment);
  }
  if (plans.size() > 1) verdict_.two_plans.add(segment);
}

void Evidence::add_hosts(const SegmentOutcomes& outcomes) {
  const Range segment = Range::only(outcomes.segment);
  const PhoneAssignment assignment = run_.settings().assignment();
  bool all_absent = true;
  for (std::uint32_t index = 0; index < assignment.hosts; ++index) {
    const HostOutcomes& host = outcomes.hosts[index];
    all_absent =
        all_absent && host.seats.size() == assignment.seats(index) &&
        std::ranges::find(host.seats, Absence::kPresent, &Outcome::absent) == host.seats.end();
    if (host.seats.size() < assignment.seats(index) && !written_off_.contains(index)) {
      verdict_.unreported[index].add(segment);
    }
    if (host.slowest_resume > verdict_.slowest_resume) {
      verdict_.slowest_resume = host.slowest_resume;
      verdict_.slowest_host = index;
    }
  }
  if (all_absent) verdict_.nobody_present.add(segment);
}

void Evidence::add_plan(const Plan& plan) {
  tally_.add_plan(plan);
  for (std::size_t group = 0; group < shed_.size(); ++group) {
    if (layers_sent(plan.allocation) < run_.settings().scenario.groups[group].target_layer)
      shed_[group].add(Range::only(plan.segment));
  }

  std::optional<Plan>& fullest = verdict_.fullest_plan;
  if (!fullest ||
      source_packets_in(plan.allocation.layers) > source_packets_in(fullest->allocation.layers)) {
    fullest = plan;
  }

  if (plan.predicted.size() != run_.settings().scenario.groups.size()) return;
  std::vector<double>& mean = verdict_.predicted;
  mean.resize(plan.predicted.size());
  ++predictions_;
  for (std::size_t group = 0; group < mean.size(); ++group) {
    mean[group] += (plan.predicted[group] - mean[group]) / predictions_;
  }
}

Verdict Evidence::verdict(const PhoneHistories& histories, Damage damage) const {
  Verdict verdict = verdict_;
  verdict.totals = tally_.totals(histories);
  for (const RangeSet& segments : shed_) {
    verdict.shed.push_back({{segments.ranges().begin(), segments.ranges().end()}});
  }
  verdict.worst = find_worst_phones(run_.settings(), histories);
  verdict.fault_costs = faults_.costs();
  verdict.unexplained = faults_.unexplained();
  verdict.damage = std::move(damage);
  rule(run_.settings(), verdict);
  return verdict;
}

}  // namespace layercast::inline results
