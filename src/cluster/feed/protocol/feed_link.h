// A link on which both ends share what they know of the run. Whichever has older settings, or
// needs the time, asks the other. That is how both spread down the tree, and back up to a tower
// that has restarted. Settings count only if a tower has signed them, and an answer about the time
// only if this link asked for it.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>

#include "cluster/feed/clock/question_log.h"
#include "cluster/feed/protocol/known_run.h"
#include "cluster/feed/protocol/message.h"
#include "cluster/net/network.h"
#include "cluster/node/metrics.h"

namespace layercast::inline feed {

// Counts the links from roles that may not use the service they asked for.
Counter& refused_feed_links(Metrics& metrics);

class FeedLink {
 public:
  enum class Peer {
    kParent,  // Asked for the time all through the run. So are the operator, towers and members.
    kChild,   // Asked only while this node has no good time, and no parent to ask.
  };

  // Neither may destroy the link, and either may be empty.
  struct Handlers {
    // Heartbeats, requests and bundles, with the bytes that they came as. It may throw BadInput.
    std::function<void(FeedMessage message, std::string_view bytes)> received;
    std::function<void()> closed;
  };

  FeedLink(KnownRun& run, Metrics& metrics, std::unique_ptr<Link> link, Peer peer,
           Handlers handlers = {});
  FeedLink(const FeedLink&) = delete;
  FeedLink& operator=(const FeedLink&) = delete;

  // Announces what is new, and asks what is due. Call it at every beat.
  void tend(Instant now);
  // The same, with the next question about the time due now.
  void ask_time(Instant now) {
    conversation_.next_question = now;
    tend(now);
  }

  // The peer is in this node's run, and knows its time.
  bool is_in_step() const { return !run_.is_blank() && can_tell_time(); }
  // The peer is in this node's run.
  bool shares_run() const { return conversation_.their_run == run_.id(); }

  void send(FeedMessage::Body body);
  // As if the link had brought it.
  void receive(std::string_view bytes);
  Link& link() const { return *link_; }

 private:
  // All of it is forgotten when the link closes.
  struct Conversation {
    std::optional<RunId> their_run;  // Once it has said.
    Hello theirs;
    std::optional<Hello> ours;
    std::uint64_t serial_asked = 0;
    std::deque<Instant> unanswered;           // Questions about the time, oldest first.
    Instant given_up_until = Instant::min();  // The last that was dropped from those.
    Instant last_question;
    Instant next_question;
    Duration question_gap{};
    QuestionLog their_questions;
  };

  void dispatch(FeedMessage message, std::string_view bytes);
  std::uint64_t serial_on_offer(Instant now) const;
  // The peer knows the time of this node's timed run.
  bool can_tell_time() const;
  bool needs_time(Instant now) const;
  void take(const TimeAnswer& answer, RunId run, Instant now);
  void take(const ClockReading& reading, RunId run);
  TimeRank rank() const;

  KnownRun& run_;
  Counter& bad_messages_;
  std::unique_ptr<Link> link_;
  Peer peer_;
  Handlers handlers_;
  Conversation conversation_;
};

}  // namespace layercast::inline feed
