#pragma once

#include <list>
#include <memory>

#include "cluster/feed/protocol/feed_link.h"
#include "cluster/feed/protocol/known_run.h"
#include "cluster/node/role.h"

namespace layercast::inline feed {

// The links that carry settings and time alone: from the operator, and between the towers.
class TimeLinks {
 public:
  TimeLinks(const NodeContext& context, KnownRun& run);

  // Call it at every beat.
  void tend(Instant now);

 private:
  void accept(std::unique_ptr<Link> link);

  NodeContext context_;
  KnownRun& run_;
  std::list<FeedLink> dialled_;
  std::list<FeedLink> accepted_;
  Subscription service_;
};

}  // namespace layercast::inline feed
