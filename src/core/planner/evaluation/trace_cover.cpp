#include "core/planner/evaluation/trace_cover.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <deque>
#include <optional>
#include <utility>

#include "core/planner/evaluation/faded_sweep.h"
#include "core/planner/evaluation/trace_sweep.h"
#include "core/planner/probability/chance.h"

namespace layercast::inline planner {
namespace {

// In slots that a sweep follows: for one segment, for all classes of a run, and at least for each.
constexpr std::size_t kWork = 1 << 23;
constexpr std::size_t kRunWork = 1 << 20;
constexpr std::size_t kLeastWork = 1 << 13;

std::vector<TraceLoop> loops_of(const PhoneModel& phone) {
  std::vector<TraceLoop> loops;
  for (std::size_t mode = 0; mode < std::max<std::size_t>(phone.loss->modes.size(), 1); ++mode) {
    const PhoneChannel channel(phone, mode);
    const auto is_known = [&](const TraceLoop& loop) { return loop.is_met_by(channel); };
    if (channel.trace && std::ranges::none_of(loops, is_known))
      loops.emplace_back(*channel.trace, channel.trace_interval_ms);
  }
  return loops;
}

// Of cells that cut a packet into a power of two, so that these packets have at most `cells`.
TracePlace cell_width(std::size_t packets, std::size_t cells, std::size_t most_in_packet) {
  return kTracePacket /
         std::bit_floor(std::clamp<std::size_t>(cells / (packets + 1), 1, most_in_packet));
}

double mean_offset(const TraceLoop& loop, std::span<const FailingOffsets> failing) {
  double sum = 0;
  for (const auto& [begin, end, failure] : failing)
    sum += failure * static_cast<double>(end - begin);
  return sum / static_cast<double>(loop.lost.size() * kTracePacket);
}

// Lays the frames of each pass over each other, in cells. Each adds its highest failure in a cell.
double worst_offset(const TraceLoop& loop, double frame_ms,
                    std::span<const FailingOffsets> failing) {
  const TracePlace pass = loop.period * kTracePacket;
  const TracePlace frame = std::max<TracePlace>(
      std::llround(std::min<double>(frame_ms / loop.interval_ms, loop.period) * kTracePacket), 1);
  TracePlace covered = frame;
  for (const FailingOffsets& some : failing) covered += some.end - some.begin;
  const TracePlace width = cell_width(covered / kTracePacket, 1 << 16, 256);
  struct Cell {
    TracePlace frame = 0;  // Where the latest began.
    double in_frame = 0;
    double sum = 0;
  };
  std::vector<Cell> cells(frame / width + 1);
  double highest = 0;
  for (auto [begin, end, failure] : failing) {
    while (begin < end) {
      const TracePlace along = begin % pass % frame;
      const TracePlace length =
          std::min({end - begin, width - along % width, frame - along, pass - begin % pass});
      Cell& cell = cells[along / width];
      if (cell.frame / pass != begin / pass) cell.sum = 0;
      if (std::exchange(cell.frame, begin - along) != begin - along) cell.in_frame = 0;
      if (length > kTraceRounding && failure > cell.in_frame) {
        cell.sum += failure - std::exchange(cell.in_frame, failure);
        highest = std::max(highest, cell.sum);
      }
      begin += length;
    }
  }
  const TracePlace frames = pass / frame;
  return highest / static_cast<double>(frames);
}

// By Chernoff's bound, chance gives so many failures once in ten thousand times.
bool is_beyond_chance(double failures, double expected) {
  constexpr double kLogOdds = 9.2;
  expected = std::max(expected, kLeastChance);
  return failures > expected &&
         failures * portable_log(failures / expected) - failures + expected > kLogOdds;
}

// The failure that counts, for a run of so many segments.
TraceProof over(Offsets offsets, const TraceLoop& loop, double frame_ms, std::uint32_t segments,
                std::span<const FailingOffsets> failing, double limit) {
  if (failing.empty()) return {};
  const double mean = mean_offset(loop, failing);
  if (offsets == Offsets::kMean) return {mean};
  const double worst = worst_offset(loop, frame_ms, failing);
  const double frames = loop.period * loop.interval_ms / frame_ms;
  const bool is_luck = loop.period == loop.trace->packets() && segments < frames &&
                       !is_beyond_chance(worst * frames, std::max(mean, limit / 2) * frames);
  if (!is_luck) return {worst, false};
  const double but_one_segment = worst - 1.0 / segments;
  return {std::max(mean, but_one_segment), but_one_segment < mean};
}

// Whole frames can fail just as often as the limit allows. What a sweep neglects then decides, so
// it is made again for this share of the limit, where that is below a double's last digit.
constexpr double kCloserLook = 1e-13;

bool hangs_on(double neglected, double bound, double limit) {
  return bound > limit && bound - neglected <= limit * (1 + kCloserLook);
}

// The loop in cells, each with the highest failure of any offset in it.
class LoopCells {
 public:
  // Rising, and without those that never fail.
  using Failures = std::vector<std::pair<std::size_t, double>>;

  LoopCells(const TraceLoop& loop, double frame_ms)
      : width_(cell_width(loop.lost.size(), 1 << 15, 16)),
        size_(loop.lost.size() * (kTracePacket / width_)),
        in_frame_(frame_ms / loop.interval_ms * kTracePacket / static_cast<double>(width_)) {}

  std::size_t size() const { return size_; }

  Failures of(std::span<const FailingOffsets> failing) const {
    Failures cells;
    for (const auto& [begin, end, failure] : failing) {
      for (std::size_t cell = (begin + kTraceRounding / 2) / width_;
           cell * width_ + kTraceRounding / 2 < end; ++cell) {
        if (cells.empty() || cells.back().first != cell) cells.emplace_back(cell, 0);
        cells.back().second = std::max(cells.back().second, failure);
      }
    }
    return cells;
  }

  std::vector<FailingOffsets> offsets_of(std::span<const double> failures) const {
    std::vector<FailingOffsets> failing;
    for (std::size_t cell = 0; cell < size_; ++cell) {
      if (failures[cell] > 0)
        failing.push_back({cell * width_, (cell + 1) * width_, failures[cell]});
    }
    return failing;
  }

  // The first cell in which a phone that starts in cell 0 may begin this segment, and whether it
  // may also do so in the next.
  std::pair<std::size_t, bool> shift_at(std::uint32_t segment) const {
    constexpr double kRounding = 1e-6;
    const double cells = segment * in_frame_ + kRounding;
    return {static_cast<std::size_t>(std::fmod(cells, size_)),
            cells - std::floor(cells) > 2 * kRounding};
  }

  // Adds to each start what a phone from there meets in this segment.
  void walk(const Failures& failures, std::uint32_t segment, std::span<double> by_start) const {
    const auto [shift, straddles] = shift_at(segment);
    std::pair<std::size_t, double> before{size_, 0};
    for (const auto& [cell, failure] : failures) {
      const std::size_t start = cell + (cell < shift ? size_ : 0) - shift;
      by_start[start] += failure;
      if (straddles) {
        const double counted = before.first + 1 == cell ? before.second : 0;
        by_start[(start == 0 ? size_ : start) - 1] += std::max(failure - counted, 0.0);
      }
      before = {cell, failure};
    }
  }

 private:
  TracePlace width_;
  std::size_t size_;
  double in_frame_;
};

// The most segments that a phone fails in, among the starts that count. `mean` is each cell's
// failure over the run's sizes.
double worst_start(const LoopCells& cells, std::span<const double> by_start,
                   std::span<const double> mean, std::uint32_t segments, bool goes_through,
                   double limit) {
  if (goes_through) return std::ranges::max(by_start);
  double worst = 0;
  for (std::size_t start = 0; start < cells.size(); ++start) {
    if (by_start[start] <= worst || !is_beyond_chance(by_start[start], limit * segments)) continue;
    double in_any_order = 0;
    for (std::uint32_t segment = 0; segment < segments; ++segment)
      in_any_order += mean[(start + cells.shift_at(segment).first) % cells.size()];
    if (is_beyond_chance(by_start[start], in_any_order)) worst = by_start[start];
  }
  return worst;
}

Offsets offsets_of(const Promise& promise) {
  return promise.is_mean ? Offsets::kMean : Offsets::kWorst;
}

// Beside shared fades a proof is loose. Where the mean counts, the callers have samples of that.
bool is_better_sampled(const TraceProof& proof, const PhoneModel& phone, Offsets offsets,
                       double limit) {
  return offsets == Offsets::kWorst && has_shared_fades(phone) && !proof.is_of_mean &&
         proof.bound > limit / 2;
}

TraceProof lower_of(const TraceProof& one, const TraceProof& other) {
  return other.bound < one.bound ? other : one;
}

// One claim on one of its traces, over the classes of a run. It refers to all three.
class RunProof {
 public:
  RunProof(const PlannedRun& run, const TraceClaim& claim, const TraceLoop& loop)
      : run_(&run), claim_(&claim), loop_(&loop), cells_(loop, run.block().slots.frame_ms) {}

  const TraceClaim& claim() const { return *claim_; }

  // Begins again with a sample, if that may do better than the proof so far.
  bool turn_to_sample() {
    proven_ = proof();
    if (!is_better_sampled(proven_, *claim_->phone, offsets_of(*claim_->promise), claim_->limit))
      return false;
    FadedSweep sample(run_->block().slots, *claim_->phone, *loop_, claim_->limit, run_->key());
    if (!sample.is_affordable()) return false;
    sample_ = std::move(sample);
    neglected_ = 0;
    mean_.assign(cells_.size(), 0);
    by_start_.clear();
    return true;
  }

  // Once it has had its turn at that.
  TraceProof lowest() const { return sample_ ? lower_of(proven_, proof()) : proven_; }

  void add(std::size_t index, const PlacedSegment& placed,
           std::span<const std::uint32_t> segments) {
    const Promise& promise = *claim_->promise;
    if (run_->split(index).top < promise.end) return;
    const double share = run_->classes()[index].share;
    const std::span<const PlacedLayer> needed = needed_by(promise, placed);
    LoopCells::Failures failures;
    if (sample_) {
      failures = cells_.of(sample_->failing(needed));
    } else {
      const TraceSweep sweep(run_->block().slots, *claim_->phone, needed, *loop_, claim_->limit);
      neglected_ += share * sweep.neglected();
      failures = cells_.of(sweep.failing(std::max(kRunWork / run_->classes().size(), kLeastWork)));
    }
    if (failures.empty()) return;
    mean_.resize(cells_.size());
    for (const auto& [cell, failure] : failures) mean_[cell] += share * failure;
    if (promise.is_mean || segments.empty()) return;
    by_start_.resize(cells_.size());
    for (const std::uint32_t segment : segments) cells_.walk(failures, segment, by_start_);
  }

 private:
  TraceProof proof() const {
    if (mean_.empty()) return {neglected_};
    const double frame_ms = run_->block().slots.frame_ms;
    const std::uint32_t length = run_->policy().problem().scenario().segments;
    TraceProof found = over(offsets_of(*claim_->promise), *loop_, frame_ms, length,
                            cells_.offsets_of(mean_), claim_->limit);
    if (sample_) found.bound = sample_->bound_in_pass(found.bound);
    if (!by_start_.empty()) {
      const bool goes_through = length * frame_ms >= loop_->period * loop_->interval_ms;
      double walked =
          worst_start(cells_, by_start_, mean_, length, goes_through, claim_->limit) / length;
      if (sample_ && (goes_through || walked > 0)) walked = sample_->bound_in_run(walked, length);
      if (walked > found.bound) found = {walked, false};
    }
    found.add({neglected_});
    return found;
  }

  const PlannedRun* run_;
  const TraceClaim* claim_;
  const TraceLoop* loop_;
  LoopCells cells_;
  TraceProof proven_;
  std::optional<FadedSweep> sample_;
  double neglected_ = 0;
  // For each cell, and empty while nothing fails: its failure over the run's sizes, and the
  // segments that a phone which starts in it fails.
  std::vector<double> mean_;
  std::vector<double> by_start_;
};

// Each class is placed once for all of these claims.
void prove_together(const PlannedRun& run, std::span<const std::vector<std::uint32_t>> segments,
                    std::span<const TraceClaim> claims, std::span<TraceProof> bounds) {
  std::deque<TraceLoop> loops;
  std::deque<RunProof> proofs;
  std::vector<RunProof*> open;
  for (const TraceClaim& claim : claims) {
    for (TraceLoop& loop : loops_of(*claim.phone))
      open.push_back(&proofs.emplace_back(run, claim, loops.emplace_back(std::move(loop))));
  }
  const auto add_classes = [&] {
    for (std::size_t index = 0; index < run.classes().size() && !open.empty(); ++index) {
      const PlacedSegment placed(run.allocation(index));
      for (RunProof* proof : open) proof->add(index, placed, segments[index]);
    }
  };
  add_classes();
  std::erase_if(open, [](RunProof* proof) { return !proof->turn_to_sample(); });
  add_classes();
  for (const RunProof& each : proofs) bounds[&each.claim() - claims.data()].add(each.lowest());
}

}  // namespace

bool meets_trace(const PhoneModel& phone, std::uint8_t mode) {
  return PhoneChannel(phone, mode).trace != nullptr;
}

bool has_trace(const PhoneModel& phone) {
  bool found = meets_trace(phone, 0);
  for (std::size_t mode = 1; mode < phone.loss->modes.size(); ++mode)
    found |= meets_trace(phone, mode);
  return found;
}

bool has_shared_fades(const PhoneModel& phone) {
  return phone.loss->group_fades || phone.loss->cell_fades;
}

TraceProof prove_on_traces(const UsedSlots& slots, const PhoneModel& phone,
                           std::span<const PlacedLayer> layers, Offsets offsets, double limit,
                           bool tight) {
  const std::vector<TraceLoop> loops = loops_of(phone);
  TraceProof proof;
  for (const TraceLoop& loop : loops) {
    const TraceSweep sweep(slots, phone, layers, loop, limit);
    if (!tight && sweep.most() <= limit / loops.size()) {
      proof.add({sweep.most(), false});
      continue;
    }
    const auto over_these = [&](std::span<const FailingOffsets> failing) {
      return over(offsets, loop, slots.frame_ms, phone.segments, failing, limit);
    };
    TraceProof found = over_these(sweep.failing(kWork));
    found.add({sweep.neglected()});
    if (hangs_on(sweep.neglected(), found.bound, limit)) {
      const TraceSweep closer(slots, phone, layers, loop, kCloserLook * limit);
      TraceProof again = over_these(closer.failing(kWork));
      again.add({closer.neglected()});
      found = lower_of(found, again);
    }
    if (is_better_sampled(found, phone, offsets, limit)) {
      if (FadedSweep sample(slots, phone, loop, limit, key_of(layers)); sample.is_affordable()) {
        const auto [failure, is_of_mean] = over_these(sample.failing(layers));
        found = lower_of(found, {sample.bound_in_pass(failure), is_of_mean});
      }
    }
    proof.add(found);
  }
  return proof;
}

std::vector<TraceProof> prove_on_traces(const PlannedRun& run, std::span<const TraceClaim> claims) {
  constexpr std::size_t kMostTogether = 16;
  std::vector<TraceProof> bounds(claims.size());
  if (claims.empty()) return bounds;
  const std::size_t threads = threads_for(run.block().size());
  if (run.is_steady()) {
    const PlacedSegment placed(run.allocation(0));
    in_parallel(claims.size(), threads, [&](std::size_t index) {
      const auto& [promise, phone, limit] = claims[index];
      if (run.split(0).top < promise->end) return;
      bounds[index] = prove_on_traces(run.block().slots, *phone, needed_by(*promise, placed),
                                      offsets_of(*promise), limit, true);
    });
    return bounds;
  }
  const std::vector<std::vector<std::uint32_t>> segments = segments_by_class(run);
  const std::size_t together =
      std::min<std::size_t>(divide_up(claims.size(), threads), kMostTogether);
  in_parallel(divide_up(claims.size(), together), threads, [&](std::size_t part) {
    const std::size_t first = part * together;
    prove_together(run, segments, claims.subspan(first, std::min(together, claims.size() - first)),
                   std::span(bounds).subspan(first));
  });
  return bounds;
}

}  // namespace layercast::inline planner
