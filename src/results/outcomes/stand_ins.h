// Lets what stand-ins played take the place of their homes' outcomes, by precedence.h.
#pragma once

#include <cstdint>
#include <map>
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
  StandIns(PhoneAssignment assignment, std::span<const Batch> batches);

  // `outcomes` must be merged from those batches, and have its gaps and lost hosts filled in. Of a
  // home that is unreported, only the guests are then reported.
  void apply(SegmentOutcomes& outcomes) const;

 private:
  struct Visit {
    BatchId batch;
    int format = kReportFormat;
    Guests guests;
  };
  struct Home {
    std::vector<Visit> visits;
    std::vector<Batch> batches;
  };

  static std::vector<Contender> own_contenders(const Home& home, const HostOutcomes& host);
  // Returns whether two timely decodes of the whole block differ.
  static bool apply(const Home& home, std::uint32_t seats, HostOutcomes& host);

  PhoneAssignment assignment_;
  std::map<std::uint32_t, Home> homes_;
};

}  // namespace layercast::inline results
