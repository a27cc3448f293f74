// Which batch counts for each of a host's seats in one segment. A gap has none.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "results/format/batch.h"

namespace layercast::inline results {

// Tells a batch from the others of its segment.
struct BatchId {
  std::uint32_t host = 0;
  IncarnationId incarnation = 0;
  bool is_draft = false;

  static BatchId of(const Batch& batch) { return {batch.host, batch.incarnation, batch.is_draft}; }
  bool operator==(const BatchId&) const = default;
};

// It allocates nothing for a host with one batch and no stand-in.
class CountedBatches {
 public:
  CountedBatches() = default;
  explicit CountedBatches(BatchId for_all) : usual_(for_all) {}

  // Quickest for many seats of one batch in a row.
  void set(std::uint32_t seat, BatchId batch);

  std::optional<BatchId> of(std::uint32_t seat) const {
    const std::uint32_t number = seat < numbers_.size() ? numbers_[seat] : 0;
    return number == 0 ? usual_ : others_[number - 1];
  }
  // By stand-in, how many seats count from its batches.
  std::map<std::uint32_t, std::uint32_t> stood_in_for(std::uint32_t home) const;

 private:
  std::optional<BatchId> usual_;
  std::vector<BatchId> others_;
  // By seat: 0 for the usual one, or else its place among the others, from 1.
  std::vector<std::uint32_t> numbers_;
};

}  // namespace layercast::inline results
