// How the groups fared during each of the scenario's events.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "core/scenario/event_channels.h"
#include "results/outcomes/merge.h"
#include "results/tally/bands.h"
#include "results/tally/counts.h"
#include "results/tally/sent_layers.h"

namespace layercast::inline results {

struct EventCost {
  // Those that may have had a packet on air during it.
  Range segments;
  // The judged phones of every group in them.
  std::vector<Counts> groups;

  // The rest is of the struck groups' judged phones, and of misses by their channel alone. So no
  // fault's harm is in it.
  std::uint64_t missed = 0;
  std::uint32_t phones_missed = 0;
  RangeSet missed_segments;
  // What `missed` would be at the groups' rates outside events, if they were ever outside one.
  std::optional<double> usual_missed;
};

// Whether the group's channel, or an event on it, may corrupt packets of the segment.
bool corrupts(const Scenario& scenario, std::size_t group, std::uint32_t segment);

class EventCosts {
 public:
  // Keeps references to both.
  EventCosts(const RunSettings& settings, const Bands& bands);

  // Takes the segments in order, from 0, with the counts of each group's judged phones.
  void add(const SegmentOutcomes& outcomes, const SentLayers& sent, std::span<const Counts> groups);

  // These two are of the last segment added. It differs from the one before if other events strike
  // it, or strike another part of its block.
  bool strikes(std::size_t group) const { return !open_[group].empty(); }
  bool changed_for(std::size_t group) const { return open_[group] != open_before_[group]; }

  std::vector<EventCost> costs(std::span<const Counts> outside_events) const;

 private:
  // An event, and its part of a block, in time from the start of that block's frame.
  struct Strike {
    std::size_t event = 0;
    Duration from{};
    Duration to{};

    bool operator==(const Strike&) const = default;
  };

  Strike strike_of(std::size_t event, std::uint32_t segment) const;
  void count_phones(const SegmentOutcomes& outcomes, const SentLayers& sent);

  const Scenario& scenario_;
  const std::vector<ChannelEvent>& events_;
  const Bands& bands_;
  std::vector<EventCost> costs_;
  // For each group, the events that strike it.
  std::vector<std::vector<Strike>> open_;
  std::vector<std::vector<Strike>> open_before_;
  // By host and seat: one past the segment of the phone's last miss during an event.
  std::vector<std::vector<std::uint32_t>> miss_ends_;
};

}  // namespace layercast::inline results
