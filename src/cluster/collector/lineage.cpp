#include "cluster/collector/lineage.h"

#include <algorithm>
#include <utility>

namespace layercast::inline collector {

Lineage::Lineage(std::uint32_t writer, std::optional<Predecessor> predecessor)
    : writer_(writer), predecessor_(predecessor) {
  if (predecessor) progress_ = predecessor->progress;
}

std::optional<Incarnation> Lineage::unfinished() const {
  if (!predecessor_ || progress_->next_segment >= progress_->incarnation.run_segments) return {};
  return progress_->incarnation;
}

Incarnation Lineage::record(RunId run, IncarnationId id, std::uint32_t first_segment) const {
  return {run, writer_, id, first_segment, std::nullopt, run_segments_, leeway_};
}

Incarnation::Previous Lineage::as_previous() const {
  return {progress_->incarnation.id, progress_->next_segment,
          predecessor_ ? predecessor_->death : Death::kKilled};
}

std::optional<Incarnation> Lineage::enrol(RunId run, std::uint32_t segments, std::uint32_t leeway) {
  run_segments_ = segments;
  leeway_ = leeway;
  if (progress_ && progress_->incarnation.run == run) return std::nullopt;
  const std::optional<Incarnation> closing = close();
  id_ = random_id();
  predecessor_.reset();
  progress_ = {record(run, id_, 0), 0};
  begun_ = marked_ = false;
  return closing;
}

std::optional<Incarnation> Lineage::close() {
  const std::optional<Incarnation> last = unfinished();
  if (!last || marked_ || std::exchange(closed_, true)) return std::nullopt;
  return Incarnation{last->run,          writer_,       random_id(),
                     last->run_segments, as_previous(), last->run_segments};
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

Incarnation Lineage::begin(RunId run, std::uint32_t first_segment, std::uint32_t sealed) {
  const bool same_run = progress_ && progress_->incarnation.run == run;
  // An enrolment proves nothing to its own process, which may have come to an empty disk.
  const bool enrolled = same_run && !predecessor_ && !begun_;
  if (std::exchange(begun_, true) || (enrolled && first_segment > 0)) id_ = random_id();
  Incarnation incarnation = record(run, id_, first_segment);
  if (same_run && !enrolled && !(predecessor_ && predecessor_->is_outdated)) {
    incarnation.previous = as_previous();
    incarnation.previous->next_segment = std::max(progress_->next_segment, sealed);
  }
  predecessor_.reset();
  progress_ = {incarnation, first_segment};
  return incarnation;
}

void Lineage::advance_to(std::uint32_t next_segment) {
  progress_->next_segment = std::max(progress_->next_segment, next_segment);
}

Incarnation Lineage::mark_frozen(Range segments) const {
  return {.run = progress_->incarnation.run,
          .host = writer_,
          .id = random_id(),
          .mark = Incarnation::Mark{id_, segments}};
}

}  // namespace layercast::inline collector
