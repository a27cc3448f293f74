#include "cluster/feed/contact_log.h"

#include <algorithm>
#include <utility>

namespace layercast::inline feed {
namespace {

using namespace std::chrono_literals;

// A stream can go on for 1.5 s to a host that nobody hears, and that takes a while to notice.
constexpr Duration kLongestUnnoticed = 3s;
// A host that has not looked for this long may have slept through an outage.
constexpr Duration kLongestLookAway = 500ms;

}  // namespace

void ContactLog::slots_arrived(Range slots) { arrived_ = std::max(arrived_, slots.end); }

void ContactLog::asked_for(const RangeSet& slots) {
  if (!unanswered_ && !slots.empty()) unanswered_ = Fetch{slots.ranges().front().begin, air_.time};
}

void ContactLog::note(Contact contact, bool trying, const AirPosition& air) {
  if (!out_of_touch_ && air.time - air_.time > kLongestLookAway) {
    spells_.push_back({{.from = air_.time, .to = air.time}, {air_.recent.end, air.recent.end}});
  }
  if (unanswered_ && air.time - unanswered_->asked_at > kLongestUnnoticed) unanswered_.reset();
  if (out_of_touch_) extend_spell(contact, trying, air);
  air_ = air;
  if (contact == Contact::kInTouch) {
    out_of_touch_ = proven_ = false;
  } else if (!std::exchange(out_of_touch_, true)) {
    spells_.push_back(
        {{.from = air.time, .to = air.time}, {first_slot_at_stake(), air.recent.end}});
  }

  cut_off_.remove({0, air.forgotten});
  while (!spells_.empty() && spells_.front().slots.end < air.forgotten) spells_.pop_front();
}

// Losing touch is noticed late. So a spell is dated back to the last slot that arrived, or further,
// to a hole that the host has asked for in vain.
SlotNumber ContactLog::first_slot_at_stake() const {
  const SlotNumber streamed = std::max(arrived_, air_.recent.begin);
  return unanswered_ ? std::min(unanswered_->first_slot, streamed) : streamed;
}

// A spell counts as a cut only once it is proven, and then for as long as touch is not regained.
void ContactLog::extend_spell(Contact contact, bool trying, const AirPosition& air) {
  Spell& spell = spells_.back();
  spell.outage.to = air.time;
  if (contact == Contact::kInTouch) return;
  spell.outage.trying_for = trying ? spell.outage.trying_for + (air.time - air_.time) : 0s;
  spell.slots.end = air.recent.end;
  proven_ = proven_ || contact == Contact::kCutOff;
  if (proven_) cut_off_.add(spell.slots);
}

bool ContactLog::may_prove_cut(const RangeSet& slots) const {
  const SlotNumber first = out_of_touch_ ? spells_.back().slots.begin : first_slot_at_stake();
  return !slots.empty() && slots.ranges().back().end > first && !proves_cut(slots);
}

std::vector<Outage> ContactLog::outages() const {
  std::vector<Outage> outages;
  outages.reserve(spells_.size());
  for (const Spell& spell : spells_) outages.push_back(spell.outage);
  return outages;
}

}  // namespace layercast::inline feed
