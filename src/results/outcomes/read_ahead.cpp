#include "results/outcomes/read_ahead.h"

#include <algorithm>

#include "core/base/bytes.h"
#include "os/machine.h"

namespace layercast::inline results {
namespace {

// More would only wait for those who take the segments, who are many only for a large crowd.
std::size_t most_readers(std::uint32_t phones) {
  const auto cores = static_cast<std::size_t>(this_machine().cores);
  return std::clamp<std::size_t>(std::min<std::size_t>(phones >> 16, cores / 2), 4, 12);
}

// A chunk is worth starting a thread for, and holds a few megabytes.
constexpr std::uint32_t kChunkOutcomes = 1 << 19;
constexpr std::uint32_t kMaxChunkSegments = 256;

}  // namespace

ReadAhead::ReadAhead(const RunDirectory& run, Extent extent) {
  const Scenario& scenario = run.settings().scenario;
  const OutcomeReader& first = readers_.emplace_back(run);
  refused_by_each_ = first.damage().refused_reports;
  segments_ = extent == Extent::kSoFar ? first.segments_reported() : scenario.segments;
  chunk_segments_ = std::clamp(kChunkOutcomes / scenario.phones(), 1U, kMaxChunkSegments);
  if (extent == Extent::kWholeRun) {
    const std::size_t chunks = divide_up(segments_, chunk_segments_);
    const std::size_t readers = std::min(chunks, most_readers(scenario.phones()));
    while (readers_.size() < readers) readers_.emplace_back(run);
  }
  while (chunks_.size() < readers_.size()) start_chunk();
}

void ReadAhead::start_chunk() {
  OutcomeReader& reader = readers_[chunks_started_ % readers_.size()];
  const std::uint32_t first = chunks_started_++ * chunk_segments_;
  const std::uint32_t end = std::min(first + chunk_segments_, segments_);
  const bool on_a_thread = readers_.size() > 1 && first < end;
  chunks_.push_back(
      std::async(on_a_thread ? std::launch::async : std::launch::deferred, [&reader, first, end] {
        std::deque<SegmentOutcomes> chunk;
        for (std::uint32_t segment = first; segment < end; ++segment) {
          chunk.push_back(reader.read(segment));
        }
        return chunk;
      }));
}

SegmentOutcomes ReadAhead::next() {
  if (in_hand_.empty()) {
    in_hand_ = chunks_.front().get();
    chunks_.pop_front();
    start_chunk();
  }
  SegmentOutcomes outcomes = std::move(in_hand_.front());
  in_hand_.pop_front();
  return outcomes;
}

Damage ReadAhead::damage() const {
  Damage all{.refused_reports = refused_by_each_};
  for (const OutcomeReader& reader : readers_) {
    const Damage& found = reader.damage();
    all.unreadable_stores.insert(found.unreadable_stores.begin(), found.unreadable_stores.end());
    all.refused_reports +=
        found.refused_reports - std::min(found.refused_reports, refused_by_each_);
    if (all.first_refusal.empty()) all.first_refusal = found.first_refusal;
    all.conflicting_segments.add(found.conflicting_segments);
  }
  return all;
}

}  // namespace layercast::inline results
