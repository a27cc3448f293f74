// Reads a run's segments in order, while other threads already read the next few. On a thousand
// hosts, unpacking the batches is most of a verdict's work.
#pragma once

#include <cstdint>
#include <deque>
#include <future>
#include <map>

#include "results/outcomes/outcome_reader.h"

namespace layercast::inline results {

enum class Extent {
  kWholeRun,
  // Up to the last segment that has a batch. The run is in progress and needs its cores, so this
  // takes no other thread.
  kSoFar,
};

class ReadAhead {
 public:
  // Keeps a reference to the directory. Throws as OutcomeReader does.
  ReadAhead(const RunDirectory& run, Extent extent);

  const RunEnd& end() const { return readers_.front().end(); }
  const SupervisorsWord& supervisors() const { return readers_.front().supervisors(); }
  const std::map<std::uint32_t, RangeSet>& unwitnessed() const {
    return readers_.front().unwitnessed();
  }
  int format() const { return readers_.front().format(); }
  std::uint32_t segments() const { return segments_; }
  std::uint32_t segments_reported() const { return readers_.front().segments_reported(); }
  std::uint32_t segments_aired() const { return readers_.front().segments_aired(); }
  // Call it once for each of them.
  SegmentOutcomes next();
  // After the last.
  Damage damage() const;

 private:
  void start_chunk();

  std::deque<OutcomeReader> readers_;
  // What every reader has found in opening the stores.
  std::uint64_t refused_by_each_ = 0;
  std::uint32_t segments_ = 0;
  std::uint32_t chunk_segments_ = 1;
  std::uint32_t chunks_started_ = 0;
  // One for each reader, in turn. They end before the readers do.
  std::deque<std::future<std::deque<SegmentOutcomes>>> chunks_;
  std::deque<SegmentOutcomes> in_hand_;
};

}  // namespace layercast::inline results
