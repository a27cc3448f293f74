#include "cluster/evidence/send_log.h"

#include <algorithm>
#include <utility>

#include "cluster/feed/timing.h"

namespace layercast::inline evidence {

SendLog::SendLog(const FeedSchedule& schedule, Instant now, std::uint32_t first_segment)
    : schedule_(schedule),
      started_(now),
      unrecorded_(first_segment),
      unpassed_(first_segment),
      awake_(now) {
  answers_.fill({.since = now, .last_while_awake = now});
}

void SendLog::sent(Range slots, Duration at_most, Instant now) {
  const std::uint32_t segment = schedule_.segment_of(slots.begin);
  const Instant due = now - (at_most - schedule_.send_time(schedule_.first_slot_of(segment)));
  const Departure first{now, now, started_ > due + kSilence};
  departures_.try_emplace(segment, first).first->second.last = now;
  sent_.add(slots);
  if (!schedule_.is_in_good_time(slots.begin, at_most)) late_.add(slots);
  unconfirmed_.push_back({slots, now});
}

void SendLog::note_answers(const AnswerTimes& answers, Instant now) {
  if (now - std::exchange(noted_at_, now) > kSilence) woke_at_ = now;
  awake_.mark(now);
  for (std::size_t i = 0; i < answers.size(); ++i) {
    Answers& known = answers_[i];
    if (answers[i] > known.last) known = {known.since.value_or(now), answers[i], awake_.read(now)};
    if (awake_.read(now) - known.last_while_awake > 2 * kSilence) known.since.reset();
  }
}

void SendLog::note_contact(Instant store_heard_at, const AnswerTimes& answers, Instant now) {
  if (const Duration pause = now - noted_at_ - kBeat; pause < kShortestCut) {
    longest_pause_ = std::max(longest_pause_, pause);
  }
  note_answers(answers, now);
  const Duration patience = kShortestCut + longest_pause_;
  const Instant heard_at = std::max(store_heard_at, std::ranges::max(answers));
  const bool unbroken = heard_at - heard_at_ < patience;
  if (heard_at > heard_at_) longest_pause_ = {};
  heard_at_ = std::max(heard_at_, heard_at);
  const Instant settled = now - heard_at_ < patience ? heard_at_ : now;
  for (; !unconfirmed_.empty() && unconfirmed_.front().at <= settled; unconfirmed_.pop_front()) {
    const Sending& sending = unconfirmed_.front();
    if (unbroken && sending.at <= heard_at_) vouched_.add(sending.slots);
  }
}

void SendLog::note_roll(std::uint32_t collector, const RangeSet& heard, bool follows, Instant now) {
  if (is_closed_) return;
  Rolls& rolls = rolls_.at(collector);
  rolls.since = follows ? std::min(rolls.since, now) : now;
  rolls.last = now;
  rolls.heard.note(heard, now);
}

Roll SendLog::roll(Instant from, Instant to) const {
  Roll roll;
  for (std::size_t i = 0; i < rolls_.size(); ++i) {
    if (rolls_[i].since <= from + kSilence && rolls_[i].last >= to) roll.collectors |= 1U << i;
    roll.heard.add(rolls_[i].heard.between(from, Instant::max()));
  }
  return roll;
}

std::optional<SendRecord> SendLog::take_record(SlotNumber next_slot) {
  for (; unpassed_ < schedule_.segment_of(next_slot); ++unpassed_) {
    departures_.try_emplace(unpassed_, Departure{noted_at_, noted_at_});
  }
  if (unrecorded_ == unpassed_) return std::nullopt;
  const std::uint32_t segment = unrecorded_;
  const Departure left = departures_.at(segment);
  const Range block{schedule_.first_slot_of(segment), schedule_.first_slot_of(segment + 1)};
  const auto is_of_block = [&](const Sending& sending) { return sending.slots.begin < block.end; };
  if (std::ranges::any_of(unconfirmed_, is_of_block) || noted_at_ < left.last + kSilence)
    return std::nullopt;

  SendRecord record{.segment = segment};
  for (std::size_t i = 0; i < answers_.size(); ++i) {
    if (!answers_[i].since || *answers_[i].since > left.last + kSilence) continue;
    // An answer that is read on waking may have come when the pause began.
    const Instant needed = std::max(left.last + kShortestCut, woke_at_ + 2 * kBeat);
    if (answers_[i].last < needed) return std::nullopt;
    record.storing |= 1U << i;
    if (!left.began_unwatched && *answers_[i].since <= left.first + kSilence) {
      record.collectors |= 1U << i;
    }
  }
  const auto in_block = [&](const RangeSet& slots) {
    RangeSet places;
    const RangeSet own = slots.shared_with(RangeSet(block));
    for (const Range range : own.ranges()) {
      places.add({range.begin - block.begin, range.end - block.begin});
    }
    return places;
  };
  record.slots = in_block(vouched_.without(late_));
  record.late_slots = in_block(vouched_.shared_with(late_));
  record.blind_slots = in_block(sent_.without(vouched_));
  for (RangeSet* slots : {&sent_, &late_, &vouched_}) slots->remove(block);
  record.children = children_.between(left.first, noted_at_);
  record.roll = roll(left.first, left.last + kShortestCut - kSilence);
  children_.forget_before(left.first);
  for (Rolls& rolls : rolls_) rolls.heard.forget_before(left.first);
  if (const auto plan = plans_.extract(segment)) record.plan = plan.mapped();
  ++unrecorded_;
  departures_.erase(segment);
  return record;
}

std::optional<Roll> SendLog::take_last_roll(Duration since_last_deadline, Instant now) {
  if (since_last_deadline < kLastRoll || std::exchange(is_closed_, true)) return std::nullopt;
  Roll last = roll(now - kShortestCut, now - kSilence);
  last.heard.add(children_.between(now - kShortestCut, now));
  return last;
}

}  // namespace layercast::inline evidence
