// What each phone of a scenario hears: the union of its own losses, the fades that it shares, the
// events that strike its group, and what each slot's mode adds. It is a pure function of the seed,
// the phone and the time.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/base/ranges.h"
#include "core/channel/block_sampler.h"
#include "core/channel/radio/seat_link.h"
#include "core/channel/reception.h"
#include "core/scenario/moves.h"
#include "core/scenario/scenario.h"

namespace layercast::inline phone {

// Makes the tables that fading needs, unless they are there. Processes that fork afterwards share
// them.
void prepare_channels(const Scenario& scenario);

// For one thread.
class CrowdChannel {
 public:
  using Slots = std::vector<std::uint64_t>;  // Laid out as Reception::heard.

  // Keeps a reference to the scenario.
  explicit CrowdChannel(const Scenario& scenario);

  const Timeline& timeline() const { return sampler_.timeline(); }

  // Turns to a segment. `slots_by_mode` must stay valid meanwhile. A slot that is in none of them
  // counts as heard if any mode might be heard in it. Learning one slot's mode changes no other.
  void tune(std::uint32_t segment, std::span<const Slots> slots_by_mode = {});

  // The one that it is in during this segment.
  std::size_t group_of(std::uint32_t phone) const {
    return itinerary_.group_at(scenario_.group_of(phone), phone, segment_);
  }

  // Reuses the memory of `reception`.
  void draw(std::uint32_t phone, Reception& reception);

  // The slots that the whole group loses to fades, those of the cell and of events included.
  const Slots& shared_fades(std::size_t group);
  // The slots of the block that are on air during the event. None unless it strikes the group.
  Range slots_struck(const ChannelEvent& event, std::size_t group) const;

 private:
  // One of the loss models that act on a group in this segment: its own, or an event's.
  struct Source {
    const LossModel* model;
    // 0 for the group's own, and from 1 for the events.
    std::uint64_t number;
    Range slots;
    mutable std::optional<RadioBlock> radio;
  };

  // All that a group's phones have in common in a segment. It is drawn when first needed.
  struct GroupBlock {
    std::vector<Source> sources;
    Slots shared_fades;
  };

  const GroupBlock& block_of(std::size_t group);
  void add_shared_fades(const Source& source, std::size_t group, SlotWords lost);
  void draw_own_losses(const Source& source, std::uint32_t phone, double place, SlotWords lost);
  void replay_mode_traces(const LossModel& model, const Random& random, double place,
                          SlotWords lost);
  void add_extra_losses(const LossModel& model, const Random& random, double place,
                        SlotWords lost) const;
  void add_radio_losses(const Source& source, std::uint32_t phone, double place, SlotWords lost);
  // Adds what `mark_lost` loses within a source's slots.
  void add(const Source& source, SlotWords lost, const auto& mark_lost);
  std::uint64_t slots_in_mode(std::size_t mode, std::size_t word) const;

  const Scenario& scenario_;
  Itinerary itinerary_{scenario_};
  BlockSampler sampler_;
  std::uint32_t segment_ = 0;
  std::span<const Slots> slots_by_mode_;
  std::vector<GroupBlock> groups_;
  Slots source_lost_;
  Slots mode_lost_;
};

}  // namespace layercast::inline phone
