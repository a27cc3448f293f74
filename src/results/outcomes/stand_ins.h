// Lets what stand-ins played take the place of their homes' outcomes, by precedence.h.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "results/outcomes/merge.h"
#include "results/outcomes/precedence.h"

namespace layercast::inline results {

// Of one segment.
class StandIns {
 public:
  // The rules of evidence must have judged the batches. One that claims an excuse or lacked slots
  // has no guests that count.
  StandIns(const PhoneAssignment& assignment, std::span<const Batch> batches);

  // `outcomes` must be merged from those batches, and have its gaps and lost hosts filled in. A
  // home that is unreported stays so unless every one of its phones was a guest.
  void apply(SegmentOutcomes& outcomes) const;

 private:
  struct GuestTry {
    Contender contender;
    BatchId batch;
    bool has_crashed = false;
  };
  struct Home {
    std::vector<std::optional<GuestTry>> first_by_seat;
    std::vector<Batch> batches;
  };

  void add_guests(const PhoneAssignment& assignment, const Batch& batch);
  static void apply(const Home& home, HostOutcomes& host);

  std::map<std::uint32_t, Home> homes_;
};

}  // namespace layercast::inline results
