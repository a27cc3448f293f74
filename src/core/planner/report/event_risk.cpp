#include "core/planner/report/event_risk.h"

#include <algorithm>
#include <map>

#include "core/planner/evaluation/group_failure.h"
#include "core/planner/run/planner_memory.h"
#include "core/scenario/moves.h"

namespace layercast::inline planner {
namespace {

// A part of the run in which a group has one channel, and its chances to miss a target that is
// sent.
struct Spell {
  double mean = 0;
  double worst = 0;
  RangeSet segments;
  std::size_t predicted = 0;
};

class EventRisk {
 public:
  EventRisk(const Planner& planner, const std::vector<EventChannel>& predicted,
            const Prediction& prediction)
      : scenario_(planner.scenario()),
        run_(planner.memory().run()),
        predicted_(predicted),
        prediction_(prediction) {}

  Spell spell_of(const EventChannel& channel) const {
    const auto is_it = [&](const EventChannel& one) {
      return one.group == channel.group && one.events == channel.events;
    };
    auto found = std::ranges::find_if(predicted_, is_it);
    if (found == predicted_.end()) {
      found =
          std::ranges::find_if(predicted_, [&](const auto& one) { return one.covers(channel); });
    }
    const std::size_t index = found - predicted_.begin();
    Spell spell = chances_of(scenario_.groups.size() + index, found->group);
    spell.predicted = index;
    if (!is_it(*found)) spell.mean = spell.worst;  // Only the worst seats are comparable.
    for (const std::size_t event : channel.events) {
      spell.segments.add(segments_during(scenario_, scenario_.events[event]));
    }
    return spell;
  }

  // The misses hang together as they do in the spell that has most of them.
  double added_to(std::size_t group, std::vector<Spell> spells) {
    std::ranges::sort(spells, std::greater{}, &Spell::mean);
    RangeSet calm({0, scenario_.segments});
    for (Spell& spell : spells) {
      spell.segments = spell.segments.shared_with(calm);
      calm = calm.without(spell.segments);
    }
    const auto share = [&](const Spell& spell) {
      return share_of_outcomes(scenario_, scenario_.groups[group], spell.segments);
    };
    const auto misses = [&](const Spell& spell) { return spell.mean * share(spell); };
    GroupFailure failure = pattern_of(std::ranges::max(spells, {}, misses).predicted);

    spells.push_back(chances_of(group, group));
    spells.back().segments = calm;
    failure.mean = failure.worst = 0;
    for (const Spell& spell : spells) {
      failure.mean += misses(spell);
      failure.worst += spell.worst * share(spell);
    }
    failure.shed = run_.shed_share(scenario_.target_in_plan(scenario_.groups[group]));
    const double risk = run_risk(scenario_, scenario_.groups[group], failure);
    return std::max(risk - prediction_.groups[group].risk, 0.0);
  }

 private:
  Spell chances_of(std::size_t row, std::size_t group) const {
    const double shed = run_.shed_share(scenario_.target_in_plan(scenario_.groups[group]));
    return {failure_when_sent(prediction_.groups[row].mean_success, shed),
            failure_when_sent(prediction_.groups[row].worst_success, shed)};
  }

  const GroupFailure& pattern_of(std::size_t index) {
    const auto [known, is_new] = patterns_.try_emplace(index);
    if (!is_new) return known->second;
    const EventChannel& channel = predicted_[index];
    const Spell spell = chances_of(scenario_.groups.size() + index, channel.group);
    Group group = scenario_.groups[channel.group];
    const Broadcast broadcast =
        run_.broadcast(run_.typical(scenario_.target_in_plan(group)), group.stream);
    group.loss = channel.loss;
    group.has_own_fades = !channel.has_shared_fades;
    return known->second = measure_group_failure(scenario_, run_.policy().timeline(), broadcast,
                                                 group, spell.mean, spell.worst);
  }

  const Scenario& scenario_;
  const PlannedRun& run_;
  const std::vector<EventChannel>& predicted_;
  const Prediction& prediction_;
  std::map<std::size_t, GroupFailure> patterns_;
};

}  // namespace

double risk_of_events(const Planner& planner, const std::vector<EventChannel>& channels,
                      const std::vector<EventChannel>& predicted, const Prediction& prediction) {
  EventRisk risk(planner, predicted, prediction);
  std::map<std::size_t, std::vector<Spell>> spells;
  for (const EventChannel& channel : channels) {
    spells[channel.group].push_back(risk.spell_of(channel));
  }
  double sum = 0;
  for (const auto& [group, its] : spells) sum += risk.added_to(group, its);
  return sum;
}

}  // namespace layercast::inline planner
