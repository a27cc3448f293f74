// The operator's end of the collectors: keeps a ReportStore equal to the union of what the
// collectors within reach hold of one run.
#pragma once

#include "base/files.h"
#include "layout/layout.h"
#include "net/network.h"
#include "results/report_store.h"

namespace layercast {

class Mirror {
 public:
  Mirror(Loop& loop, Network& network, const Layout& layout, RunId run, const Path& file);
  ~Mirror();

  // What is synced to the file.
  const Holdings& holdings() const;

  // Whether at least two collectors are known to hold each of those reports.
  bool all_acknowledged() const;
};

}  // namespace layercast
