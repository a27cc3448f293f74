// Which runs a collector may forget. Here a run is *collected* once an operator has every one of
// its reports, and its plans, synced to its own directory. Collectors keep the last few of those,
// and every run that is not collected.
#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <vector>

#include "cluster/net/worker.h"
#include "cluster/node/role.h"

namespace layercast::inline collector {

inline constexpr std::size_t kCollectedRunsKept = 4;

// A collector's list of collected runs, which it shares with the other two. Losing it only keeps
// reports for longer.
class Retention {
 public:
  explicit Retention(const NodeContext& context);

  bool has_expired(RunId run) const;

 private:
  void adopt(std::unique_ptr<Link> link);
  // Returns whether there was anything new in it.
  bool merge(std::string_view message);
  void hear(std::string_view message);
  std::string message() const;

  const Path file_;
  // By the operator's wall clock, which decides only the order in which they expire.
  std::map<std::uint64_t, RunId> collected_;
  std::list<std::unique_ptr<Link>> callers_;
  std::vector<std::unique_ptr<Link>> peers_;
  Worker worker_;
  Subscription service_;
};

// Tells the collectors that the run is collected. It runs the loop until one has taken note, or
// `limit` has passed.
void announce_collected(Loop& loop, Network& network, const Layout& layout, RunId run,
                        Duration limit);

}  // namespace layercast::inline collector
