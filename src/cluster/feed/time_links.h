#pragma once

#include <list>
#include <memory>
#include <optional>

#include "cluster/feed/clock/clock_file.h"
#include "cluster/feed/protocol/feed_link.h"
#include "cluster/feed/protocol/known_run.h"
#include "cluster/net/worker.h"
#include "cluster/node/role.h"

namespace layercast::inline feed {

// The links that carry settings and time alone: from the operator, between the towers, and between
// them and the store's members. A tower also keeps the time on its disk.
class TimeLinks {
 public:
  TimeLinks(const NodeContext& context, KnownRun& run);

  // Call it at every beat.
  void tend(Instant now);
  // Asks the operator now, and not only at the next second.
  void ask_time(Instant now);

  // The operator, the other tower or a member is in this node's run, on a link made since then.
  bool is_run_shared(Instant since) const;
  // The operator of this node's run is linked.
  bool has_operator() const;

  // Of the last run whose time this tower knew, in this process or an earlier one.
  const std::optional<SavedClock>& last_clock() const { return on_disk_; }

 private:
  void accept(std::unique_ptr<Link> link);
  void tend_disk(Instant now);

  NodeContext context_;
  KnownRun& run_;
  std::list<FeedLink> dialled_;
  std::list<FeedLink> accepted_;
  std::optional<SavedClock> on_disk_;
  Instant peers_asked_at_;
  Instant next_save_;
  bool saving_ = false;
  std::optional<Worker> disk_worker_;  // A tower's.
  Subscription service_;
};

}  // namespace layercast::inline feed
