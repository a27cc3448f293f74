#include "cluster/collector/lineage.h"

#include <algorithm>
#include <utility>

#include "os/clock_reading.h"

namespace layercast::inline collector {

Lineage::Lineage(std::uint32_t writer, std::optional<Predecessor> predecessor,
                 std::optional<Predecessor> aside)
    : writer_(writer), predecessor_(std::move(predecessor)) {
  if (aside) {
    aside->had_stray_successor = true;
    if (predecessor_ && predecessor_->progress.incarnation.id != aside->progress.incarnation.id) {
      set_aside_ = std::make_shared<const Lineage>(writer, std::move(aside));
    } else {
      predecessor_ = std::move(aside);
    }
  }
  if (predecessor_) progress_ = predecessor_->progress;
}

std::optional<Incarnation> Lineage::unfinished() const {
  if (!predecessor_ || progress_->next_segment >= progress_->incarnation.run_segments) return {};
  return progress_->incarnation;
}

std::optional<Instant> Lineage::origin_before_a_failure(std::uint64_t boot) const {
  if (!unfinished() || predecessor_->death == Death::kKilled || progress_->boot != boot) return {};
  return progress_->origin;
}

Incarnation Lineage::record(RunId run, IncarnationId id, std::uint32_t first_segment) const {
  return {.run = run,
          .host = writer_,
          .id = id,
          .first_segment = first_segment,
          .run_segments = run_segments_,
          .leeway = leeway_,
          .serial = serial_};
}

Incarnation::Previous Lineage::as_previous() const {
  return {.id = progress_->incarnation.id,
          .next_segment = progress_->next_segment,
          .death = predecessor_ ? predecessor_->death : Death::kKilled,
          .fed = progress_->fed,
          .unsealed = progress_->unsealed,
          .is_from_a_copy = predecessor_ && predecessor_->is_from_a_copy,
          .had_stray_successor = predecessor_ && predecessor_->had_stray_successor};
}

std::optional<Incarnation> Lineage::enrol(RunId run, std::uint32_t segments, std::uint32_t leeway,
                                          std::uint64_t serial) {
  if (set_aside_ && serial >= set_aside_->progress_->incarnation.serial) {
    // A still later run does not close it, since this process may have run all through the gap.
    const std::shared_ptr<const Lineage> aside = std::exchange(set_aside_, nullptr);
    if (aside->progress_->incarnation.run == run) *this = *aside;
  } else if (const auto last = unfinished(); last && last->run != run && serial < last->serial) {
    auto aside = std::make_shared<const Lineage>(*this);
    *this = Lineage(writer_, std::nullopt);
    set_aside_ = std::move(aside);
  }
  has_enrolled_ = true;
  serial_ = serial;
  run_segments_ = segments;
  leeway_ = leeway;
  if (progress_ && progress_->incarnation.run == run) return std::nullopt;
  // A mark says nothing against the gap before its own incarnation.
  if (marked_ && unfinished()) held_back_ = closing(id_);
  std::optional<Incarnation> closed = close();
  id_ = random_id();
  predecessor_.reset();
  progress_ = {record(run, id_, 0), 0};
  begun_ = marked_ = false;
  return closed;
}

std::optional<Incarnation> Lineage::close() {
  if (!unfinished() || marked_ || std::exchange(closed_, true)) return std::nullopt;
  return closing(random_id());
}

Incarnation Lineage::closing(IncarnationId id) const {
  const Incarnation& last = progress_->incarnation;
  return {last.run, writer_, id, last.run_segments, as_previous(), last.run_segments};
}

std::optional<Incarnation> Lineage::mark() {
  if (!progress_ || progress_->next_segment >= progress_->incarnation.run_segments) return {};
  if (begun_ || (predecessor_ && closed_) || std::exchange(marked_, true)) return std::nullopt;
  return Incarnation{.run = progress_->incarnation.run,
                     .host = writer_,
                     .id = random_id(),
                     .previous = as_previous(),
                     .mark = Incarnation::Mark{id_}};
}

void Lineage::uphold_mark() {
  if (marked_ && predecessor_) id_ = random_id();
}

Incarnation Lineage::begin(RunId run, std::uint32_t first_segment, std::uint32_t sealed) {
  const bool same_run = progress_ && progress_->incarnation.run == run;
  // An enrolment proves nothing to its own process, which may have come to an empty disk.
  const bool enrolled = same_run && !predecessor_ && !begun_;
  // And its mark speaks only against a gap that follows the enrolment.
  if (std::exchange(begun_, true) || (enrolled && (first_segment > 0 || marked_)))
    id_ = random_id();
  Incarnation incarnation = record(run, id_, first_segment);
  if (same_run && !enrolled && !(predecessor_ && predecessor_->is_outdated)) {
    incarnation.previous = as_previous();
    if (sealed > progress_->next_segment) incarnation.previous->unsealed = {};
    incarnation.previous->next_segment = std::max(progress_->next_segment, sealed);
  }
  predecessor_.reset();
  progress_ = {incarnation, first_segment, same_run ? progress_->fed : Range()};
  return incarnation;
}

void Lineage::advance_to(std::uint32_t next_segment) {
  progress_->next_segment = std::max(progress_->next_segment, next_segment);
}

void Lineage::owe_batches_before(std::uint32_t segment) {
  if (segment <= progress_->next_segment) return;
  Range& unsealed = progress_->unsealed;
  unsealed = {unsealed.empty() ? progress_->next_segment : unsealed.begin, segment};
  advance_to(segment);
}

void Lineage::note_draft(Report draft) {
  owe_batches_before(draft.key.segment + 1);
  progress_->drafts.push_back(std::move(draft));
}

void Lineage::note_sealed(std::uint32_t segment) {
  std::erase_if(progress_->drafts, [&](const Report& one) { return one.key.segment <= segment; });
  Range& unsealed = progress_->unsealed;
  unsealed.begin = std::max<std::uint64_t>(unsealed.begin, segment + 1);
  if (unsealed.begin >= unsealed.end) unsealed = {};
  advance_to(segment + 1);
}

void Lineage::note_fed(Range segments) {
  Range& fed = progress_->fed;
  if (segments.empty() || segments.end <= fed.end) return;
  fed = {segments.begin <= fed.end ? std::min(fed.begin, segments.begin) : segments.begin,
         segments.end};
}

// Each answer about the time moves it a little, which is worth no write.
void Lineage::note_origin(Instant origin, std::uint64_t boot) {
  const bool is_near = std::chrono::abs(origin - progress_->origin) < kMostSlip / 2;
  if (progress_->boot == boot && is_near) return;
  progress_->origin = origin;
  progress_->boot = boot;
}

Incarnation Lineage::mark_feed_failure(Incarnation::Mark::FeedFailure failure) const {
  return {.run = progress_->incarnation.run,
          .host = writer_,
          .id = random_id(),
          .mark = Incarnation::Mark{.of = id_, .feed_failure = failure}};
}

std::optional<Incarnation> Lineage::mark_end() const {
  if (!progress_ || progress_->next_segment >= progress_->incarnation.run_segments) return {};
  return Incarnation{.run = progress_->incarnation.run,
                     .host = writer_,
                     .id = random_id(),
                     .mark = Incarnation::Mark{.end = as_previous()}};
}

Incarnation Lineage::mark_frozen(Range segments) const {
  return {.run = progress_->incarnation.run,
          .host = writer_,
          .id = random_id(),
          .mark = Incarnation::Mark{id_, segments}};
}

}  // namespace layercast::inline collector
