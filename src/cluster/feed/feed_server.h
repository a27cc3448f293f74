// The parent's end of the feed, in a tower or a host. It holds each bundle while its block is on
// air, passes new ones to the children that stream, and sends old ones to those that fetch. It
// never waits for a child: one that falls too far behind is skipped, and fetches its holes later.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "cluster/feed/bundle_window.h"
#include "cluster/feed/child_progress.h"
#include "cluster/feed/protocol/feed_link.h"
#include "cluster/feed/protocol/known_run.h"
#include "cluster/node/role.h"

namespace layercast::inline feed {

class FeedServer {
 public:
  // A tower feeds only the kTowerSeats hosts of lowest place among those that it hears.
  // `unsaved` is told twice of each time in which a child's batches reach no collector: see
  // Incarnation::Unsaved.
  using Unsaved = std::function<void(RunId run, std::uint32_t host, Range segments,
                                     std::uint64_t id, bool has_ended)>;
  FeedServer(const NodeContext& context, KnownRun& run, Unsaved unsaved = {});
  ~FeedServer();

  const BundleWindow& window() const { return window_; }

  // Forgets the old run's bundles. Children stay as they are.
  void begin_run();

  // `bytes` is a serialized bundle that is not held yet.
  void publish(Range slots, std::string bytes);

  // Call it at least every kBeat.
  void beat(Instant now);

  // The hosts that have had a link at any time since the last call.
  RangeSet take_children();
  // As of the last beat.
  bool has_readers() const { return streams_.Value() > 0; }

  // Children hear of a change at once.
  void set_supply(Supply supply, bool detour = false, bool towers_down = false);

 private:
  struct Child;

  void accept(std::unique_ptr<Link> link);
  void assign_seats();
  void accept_stripe(std::unique_ptr<Link> link);
  void handle(Child& child, const FeedMessage& message);
  void note_progress(Child& child, HostProgress told);
  void end_unsaved(Child& child);
  void send_fetched(Child& child, const RangeSet& slots);
  void send_heartbeat(Child& child, Instant now);
  std::size_t backlog_limit() const;

  NodeContext context_;
  KnownRun& run_;
  Unsaved unsaved_;
  Counter& sent_;
  Counter& fetched_;
  Counter& skipped_;
  Gauge& streams_;
  Supply supply_ = Supply::kNone;
  bool detour_ = false;
  bool towers_down_ = false;
  BundleWindow window_;
  // By the host's index. The operator has none, and comes first.
  std::multimap<std::optional<std::uint32_t>, std::unique_ptr<Child>> children_;
  RangeSet former_children_;
  ChildProgress progress_;
  Subscription service_;
  Subscription stripe_service_;
};

}  // namespace layercast::inline feed
