#include "results/tally/event_costs.h"

#include <algorithm>

namespace layercast::inline results {

bool corrupts(const Scenario& scenario, std::size_t group, std::uint32_t segment) {
  return scenario.groups[group].loss.corrupt > 0 ||
         std::ranges::any_of(scenario.events, [&](const ChannelEvent& event) {
           const Range during = segments_during(scenario, event);
           return event.loss.corrupt > 0 && during.begin <= segment && segment < during.end &&
                  std::ranges::count(event.groups, group) > 0;
         });
}

EventCosts::EventCosts(const RunSettings& settings, const Bands& bands)
    : scenario_(settings.scenario),
      events_(settings.scenario.events),
      bands_(bands),
      open_(settings.scenario.groups.size()),
      open_before_(open_),
      miss_ends_(settings.hosts) {
  const Scenario& scenario = settings.scenario;
  for (const ChannelEvent& event : events_) {
    costs_.push_back({.segments = segments_during(scenario, event),
                      .groups = std::vector<Counts>(scenario.groups.size())});
  }
}

EventCosts::Strike EventCosts::strike_of(std::size_t event, std::uint32_t segment) const {
  // Under shared fades, segments differ mostly by chance, which only a period of several can show.
  if (events_[event].loss.group_fades) return {event};
  const Duration start = scenario_.start_of(segment);
  return {event, std::max(events_[event].start(), start) - start,
          std::min(events_[event].end(), scenario_.times().block_end(segment)) - start};
}

void EventCosts::add(const SegmentOutcomes& outcomes, const SentLayers& sent,
                     std::span<const Counts> groups) {
  std::swap(open_, open_before_);
  for (std::vector<Strike>& open : open_) open.clear();
  bool any_missed = false;
  for (std::size_t index = 0; index < costs_.size(); ++index) {
    EventCost& cost = costs_[index];
    if (outcomes.segment < cost.segments.begin || outcomes.segment >= cost.segments.end) continue;
    for (std::size_t group = 0; group < groups.size(); ++group) {
      cost.groups[group].add(groups[group]);
    }
    for (const std::size_t group : events_[index].groups) {
      open_[group].push_back(strike_of(index, outcomes.segment));
      if (groups[group].misses.by_channel() == 0) continue;
      any_missed = true;
      cost.missed += groups[group].misses.by_channel();
      cost.missed_segments.add(Range::only(outcomes.segment));
    }
  }
  if (any_missed) count_phones(outcomes, sent);
}

void EventCosts::count_phones(const SegmentOutcomes& outcomes, const SentLayers& sent) {
  for (std::uint32_t host = 0; host < outcomes.hosts.size(); ++host) {
    const std::vector<Outcome>& seats = outcomes.hosts[host].seats;
    miss_ends_[host].resize(bands_.of_host(host).size());
    for (std::size_t seat = 0; seat < seats.size(); ++seat) {
      const Outcome outcome = seats[seat];
      const Band& band = bands_.of_seat(host, seat);
      if (outcome.layer >= band.needs || outcome.absent != Absence::kPresent) continue;
      const bool lost = outcome.cause == Cause::kLoss &&
                        !sent.is_ceiling(scenario_.groups[band.group], outcome.layer);
      const bool corrupted = outcome.cause == Cause::kFailed &&
                             !outcomes.hosts[host].crashed_seats.contains(seat) &&
                             corrupts(scenario_, band.group, outcomes.segment);
      if (!lost && !corrupted && outcome.cause != Cause::kRank) continue;
      std::uint32_t& miss_end = miss_ends_[host][seat];
      for (const Strike& strike : open_[band.group]) {
        EventCost& cost = costs_[strike.event];
        if (miss_end <= cost.segments.begin) ++cost.phones_missed;
      }
      miss_end = outcomes.segment + 1;
    }
  }
}

std::vector<EventCost> EventCosts::costs(std::span<const Counts> outside_events) const {
  std::vector<EventCost> costs = costs_;
  for (std::size_t index = 0; index < costs.size(); ++index) {
    std::optional<double>& usual = costs[index].usual_missed = 0;
    for (const std::size_t group : events_[index].groups) {
      const Counts& outside = outside_events[group];
      const std::optional<double> rate = share_of(outside.misses.by_channel(), outside.present());
      const auto present = static_cast<double>(costs[index].groups[group].present());
      usual = usual && rate ? std::optional(*usual + *rate * present) : std::nullopt;
    }
  }
  return costs;
}

}  // namespace layercast::inline results
