#include "cluster/feed/protocol/feed_link.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/feed/timing.h"
#include "core/base/error.h"

namespace layercast::inline feed {
namespace {

constexpr std::size_t kMostUnanswered = 64;

}  // namespace

Counter& refused_feed_links(Metrics& metrics) {
  return metrics.counter("feed_links_refused_total", "Links from roles that may not use them");
}

FeedLink::FeedLink(KnownRun& run, Metrics& metrics, std::unique_ptr<Link> link, Peer peer,
                   Handlers handlers)
    : run_(run),
      bad_messages_(metrics.counter("feed_bad_messages_total", "Messages dropped as malformed")),
      link_(std::move(link)),
      peer_(peer),
      handlers_(std::move(handlers)) {
  link_->set_handlers({.opened = [this] { tend(BootClock::now()); },
                       .received = [this](std::string_view bytes) { receive(bytes); },
                       .closed =
                           [this] {
                             conversation_ = {};
                             if (handlers_.closed) handlers_.closed();
                           }});
  tend(BootClock::now());
}

void FeedLink::tend(Instant now) {
  if (!link_->is_open()) return;
  Conversation& talk = conversation_;
  if (talk.theirs.serial > 0 && !shares_run()) run_.note_rival();
  if (peer_ == Peer::kParent && shares_run()) run_.offer_stopped(talk.theirs.stopped);
  const Hello hello{serial_on_offer(now), run_.kept_clock().has_value(),
                    run_.is_blank() ? run_.timed() : TimedRun(), run_.serial_on_disk()};
  if (talk.ours != hello) {
    talk.ours = hello;
    send(hello);
  }
  if (talk.theirs.serial > std::max(run_.serial(), talk.serial_asked)) {
    talk.serial_asked = talk.theirs.serial;
    send(SettingsQuestion{});
  }
  const bool has_time_to_give = can_tell_time() || (shares_run() && rank() == TimeRank::kOperator);
  if (peer_ == Peer::kParent && has_time_to_give && now - link_->heard_at() < kShortestCut) {
    run_.note_time_source(now);
  }
  const bool due = now >= talk.next_question || run_.time_disputed_at() > talk.last_question ||
                   (rank() != TimeRank::kOperator && run_.reading_wanted_at() > talk.last_question);
  if (can_tell_time() && due && needs_time(now)) {
    // The first questions come quickly, since a busy start makes for slow round trips.
    talk.question_gap = std::clamp(2 * talk.question_gap, kBeat / 2, kTimeQuestionGap);
    talk.next_question = now + talk.question_gap;
    talk.last_question = now;
    if (talk.unanswered.size() == kMostUnanswered) {
      talk.given_up_until = talk.unanswered.front();
      talk.unanswered.pop_front();
    }
    talk.unanswered.push_back(now);
    send(TimeQuestion{now});
  }
}

void FeedLink::send(FeedMessage::Body body) {
  link_->send(serialize(FeedMessage{run_.id(), std::move(body)}));
}

// A tower may be the last node that is left of a run on air.
std::uint64_t FeedLink::serial_on_offer(Instant now) const {
  const bool is_needed = conversation_.their_run == RunId{0} && run_.may_be_on_air(now);
  return !run_.in_doubt() || is_needed ? run_.serial() : 0;
}

bool FeedLink::can_tell_time() const {
  const Hello& theirs = conversation_.theirs;
  if (!theirs.knows_time) return false;
  if (theirs.stopped.id != 0) return run_.is_blank() && theirs.stopped == run_.timed();
  return conversation_.their_run == run_.timed().id;
}

bool FeedLink::needs_time(Instant now) const {
  if (peer_ == Peer::kParent) return true;
  return run_.lacks_time_source(now, kWaitBeforeChildren) &&
         (!run_.kept_clock() || run_.kept_clock()->doubt(now) > kBundlePeriod);
}

TimeRank FeedLink::rank() const {
  if (peer_ == Peer::kChild) return TimeRank::kHearsay;
  if (link_->peer() == kOperator) return TimeRank::kOperator;
  return link_->peer().starts_with(name_of(RoleKind::kTower)) ? TimeRank::kTower : TimeRank::kRelay;
}

void FeedLink::take(const TimeAnswer& answer, RunId run, Instant now) {
  if (answer.asked <= conversation_.given_up_until) return;
  std::deque<Instant>& unanswered = conversation_.unanswered;
  const auto question = std::ranges::find(unanswered, answer.asked);
  if (question == unanswered.end()) throw BadInput("an answer came with no question");
  unanswered.erase(unanswered.begin(), question + 1);
  if (!run_.fixed() || run != run_.timed().id) return;
  if (peer_ == Peer::kChild) return run_.learn_from_child(answer, now, link_->peer());
  run_.learn(answer, now, {link_->peer(), rank()});
}

void FeedLink::take(const ClockReading& reading, RunId run) {
  if (rank() != TimeRank::kOperator || reading.at > conversation_.last_question) {
    throw BadInput("a reading came with no question to the operator");
  }
  if (run == run_.timed().id) run_.take_operators(reading);
}

void FeedLink::receive(std::string_view bytes) {
  try {
    dispatch(parse_feed_message(bytes), bytes);
  } catch (const BadInput& error) {
    if (bad_messages_.Value() == 0) spdlog::warn("from {}: {}", link_->peer(), error.what());
    bad_messages_.Increment();
  }
}

void FeedLink::dispatch(FeedMessage message, std::string_view bytes) {
  const Instant now = BootClock::now();
  if (const auto* hello = std::get_if<Hello>(&message.body)) {
    conversation_.their_run = message.run;
    conversation_.theirs = *hello;
    run_.note_peers_disk(hello->serial_on_disk);
    if (rank() == TimeRank::kOperator && !hello->knows_time) run_.note_unstarted(message.run);
    conversation_.next_question = now;
    conversation_.question_gap = {};
    tend(now);
  } else if (std::holds_alternative<SettingsQuestion>(message.body)) {
    if (run_.fixed()) send(SettingsAnswer{run_.fixed()->settings_text});
  } else if (const auto* settings = std::get_if<SettingsAnswer>(&message.body)) {
    if (message.run != run_.id()) run_.offer_signed(settings->text);
  } else if (const auto* question = std::get_if<TimeQuestion>(&message.body)) {
    if (!run_.kept_clock()) return;
    if (peer_ == Peer::kChild) run_.note_childs_question(now);
    TimeAnswer reply = conversation_.their_questions.put_in_order(run_.answer(*question, now), now);
    link_->send(serialize(FeedMessage{run_.timed().id, std::move(reply)}));
  } else if (const auto* answer = std::get_if<TimeAnswer>(&message.body)) {
    take(*answer, message.run, now);
  } else if (const auto* reading = std::get_if<ClockReading>(&message.body)) {
    take(*reading, message.run);
  } else if (handlers_.received) {
    handlers_.received(std::move(message), bytes);
  } else {
    throw BadInput("a feed message came on a link for the time");
  }
}

}  // namespace layercast::inline feed
