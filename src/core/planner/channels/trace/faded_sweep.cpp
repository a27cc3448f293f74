#include "core/planner/channels/trace/faded_sweep.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numeric>
#include <utility>

#include "core/base/random.h"
#include "core/planner/probability/chance.h"
#include "core/planner/probability/estimate.h"

namespace layercast::inline planner {
namespace {

// A cell lengthens each loss by its width, which may take about one slot in 200.
std::size_t cells_in_packet(const TraceLoop& loop) {
  const auto losses = std::count(loop.gains.begin(), loop.gains.begin() + loop.lost.size(), 1);
  return std::bit_ceil(std::clamp<std::size_t>(200 * losses / loop.lost.size(), 1, 32));
}

double bound_of(double failure, double one_failure) {
  return Estimate{failure, failure * one_failure, one_failure}.bound();
}

void add_counts(std::span<const Lanes> paths, std::span<std::uint32_t> counts) {
  in_widest_vectors([&](auto /*width*/) {
    for (std::size_t at = 0; at < paths.size(); ++at) {
      for (const std::uint64_t word : paths[at].words) counts[at] += std::popcount(word);
    }
  });
}

// A signed number for each path of a part: plane i holds bit i of them all. The depth is a constant
// so that the planes stay in registers.
template <typename Vector, std::size_t Depth>
struct Counters {
  // Adds one for the paths in `carry`, or with all bits of `borrows` takes one away.
  void count(const Vector& paths, std::uint64_t borrows) {
    Vector carry = paths;
#pragma GCC unroll 32
    for (Vector& plane : planes) {
      const Vector next = (plane ^ borrows) & carry;
      plane ^= carry;
      carry = next;
    }
  }

  Vector planes[Depth];
};

}  // namespace

// The slots of one layer, as they move along the trace.
class FadedSweep::Slide {
 public:
  Slide(const FadedSweep& sweep, const PlacedLayer& layer, double independent_loss)
      : sweep_(&sweep),
        slots_(layer.slots),
        by_packets_(failures_by_packets(layer, independent_loss)),
        needing_(by_packets_.size() + 1),
        first_from_(sweep.span_ + 1) {
    std::uint32_t packets = needed(1 - kLeastChance, 0);
    for (std::uint32_t step = kLuckSteps; step > 0; --step) {
      packets = needed(1.0 * step / kLuckSteps, packets);
      least_needed_[step - 1] = packets;
    }
    for (const std::uint32_t slot : slots_) {
      ahead_.push_back(static_cast<std::uint32_t>(sweep.cells_in(sweep.slots_->ms[slot])));
      ++first_from_[ahead_.back() + 1];
    }
    std::partial_sum(first_from_.begin(), first_from_.end(), first_from_.begin());
  }

  // For so many cells from `begin` on.
  void move_to(std::size_t begin, std::size_t cells) {
    const std::size_t span = sweep_->span_;
    const auto after = [&](std::size_t cell) {
      return std::ranges::upper_bound(sweep_->edges_, cell, {}, &Edge::cell);
    };
    // Of the slots that are at least so far ahead.
    const auto first = [&](std::size_t ahead) { return first_from_[std::min(ahead, span)]; };
    const std::span<const Edge> edges(after(begin), after(begin + cells + span));
    const auto for_each_move = [&](const auto& visit) {
      for (const Edge& edge : edges) {
        const std::size_t away = edge.cell - begin;
        const std::size_t end = first(away);
        for (std::size_t at = first(away + 1 - std::min(cells, away + 1)); at < end; ++at)
          visit(away - ahead_[at], Move{slots_[at], -std::int32_t{edge.is_loss}});
      }
    };

    moves_.clear();
    std::size_t from = 0;
    const auto hear_up_to = [&](std::size_t to) {
      for (; from < to; ++from) moves_.push_back({slots_[from], 0});
    };
    for (const Edge& edge : edges) {
      if (edge.is_loss) hear_up_to(first(edge.cell - begin));
      from = first(edge.cell - begin);
    }
    if (edges.empty() ? !sweep_->is_lost(begin) : !edges.back().is_loss) hear_up_to(slots_.size());

    // A counting sort by the cell.
    ends_.assign(cells + 1, 0);
    ends_[1] = moves_.size();
    for_each_move([&](std::size_t cell, Move /*move*/) { ++ends_[cell + 1]; });
    std::partial_sum(ends_.begin(), ends_.end(), ends_.begin());
    moves_.resize(ends_.back());
    ends_[0] = ends_[1];
    for_each_move([&](std::size_t cell, Move move) { moves_[ends_[cell]++] = move; });
  }

  // Marks the paths on which it fails, in each of those cells.
  void add_failures(const PathBatch& fades, Random& random, std::span<Lanes> failing) {
    constexpr std::size_t kUsualDepth = 11;
    constexpr std::size_t kMostDepth = 22;
    if (by_packets_.size() < 1 << (kUsualDepth - 1)) {
      count<kUsualDepth>(fades, random, failing);
    } else {
      count<kMostDepth>(fades, random, failing);
    }
  }

 private:
  // A slot leaves a loss of the trace, or enters one.
  struct Move {
    std::uint32_t slot = 0;
    std::int32_t borrows = 0;
  };

  // Luck is uniform below 1, and is looked up in so many equal steps.
  static constexpr std::uint32_t kLuckSteps = 1024;

  // The packets that so much luck needs, which are known to be at least `packets`.
  std::uint32_t needed(double luck, std::uint32_t packets) const {
    while (packets < by_packets_.size() && by_packets_[packets] > luck) ++packets;
    return packets;
  }

  // Minus the packets that each path needs. Those are drawn, for its rank and its other losses.
  void draw_lacks(Random& random, std::span<Lanes> planes) {
    std::uint32_t fewest = by_packets_.size();
    std::uint32_t most = 0;
    Random own = random;  // Stays in a register.
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      const double luck = own.uniform();
      const std::uint32_t packets =
          needed(luck, least_needed_[static_cast<std::uint32_t>(luck * kLuckSteps)]);
      needing_[packets].words[lane / kWordLanes] |= std::uint64_t{1} << lane % kWordLanes;
      fewest = std::min(fewest, packets);
      most = std::max(most, packets);
    }
    random = own;
    std::ranges::fill(planes, Lanes{});
    for (std::uint32_t packets = fewest; packets <= most; ++packets) {
      const Lanes paths = std::exchange(needing_[packets], {});
      for (std::size_t plane = 0; plane < planes.size(); ++plane) {
        if ((-packets >> plane & 1) == 0) continue;
        for (std::size_t word = 0; word < kLaneWords; ++word)
          planes[plane].words[word] |= paths.words[word];
      }
    }
  }

  template <std::size_t Depth>
  void count(const PathBatch& fades, Random& random, std::span<Lanes> failing) {
    std::array<Lanes, Depth> lacks;
    draw_lacks(random, lacks);
    signs_.resize(std::max(signs_.size(), moves_.size() + 1));
    for_each_lane_part([&]<typename Part>(Part part) {
      Counters<typename Part::Vector, Depth> spare;
#pragma GCC unroll 32
      for (std::size_t plane = 0; plane < Depth; ++plane)
        spare.planes[plane] = part.of(lacks[plane]);
      const Lanes* const heard = fades.heard.data();
      Lanes* sign = signs_.data();
      part.of(*sign) = spare.planes[Depth - 1];
      for (const auto [slot, borrows] : moves_) {
        spare.count(part.of(heard[slot]), std::int64_t{borrows});
        part.of(*++sign) = spare.planes[Depth - 1];
      }
      for (std::size_t cell = 0; cell < failing.size(); ++cell)
        part.of(failing[cell]) |= part.of(signs_[ends_[cell]]);
    });
  }

  const FadedSweep* sweep_;
  std::span<const std::uint32_t> slots_;
  std::vector<double> by_packets_;
  std::array<std::uint32_t, kLuckSteps> least_needed_{};
  // The paths that need each number of packets. Empty between draws.
  std::vector<Lanes> needing_;
  // For each slot, in cells. And for each number of cells, the first that is at least so far ahead.
  std::vector<std::uint32_t> ahead_;
  std::vector<std::uint32_t> first_from_;
  // By cell, with the slots that are heard in the first. And where each cell's end.
  std::vector<Move> moves_;
  std::vector<std::uint32_t> ends_;
  // The paths that lack packets, after each number of moves.
  std::vector<Lanes> signs_;
};

FadedSweep::FadedSweep(const UsedSlots& slots, const PhoneModel& phone, const TraceLoop& loop,
                       double limit, std::uint64_t key)
    : slots_(&slots), phone_(&phone), loop_(&loop), key_(key), in_packet_(cells_in_packet(loop)) {
  // The margin is then a fifth of the limit.
  constexpr double kFailuresWanted = 800;
  span_ = static_cast<std::size_t>(slots.size() > 0 ? cells_in(slots.ms.back()) : 0) + 1;
  const double frame = std::min<double>(cells_in(slots.frame_ms), pass());
  stretch_ = static_cast<std::size_t>(frame);
  frames_ = std::floor(pass() / frame);
  batches_ = std::ceil(kFailuresWanted / std::max(limit, kLeastChance) / kLanes / frames_);
  // An edge lies just at a packet's start, or one cell before it.
  for (std::size_t start = in_packet_; start <= cells() + span_ + in_packet_; start += in_packet_) {
    const std::int8_t gain = loop.gains[(start / in_packet_ - 1) % loop.lost.size()];
    const std::size_t cell = gain < 0 ? start - 1 : start;
    if (gain != 0 && cell > 0 && is_lost(cell) != is_lost(cell - 1))
      edges_.push_back({cell, gain < 0});
  }
}

bool FadedSweep::is_affordable() const {
  // In slots that are counted: about a second for one size, and a few for all of the run's.
  constexpr double kMostForOne = 1e8;
  constexpr double kMostForAll = 4e8;
  if (stretch_ == 0) return false;
  const double at_start = (4.0 * slots_->size() + kLanes) / stretch_;
  const double at_edges = 1.0 * edges_.size() / (cells() + span_) * (slots_->size() + span_);
  const double work = batches_ * (pass() + cells() - seam()) * (at_start + at_edges + 1);
  return work <= std::min(kMostForOne, kMostForAll / phone_->sizes);
}

std::vector<FailingOffsets> FadedSweep::failing(std::span<const PlacedLayer> layers) const {
  std::vector<Slide> slides;
  for (const PlacedLayer& layer : layers) {
    const PhoneChannel channel(*phone_, layer.allocation.mode);
    if (loop_->is_met_by(channel) && layer.allocation.source_packets > 0)
      slides.emplace_back(*this, layer, channel.independent_loss);
  }
  Random random(Stream::kPlanCertificate, {key_});
  const LossModel shared = shared_losses(*phone_->loss);
  PathSampler sampler(*slots_, PathMix::leaning({&shared}, 1), 0);
  PathBatch fades;
  std::vector<std::uint32_t> failures(cells());
  std::vector<Lanes> failing;
  const auto sample = [&](std::size_t begin, std::size_t end) {
    for (; begin < end; begin += stretch_) {
      const std::size_t length = std::min(stretch_, end - begin);
      for (Slide& slide : slides) slide.move_to(begin, length);
      for (std::size_t batch = 0; batch < static_cast<std::size_t>(batches_); ++batch) {
        sampler.draw(Random(Stream::kPlanCertificate, {key_, begin, batch}).next(), fades);
        failing.assign(length, {});
        for (Slide& slide : slides) slide.add_failures(fades, random, failing);
        add_counts(failing, std::span(failures).subspan(begin));
      }
    }
  };
  sample(0, pass());
  for (std::size_t cell = pass(); cell < seam(); ++cell) failures[cell] = failures[cell - pass()];
  sample(seam(), cells());

  const TracePlace width = kTracePacket / in_packet_;
  std::vector<FailingOffsets> found;
  for (std::size_t cell = 0; cell < failures.size(); ++cell) {
    if (failures[cell] == 0) continue;
    if (cell == 0 || failures[cell] != failures[cell - 1])
      found.push_back({cell * width, 0, failures[cell] / (batches_ * kLanes)});
    found.back().end = (cell + 1) * width;
  }
  return found;
}

double FadedSweep::bound_in_pass(double failure) const {
  return bound_of(failure, 1 / (frames_ * batches_ * kLanes));
}

// A phone meets the same paths again in each pass, and perhaps once more after a seam.
double FadedSweep::bound_in_run(double failure, std::uint32_t segments,
                                std::size_t stretches) const {
  const double passes = segments * slots_->frame_ms / (loop_->period * loop_->interval_ms);
  const double meetings =
      std::min<double>((std::ceil(passes) + stretches - 1) * (pass() < cells() ? 2 : 1), segments);
  return bound_of(failure, meetings / (segments * batches_ * kLanes));
}

// A slot whose place in a cell is unknown, at an offset whose place is too, may be in the next.
bool FadedSweep::is_lost(std::size_t cell) const {
  return loop_->lost[cell % cells() / in_packet_] != 0 ||
         loop_->lost[(cell + 1) % cells() / in_packet_] != 0;
}

std::size_t FadedSweep::seam() const {
  return std::max(cells() - std::min(span_ + 1, cells()), pass());
}

}  // namespace layercast::inline planner
