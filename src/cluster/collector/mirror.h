// The operator's end of the collectors: keeps a ReportStore equal to the union of what the
// collectors within reach hold of one run.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "cluster/collector/exchange.h"
#include "cluster/layout/layout.h"
#include "cluster/net/network.h"
#include "core/base/files.h"
#include "results/storage/report_store.h"

namespace layercast::inline collector {

class Mirror {
 public:
  Mirror(Loop& loop, Network& network, const Layout& layout, RunId run, const Path& file);

  // Such reports count as copied, but do not reach the file. Call it before the loop runs.
  using Filter = std::function<bool(const Report&)>;
  void leave_out(Filter unwanted) { options_.is_unwanted = std::move(unwanted); }

  // The file exists, with its tables.
  bool is_open() const { return archive_.is_open(); }

  // What is synced to the file.
  const Holdings& holdings() const;

  // Whether at least two collectors are known to hold each of those reports. One that all three
  // have been found to lack does not count: they have lost it, and nothing gives it back.
  bool all_acknowledged() const;

  // Whether two collectors have said what they hold, and it has all that those within reach do.
  bool has_all() const;
  // The same of all three. Any two may lack a report that was acknowledged: one may have a new
  // disk.
  bool has_all_of_three() const;
  // Whether some collector has said what it holds, and nothing that any has offered is lacking.
  bool has_all_on_offer() const;
  // Whether any collector has some of the run.
  bool is_offered() const;
  // Whether it is still receiving what a collector held when it was reached.
  bool is_catching_up() const;
  // From now on, that means all that they have offered so far.
  void await_all_offered();

  // Why the file cannot be written just now. Empty while it can.
  const std::string& trouble() const { return archive_.trouble(); }

 private:
  void dial_collectors();
  Inventory coming_from_first(std::size_t collectors) const;
  // The collectors within reach, if it has all that they hold.
  std::size_t collectors_copied() const;

  Network& network_;
  const std::vector<Node> nodes_;
  const RunId run_;
  Taker::Options options_{.run = run_};
  Archive archive_;
  std::vector<std::unique_ptr<Taker>> collectors_;
};

// Runs the loop until a collector says that it holds some of the run, or all have said that they do
// not, or `limit` has passed.
bool is_on_a_collector(Loop& loop, Network& network, const Layout& layout, RunId run,
                       Duration limit);

}  // namespace layercast::inline collector
