// A few sizes that cover all of a run's segments, so that a certificate for each is within reach.
//
// A segment that must keep the promises by itself is sent in the slots and modes of its cover,
// which is at least as large in every layer. Each source packet less is one more packet to spare on
// every path, and lowers the law too. So the cover's certificate holds for the segment.
#pragma once

#include <vector>

#include "core/planner/problem.h"

namespace layercast::inline planner {

class Tables;

class Covers {
 public:
  explicit Covers(const Tables& tables);

  // By falling need.
  std::span<const SizeClass> all() const { return covers_; }
  // Sizes that are unlike any of the run's are their own.
  const LayerSizes& of(const LayerSizes& sizes) const;

 private:
  // A box is either a cover's, or cut across a layer into the nodes `lower` and `lower + 1`.
  struct Node {
    std::size_t cover = 0;
    std::size_t lower = 0;  // 0 if it is not cut.
    std::size_t layer = 0;
    std::uint32_t middle = 0;
  };

  // The first `roots_` were never part of another.
  std::vector<Node> nodes_;
  std::size_t roots_ = 0;
  std::vector<SizeClass> covers_;
  // For each cover, the least sizes that it stands for.
  std::vector<LayerSizes> floors_;
};

}  // namespace layercast::inline planner
