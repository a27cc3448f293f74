// Which runs a collector may forget. It decides nothing itself: an operator reads from the store's
// list which runs have expired, and tells the collectors.
#pragma once

#include <list>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "cluster/net/worker.h"
#include "cluster/node/role.h"

namespace layercast::inline collector {

// A collector's set of expired runs, which it shares with the other two. Losing it only keeps
// reports for longer, and a damaged id names no run.
class Retention {
 public:
  explicit Retention(const NodeContext& context);

  bool has_expired(RunId run) const { return expired_.contains(run); }

 private:
  void adopt(std::unique_ptr<Link> link);
  // Returns whether there was anything new in it.
  bool merge(std::string_view message);
  void hear(std::string_view message);

  const Path file_;
  std::set<RunId> expired_;
  std::list<std::unique_ptr<Link>> callers_;
  std::vector<std::unique_ptr<Link>> peers_;
  Worker worker_;
  Subscription service_;
};

// The runs that have expired for any collector. It runs the loop until two have answered, or
// `limit` has passed.
std::set<RunId> ask_expired(Loop& loop, Network& network, const Layout& layout, Duration limit);

// Lets the collectors erase these runs. It runs the loop until one has taken note, or `limit` has
// passed.
void announce_expired(Loop& loop, Network& network, const Layout& layout,
                      std::span<const RunId> runs, Duration limit);

}  // namespace layercast::inline collector
