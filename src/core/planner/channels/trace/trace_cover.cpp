#include "core/planner/channels/trace/trace_cover.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <optional>
#include <utility>

#include "core/base/parallel.h"
#include "core/planner/channels/trace/faded_sweep.h"
#include "core/planner/channels/trace/trace_sweep.h"
#include "core/planner/probability/chance.h"

namespace layercast::inline planner {
namespace {

// In slots that a sweep follows: for a run's only case, for all of several, and at least for each.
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
  // Divisions would take most of the time, so there are none within a frame.
  const int width_bits = std::countr_zero(width);
  TracePlace pass_start = 0;
  TracePlace frame_start = 0;
  TracePlace frame_end = 0;
  for (auto [begin, end, failure] : failing) {
    while (begin < end) {
      if (begin < frame_start || begin >= frame_end) {
        pass_start = begin - begin % pass;
        frame_start = begin - begin % pass % frame;
        frame_end = std::min(frame_start + frame, pass_start + pass);
      }
      const TracePlace index = (begin - frame_start) >> width_bits;
      const TracePlace length =
          std::min({end, frame_start + (index + 1) * width, frame_end}) - begin;
      Cell& cell = cells[index];
      if (cell.frame < pass_start || cell.frame >= pass_start + pass) cell.sum = 0;
      if (std::exchange(cell.frame, frame_start) != frame_start) cell.in_frame = 0;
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

  // Adds to each start what a phone from there meets in these segments, on average.
  void walk(const Failures& failures, std::span<const std::uint32_t> segments,
            std::span<double> by_start) const {
    const double each = 1.0 / static_cast<double>(segments.size());
    for (const std::uint32_t segment : segments) {
      const auto [shift, straddles] = shift_at(segment);
      std::pair<std::size_t, double> before{size_, 0};
      for (const auto& [cell, failure] : failures) {
        const std::size_t start = cell + (cell < shift ? size_ : 0) - shift;
        by_start[start] += each * failure;
        if (straddles) {
          const double counted = before.first + 1 == cell ? before.second : 0;
          by_start[(start == 0 ? size_ : start) - 1] += each * std::max(failure - counted, 0.0);
        }
        before = {cell, failure};
      }
    }
  }

 private:
  TracePlace width_;
  std::size_t size_;
  double in_frame_;
};

TraceProof lower_of(const TraceProof& one, const TraceProof& other) {
  return other.bound < one.bound ? other : one;
}

// A phone on one of its traces. It refers to all that it is given.
class LoopProof {
 public:
  LoopProof(const Cases& cases, const PhoneModel& phone, const TraceLoop& loop, Offsets offsets,
            double limit)
      : cases_(cases),
        phone_(phone),
        loop_(loop),
        offsets_(offsets),
        limit_(limit),
        cells_(loop, cases.slots.frame_ms),
        frames_(loop.period * loop.interval_ms / cases.slots.frame_ms) {}

  // A case that nowhere fails more often than `ample` is looked at no closer.
  TraceProof find(double ample) const {
    auto [found, neglected] = by_sweeps(limit_, ample);
    if (hangs_on(neglected, found.bound, limit_))
      found = lower_of(found, by_sweeps(kCloserLook * limit_, 0).first);
    // Where the mean counts, the certifier has a sample of that.
    if (!has_shared_fades(phone_) || found.is_of_mean || found.bound <= limit_ / 2) return found;
    const FadedSweep sample(cases_.slots, phone_, loop_, limit_, cases_.key);
    if (!sample.is_affordable()) return found;
    Counted sampled = by_sample(sample);
    sampled.in_pass.bound = sample.bound_in_pass(sampled.in_pass.bound);
    if (sampled.walked) {
      const RangeSet segments = walked_segments();
      sampled.walked =
          sample.bound_in_run(*sampled.walked, segments.count(), segments.ranges().size());
    }
    return lower_of(found, sampled.worse(cases_.start_weight));
  }

  bool meets_whole_pass() const { return phone_.segments >= frames_; }

  // Adds each start's failure. Where that is sampled, it returns the sample, which has the margin.
  std::optional<FadedSweep> add_by_start(double share, std::vector<double>& sums) const {
    sums.resize(cells_.size());
    auto [found, neglected] = swept(limit_, 0);
    std::optional<FadedSweep> sample;
    if (has_shared_fades(phone_) && found.in_pass.bound > limit_ / 2) {
      const FadedSweep faded(cases_.slots, phone_, loop_, limit_, cases_.key);
      if (faded.is_affordable()) found = by_sample(sample.emplace(faded));
    }
    for (std::size_t start = 0; start < sums.size(); ++start)
      sums[start] += share * (found.by_start[start] + neglected);
    return sample;
  }

 private:
  // The failures that count: over a pass, and from the worst start through the run's own sizes.
  struct Counted {
    TraceProof worse(double start_weight) const {
      if (start_weight > 0 && walked)
        return {std::max(in_pass.bound, start_weight * *walked), false};
      return walked > in_pass.bound ? TraceProof{*walked, false} : in_pass;
    }

    TraceProof in_pass;
    std::optional<double> walked;
    std::vector<double> by_start;
  };

  // With the failure that the sweeps neglect.
  std::pair<Counted, double> swept(double limit, double ample) const {
    const std::size_t work =
        cases_.size() == 1 ? kWork : std::max(kRunWork / cases_.size(), kLeastWork);
    std::vector<double> neglected(cases_.size());
    const Counted found = over_cases([&](std::size_t index, std::span<const PlacedLayer> layers) {
      const TraceSweep sweep(cases_.slots, phone_, layers, loop_, limit);
      const bool is_ample = sweep.most() <= ample;
      neglected[index] = is_ample ? sweep.most() : sweep.neglected();
      return is_ample ? std::vector<FailingOffsets>() : sweep.failing(work);
    });
    return {found,
            std::inner_product(neglected.begin(), neglected.end(), cases_.weights.begin(), 0.0)};
  }

  // Likewise, and the bound includes it.
  std::pair<TraceProof, double> by_sweeps(double limit, double ample) const {
    const auto [counted, neglected] = swept(limit, ample);
    TraceProof found = counted.worse(cases_.start_weight);
    found.add({neglected});
    return {found, neglected};
  }

  Counted by_sample(const FadedSweep& sample) const {
    return over_cases([&](std::size_t /*index*/, std::span<const PlacedLayer> layers) {
      return sample.failing(layers);
    });
  }

  // Several cases are added up in cells.
  Counted over_cases(const auto& failing_in) const {
    constexpr std::size_t kMostAtOnce = 64;
    constexpr std::size_t kCellsAtOnce = 1 << 21;
    const auto weighted = [&](std::size_t index) {
      std::vector<FailingOffsets> failing;
      if (cases_.weights[index] > 0) failing = failing_in(index, cases_.needed(index).layers);
      for (FailingOffsets& some : failing) some.failure *= cases_.weights[index];
      return failing;
    };
    std::vector<double> by_start(is_walked() ? cells_.size() : 0);
    if (cases_.size() == 1) {
      const std::vector<FailingOffsets> failing = weighted(0);
      if (!is_walked()) return {in_pass(failing)};
      cells_.walk(cells_.of(failing), cases_.segments.front(), by_start);
      return {in_pass(failing), std::ranges::max(by_start), by_start};
    }

    // For each cell, its failure over the cases.
    std::vector<double> mean(cells_.size());
    std::vector<LoopCells::Failures> some(
        std::clamp<std::size_t>(kCellsAtOnce / cells_.size(), 1, kMostAtOnce));
    for (std::size_t first = 0; first < cases_.size(); first += some.size()) {
      some.resize(std::min(some.size(), cases_.size() - first));
      in_parallel(some.size(), threads_for(cases_.slots.size()),
                  [&](std::size_t at) { some[at] = cells_.of(weighted(first + at)); });
      for (std::size_t at = 0; at < some.size(); ++at) {
        for (const auto& [cell, failure] : some[at]) mean[cell] += failure;
        if (is_walked()) cells_.walk(some[at], cases_.segments[first + at], by_start);
      }
    }
    return {in_pass(cells_.offsets_of(mean)), worst_start(by_start, mean), by_start};
  }

  bool is_walked() const { return offsets_ == Offsets::kWorst && !cases_.segments.empty(); }

  RangeSet walked_segments() const {
    RangeSet all;
    for (const std::vector<std::uint32_t>& some : cases_.segments) {
      for (const std::uint32_t segment : some) all.add(Range::only(segment));
    }
    return all;
  }

  TraceProof in_pass(std::span<const FailingOffsets> failing) const {
    if (failing.empty()) return {};
    const double mean = mean_offset(loop_, failing);
    if (offsets_ == Offsets::kMean) return {mean};
    const double worst = worst_offset(loop_, cases_.slots.frame_ms, failing);
    const bool is_luck = loop_.period == loop_.trace->packets() && phone_.segments < frames_ &&
                         !is_beyond_chance(worst * frames_, std::max(mean, limit_ / 2) * frames_);
    if (!is_luck) return {worst, false};
    const double but_one_segment = worst - 1.0 / phone_.segments;
    return {std::max(mean, but_one_segment), but_one_segment < mean};
  }

  // Among the starts that count, if any do.
  std::optional<double> worst_start(std::span<const double> by_start,
                                    std::span<const double> mean) const {
    const std::uint32_t segments = phone_.segments;
    if (is_walked() && (meets_whole_pass() || cases_.start_weight > 0))
      return std::ranges::max(by_start);
    std::optional<double> worst;
    for (std::size_t start = 0; start < by_start.size(); ++start) {
      const double failures = by_start[start] * segments;
      if (by_start[start] <= worst || !is_beyond_chance(failures, limit_ * segments)) continue;
      double in_any_order = 0;
      for (std::uint32_t segment = 0; segment < segments; ++segment)
        in_any_order += mean[(start + cells_.shift_at(segment).first) % cells_.size()];
      if (is_beyond_chance(failures, in_any_order)) worst = by_start[start];
    }
    return worst;
  }

  const Cases& cases_;
  const PhoneModel& phone_;
  const TraceLoop& loop_;
  Offsets offsets_;
  double limit_;
  LoopCells cells_;
  double frames_;  // In a pass.
};

}  // namespace

TraceProof prove_on_traces(const Cases& cases, const PhoneModel& phone, Offsets offsets,
                           double limit, bool tight) {
  // Loose bounds for the quiet ones of several cases must leave room for the others.
  const double share = tight ? 0 : cases.size() == 1 ? 1 : 0.01;
  const std::vector<TraceLoop> loops = loops_of(phone);
  TraceProof proof;
  for (const TraceLoop& loop : loops)
    proof.add(LoopProof(cases, phone, loop, offsets, limit).find(share * limit / loops.size()));
  return proof;
}

double prove_over_parts(std::span<const PartOnTrace> parts, double limit) {
  const PhoneModel& phone = parts.front().phone;
  // The most that one segment counts, as a multiple of an even share.
  double heaviest = 1;
  for (const auto& [cases, its, share] : parts) {
    for (std::size_t mode = 0; mode < std::max<std::size_t>(its.loss->modes.size(), 1); ++mode) {
      const std::shared_ptr<const LossTrace> trace = PhoneChannel(its, mode).trace;
      if (!trace || trace != PhoneChannel(phone, mode).trace) return 1;
    }
    for (std::size_t index = 0; index < cases.size(); ++index) {
      const auto segments = static_cast<double>(cases.segments[index].size());
      heaviest = std::max(heaviest,
                          share * cases.weights[index] * phone.segments / std::max(segments, 1.0));
    }
  }
  TraceProof proof;
  for (const TraceLoop& loop : loops_of(phone)) {
    std::vector<double> by_start;
    std::optional<FadedSweep> sample;
    // Where it is luck which frames the run meets, no part is charged with the worst of them.
    double by_luck = 0;
    for (const auto& [cases, its, share] : parts) {
      LoopProof part(cases, its, loop, Offsets::kWorst, limit);
      if (auto used = part.add_by_start(share, by_start)) sample = std::move(used);
      Cases any_order = cases;
      if (cases.size() == 1) any_order.segments = {};
      by_luck +=
          part.meets_whole_pass()
              ? 1
              : share * LoopProof(any_order, its, loop, Offsets::kWorst, limit).find(0).bound;
    }
    double worst = std::ranges::max(by_start);
    if (sample) worst = heaviest * sample->bound_in_run(worst / heaviest, phone.segments);
    proof.add({std::min(worst, by_luck)});
  }
  return proof.bound;
}

}  // namespace layercast::inline planner
