// The records that chain a node's process to those that had its disk before. From them the verdict
// tells a gap from lost reports: see gaps.h. It touches no disk or clock. Its owner saves
// progress() after each change, and reports the records that it returns.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "os/clock.h"
#include "os/random_id.h"
#include "results/format/report.h"

namespace layercast::inline collector {

struct IncarnationProgress {
  Incarnation incarnation;
  // It has sealed, or owes, every segment before this one.
  std::uint32_t next_segment = 0;
  // The latest segments of which the host, in any of its processes, had every slot.
  Range fed;
  // The segments that it owes, and of which it has saved no batch.
  Range unsealed;
  // Of some of those: see drafts.h.
  std::vector<Report> drafts;
  // A tower had sent or given up so many of the run's slots. 0 if that is not known.
  std::uint64_t slots_settled = 0;
  // By a host's clock, run time 0 was at about this instant of that boot. 0 if that is not known.
  Instant origin;
  std::uint64_t boot = 0;

  bool operator==(const IncarnationProgress&) const = default;
};

// What a process finds of the last one.
struct Predecessor {
  IncarnationProgress progress;
  Death death = Death::kKilled;
  // An earlier release wrote it, and its run gets no record of this one's format. Or it is a
  // tower's, and may come from a backup.
  bool is_outdated = false;
  // See Incarnation::Previous for these two.
  bool is_from_a_copy = false;
  bool had_stray_successor = false;
};

class Lineage {
 public:
  // `aside` is what the predecessor had set aside, if it ended while it was astray.
  Lineage(std::uint32_t writer, std::optional<Predecessor> predecessor,
          std::optional<Predecessor> aside = std::nullopt);

  // The predecessor's, until this process has a run.
  const std::optional<IncarnationProgress>& progress() const { return progress_; }
  // The predecessor's record if it left its run unfinished. It may have got no further than the
  // disk.
  std::optional<Incarnation> unfinished() const;
  // Its origin, if it may have left that run by its own fault, and in this boot.
  std::optional<Instant> origin_before_a_failure(std::uint64_t boot) const;

  // For a host that has a run's settings, and not yet its time: its successor then has somebody to
  // name. Returns the record that closes the predecessor's run, if that was an earlier one. A
  // later one is set aside, and taken up again when the host hears of it.
  std::optional<Incarnation> enrol(RunId run, std::uint32_t segments, std::uint32_t leeway,
                                   std::uint64_t serial = 0);
  // Its progress is only this process's enrolment.
  bool is_merely_enrolled() const { return progress_ && !predecessor_ && !begun_; }
  // The enrolment becomes a predecessor's, so the next run closes it.
  void retire() { predecessor_ = Predecessor{*progress_}; }
  // The run is older than one that the predecessor left unfinished.
  bool is_astray() const { return has_enrolled_ && set_aside_ != nullptr; }
  // The predecessor's run is over. Once, and not after a mark, whose gap no closing can prove.
  std::optional<Incarnation> close();
  // The run that it is enrolled in was on air before this process started. So the predecessor's was
  // over by then, and its closing voids the mark that held it back. Once.
  std::optional<Incarnation> close_despite_mark() { return std::exchange(held_back_, {}); }
  // This process runs, and cannot begin. Once.
  std::optional<Incarnation> mark();
  // Before begin(), which would void that mark.
  void uphold_mark();

  // The predecessor got as far as `sealed`, whatever its disk says.
  Incarnation begin(RunId run, std::uint32_t first_segment, std::uint32_t sealed);
  void advance_to(std::uint32_t next_segment);
  // The same, with their batches yet to come.
  void owe_batches_before(std::uint32_t segment);
  // It owes that segment too.
  void note_draft(Report draft);
  // The batch is in the spool, or has been sent without it.
  void note_sealed(std::uint32_t segment);
  void note_fed(Range segments);
  void note_settled(std::uint64_t slots) { progress_->slots_settled = slots; }
  void note_origin(Instant origin, std::uint64_t boot);
  // See Incarnation::Mark::end. Nothing unless the run is left unfinished.
  std::optional<Incarnation> mark_end() const;
  Incarnation mark_frozen(Range segments) const;
  Incarnation mark_feed_failure(Incarnation::Mark::FeedFailure failure) const;

 private:
  Incarnation record(RunId run, IncarnationId id, std::uint32_t first_segment) const;
  Incarnation::Previous as_previous() const;
  Incarnation closing(IncarnationId id) const;

  std::uint32_t writer_;
  std::shared_ptr<const Lineage> set_aside_;
  std::optional<Predecessor> predecessor_;  // For as long as the progress is its.
  std::optional<IncarnationProgress> progress_;
  std::optional<Incarnation> held_back_;
  // Of the next or the present incarnation.
  IncarnationId id_ = random_id();
  std::uint32_t run_segments_ = 0;
  std::uint32_t leeway_ = 0;
  std::uint64_t serial_ = 0;
  bool has_enrolled_ = false;
  bool begun_ = false;
  bool marked_ = false;
  bool closed_ = false;
};

}  // namespace layercast::inline collector
