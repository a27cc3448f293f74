#include "results/evidence/edges_of_cuts.h"

#include <algorithm>
#include <map>
#include <utility>

namespace layercast::inline results {
namespace {

using namespace std::chrono_literals;

// Slots leave so long before their air time. A feed that is whole after a cut shows it sooner.
constexpr Duration kSentAhead = 2s;
// Each look reads a whole segment's reports, and what is looked for lasts longer than this.
constexpr Duration kBetweenLooks = 500ms;

class Surroundings {
 public:
  Surroundings(const RunSettings& settings, const std::function<TowersWord(std::uint32_t)>& towers)
      : settings_(settings), towers_(towers) {}

  // A cut that heals link by link looks just like one after which the feed has failed.
  bool follows_a_cut(const Batch& batch) {
    const Batch::LastCut& cut = batch.last_cut;
    return cut.collectors != 0 &&
           (word_of(std::min(cut.segment, batch.segment)).collectors & cut.collectors) != 0;
  }

  // The collector that was cut off along with the host may be the first to come back.
  bool follows_a_zones_cut(const Batch& batch) {
    if (!batch.silent_from || *batch.silent_from >= batch.segment) return false;
    const TowersWord& then = word_of(*batch.silent_from);
    return then.zone_claims.contains(batch.host) && !then.refutes_zone_claim_of(batch.host) &&
           word_of(batch.segment).refutes_zone_claim_of(batch.host);
  }

  bool presumes_in_vain(const Batch& batch) {
    if (batch.presumes_feed_after == 0) return false;
    const std::uint32_t last = clamped(batch.segment + 1 + kSentAhead / times_.frame_length());
    for (std::uint32_t segment = batch.segment; segment <= last; ++segment) {
      const auto& had = word_of(segment).had_feed_after;
      if (had.contains(batch.host) && (batch.presumes_feed_after & ~had.at(batch.host)) == 0)
        return false;
    }
    return true;
  }

  // To a tower, a collector that stalls is as silent as one that is cut off along with the host.
  bool may_rest_on_a_stall(const Batch& batch) {
    return batch.silent_collectors != 0 && batch.format > kFormatOf06 &&
           !word_of(batch.segment).refutes_zone_claim_of(batch.host) &&
           (is_refuted_nearby(batch, -1) || is_refuted_nearby(batch, 1));
  }

 private:
  const TowersWord& word_of(std::uint32_t segment) {
    if (!words_.contains(segment)) words_.emplace(segment, towers_(segment));
    return words_.at(segment);
  }

  std::uint32_t clamped(std::int64_t segment) const {
    return std::clamp<std::int64_t>(segment, 0, settings_.scenario.segments - 1);
  }

  // A stall touches the blocks of two ways' time at most, beside those whose whole way it covers.
  // For those the host claims a cut of its own.
  bool is_refuted_nearby(const Batch& batch, int direction) {
    const Duration frame = times_.frame_length();
    const Duration reach = 2 * (kSentAhead + settings_.head_start() + times_.block_end(0));
    const std::int64_t stride = std::max<std::int64_t>(1, kBetweenLooks / frame);
    std::uint32_t segment = batch.segment;
    for (Duration left = reach; left > 0s; left -= stride * frame) {
      const std::uint32_t next = clamped(segment + direction * stride);
      if (std::exchange(segment, next) == next) break;
      const TowersWord& word = word_of(segment);
      if (word.refutes_zone_claim_of(batch.host)) return true;
      if (word.cut_hosts.contains(batch.host)) left = reach;
    }
    return false;
  }

  const RunSettings& settings_;
  const SegmentTimes times_ = settings_.scenario.times();
  const std::function<TowersWord(std::uint32_t)>& towers_;
  std::map<std::uint32_t, TowersWord> words_;
};

}  // namespace

void doubt_edges_of_cuts(const RunSettings& settings, std::span<Batch> batches,
                         const std::function<TowersWord(std::uint32_t)>& towers) {
  const std::uint32_t budget = settings.scenario.budget;
  const RangeSet block({0, budget});
  Surroundings around(settings, towers);
  for (Batch& batch : batches) {
    if (around.presumes_in_vain(batch) || around.may_rest_on_a_stall(batch)) {
      batch.excuse = Excuse::kNone;
      batch.collectors = batch.silent_collectors = 0;
      batch.partly_away = true;
    } else if (around.follows_a_cut(batch) || around.follows_a_zones_cut(batch)) {
      const RangeSet& slots = batch.missing_slots.empty() ? block : batch.missing_slots;
      if (slots.shared_with(unwitnessed_slots(batches, budget)).empty()) batch.partly_away = true;
    }
  }
}

}  // namespace layercast::inline results
