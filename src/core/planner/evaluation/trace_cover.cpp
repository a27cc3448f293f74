#include "core/planner/evaluation/trace_cover.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/planner/evaluation/path_outcomes.h"
#include "core/planner/probability/chance.h"
#include "core/planner/probability/recursion.h"
#include "core/planner/sampling/path_set.h"

namespace layercast::inline planner {
namespace {

using Place = TraceLanes::Place;
constexpr Place kOnePacket = TraceLanes::kOnePacket;
// Places nearer than this differ only by rounding.
constexpr Place kRounding = 4;

// The least shift that leaves the trace as it is, if it fits twice, and else the trace's length.
// That is its length less its longest border, as in Knuth, Morris and Pratt's search.
std::size_t period_of(std::span<const std::uint8_t> lost) {
  std::vector<std::uint32_t> border(lost.size());
  for (std::size_t end = 1; end < lost.size(); ++end) {
    std::uint32_t length = border[end - 1];
    while (length > 0 && lost[end] != lost[length]) length = border[length - 1];
    border[end] = length + (lost[end] == lost[length] ? 1 : 0);
  }
  const std::size_t period = lost.size() - border.back();
  return 2 * period <= lost.size() ? period : lost.size();
}

// One period of a trace that loops without a seam, and else all of it.
std::shared_ptr<const LossTrace> shortest_loop(const std::shared_ptr<const LossTrace>& trace,
                                               std::size_t period) {
  if (period == trace->packets() || trace->packets() % period != 0) return trace;
  return std::make_shared<const LossTrace>(
      std::vector(trace->lost().begin(), trace->lost().begin() + period));
}

bool has_other_losses(const PhoneChannel& channel) {
  return channel.independent_loss > 0 ||
         std::ranges::any_of(channel.chains, &std::optional<TwoStateChain>::has_value);
}

// The 64 offsets of one word of lanes, over the fractions from `begin` up to `end`.
struct Stretch {
  std::size_t packet = 0;
  std::size_t begin = 0;
  std::size_t end = 0;
};

// Each in at most so many parts.
std::vector<Stretch> split(std::span<const Stretch> stretches, std::size_t most_parts) {
  std::vector<Stretch> finer;
  for (const auto& [packet, begin, end] : stretches) {
    const std::size_t parts = std::min(most_parts, end - begin);
    for (std::size_t part = 0; part < parts; ++part) {
      finer.push_back({packet, begin + (end - begin) * part / parts,
                       begin + (end - begin) * (part + 1) / parts});
    }
  }
  return finer;
}

class TraceCover {
 public:
  // The failure that counts: that of the worst offset, or the mean.
  struct Worst {
    double failure = 0;
    // The stretches with a failure that counts, and the highest failure that was left out.
    std::vector<Stretch> failing;
    double neglected = 0;
  };

  TraceCover(const UsedSlots& slots, const PhoneChannel& channel,
             std::span<const PlacedLayer> layers, std::uint32_t segments, double limit,
             bool sizes_vary = false);

  std::vector<Stretch> all_offsets() const {
    std::vector<Stretch> stretches;
    for (std::size_t packet = 0; packet < lanes_.stride(); ++packet)
      stretches.push_back({packet, 0, fractions_.size() - 1});
    return stretches;
  }

  // Whether it is most likely the mean that counts, at a limit that a sample soon tells apart.
  bool is_better_sampled() const {
    return !repeats_ && limit_ * static_cast<double>(pass_) >= static_cast<double>(frame_);
  }

  // In both, `failures(batch)` gives each path's. With `share`, a stretch is judged by the one
  // fraction that lies so far through it, which proves nothing.
  Worst worst(std::span<const Stretch> stretches, std::optional<double> share,
              const auto& failures) const;
  std::optional<KeptOffset> likely_worst(double share, const auto& failures) const;

 private:
  // Calls note(stretch, packet, failure) for each whole packet of each stretch, by its index.
  void scan(std::span<const Stretch> stretches, std::optional<double> share, const auto& failures,
            const auto& note) const;

  Place fraction_in(const Stretch& stretch, double share) const {
    const auto along = static_cast<std::size_t>(share * (stretch.end - stretch.begin));
    return fractions_[stretch.begin + along] + kRounding;
  }
  // The same offset in the first frame of its pass.
  Place folded(Place place) const { return place - place % pass_ / frame_ * frame_; }

  // Whether an offset counts by itself if so many frames of a pass fail. By Chernoff's bound,
  // frames that fail at random at the limit do as badly at one of a hundred offsets once in a
  // hundred times.
  bool counts(double failures) const {
    constexpr double kLogOdds = 9.2;
    const std::uint64_t frames = pass_ / frame_;
    const double expected = std::max(limit_, kLeastChance) * static_cast<double>(frames);
    return repeats_ ||
           (failures > expected &&
            failures * portable_log(failures / expected) - failures + expected > kLogOdds);
  }

  double limit_;
  const LossTrace* trace_;
  Place pass_;
  Place frame_;
  TraceLanes lanes_;
  bool repeats_;
  std::vector<Place> fractions_{0, kOnePacket};  // Rising.
};

TraceCover::TraceCover(const UsedSlots& slots, const PhoneChannel& channel,
                       std::span<const PlacedLayer> layers, std::uint32_t segments, double limit,
                       bool sizes_vary)
    : limit_(limit),
      trace_(channel.trace.get()),
      pass_(period_of(trace_->lost()) * kOnePacket),
      frame_(std::llround(std::min(slots.frame_ms / channel.trace_interval_ms * kOnePacket,
                                   static_cast<double>(pass_)))),
      lanes_(shortest_loop(channel.trace, pass_ / kOnePacket), channel.trace_interval_ms, slots),
      repeats_(pass_ < trace_->packets() * kOnePacket || segments >= pass_ / frame_) {
  if (sizes_vary && pass_ < trace_->packets() * kOnePacket) frame_ = pass_;
  for (const PlacedLayer& layer : layers) {
    for (const std::uint32_t slot : layer.slots)
      fractions_.push_back(kOnePacket - lanes_.places()[slot] % kOnePacket);
  }
  std::ranges::sort(fractions_);
  fractions_.erase(std::unique(fractions_.begin(), fractions_.end(),
                               [](auto kept, auto next) { return next - kept <= 2 * kRounding; }),
                   fractions_.end());
}

void TraceCover::scan(std::span<const Stretch> stretches, std::optional<double> share,
                      const auto& failures, const auto& note) const {
  Lanes all;
  all.words.fill(~std::uint64_t{0});
  PathBatch batch;
  for (std::size_t first = 0; first < stretches.size(); first += kLaneWords) {
    const auto words = stretches.subspan(first, std::min(kLaneWords, stretches.size() - first));
    batch.heard.assign(lanes_.places().size(), all);
    for (std::size_t word = 0; word < words.size(); ++word) {
      const Stretch& stretch = words[word];
      const Place whole = stretch.packet * kOnePacket;
      lanes_.replay(whole + fraction_in(stretch, share.value_or(0)), batch.heard, word);
      if (!share && stretch.end - stretch.begin > 1)
        lanes_.replay(whole + fractions_[stretch.end - 1] + kRounding, batch.heard, word);
    }
    const PerLane<float> fails = failures(batch);
    for (std::size_t word = 0; word < words.size(); ++word) {
      // The last lanes have gone round the loop, to offsets that the first have had.
      std::size_t lane = word * kWordLanes;
      for (std::size_t packet = words[word].packet; packet < lanes_.packets();
           packet += lanes_.stride()) {
        note(first + word, packet, fails[lane++]);
      }
    }
  }
}

TraceCover::Worst TraceCover::worst(std::span<const Stretch> stretches, std::optional<double> share,
                                    const auto& failures) const {
  constexpr float kNegligible = 1e-6;
  Worst worst;
  std::vector<std::pair<Place, float>> steps;  // In the sum of a pass's failures, by offset.
  std::optional<std::size_t> last_failing;
  scan(stretches, share, failures, [&](std::size_t index, std::size_t packet, float failure) {
    if (failure <= kNegligible) {
      worst.neglected = std::max<double>(worst.neglected, failure);
      return;
    }
    if (std::exchange(last_failing, index) != index) worst.failing.push_back(stretches[index]);
    const Place end = packet * kOnePacket + fractions_[stretches[index].end];
    for (Place begin = packet * kOnePacket + fractions_[stretches[index].begin]; begin < end;) {
      const Place length = std::min(end - begin, frame_ - begin % pass_ % frame_);
      steps.insert(steps.end(), {{folded(begin), failure}, {folded(begin) + length, -failure}});
      begin += length;
    }
  });

  std::ranges::sort(steps);
  const Place frames = pass_ / frame_;
  double sum = 0;
  double highest = 0;
  double mean = 0;
  for (std::size_t index = 0; index + 1 < steps.size(); ++index) {
    sum += steps[index].second;
    const Place width = steps[index + 1].first - steps[index].first;
    if (width > 2 * kRounding) highest = std::max(highest, sum);
    mean += sum * static_cast<double>(width) / static_cast<double>(pass_);
  }
  worst.failure = std::min(counts(highest) ? highest / static_cast<double>(frames) : mean, 1.0);
  return worst;
}

// Where a frame is no whole number of packets, this takes no account of a fraction that moves.
std::optional<KeptOffset> TraceCover::likely_worst(double share, const auto& failures) const {
  constexpr std::size_t kStretches = 1024;
  const std::vector<Stretch> stretches =
      split(all_offsets(), divide_up(kStretches, lanes_.stride()));
  const std::size_t parts = stretches.size() / lanes_.stride();
  std::vector<float> sums(lanes_.packets() * parts);
  float highest = -1;
  Place worst = 0;
  scan(stretches, share, failures, [&](std::size_t index, std::size_t packet, float failure) {
    const Place place = folded(packet * kOnePacket + fraction_in(stretches[index], share));
    const float sum = sums[place / kOnePacket * parts + index % parts] += failure;
    if (sum <= highest) return;
    highest = sum;
    worst = place;
  });
  if (!counts(highest)) return std::nullopt;
  return KeptOffset{trace_, static_cast<double>(worst) / kOnePacket,
                    static_cast<double>(frame_) / kOnePacket,
                    divide_up(pass_ - worst % pass_, frame_)};
}

// A layer's failure under the other losses, by how many packets the trace leaves it to spare. It
// only ranks offsets, so those packets are taken to lie evenly.
class OtherLosses {
 public:
  OtherLosses(const UsedSlots& slots, PhoneChannel channel, const PlacedLayer& layer)
      : slots_(&slots),
        channel_(std::move(channel)),
        layer_(&layer),
        failures_(layer.slots.size() + 1, -1) {
    channel_.trace = nullptr;
  }

  void add_failures(const PathBatch& batch, PerLane<float>& fails) {
    const PathOutcomes outcomes({&batch, 1}, *layer_);
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      const float failure = std::max(outcomes.failure[lane], failure_with(outcomes.spare[lane]));
      fails[lane] += failure * (1 - fails[lane]);
    }
  }

 private:
  float failure_with(std::int32_t spare) {
    if (spare < 0 || !has_other_losses(channel_)) return 0;
    float& known = failures_[spare];
    if (known >= 0) return known;
    const std::uint32_t sources = layer_->allocation.source_packets;
    std::vector<std::uint32_t> left(sources + spare);
    for (std::size_t packet = 0; packet < left.size(); ++packet)
      left[packet] = layer_->slots[packet * layer_->slots.size() / left.size()];
    const PlacedLayer thinned({.source_packets = sources, .packets = sources + spare}, left);
    const std::optional<ExactOdds> odds = exact_odds(channel_, *slots_, thinned);
    return known = odds ? static_cast<float>(odds->failure) : 1 / (2.0F + spare);
  }

  const UsedSlots* slots_;
  PhoneChannel channel_;
  const PlacedLayer* layer_;
  std::vector<float> failures_;  // Negative until known.
};

}  // namespace

std::optional<Finding> prove_on_trace(const UsedSlots& slots, const PhoneModel& phone,
                                      std::span<const PlacedLayer> layers, double limit,
                                      bool tight) {
  constexpr std::size_t kParts = 4;
  constexpr double kNear = 1.02;
  const PhoneChannel first(phone, layers.front().allocation.mode);
  for (const PlacedLayer& layer : layers) {
    const PhoneChannel channel(phone, layer.allocation.mode);
    if (!channel.trace || channel.trace != first.trace || has_other_losses(channel))
      return std::nullopt;
  }
  if (slots.size() == 0) return std::nullopt;
  const TraceCover cover(slots, first, layers, phone.segments, limit);
  const std::size_t most_stretches = batches_for(slots, 4096, 64) * kLaneWords;
  std::vector<Stretch> stretches = cover.all_offsets();
  if (cover.is_better_sampled() || stretches.size() * kParts * kParts > most_stretches)
    return std::nullopt;

  const auto failures = [&](const PathBatch& batch) {
    PerLane<float> fails{};
    for (const PlacedLayer& layer : layers) add_failures(batch, layer, fails);
    return fails;
  };
  double neglected = 0;
  while (true) {
    const TraceCover::Worst scan = cover.worst(stretches, std::nullopt, failures);
    neglected = std::max(neglected, scan.neglected);
    const double bound = std::min(scan.failure + neglected, 1.0);
    stretches = split(scan.failing, kParts);
    if (stretches.empty()) return Finding{bound, bound, Certainty::kExact};
    if (stretches.size() == scan.failing.size() || (bound <= limit && !tight))
      return Finding{bound, bound, Certainty::kBound};
    const double estimate = cover.worst(scan.failing, 0.5, failures).failure;
    const bool is_decided = bound <= limit || estimate > limit;
    if ((is_decided && (!tight || bound <= kNear * estimate + neglected)) ||
        stretches.size() > most_stretches) {
      return Finding{estimate, bound, Certainty::kBound};
    }
  }
}

std::vector<KeptOffset> worst_offsets(const UsedSlots& slots, const PhoneModel& phone,
                                      std::span<const PlacedLayer> layers, double limit,
                                      double share, bool sizes_vary) {
  std::vector<KeptOffset> offsets;
  std::vector<const LossTrace*> done{nullptr};
  for (const PlacedLayer& first : layers) {
    const PhoneChannel channel(phone, first.allocation.mode);
    if (slots.size() == 0 || std::ranges::count(done, channel.trace.get()) > 0) continue;
    done.push_back(channel.trace.get());
    std::vector<OtherLosses> on_trace;
    for (const PlacedLayer& layer : layers) {
      const PhoneChannel its(phone, layer.allocation.mode);
      if (its.trace == channel.trace) on_trace.emplace_back(slots, its, layer);
    }
    const auto failures = [&](const PathBatch& batch) {
      PerLane<float> fails{};
      for (OtherLosses& layer : on_trace) layer.add_failures(batch, fails);
      return fails;
    };
    const TraceCover cover(slots, channel, layers, phone.segments, limit, sizes_vary);
    if (const std::optional<KeptOffset> worst = cover.likely_worst(share, failures))
      offsets.push_back(*worst);
  }
  return offsets;
}

}  // namespace layercast::inline planner
