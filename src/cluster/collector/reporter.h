// A host's or a tower's end of the collectors. It syncs each report to the node's spool, sends it
// to every collector, and sends it again to any that lacks it, also after a restart. No call waits
// for a disk or a link. A run leaves the spool once a later one is being reported and every
// collector holds all of it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/collector/exchange.h"
#include "cluster/node/role.h"
#include "results/format/batch.h"

namespace layercast::inline collector {

// A node's ReportStore, inside its data directory.
inline constexpr const char* kSpoolFile = "spool.db";

// A report is acknowledged once so many collectors hold it.
inline constexpr std::size_t kCopiesToAcknowledge = 2;

// What stands for the node in the keys of its reports. Nothing if it makes none.
std::optional<std::uint32_t> writer_number(const Node& node);

class Reporter {
 public:
  explicit Reporter(const NodeContext& context);

  // Starts an incarnation, chained to the last one that the spool holds for this run.
  void begin(RunId run, std::uint32_t first_segment);

  // Takes the batches of that incarnation, in order and without gaps. It fills in the run, the
  // host, the incarnation and the acknowledgement times.
  void report(Batch batch);
  // The same for a tower, whose records may have gaps.
  void report(SendRecord record);

  // The last instant since which so many of the collectors have been heard.
  Instant heard_at(std::size_t collectors) const;

  // Reports made since construction that two collectors do not hold yet.
  std::size_t unacknowledged() const { return sealed_at_.size(); }

  // Why the spool cannot be written just now, during which reports wait in memory.
  const std::string& trouble() const { return spool_.trouble(); }

 private:
  void submit(Report report);
  void start_over();
  void save();
  void chain_next_incarnation();
  void save_reports();
  void note_acknowledgements();
  void erase_old_runs();

  const NodeContext context_;
  const std::uint32_t writer_;
  Gauge& unacknowledged_;
  bool failed_before_;
  RunId run_ = 0;
  IncarnationId incarnation_ = 0;
  bool reported_ = false;
  std::optional<Report> latest_record_;

  // On their way to the spool. Incarnations go first, since batches mean little without them.
  std::deque<Incarnation> unchained_;
  std::map<ReportKey, std::string> unsaved_;
  bool saving_ = false;

  std::map<ReportKey, Instant> sealed_at_;
  Histogram acknowledgement_times_;

  Archive spool_;
  std::vector<std::unique_ptr<Giver>> collectors_;
  Subscription retries_;
};

}  // namespace layercast::inline collector
