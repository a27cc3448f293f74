#include "cluster/tower/send_log.h"

#include <algorithm>

#include "cluster/feed/timing.h"

namespace layercast::inline tower {

SendLog::SendLog(const FeedSchedule& schedule, Instant now) : schedule_(schedule), awake_(now) {
  answers_.fill({.since = now, .last_while_awake = now});
}

void SendLog::sent(Range slots, Duration at_most, Instant now) {
  last_sent_at_[schedule_.segment_of(slots.begin)] = now;
  if (schedule_.is_in_good_time(slots.begin, at_most)) unconfirmed_.push_back({slots, now});
}

void SendLog::note_answers(const AnswerTimes& answers, Instant now) {
  noted_at_ = now;
  awake_.mark(now);
  for (std::size_t i = 0; i < answers.size(); ++i) {
    Answers& known = answers_[i];
    if (answers[i] > known.last) known = {known.since.value_or(now), answers[i], awake_.read(now)};
    if (awake_.read(now) - known.last_while_awake > 2 * kSilence) known.since.reset();
  }
}

void SendLog::note_contact(Instant store_heard_at, const AnswerTimes& answers, Instant now) {
  note_answers(answers, now);
  const Instant heard_at = std::max(store_heard_at, std::ranges::max(answers));
  const bool unbroken = heard_at - heard_at_ < kShortestCut;
  heard_at_ = std::max(heard_at_, heard_at);
  const Instant settled = now - heard_at_ < kShortestCut ? heard_at_ : now;
  for (; !unconfirmed_.empty() && unconfirmed_.front().at <= settled; unconfirmed_.pop_front()) {
    const Sending& sending = unconfirmed_.front();
    if (unbroken && sending.at <= heard_at_) vouched_.add(sending.slots);
  }
}

std::optional<SendRecord> SendLog::take_record(SlotNumber next_slot) {
  if (last_sent_at_.empty()) return std::nullopt;
  const auto [segment, sent_at] = *last_sent_at_.begin();
  const Range block{schedule_.first_slot_of(segment), schedule_.first_slot_of(segment + 1)};
  const SlotNumber unsettled = unconfirmed_.empty() ? next_slot : unconfirmed_.front().slots.begin;
  if (unsettled < block.end || noted_at_ < sent_at + kSilence) return std::nullopt;

  SendRecord record{.segment = segment};
  for (std::size_t i = 0; i < answers_.size(); ++i) {
    if (!answers_[i].since || *answers_[i].since > sent_at + kSilence) continue;
    if (answers_[i].last < sent_at + kShortestCut) return std::nullopt;
    record.collectors |= 1U << i;
  }
  const RangeSet slots = vouched_.shared_with(RangeSet(block));
  for (const Range range : slots.ranges()) {
    record.slots.add({range.begin - block.begin, range.end - block.begin});
  }
  vouched_.remove(block);
  last_sent_at_.erase(segment);
  return record;
}

}  // namespace layercast::inline tower
