#include "core/planner/evaluation/trace_cover.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <utility>

#include "core/planner/evaluation/trace_sweep.h"
#include "core/planner/probability/chance.h"
#include "core/scenario/source.h"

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
double over(Offsets offsets, const TraceLoop& loop, double frame_ms, std::uint32_t segments,
            std::span<const FailingOffsets> failing, double limit) {
  if (failing.empty()) return 0;
  const double mean = mean_offset(loop, failing);
  if (offsets == Offsets::kMean) return mean;
  const double worst = worst_offset(loop, frame_ms, failing);
  const double frames = loop.period * loop.interval_ms / frame_ms;
  const bool is_luck = loop.period == loop.trace->packets() && segments < frames &&
                       (worst - mean) * segments < 1 &&
                       !is_beyond_chance(worst * frames, std::max(mean, limit / 2) * frames);
  return is_luck ? mean : worst;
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

// For each of the run's classes. Empty if those are only strata.
std::vector<std::vector<std::uint32_t>> segments_by_class(const PlannedRun& run) {
  const Problem& problem = run.policy().problem();
  if (run.classes().data() != problem.classes().data()) return {};
  std::map<LayerSizes, std::size_t> classes;
  for (const SizeClass& each : run.classes()) classes.emplace(each.sizes, classes.size());
  std::vector<std::vector<std::uint32_t>> segments(classes.size());
  for (std::uint32_t segment = 0; segment < problem.scenario().segments; ++segment)
    segments[classes.at(layer_sizes(problem.scenario(), segment))].push_back(segment);
  return segments;
}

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

double prove_run(const PlannedRun& run, const Promise& promise, const PhoneModel& phone,
                 const TraceLoop& loop, Offsets offsets, double limit) {
  const UsedSlots& slots = run.block().slots;
  const LoopCells cells(loop, slots.frame_ms);
  const auto segments = offsets == Offsets::kWorst ? segments_by_class(run)
                                                   : std::vector<std::vector<std::uint32_t>>();
  std::vector<double> mean(cells.size());
  std::vector<double> by_start(segments.empty() ? 0 : cells.size());
  double neglected = 0;
  for (std::size_t index = 0; index < run.classes().size(); ++index) {
    if (run.split(index).top < promise.end) continue;
    const double share = run.classes()[index].share;
    const PlacedSegment segment(run.allocation(index));
    const TraceSweep sweep(slots, phone, needed_by(promise, segment), loop, limit);
    neglected += share * sweep.neglected();
    const LoopCells::Failures failures =
        cells.of(sweep.failing(std::max(kRunWork / run.classes().size(), kLeastWork)));
    for (const auto& [cell, failure] : failures) mean[cell] += share * failure;
    if (segments.empty()) continue;
    for (const std::uint32_t number : segments[index]) cells.walk(failures, number, by_start);
  }
  const std::uint32_t length = run.policy().problem().scenario().segments;
  const double kept = over(offsets, loop, slots.frame_ms, length, cells.offsets_of(mean), limit);
  if (segments.empty()) return neglected + kept;
  const bool goes_through = length * slots.frame_ms >= loop.period * loop.interval_ms;
  return neglected +
         std::max(kept, worst_start(cells, by_start, mean, length, goes_through, limit) / length);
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

double prove_on_traces(const UsedSlots& slots, const PhoneModel& phone,
                       std::span<const PlacedLayer> layers, Offsets offsets, double limit,
                       bool tight) {
  const std::vector<TraceLoop> loops = loops_of(phone);
  double bound = 0;
  for (const TraceLoop& loop : loops) {
    const TraceSweep sweep(slots, phone, layers, loop, limit);
    bound += !tight && sweep.most() <= limit / loops.size()
                 ? sweep.most()
                 : sweep.neglected() + over(offsets, loop, slots.frame_ms, phone.segments,
                                            sweep.failing(kWork), limit);
  }
  return std::min(bound, 1.0);
}

double prove_on_traces(const PlannedRun& run, const Promise& promise, const PhoneModel& phone,
                       Offsets offsets, double limit) {
  if (run.is_steady()) {
    if (run.split(0).top < promise.end) return 0;
    const PlacedSegment segment(run.allocation(0));
    return prove_on_traces(run.block().slots, phone, needed_by(promise, segment), offsets, limit,
                           true);
  }
  double bound = 0;
  for (const TraceLoop& loop : loops_of(phone))
    bound += prove_run(run, promise, phone, loop, offsets, limit);
  return std::min(bound, 1.0);
}

}  // namespace layercast::inline planner
