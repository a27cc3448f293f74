#include "core/scenario/event_channels.h"

#include <algorithm>
#include <map>

#include "core/channel/two_state_chain.h"
#include "core/scenario/moves.h"

namespace layercast::inline scenario {
namespace {

double either(double one, double other) { return one + other * (1 - one); }

bool has_shared_fades(const LossModel& model) { return model.group_fades || model.cell_fades; }

// Adds the parts of further channels to a group's own.
class Overlay {
 public:
  Overlay(const Scenario& scenario, const Group& group)
      : scenario_(scenario), coverage_(group.coverage), sum_(group.loss) {
    sum_.modes.resize(scenario.modes.size());
    if (claim_of(sum_.process) == kMeasured || has_mode_traces() || sum_.radio)
      measured_ = &group.loss.process;
  }

  void add(const LossModel& more) {
    sum_.corrupt = either(sum_.corrupt, more.corrupt);
    if (more.group_fades) add_fades(*more.group_fades);
    LossProcess worst = more.process;
    for (std::size_t mode = 0; mode < more.modes.size(); ++mode) {
      const auto& [extra, trace] = more.modes[mode];
      sum_.modes[mode].extra.add(extra);
      is_bound_ &= !trace;
      if (trace && loss_of(*trace) > loss_of(worst)) worst = *trace;
    }
    add_process(worst, &more.process);
  }

  const LossModel& sum() const { return sum_; }
  bool is_bound() const { return is_bound_; }
  const LossProcess* measured() const { return measured_; }

  std::vector<double> fades_ms() const {
    const auto* bursts = std::get_if<TimedBursts>(&sum_.process);
    return {bursts != nullptr ? bursts->burst_ms : 0,
            sum_.group_fades.value_or(SharedFades()).burst_ms,
            sum_.cell_fades.value_or(SharedFades()).burst_ms};
  }

  std::vector<double> demands() const {
    std::vector<double> demands{
        loss_of(sum_.process), sum_.group_fades.value_or(SharedFades()).loss,
        sum_.cell_fades.value_or(SharedFades()).loss, sum_.extra.at(coverage_), sum_.corrupt};
    for (const ModeLoss& mode : sum_.modes) demands.push_back(mode.extra.at(coverage_));
    if (measured_ != nullptr) demands.push_back(coverage_);
    return demands;
  }

 private:
  double loss_of(const LossProcess& process) const { return mean_loss({process}, coverage_); }

  // Independent loss and timed fades have an exact form beside another process, so they give way.
  enum Claim { kIndependent, kTimed, kMeasured };
  static Claim claim_of(const LossProcess& process) {
    if (std::holds_alternative<IndependentLoss>(process)) return kIndependent;
    return std::holds_alternative<TimedBursts>(process) ? kTimed : kMeasured;
  }

  bool has_mode_traces() const {
    return std::ranges::any_of(sum_.modes,
                               [](const ModeLoss& mode) { return mode.trace.has_value(); });
  }

  void add_process(LossProcess process, const LossProcess* origin) {
    // The planner follows no trace beside a radio link, and `measured_` already names that link.
    const bool has_room = !has_mode_traces() && (!sum_.radio || claim_of(process) != kMeasured);
    if (claim_of(process) > claim_of(sum_.process) && has_room) {
      if (claim_of(process) == kMeasured) measured_ = origin;
      std::swap(process, sum_.process);
    }
    is_bound_ &= claim_of(process) != kMeasured;
    if (const auto* independent = std::get_if<IndependentLoss>(&process)) {
      add_independent(independent->loss);
    } else if (const double loss = loss_of(process); loss > 0 && loss < 1) {
      add_fades({loss, mean_fade_ms(process)});
    } else {
      add_independent({loss, loss});
    }
  }

  double mean_fade_ms(const LossProcess& process) const {
    if (const auto* replay = std::get_if<TraceReplay>(&process)) {
      const LossTrace& spot = replay->spot_at(coverage_);
      return replay->duration_ms(spot) * spot.mean_loss() / static_cast<double>(spot.outages());
    }
    const TwoStateChain chain = *chain_of(process, coverage_);
    const double slot_ms = sum_.span.step_ms(1.0 * scenario_.segment_ms / scenario_.budget);
    const double step_ms = chain.clock == TwoStateChain::Clock::kSteps ? chain.step_ms : slot_ms;
    const double unit_ms = chain.clock == TwoStateChain::Clock::kMilliseconds ? 1 : step_ms;
    return unit_ms / chain.forget_rate / (1 - loss_of(process));
  }

  void add_independent(LossRange loss) {
    if (sum_.modes.empty()) sum_.extra.add(loss);
    for (ModeLoss& mode : sum_.modes) mode.extra.add(loss);
  }

  // Fades that have to share a place take the longer memory of the two.
  void add_fades(SharedFades fades) {
    std::optional<SharedFades>& place = sum_.group_fades ? sum_.cell_fades : sum_.group_fades;
    if (place) {
      is_bound_ = false;
      const auto memory = [](SharedFades one) { return one.burst_ms * (1 - one.loss); };
      const double loss = either(place->loss, fades.loss);
      fades = {loss, std::max(memory(*place), memory(fades)) / (1 - loss)};
    }
    place = fades;
  }

  const Scenario& scenario_;
  double coverage_;
  LossModel sum_;
  const LossProcess* measured_ = nullptr;
  bool is_bound_ = true;
};

// The events that strike a group in the run, by the time at which they begin. None unless
// `brief` tells whether the margin of `plan_for` covers them.
std::multimap<double, std::size_t> events_on(const Scenario& scenario, std::size_t group,
                                             bool brief) {
  std::multimap<double, std::size_t> events;
  RangeSet struck;
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    const ChannelEvent& event = scenario.events[index];
    const Range segments = segments_during(scenario, event);
    if (segments.empty() || std::ranges::count(event.groups, group) == 0) continue;
    events.emplace(event.at_s, index);
    struck.add(segments);
  }
  const double margin = scenario.plan_for - scenario.promise;
  const bool is_covered = static_cast<double>(struck.count()) <= margin * scenario.segments &&
                          share_of_outcomes(scenario, scenario.groups[group], struck) <= margin;
  if (is_covered != brief) events.clear();
  return events;
}

std::vector<EventChannel> channels_of(const Scenario& scenario, bool brief) {
  std::vector<EventChannel> channels;
  for (std::size_t group = 0; group < scenario.groups.size(); ++group) {
    if (scenario.groups[group].target_layer == 0) continue;
    std::vector<std::size_t> going_on;
    for (const auto& [now, index] : events_on(scenario, group, brief)) {
      const auto is_over = [&scenario, time = from_seconds(now)](std::size_t event) {
        return scenario.events[event].end() <= time;
      };
      if (std::ranges::any_of(going_on, is_over)) {
        channels.push_back(channel_of(scenario, group, going_on));
        std::erase_if(going_on, is_over);
      }
      going_on.push_back(index);
    }
    if (!going_on.empty()) channels.push_back(channel_of(scenario, group, going_on));
  }
  return channels;
}

}  // namespace

EventChannel channel_of(const Scenario& scenario, std::size_t group,
                        const std::vector<std::size_t>& events) {
  Overlay overlay(scenario, scenario.groups[group]);
  bool shared = has_shared_fades(scenario.groups[group].loss);
  for (const std::size_t event : events) {
    overlay.add(scenario.events[event].loss);
    shared = shared || has_shared_fades(scenario.events[event].loss);
  }
  std::vector<double> demands = overlay.demands();
  demands.insert(demands.end(), {1.0 * scenario.groups[group].target_layer, shared ? 1.0 : 0.0});
  return {group,
          events,
          overlay.sum(),
          shared,
          demands,
          overlay.fades_ms(),
          overlay.measured(),
          scenario.groups[group].stream,
          overlay.is_bound()};
}

Range segments_during(const Scenario& scenario, const ChannelEvent& event) {
  const Range during = scenario.times().segments_on_air(event.start(), event.end());
  const std::uint64_t end = std::min<std::uint64_t>(during.end, scenario.segments);
  return {std::min(during.begin, end), end};
}

bool EventChannel::covers(const EventChannel& other) const {
  for (std::size_t part = 0; part < fades_ms.size(); ++part) {
    if (other.demands[part] > 0 && fades_ms[part] != other.fades_ms[part]) return false;
  }
  return measured == other.measured && stream == other.stream &&
         std::ranges::equal(demands, other.demands, std::greater_equal{});
}

std::vector<EventChannel> hardest(const std::vector<EventChannel>& channels) {
  std::vector<EventChannel> front;
  for (const EventChannel& channel : channels) {
    if (std::ranges::any_of(front, [&](const auto& one) { return one.covers(channel); })) continue;
    std::erase_if(front, [&](const auto& one) { return channel.covers(one); });
    front.push_back(channel);
  }
  return front;
}

std::vector<EventChannel> event_channels(const Scenario& scenario) {
  return channels_of(scenario, false);
}

std::vector<EventChannel> brief_event_channels(const Scenario& scenario) {
  return channels_of(scenario, true);
}

}  // namespace layercast::inline scenario
