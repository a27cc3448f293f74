#include "core/phone/crowd_channel.h"
#include "core/channel/radio/propagation.h"

#include <algorithm>
#include <limits>

#include "core/scenario/event_channels.h"

namespace layercast::inline phone {
namespace {

// In the place of a group's number.
constexpr std::uint64_t kWholeCell = std::numeric_limits<std::uint64_t>::max();

constexpr double kMsPerSecond = 1000;
using Milliseconds = std::chrono::duration<double, std::milli>;

}  // namespace

void prepare_channels(const Scenario& scenario) {
  for (const Group& group : scenario.groups) {
    if (group.loss.radio) group.loss.radio->propagation->prepare();
  }
}

CrowdChannel::CrowdChannel(const Scenario& scenario)
    : scenario_(scenario), sampler_(scenario.timeline()), groups_(scenario.groups.size()) {
  prepare_channels(scenario);
}

void CrowdChannel::tune(std::uint32_t segment, std::span<const Slots> slots_by_mode) {
  slots_by_mode_ = slots_by_mode;
  if (segment == segment_) return;
  segment_ = segment;
  for (GroupBlock& group : groups_) group.sources.clear();
}

void CrowdChannel::add(const Source& source, SlotWords lost, const auto& mark_lost) {
  source_lost_.assign(lost.size(), 0);
  mark_lost(SlotWords(source_lost_));
  for_each_word(source.slots.begin, source.slots.end, [&](std::size_t word, std::uint64_t mask) {
    lost[word] |= source_lost_[word] & mask;
  });
}

void CrowdChannel::draw(std::uint32_t phone, Reception& reception) {
  const GroupBlock& block = block_of(group_of(phone));
  const double place = placement(scenario_.seed, phone);
  reception.receive(scenario_.budget, [&](SlotWords lost) {
    draw_own_losses(block.sources.front(), phone, place, lost);
    for (const Source& event : std::span(block.sources).subspan(1)) {
      add(event, lost, [&](SlotWords words) { draw_own_losses(event, phone, place, words); });
    }
    for (std::size_t word = 0; word < lost.size(); ++word) lost[word] |= block.shared_fades[word];
  });
  for (const Source& source : block.sources) {
    if (source.model->corrupt == 0) continue;
    reception.corrupt(Random(Stream::kCorruption, {scenario_.seed, phone, segment_, source.number}),
                      source.model->corrupt, source.slots.begin, source.slots.end);
  }
}

const CrowdChannel::Slots& CrowdChannel::shared_fades(std::size_t group) {
  return block_of(group).shared_fades;
}

Range CrowdChannel::slots_struck(const ChannelEvent& event, std::size_t group) const {
  const auto unrounded_from = [&](double seconds) {
    return sampler_.times().first_from(seconds * kMsPerSecond -
                                       segment_ * timeline().frame().segment_ms);
  };
  // The slots' starts count to the nearest nanosecond, as the event's ends do.
  const auto slot_from = [&](Duration time) {
    const Milliseconds in_block = time - scenario_.start_of(segment_);
    return sampler_.times().first_from((in_block - Milliseconds(Duration(1)) / 2).count());
  };
  Range slots = scenario_.unrounded_events
                    ? Range{unrounded_from(event.at_s), unrounded_from(event.at_s + event.for_s)}
                    : Range{slot_from(event.start()), slot_from(event.end())};
  const PacketSpan& span = event.loss.span;
  const auto reaches_into_event = [&](std::uint64_t slot) {
    return std::ranges::any_of(span.later_ms, [&](double later_ms) {
      const Duration time =
          scenario_.start_of(segment_) +
          std::chrono::round<Duration>(Milliseconds(sampler_.times().starts()[slot] + later_ms));
      return event.start() <= time && time < event.end();
    });
  };
  // `later_ms` has the longest wait of any packet, but none outlasts its segment's time on air.
  if (span.exposed_ms() > 0 && segments_during(scenario_, event).begin <= segment_) {
    while (slots.begin > 0 && reaches_into_event(slots.begin - 1)) --slots.begin;
  }
  return slots.empty() || std::ranges::count(event.groups, group) > 0 ? slots : Range{};
}

const CrowdChannel::GroupBlock& CrowdChannel::block_of(std::size_t group) {
  GroupBlock& block = groups_[group];
  if (!block.sources.empty()) return block;

  block.sources.push_back({&scenario_.groups[group].loss, 0, {0, scenario_.budget}});
  for (std::size_t index = 0; index < scenario_.events.size(); ++index) {
    const ChannelEvent& event = scenario_.events[index];
    const Range slots = slots_struck(event, group);
    if (!slots.empty()) block.sources.push_back({&event.loss, index + 1, slots});
  }
  block.shared_fades.assign(words_for(scenario_.budget), 0);
  for (const Source& source : block.sources) add_shared_fades(source, group, block.shared_fades);
  return block;
}

void CrowdChannel::add_shared_fades(const Source& source, std::size_t group, SlotWords lost) {
  const auto add_chain = [&](const std::optional<SharedFades>& fades, std::uint64_t sharers) {
    if (!fades) return;
    const Random random(Stream::kSharedFades, {scenario_.seed, sharers, source.number});
    add(source, lost, [&](SlotWords words) {
      sampler_.draw(fades->process(), 0, random, segment_, words, source.model->span);
    });
  };
  add_chain(source.model->group_fades, scenario_.place_of(group));
  add_chain(source.model->cell_fades, kWholeCell);
}

void CrowdChannel::draw_own_losses(const Source& source, std::uint32_t phone, double place,
                                   SlotWords lost) {
  const LossModel& model = *source.model;
  const Random random(Stream::kLosses, {scenario_.seed, phone, source.number});
  sampler_.draw(model.process, place, random, segment_, lost, model.span);
  if (model.radio) add_radio_losses(source, phone, place, lost);
  if (model.modes.empty() && model.extra.at(1) == 0) return;
  replay_mode_traces(model, random, place, lost);
  add_extra_losses(model,
                   Random(Stream::kModeLosses, {scenario_.seed, phone, source.number, segment_}),
                   place, lost);
}

// A phone is equally far through the trace of every mode.
void CrowdChannel::replay_mode_traces(const LossModel& model, const Random& random, double place,
                                      SlotWords lost) {
  for (std::size_t mode = 0; mode < model.modes.size(); ++mode) {
    if (!model.modes[mode].trace) continue;
    mode_lost_.assign(lost.size(), 0);
    sampler_.draw(*model.modes[mode].trace, place, random, segment_, mode_lost_);
    for (std::size_t word = 0; word < lost.size(); ++word) {
      std::uint64_t known = 0;
      for (std::size_t any = 0; any < model.modes.size(); ++any) known |= slots_in_mode(any, word);
      const std::uint64_t own = slots_in_mode(mode, word);
      lost[word] = (lost[word] & ~own & (known | mode_lost_[word])) | (mode_lost_[word] & own);
    }
  }
}

// Each word has a stream of its own, so that a slot's fate does not depend on which others are
// drawn with it.
void CrowdChannel::add_extra_losses(const LossModel& model, const Random& random, double place,
                                    SlotWords lost) const {
  for (std::size_t word = 0; word < lost.size(); ++word) {
    const auto add_in = [&](std::uint64_t slots, const StackedLoss& extra) {
      Random stream = random.fork(word);
      lost[word] |=
          pick_slots(stream, slots & ~lost[word], model.span.loss_of_packet(extra.at(place)));
    };
    if (model.modes.empty()) add_in(kAllSlots, model.extra);
    for (std::size_t mode = 0; mode < model.modes.size(); ++mode) {
      if (const std::uint64_t slots = slots_in_mode(mode, word)) {
        add_in(slots, model.modes[mode].extra);
      }
    }
  }
}

void CrowdChannel::add_radio_losses(const Source& source, std::uint32_t phone, double place,
                                    SlotWords lost) {
  if (!source.radio)
    source.radio.emplace(*source.model->radio, segment_ * timeline().frame().segment_ms,
                         sampler_.times().starts(), source.model->span);
  source.radio->turn_to(Random(Stream::kRadioLink, {scenario_.seed, phone}), place);
  for (std::size_t mode = 0; mode < slots_by_mode_.size(); ++mode) {
    if (std::ranges::all_of(slots_by_mode_[mode], std::logical_not())) continue;
    mode_lost_.assign(lost.size(), 0);
    source.radio->draw(mode, mode_lost_);
    for (std::size_t word = 0; word < lost.size(); ++word)
      lost[word] |= mode_lost_[word] & slots_in_mode(mode, word);
  }
}

std::uint64_t CrowdChannel::slots_in_mode(std::size_t mode, std::size_t word) const {
  const bool known = mode < slots_by_mode_.size() && word < slots_by_mode_[mode].size();
  return known ? slots_by_mode_[mode][word] : 0;
}

}  // namespace layercast::inline phone
