// A host's parents depend on the run, which it learns from its parents. It begins with those of the
// whole cluster, and the run may have left all of them out. So a starting host whose parents'
// machines do not answer at once asks a tower for the run.
#pragma once

#include <functional>
#include <list>

#include "cluster/feed/protocol/feed_link.h"

namespace layercast::inline feed {

// They bring only the run's settings. Destroy them before the host dials a tower as its parent: a
// tower keeps one link for each host.
class GuideLinks {
 public:
  GuideLinks(const NodeContext& context, KnownRun& run, std::function<bool()> a_parent_answers);

 private:
  void tend();

  const NodeContext context_;
  KnownRun& run_;
  const std::function<bool()> a_parent_answers_;
  std::list<FeedLink> towers_;
  Subscription beats_;
};

}  // namespace layercast::inline feed
