// The settings of the runs whose reports the collectors keep. Nobody can read reports without them,
// and a store that was restored or wiped has lost its own. Towers bring them, and collectors pass
// them on to each other.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "cluster/collector/inventory.h"
#include "cluster/collector/retention.h"
#include "core/scenario/run_settings.h"

namespace layercast::inline collector {

// Compressed and checksummed.
using WrappedSettings = std::map<RunId, std::string>;

// A collector's. It has a file for each run.
class Catalogue {
 public:
  // The collector's reports, or null until it has caught up.
  using Reports = std::function<const Inventory*()>;
  Catalogue(const NodeContext& context, const Retention& retention, Reports reports);

  // Drops the expired runs, and writes each file that is lacking or damaged. Call it now and then.
  void tidy();

  const WrappedSettings& runs() const { return runs_; }

 private:
  void accept(std::unique_ptr<Link> link);
  LinkHandlers handlers_for(Link& link);
  void hear(Link& link, std::string_view bytes);
  bool lacks(RunId run) const;

  const Layout& layout_;
  const Retention& retention_;
  const Reports reports_;
  const Path folder_;
  WrappedSettings runs_;
  bool writing_ = false;
  std::list<std::unique_ptr<Link>> dialled_;
  std::list<std::unique_ptr<Link>> callers_;
  Worker worker_;
  Subscription service_;
};

// A tower's end.
class CatalogueLinks {
 public:
  explicit CatalogueLinks(const NodeContext& context);

  // In place of the last, unless it is blank.
  void offer(const RunSettings& settings);

 private:
  WrappedSettings run_;
  std::list<std::unique_ptr<Link>> links_;
};

// The runs that the collectors have reports of, but for the `known` ones. It runs the loop until
// two have given theirs, or `limit` has passed.
std::map<RunId, RunSettings> ask_catalogue(Loop& loop, Network& network, const Layout& layout,
                                           const std::set<RunId>& known, Duration limit);

}  // namespace layercast::inline collector
