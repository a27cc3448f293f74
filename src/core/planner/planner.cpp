#include "core/planner/planner.h"

#include <algorithm>

#include "core/base/parallel.h"
#include "core/coding/encoder.h"
#include "core/planner/evaluation/event_edge.h"
#include "core/planner/report/prediction.h"
#include "core/planner/run/bearers_for_budget.h"
#include "core/planner/run/event_timeline.h"
#include "core/planner/run/planner_memory.h"
#include "core/planner/video/cap_choice.h"

namespace layercast::inline planner {
namespace {

LayerSizes sizes_of(std::span<const Bytes> layers) {
  LayerSizes sizes;
  for (const Bytes& layer : layers) sizes.push_back(layer.size());
  return sizes;
}

double predicted_share(const Planner& planner, const Plan& plan, std::size_t group) {
  const Scenario& scenario = planner.scenario();
  Planner::Memory& memory = planner.memory_for(plan.segment);
  const Group& struck = memory.given().groups[group];
  if (scenario.ladder_of(struck).highest_sent(plan.allocation) < struck.target_layer) return 0;
  // An edge spares this segment's own failures, and not those of the other sizes.
  const bool stands_alone =
      memory.problem().classes().size() > 1 && is_at_edge_of_part(memory.given(), plan.segment);
  const double as_planned = stands_alone ? success_in_segment(scenario, struck, plan.allocation)
                                         : memory.decision().successes_when_sent[group];
  return success_under_events(scenario, plan.segment, plan.allocation, group, as_planned);
}

Plan plan_with(const Planner& planner, RunId run, std::uint32_t segment,
               std::span<const Bytes> layers, Allocation allocation) {
  const Scenario& scenario = planner.scenario();
  Plan plan{.run = run,
            .segment = segment,
            .packet_bytes = scenario.packet_bytes,
            .seed = scenario.seed,
            .allocation = std::move(allocation)};
  for (std::size_t group = 0; group < scenario.groups.size(); ++group)
    plan.predicted.push_back(predicted_share(planner, plan, group));
  for (const Mode& mode : scenario.modes) plan.mode_bytes.push_back(mode.packet_bytes);
  plan.contents = contents_of(plan, layers);
  return plan;
}

}  // namespace

Planner Planner::on_leanest_bearers(const Scenario& scenario, const Progress& progress) {
  Planner planner;
  if (const std::optional<Scenario> settled = settled_for_events(scenario)) {
    planner.given_ = scenario;
    planner.join(*settled, "");
  } else {
    planner.memory_ = memory_under_cap(scenario, progress);
  }
  return planner;
}

void Planner::choose_bearers(const Scenario& scenario, const auto& plan) {
  const Planner leanest = *this;
  *this = on_bearers_for_budget(leanest, [&](const BearerModes& modes) {
    Scenario bound = scenario;
    bound.coding.modes = modes;
    return plan(bound);
  });
  if (memory_ == leanest.memory_) return;
  given_ = leanest.given();
  memory_->set_leanest_bearers(leanest.memory_);
  for (std::size_t index = 0; index < event_plans_.size(); ++index)
    event_plans_[index].planner->memory_->set_leanest_bearers(
        leanest.event_plans_[index].planner->memory_);
}

Planner::Planner(const Scenario& scenario, const Progress& progress)
    : Planner(on_leanest_bearers(scenario, progress)) {
  if (!lacks_bearers(scenario)) return;
  const auto searched = [&](Planner planner) {
    const std::vector<Memory*> parts = planner.memories();
    in_parallel(parts.size(), threads_for(scenario.budget),
                [&](std::size_t part) { parts[part]->search(part == 0 ? progress : no_progress); });
    return planner;
  };
  searched(*this);
  choose_bearers(scenario,
                 [&](const Scenario& bound) { return searched(Planner(bound, progress)); });
}

Planner::Planner(const Scenario& scenario, std::string_view hint) {
  const std::optional<Scenario> settled =
      scenario.spread_ms ? std::nullopt : settled_for_events(scenario);
  join(settled ? *settled : scenario, hint);
  if (lacks_bearers(scenario))
    choose_bearers(scenario, [](const Scenario& bound) { return Planner(bound, ""); });
}

void Planner::join(const Scenario& scenario, std::string_view hint) {
  const FixedSpread fixed{scenario.spread_ms,
                          scenario.spread_ms ? std::optional(scenario.spread_edge) : std::nullopt};
  memory_ = std::make_shared<Memory>(scenario, fixed, hint);
  const std::vector<StruckSegments> all = struck_by_planned_events(scenario);
  for (const std::string& its_hint : event_hints(hint, all.size())) {
    const StruckSegments& struck = all[event_plans_.size()];
    event_plans_.push_back(
        {struck, std::make_shared<const Planner>(under_events(scenario, struck), its_hint)});
  }
}

Planner::Memory& Planner::memory_for(std::uint32_t segment) const {
  for (const EventPlan& plan : event_plans_) {
    if (plan.segments.contains(segment)) return plan.planner->memory();
  }
  return *memory_;
}

std::vector<Planner::Memory*> Planner::memories() const {
  std::vector<Memory*> all{memory_.get()};
  for (const EventPlan& plan : event_plans_) all.push_back(&plan.planner->memory());
  return all;
}

std::vector<const Split*> Planner::splits() const {
  std::vector<const Split*> all(given().segments);
  for (Memory* memory : memories()) {
    const auto by_class = memory->problem().segments_by_class();
    for (std::size_t index = 0; index < by_class.size(); ++index) {
      for (const std::uint32_t segment : by_class[index]) {
        if (&memory_for(segment) == memory) all[segment] = &memory->run().split(index);
      }
    }
  }
  return all;
}

const Scenario& Planner::given() const { return given_ ? *given_ : memory_->given(); }

const Scenario& Planner::scenario() const { return memory_->settled(); }

Plan Planner::plan(RunId run, std::uint32_t segment, std::span<const Bytes> layers) const {
  return plan_with(*this, run, segment, layers, memory_for(segment).allocation(sizes_of(layers)));
}

std::optional<Plan> Planner::promised_plan(RunId run, std::uint32_t segment,
                                           std::span<const Bytes> layers) const {
  const LayerSizes sizes = sizes_of(layers);
  Memory& memory = memory_for(segment);
  if (memory.foresaw(sizes) && memory.keeps_promises()) return plan(run, segment, layers);
  const bool promises_nothing =
      memory.given().best_effort || (is_insisted_on(memory.given()) && !memory.keeps_promises());
  std::optional<Allocation> alone;
  if (!promises_nothing || memory.keeps_promises()) alone = memory.certified_alone(sizes);
  if (!alone && promises_nothing) alone = memory.if_whole(memory.allocation(sizes));
  if (!alone) return std::nullopt;
  return plan_with(*this, run, segment, layers, *std::move(alone));
}

std::string Planner::hint() const {
  std::vector<std::string> of_events;
  of_events.reserve(event_plans_.size());
  for (const EventPlan& plan : event_plans_) of_events.push_back(plan.planner->hint());
  return with_event_hints(serialize(memory_->decision()), of_events);
}

bool must_refuse(const Planner& planner, const Progress& progress) {
  return std::ranges::any_of(planner.memories(), [&](Planner::Memory* memory) {
    return !memory->search(progress).certified && !is_insisted_on(memory->given());
  });
}

}  // namespace layercast::inline planner
