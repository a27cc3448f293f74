// A host's or a tower's end of the collectors. It syncs each report to the node's spool, sends it
// to every collector, and sends it again to any that lacks it, also after a restart. What the disk
// refuses or keeps waiting is sent all the same. No call waits for a disk or a link. A run leaves
// the spool once a later one is being reported and every collector holds all of it.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/collector/exchange.h"
#include "cluster/collector/progress_record.h"
#include "cluster/node/role.h"
#include "results/format/batch.h"

namespace layercast::inline collector {

// A node's ReportStore, inside its data directory.
inline constexpr const char* kSpoolFile = "spool.db";

// A report is acknowledged once so many collectors hold it.
inline constexpr std::size_t kCopiesToAcknowledge = 2;

// A disk that takes longer over a report is taken to hang.
inline constexpr Duration kSpoolPatience = std::chrono::milliseconds(500);

// Longer than an idle link is quiet, and shorter than any silence that a collector can prove.
inline constexpr Duration kLongestQuiet = std::chrono::milliseconds(1200);

// What stands for the node in the keys of its reports. Nothing if it makes none.
std::optional<std::uint32_t> writer_number(const Node& node);

// When each collector last answered.
using AnswerTimes = std::array<Instant, kCollectors>;

// The collectors whose answers say something of the node's link: those at other addresses, or all
// if there is none. A tower also takes all if the loss of one machine would leave it no witness.
CollectorSet collectors_apart_from(const Node& node, const Layout& layout);

class Reporter {
 public:
  explicit Reporter(const NodeContext& context);

  // These do as Lineage says, and report its records.
  void enrol(RunId run, std::uint32_t segments, std::uint32_t leeway, std::uint64_t serial);
  // This process is older than the start of the run that it is enrolled in. Only then does the
  // enrolment go to the disk, since the host may else have played the run on another one.
  void confirm_enrolment();
  // The host was away, and has missed the start of the run that it is enrolled in. If the enrolment
  // was confirmed, the next run closes it like a predecessor's.
  void retire_enrolment();
  bool is_astray() const { return lineage_.is_astray(); }
  void begin(RunId run, std::uint32_t first_segment, std::uint32_t sealed = 0);
  // Once it has begun: the last process on this disk ended in that run by its own fault.
  bool follows_a_failure() const;
  // Until it has begun: see Lineage.
  std::optional<Instant> origin_before_a_failure() const;
  void mark();
  void uphold_mark() { lineage_.uphold_mark(); }
  void mark_feed_failure(Incarnation::Mark::FeedFailure failure);
  // This process seals no more batches. Its drafts stand in for those that it owes.
  void say_goodbye();
  void mark_frozen(Range segments);
  // Of the predecessor, once it follows a failure: see Incarnation::Mark.
  void mark_sealed_ahead(Range segments);
  void mark_last_roll(const Roll& roll);
  void mark_run_ended(RunId run, std::uint32_t before);
  void mark_slow_resume(std::uint32_t segments);
  void mark_holdup(const Holdup& holdup);
  // See Incarnation::Mark. The run may be an earlier one.
  void mark_reading(RunId run, ClockReading reading);
  // See Incarnation::Mark::Unanswered.
  void mark_unanswered(std::uint32_t segment);
  // The predecessor's, if it left one unfinished. Until this process enrols in another.
  std::optional<RunId> unfinished_run() const;
  // That of the predecessor's run. 0 if there is none.
  std::uint64_t serial_on_disk() const {
    return progress_.found() ? progress_.found()->progress.incarnation.serial : 0;
  }
  // See Incarnation::Unsaved.
  void mark_unsaved(RunId run, std::uint32_t host, Range segments, std::uint64_t id,
                    bool has_ended);
  // Closes the predecessor's run, if a collector holds a tower's record of its last segment.
  void close_run_if_over();
  void close_run_despite_mark() { submit(lineage_.close_despite_mark()); }

  // The first segment of the run that this disk's processes have neither sealed nor owed.
  std::uint32_t next_segment(RunId run) const;
  // How many lie between that and the first batch that no collector has taken. 0 unless one has
  // lately waited too long for that.
  std::uint32_t unsaved_segments() const;
  // A crash shall leave the segments before this one unreported, and no gap.
  void owe_before(std::uint32_t segment);
  // The same, but those that it has not sealed by then are misses in doubt.
  void owe_batches_before(std::uint32_t segment);
  // See IncarnationProgress. Once an incarnation has begun.
  void note_fed(Range segments);
  // See IncarnationProgress::slots_settled.
  void note_settled(std::uint64_t slots);
  // See IncarnationProgress::origin. Once an incarnation has begun.
  void note_origin(Instant origin);
  // Once an incarnation has begun. A new shortage is told at once, and then by every batch.
  void note_memory(bool is_short);
  // As ProgressRecord's.
  void note_failure() const { progress_.note_failure(); }

  // Takes the batches of that incarnation, in order and without gaps. It fills in the run, the
  // host, the incarnation, the acknowledgement times, and those of the heard collectors that are
  // storing its reports. Of the collectors of a cut, it keeps those apart from this node.
  void report(Batch batch);
  // Fills in the same, and keeps it on disk until its batch is: see drafts.h.
  void save_draft(Batch draft);
  // Fills in the same, and sends it to two collectors within reach: see previews.h.
  void send_preview(Batch preview);
  void withdraw_previews(Range segments);
  // As report(), for a tower.
  void report(SendRecord record);

  // Has every collector answer, a few times a second at most. Otherwise they answer only reports.
  void ask();
  // Only of the collectors apart from this node.
  const AnswerTimes& answered_at() const { return answered_at_; }
  // Their Link::connected_at().
  AnswerTimes connected_at() const;

  // The one that has begun.
  IncarnationId incarnation() const { return incarnation_; }
  // To each collector within reach.
  void send_stand_in(const StandInMessage& message);
  // In place of the last. While it is empty, such messages are dropped.
  void on_stand_in(StandInHandler handler) { stand_in_handler_ = std::move(handler); }

  // For a host, several times a second.
  void listen();
  // The collectors, apart from this node, that it has heard without a break since.
  CollectorSet heard_since(Instant instant) const;

  // Its own reports and its predecessors' that two collectors are not yet known to hold.
  std::size_t unacknowledged() const { return sealed_at_.size(); }
  // There are none, and the spool has been read if it can be.
  bool has_delivered_all() const {
    return sealed_at_.empty() && (spool_was_open_ || !trouble().empty());
  }

  // The spool holds them, and so does each collector within reach, of which there is one at least.
  bool has_handed_on_all() const;

  // Two collectors have been heard since then, and all that was made until then is acknowledged.
  bool is_in_touch_since(Instant instant) const;

  // Some report is only in memory, since the disk has refused it or kept it waiting.
  bool is_bypassing() const { return bypassing_; }

  // Why the spool cannot be written just now.
  const std::string& trouble() const { return spool_.trouble(); }

 private:
  void submit(Report report);
  // It numbers a mark.
  void submit(std::optional<Incarnation> record);
  void submit_drafts(const IncarnationProgress& of);
  void fill_in(Batch& batch);
  void note_spool_opened();
  void inherit();
  // Nodes may move, so it is called again and again.
  // Whether it hears no collector. Nothing until it has listened for long enough.
  std::optional<bool> is_deaf() const;
  void note_machines();
  void dial_collectors();
  CollectorSet storing();
  void save();
  void note_receipt(const Receipt& receipt, bool was_a_part);
  void await_spool();
  void bypass_spool();
  void note_progress(const ReportKey& key);
  void give();
  void note_acknowledgements();
  bool is_tower() const { return writer_ >= kFirstTowerWriter; }
  std::optional<ReportKey> perhaps_forgotten() const;
  void mark_if_forgotten();
  void erase_old_runs();

  const NodeContext context_;
  const std::uint32_t writer_;
  CollectorSet apart_ = 0;
  CollectorSet witnesses_ = 0;
  Gauge& unacknowledged_;
  RunId run_ = 0;
  IncarnationId incarnation_ = 0;
  bool reported_ = false;
  bool short_of_memory_ = false;
  std::optional<ReportKey> said_to_be_withheld_;
  IncarnationId confirmed_enrolment_ = 0;
  ProgressRecord progress_;
  Lineage lineage_;
  const IncarnationId id_of_marks_ = random_id();
  // By run, and whether they are readings.
  std::map<std::pair<RunId, bool>, std::uint32_t> marks_made_;

  // On their way to the spool.
  std::map<ReportKey, std::string> unsaved_;
  std::set<ReportKey> unbypassed_;  // Those of them that no collector could yet be given.
  bool saving_ = false;
  bool bypassing_ = false;
  Subscription patience_;

  std::map<ReportKey, Instant> sealed_at_;
  Inventory sealed_;  // The same keys.
  // The incarnation's first batch that no collector has taken, and when that was last overdue.
  ReportKey uncollected_;
  Instant overdue_at_ = Instant::min();
  Duration lingering_{};
  Histogram acknowledgement_times_;
  // The latest batches or records, from the last that a working collector must have by now.
  std::deque<std::pair<ReportKey, Instant>> recent_;

  AnswerTimes answered_at_{};
  Instant asked_at_;
  struct Hearing {
    Instant since = Instant::max();
    Instant last;
  };
  std::array<Hearing, kCollectors> hearings_;
  std::vector<Incarnation> unanswered_;  // Marks that were made before it could tell who is silent.
  Hearing listening_;                    // The calls of listen() since the last break.

  StandInHandler stand_in_handler_;
  bool spool_was_open_ = false;
  Archive spool_;
  std::vector<std::unique_ptr<Giver>> collectors_;
  Subscription retries_;
};

}  // namespace layercast::inline collector
