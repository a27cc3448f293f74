#include "core/planner/evaluation/trace_cover.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <numeric>
#include <utility>

#include "core/planner/probability/chance.h"
#include "core/planner/probability/counted_odds.h"
#include "core/planner/probability/recursion.h"
#include "core/planner/sampling/wide.h"

namespace layercast::inline planner {
namespace {

// In a trace's packets, as a fixed-point number.
using Place = std::uint64_t;
constexpr Place kOnePacket = Place{1} << 32;
// Places nearer than this differ only by rounding.
constexpr Place kRounding = 8;

// The least shift that leaves the trace as it is, if it fits twice, and else the trace's length.
// Its first half then comes again, first at that shift (Fine and Wilf).
std::size_t period_of(std::span<const std::uint8_t> lost) {
  const auto* again = static_cast<const std::uint8_t*>(
      memmem(lost.data() + 1, lost.size() - 1, lost.data(), lost.size() - lost.size() / 2));
  const std::size_t shift = again != nullptr ? again - lost.data() : lost.size();
  return std::equal(lost.begin() + shift, lost.end(), lost.begin()) ? shift : lost.size();
}

bool has_other_losses(const PhoneChannel& channel) {
  return channel.independent_loss > 0 ||
         std::ranges::any_of(channel.chains, &std::optional<TwoStateChain>::has_value);
}

// A layer's failure, by the packets that the trace leaves it.
class LayerOdds {
 public:
  LayerOdds(const UsedSlots& slots, PhoneChannel channel, const PlacedLayer& layer)
      : slots_(&slots),
        channel_(std::move(channel)),
        layer_(&layer),
        odds_(layer),
        by_spare_(has_other_losses(channel_) ? layer.slots.size() + 1 : 0, -1) {
    channel_.trace = nullptr;
  }

  const CountedOdds& odds() const { return odds_; }

  double failure(const CountedOdds::Heard& heard) {
    const double alone = odds_.failure(heard);
    const std::int32_t spare = odds_.spare(heard);
    return spare < 0 || by_spare_.empty() ? alone : std::max(alone, under_other_losses(spare));
  }

 private:
  // It only ranks offsets, so the packets that are left are taken to lie evenly.
  double under_other_losses(std::uint32_t spare) {
    double& known = by_spare_[spare];
    if (known >= 0) return known;
    const std::uint32_t sources = layer_->allocation.source_packets;
    std::vector<std::uint32_t> left(sources + spare);
    for (std::size_t packet = 0; packet < left.size(); ++packet)
      left[packet] = layer_->slots[packet * layer_->slots.size() / left.size()];
    const PlacedLayer thinned({.source_packets = sources, .packets = sources + spare}, left);
    return known = exact_failure(channel_, *slots_, thinned).value_or(1 / (2.0 + spare));
  }

  const UsedSlots* slots_;
  PhoneChannel channel_;
  const PlacedLayer* layer_;
  CountedOdds odds_;
  std::vector<double> by_spare_;  // Negative until known.
};

// The failure at each offset of one trace, of the layers that meet it.
class Offsets {
 public:
  // Failures far below `limit` are only bounded.
  Offsets(const UsedSlots& slots, const PhoneModel& phone, std::span<const PlacedLayer> layers,
          const PhoneChannel& channel, double limit)
      : period_(period_of(channel.trace->lost())),
        lost_(channel.trace->lost().first(
            channel.trace->packets() % period_ == 0 ? period_ : channel.trace->packets())) {
    for (const PlacedLayer& layer : layers) {
      const PhoneChannel its(phone, layer.allocation.mode);
      if (its.trace == channel.trace) layers_.emplace_back(slots, its, layer);
    }
    kinds_.resize(kKinds * layers_.size());
    for (std::uint32_t kind = 0; kind < kinds_.size(); ++kind) {
      for (const std::uint32_t slot : layers_[kind / kKinds].odds().slots(kind % kKinds)) {
        const double ahead = slots.ms[slot] / channel.trace_interval_ms;
        const Place place = static_cast<Place>(ahead * kOnePacket) % (packets() * kOnePacket);
        slots_.push_back({kOnePacket - place % kOnePacket,
                          static_cast<std::uint32_t>(place / kOnePacket), kind});
      }
    }
    std::ranges::sort(slots_, {}, &Slot::moves_at);
    for (const Slot& slot : slots_) kinds_[slot.kind].push_back(slot.ahead);
    gains_.resize(2 * packets() + kAtOnce);
    std::transform(lost_.begin(), lost_.end() - 1, lost_.begin() + 1, gains_.begin(), std::minus());
    gains_[packets() - 1] = static_cast<std::int8_t>(lost_.back() - lost_.front());
    std::copy_n(gains_.begin(), packets(), gains_.begin() + packets());
    constexpr double kNegligibleShare = 1e-3;
    find_doubts(kNegligibleShare * limit);
  }

  std::size_t period() const { return period_; }
  // Of one period if the trace loops without a seam, and else of all of it.
  std::size_t packets() const { return lost_.size(); }
  // Bounds on the failure at any offset, and at those that visit() leaves out.
  double most() const { return most_; }
  double neglected() const { return neglected_; }

  // Calls note(begin, end, failure) for rising places. It follows the most doubtful packets, for
  // about `work` slots in all. Returns false if it judged others by their first fraction alone.
  bool visit(std::size_t work, const auto& note) {
    const std::size_t affordable = work / std::max<std::size_t>(slots_.size(), 1);
    std::vector<double> bounds{0};
    for (const Doubt& doubt : doubts_) bounds.push_back(doubt.bound);
    const auto least = bounds.begin() + std::min(affordable, doubts_.size());
    std::ranges::nth_element(bounds, least, std::greater());
    std::size_t ties = 0;
    for (const auto& [bound, first, packet] : doubts_) {
      if (bound > *least || (bound == *least && ties++ < affordable)) {
        follow(packet, note);
      } else {
        note(packet * kOnePacket, (packet + 1) * kOnePacket, first);
      }
    }
    return doubts_.size() <= affordable;
  }

 private:
  static constexpr std::size_t kKinds = CountedOdds::kKinds;
  static constexpr std::size_t kAtOnce = 64;
  using Counts = std::array<std::int32_t, kAtOnce>;

  struct Slot {
    Place moves_at = 0;       // The fraction from which it meets the next packet.
    std::uint32_t ahead = 0;  // Whole packets, from the start of the frame.
    std::uint32_t kind = 0;
  };

  // A whole packet, with a bound on its failure at any fraction, and that at the first.
  struct Doubt {
    double bound = 0;
    double first = 0;
    std::size_t packet = 0;
  };

  // Of each kind, at the packet's first fraction.
  std::vector<std::int32_t> heard_at(std::size_t packet) const {
    std::vector<std::int32_t> heard;
    for (const std::vector<std::uint32_t>& aheads : kinds_) {
      heard.push_back(std::ranges::count(aheads, 0, [&](std::size_t ahead) {
        return lost_[packet + ahead - (packet + ahead < packets() ? 0 : packets())];
      }));
    }
    return heard;
  }

  double failure(std::span<const std::int32_t> heard) {
    double any = 0;
    for (LayerOdds& layer : layers_) {
      any = either(any, layer.failure({heard[0], heard[1], heard[2]}));
      heard = heard.subspan(kKinds);
    }
    return any;
  }

  void find_doubts(double negligible) {
    std::vector<std::int32_t> heard = heard_at(0);
    std::vector<Counts> first(kinds_.size());
    std::vector<Counts> fewest(kinds_.size());
    std::vector<std::int32_t> picked(kinds_.size());
    const auto failure_in = [&](const std::vector<Counts>& counts, std::size_t at) {
      std::ranges::transform(counts, picked.begin(), [&](const Counts& its) { return its[at]; });
      return failure(picked);
    };
    const auto matters = [&](double bound) {
      if (bound <= negligible) neglected_ = std::max(neglected_, bound);
      return bound > negligible;
    };
    for (std::size_t begin = 0; begin < packets(); begin += kAtOnce) {
      for (std::size_t kind = 0; kind < kinds_.size(); ++kind)
        picked[kind] = add_up(kinds_[kind], begin, heard[kind], first[kind], fewest[kind]);
      if (!matters(failure(picked))) continue;
      for (std::size_t at = 0; at < std::min(kAtOnce, packets() - begin); ++at) {
        if (const double bound = failure_in(fewest, at); matters(bound)) {
          doubts_.push_back({bound, failure_in(first, at), begin + at});
          most_ = std::max(most_, bound);
        }
      }
    }
    most_ = std::max(most_, neglected_);
  }

  // For the packets from `begin` on, how many of some slots are heard at the first fraction, and
  // the fewest at any. It moves `heard` past them, and returns the fewest of all.
  std::int32_t add_up(std::span<const std::uint32_t> aheads, std::size_t begin, std::int32_t& heard,
                      Counts& first, Counts& fewest) const {
    // So many slots are added up in bytes.
    constexpr std::size_t kLongestRun = 127;
    using Bytes [[gnu::vector_size(32), gnu::aligned(1), gnu::may_alias]] = std::int8_t;
    if (aheads.empty()) return 0;
    std::int32_t fewest_of_all = heard;
    in_widest_vectors([&](auto /*width*/) {
      Counts gained{};
      Counts least{};
      for (std::size_t run = 0; run < aheads.size(); run += kLongestRun) {
        for (std::size_t part = 0; part < kAtOnce; part += sizeof(Bytes)) {
          const std::int8_t* const gains = &gains_[begin + part];
          Bytes sum{};
          Bytes lowest{};
#pragma GCC unroll 4
          for (const auto ahead : aheads.subspan(run, std::min(kLongestRun, aheads.size() - run))) {
            sum += *reinterpret_cast<const Bytes*>(gains + ahead);
            lowest = sum < lowest ? sum : lowest;
          }
          const auto sums = std::bit_cast<std::array<std::int8_t, sizeof(Bytes)>>(sum);
          const auto lows = std::bit_cast<std::array<std::int8_t, sizeof(Bytes)>>(lowest);
          for (std::size_t at = 0; at < sizeof(Bytes); ++at) {
            least[part + at] = std::min(least[part + at], gained[part + at] + lows[at]);
            gained[part + at] += sums[at];
          }
        }
      }
      std::exclusive_scan(gained.begin(), gained.end(), first.begin(), heard);
      heard = first.back() + gained.back();
      std::ranges::transform(first, least, fewest.begin(), std::plus());
      for (const std::int32_t count : fewest) fewest_of_all = std::min(fewest_of_all, count);
    });
    return fewest_of_all;
  }

  void follow(std::size_t packet, const auto& note) {
    std::vector<std::int32_t> heard = heard_at(packet);
    const Place start = packet * kOnePacket;
    Place begin = 0;
    const auto note_up_to = [&](Place end) {
      if (end - begin > kRounding) note(start + begin, start + end, failure(heard));
      begin = end;
    };
    for (const Slot& slot : slots_) {
      if (gains_[packet + slot.ahead] == 0) continue;
      note_up_to(slot.moves_at);
      heard[slot.kind] += gains_[packet + slot.ahead];
    }
    note_up_to(kOnePacket);
  }

  std::size_t period_;
  std::span<const std::uint8_t> lost_;
  // What a slot gains by moving from each packet to the next, twice round the loop.
  std::vector<std::int8_t> gains_;
  std::vector<LayerOdds> layers_;
  std::vector<Slot> slots_;                        // By rising `moves_at`.
  std::vector<std::vector<std::uint32_t>> kinds_;  // Their `ahead`, in that order.
  std::vector<Doubt> doubts_;
  double most_ = 0;
  double neglected_ = 0;
};

// Whether an offset counts by itself if so many frames of a pass fail. By Chernoff's bound, frames
// that fail at random at the limit do as badly at one of a hundred offsets once in a hundred times.
bool is_beyond_chance(double failures, double limit, double frames) {
  constexpr double kLogOdds = 9.2;
  const double expected = std::max(limit, kLeastChance) * frames;
  return failures > expected &&
         failures * portable_log(failures / expected) - failures + expected > kLogOdds;
}

struct Cover {
  // The failure that counts: that of the worst offset if there is one, and else the mean.
  double failure = 0;
  std::optional<KeptOffset> worst;
  bool is_bound = true;
};

// Lays the frames of each pass over each other, in cells. Each adds its highest failure in a cell.
Cover cover(Offsets& offsets, const PhoneModel& phone, const LossTrace& trace, double frame_packets,
            double limit, std::size_t work) {
  constexpr std::size_t kCellsInAll = 1 << 20;
  constexpr std::size_t kMostCells = 32;
  const Place pass = offsets.period() * kOnePacket;
  const Place frame = std::llround(std::min<double>(frame_packets, offsets.period()) * kOnePacket);
  const Place width =
      kOnePacket / std::clamp<std::size_t>(kCellsInAll / offsets.packets(), 1, kMostCells);
  struct Cell {
    Place frame = 0;  // Where the latest began.
    double in_frame = 0;
    double sum = 0;
  };
  std::vector<Cell> cells(frame / width + 1);
  double mean = offsets.neglected();
  double highest = 0;
  Place worst = 0;
  const bool is_bound = offsets.visit(work, [&](Place begin, Place end, double failure) {
    mean += failure * static_cast<double>(end - begin) / static_cast<double>(pass);
    while (begin < end) {
      const Place along = begin % pass % frame;
      const Place length = std::min({end - begin, width - along % width, frame - along});
      Cell& cell = cells[along / width];
      if (cell.frame / pass != begin / pass) cell.sum = 0;
      if (std::exchange(cell.frame, begin - along) != begin - along) cell.in_frame = 0;
      if (length > kRounding && failure > cell.in_frame) {
        cell.sum += failure - std::exchange(cell.in_frame, failure);
        if (cell.sum > highest) worst = begin / pass * pass + along + length / 2;
        highest = std::max(highest, cell.sum);
      }
      begin += length;
    }
  });

  const Place frames = pass / frame;
  const bool repeats = offsets.period() < trace.packets() || phone.segments >= frames;
  if (!repeats && !is_beyond_chance(highest, limit, frames))
    return {std::min(mean, 1.0), std::nullopt, is_bound};
  const KeptOffset kept{&trace, static_cast<double>(worst) / kOnePacket,
                        static_cast<double>(frame) / kOnePacket,
                        divide_up(pass - worst % pass, frame)};
  return {std::min(highest / frames + offsets.neglected(), 1.0), kept, is_bound};
}

bool has_only_one_trace(const PhoneModel& phone, std::span<const PlacedLayer> layers) {
  const PhoneChannel first(phone, layers.front().allocation.mode);
  return std::ranges::all_of(layers, [&](const PlacedLayer& layer) {
    const PhoneChannel channel(phone, layer.allocation.mode);
    return channel.trace && channel.trace == first.trace && !has_other_losses(channel);
  });
}

// In slots that are followed: for a bound, and where offsets are only ranked.
constexpr std::size_t kWorkToBound = 1 << 24;
constexpr std::size_t kWorkToRank = 1 << 16;

}  // namespace

std::optional<Finding> prove_on_trace(const UsedSlots& slots, const PhoneModel& phone,
                                      std::span<const PlacedLayer> layers, double limit,
                                      bool tight) {
  if (slots.size() == 0 || !has_only_one_trace(phone, layers)) return std::nullopt;
  const PhoneChannel channel(phone, layers.front().allocation.mode);
  Offsets offsets(slots, phone, layers, channel, limit);
  const Cover found = offsets.most() <= (tight ? offsets.neglected() : limit)
                          ? Cover{offsets.most()}
                          : cover(offsets, phone, *channel.trace,
                                  slots.frame_ms / channel.trace_interval_ms, limit, kWorkToBound);
  // Where the mean counts, a sample judges XOR rows more closely.
  if (!found.is_bound || (has_xor_rows(layers) && !found.worst && found.failure > limit))
    return std::nullopt;
  return Finding{found.failure, found.failure,
                 found.failure > kSmallChance ? Certainty::kBound : Certainty::kExact};
}

std::optional<double> mean_on_trace(const UsedSlots& slots, const PhoneModel& phone,
                                    std::span<const PlacedLayer> layers, double limit) {
  if (slots.size() == 0 || !has_only_one_trace(phone, layers)) return std::nullopt;
  Offsets offsets(slots, phone, layers, {phone, layers.front().allocation.mode}, limit);
  double sum = 0;
  const auto add = [&](Place begin, Place end, double failure) { sum += failure * (end - begin); };
  if (!offsets.visit(kWorkToBound, add)) return std::nullopt;
  return std::min(sum / (offsets.packets() * kOnePacket) + offsets.neglected(), 1.0);
}

std::vector<KeptOffset> worst_offsets(const UsedSlots& slots, const PhoneModel& phone,
                                      std::span<const PlacedLayer> layers, double limit,
                                      bool sizes_vary) {
  std::vector<KeptOffset> worst;
  std::vector<const LossTrace*> done{nullptr};
  for (const PlacedLayer& layer : layers) {
    const PhoneChannel channel(phone, layer.allocation.mode);
    if (slots.size() == 0 || std::ranges::count(done, channel.trace.get()) > 0) continue;
    done.push_back(channel.trace.get());
    Offsets offsets(slots, phone, layers, channel, limit);
    if (offsets.most() == offsets.neglected()) continue;
    const bool keeps_step = sizes_vary && offsets.period() < channel.trace->packets();
    const double frame = keeps_step ? offsets.period() : slots.frame_ms / channel.trace_interval_ms;
    if (const auto kept = cover(offsets, phone, *channel.trace, frame, limit, kWorkToRank).worst)
      worst.push_back(*kept);
  }
  return worst;
}

}  // namespace layercast::inline planner
