#include "cluster/control/sizing/dearest_segments.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <numeric>
#include <set>

#include "core/coding/encoder.h"
#include "core/scenario/source.h"
#include "os/clock.h"

namespace layercast::inline control {
namespace {

constexpr std::uint64_t kSampledPhones = 64;
// In a crowd up to this size, chance does not even out: one segment may cost a third more than its
// like. So all its phones are played, and in like segments too.
constexpr std::uint64_t kSmallCrowd = 256;
constexpr std::size_t kFinalists = 3;
// Beside the first segment of each situation.
constexpr std::size_t kFewestTrials = 8;
constexpr std::size_t kMostTrials = 96;
// Segments this near each other differ by less than two timings of one.
constexpr double kAlike = 0.01;
constexpr int kPartForLikeSegments = 10;  // Of the patience.

// All that sets a segment apart before it is played.
struct Traits {
  std::uint32_t segment = 0;
  std::size_t situation = 0;  // Equal for those under the same moves and events.
  // Each layer's size against its largest, and the slots that each event and all fades take.
  std::vector<double> shares;
};

double distance(const Traits& one, const Traits& other) {
  if (one.situation != other.situation) return HUGE_VAL;
  return std::transform_reduce(one.shares.begin(), one.shares.end(), other.shares.begin(), 0.0,
                               std::plus(), [](double a, double b) { return std::abs(a - b); });
}

// For each layer, its most bytes and the first segment that has them.
using Peaks = std::vector<std::pair<std::uint32_t, std::uint32_t>>;

Peaks peaks_of(const Scenario& scenario) {
  Peaks peaks(scenario.video.layers(), {1, 0});
  for (std::uint32_t segment = 0; segment < scenario.segments; ++segment) {
    const LayerSizes sizes = layer_sizes(scenario, segment);
    for (std::size_t layer = 0; layer < sizes.size(); ++layer) {
      if (sizes[layer] > peaks[layer].first) peaks[layer] = {sizes[layer], segment};
    }
  }
  return peaks;
}

// A very long run is thinned, but keeps its peaks, and both sides of every change.
std::set<std::uint32_t> segments_to_look_at(const Scenario& scenario, const Peaks& peaks) {
  constexpr std::uint64_t kMostGroupBlocks = 20'000;
  std::uint64_t step = divide_up(scenario.segments * scenario.groups.size(), kMostGroupBlocks);
  while (std::gcd(step, scenario.video.sizes.size()) > 1) ++step;  // Or it would skip whole rows.
  std::set<std::uint32_t> segments;
  for (std::uint64_t segment = 0; segment < scenario.segments; segment += step)
    segments.insert(segment);
  for (const auto& [bytes, segment] : peaks) segments.insert(segment);
  const double frame_s = to_seconds(scenario.times().frame_length());
  const auto add = [&](const auto& change) {
    for (const double part : {0.0, 0.5, 1.0}) {
      const double segment = (change.at_s + part * change.for_s) / frame_s;
      for (const double side : {-1, 0, 1})
        segments.insert(std::clamp(segment + side, 0.0, scenario.segments - 1.0));
    }
  };
  std::ranges::for_each(scenario.events, add);
  std::ranges::for_each(scenario.moves, add);
  return segments;
}

// Of the slots from this one to the block's end, for the mean phone.
double share_faded(const Scenario& scenario, CrowdChannel& channel, std::uint32_t segment,
                   std::uint32_t first) {
  double lost = 0;
  for (std::size_t group = 0; group < scenario.groups.size(); ++group) {
    const double phones = phone_segments(scenario, scenario.groups[group], {segment, segment + 1});
    const CrowdChannel::Slots& faded = channel.shared_fades(group);
    for_each_word(first, scenario.budget, [&](std::size_t word, std::uint64_t mask) {
      lost += phones * std::popcount(faded[word] & mask);
    });
  }
  return lost / scenario.phones() / (scenario.budget - first);
}

std::vector<Traits> traits_of_segments(const Scenario& scenario) {
  const Peaks peaks = peaks_of(scenario);
  CrowdChannel channel(scenario);
  std::map<std::vector<bool>, std::size_t> situations;
  std::vector<Traits> all;
  for (const std::uint32_t segment : segments_to_look_at(scenario, peaks)) {
    channel.tune(segment);
    // Losses near the block's end keep phones waiting for its last slots.
    std::vector shares{share_faded(scenario, channel, segment, 0),
                       share_faded(scenario, channel, segment, scenario.budget / 5 * 4) / 5};
    const LayerSizes sizes = layer_sizes(scenario, segment);
    for (std::size_t layer = 0; layer < sizes.size(); ++layer)
      shares.push_back(1.0 * sizes[layer] / peaks[layer].first);
    std::vector<bool> in_force;
    for (const ChannelEvent& event : scenario.events) {
      const Range struck = channel.slots_struck(event, event.groups.front());
      in_force.push_back(!struck.empty());
      if (!struck.empty()) shares.push_back(1.0 * struck.size() / scenario.budget);
    }
    for (const CrowdMove& move : scenario.moves) {
      const Range during = segments_during(scenario, move);
      in_force.push_back(during.begin <= segment && segment < during.end);
    }
    const std::size_t situation = situations.try_emplace(in_force, situations.size()).first->second;
    all.push_back({segment, situation, std::move(shares)});
  }
  return all;
}

struct Played {
  std::uint32_t segment = 0;
  double mean_phone = 0;
  double of_dearest_group = 0;  // Its mean phone.
};

// A move takes neighbours by number, so even steps through a group meet its share of them.
Played play_sample(const Planner& planner, std::uint32_t segment, const Meter& meter,
                   std::uint64_t sampled) {
  const Scenario& scenario = planner.scenario();
  const std::vector<Bytes> layers = read_layers(scenario, segment);
  const EncodedSegment encoded(planner.plan(1, segment, layers), layers);
  Phones phones(scenario);
  phones.tune(encoded.air());
  Played played{segment};
  for (const Group& group : scenario.groups) {
    std::vector<std::uint32_t> sample(std::min<std::uint64_t>(
        group.phones, divide_up(sampled * group.phones, scenario.phones())));
    if (sample.empty()) continue;
    for (std::size_t i = 0; i < sample.size(); ++i)
      sample[i] = group.first_phone + (2 * i + 1) * group.phones / (2 * sample.size());
    const double each = meter(phones, sample) / sample.size();
    played.mean_phone += each * group.phones / scenario.phones();
    played.of_dearest_group = std::max(played.of_dearest_group, each);
  }
  return played;
}

struct Candidate : Traits {
  double gap = HUGE_VAL;  // To the nearest segment that was played.
  double nearest_cost = 0;

  void note(const Traits& played, double cost) {
    if (const double apart = distance(played, *this); apart < gap) {
      gap = apart;
      nearest_cost = cost;
    }
  }
};

}  // namespace

// The first turn warms the caches, and either may have been disturbed.
double cpu_seconds_to_play(Phones& tuned, std::span<const std::uint32_t> phones) {
  const auto once = [&] {
    const Duration before = process_cpu_time();
    tuned.play(phones);
    return to_seconds(process_cpu_time() - before);
  };
  return std::min(once(), once());
}

double cost_of_a_phone(const Planner& planner, std::uint32_t segment, const Meter& meter) {
  return play_sample(planner, segment, meter, kSmallCrowd).mean_phone;
}

DearestSegments find_dearest_segments(const Planner& planner, const Meter& meter,
                                      Duration patience) {
  std::vector<Candidate> open;
  for (Traits& traits : traits_of_segments(planner.scenario())) open.push_back({std::move(traits)});
  // Each situation begins with its largest segment, and goes on to the one least like it.
  std::ranges::stable_sort(open, std::greater(), [](const Traits& one) {
    return std::reduce(one.shares.begin(), one.shares.end());
  });

  std::vector<Candidate> all = open;

  const std::uint64_t sampled =
      planner.scenario().phones() <= kSmallCrowd ? kSmallCrowd : kSampledPhones;
  const Duration start = process_cpu_time();
  std::vector<Played> played;
  double dearest = 0;
  // The dearest may lie just short of where phones give up, so cheap ground is not left bare.
  const auto promise = [&](const Candidate& one) {
    constexpr double kOfCheapGround = 0.1;
    const double share = dearest > 0 ? one.nearest_cost / dearest : 0;
    return std::max(one.gap, kAlike / 100) * (kOfCheapGround + share * share * share * share);
  };
  for (std::size_t trials = 0; !open.empty();) {
    const Candidate next = *std::ranges::max_element(open, {}, promise);
    const Duration spent = process_cpu_time() - start;
    if (next.gap < HUGE_VAL && ++trials > (spent < patience ? kMostTrials : kFewestTrials)) break;
    const double cost =
        played.emplace_back(play_sample(planner, next.segment, meter, sampled)).mean_phone;
    dearest = std::max(dearest, cost);
    for (Candidate& other : open) other.note(next, cost);
    for (Candidate& other : all) other.note(next, cost);
    const bool plays_like_ones =
        planner.scenario().phones() <= kSmallCrowd && spent < patience / kPartForLikeSegments;
    std::erase_if(open, [&](const Candidate& other) {
      return other.segment == next.segment || (other.gap <= kAlike && !plays_like_ones);
    });
  }

  DearestSegments found{.for_a_phone =
                            std::ranges::max(played, {}, &Played::of_dearest_group).segment};
  std::ranges::sort(all, {}, &Candidate::segment);
  for (const Candidate& one : all) {
    found.costs.resize(one.segment + 1, one.nearest_cost);
  }
  found.costs.resize(planner.scenario().segments, all.back().nearest_cost);
  std::ranges::sort(played, std::greater(), &Played::mean_phone);
  played.resize(std::min(played.size(), kFinalists));
  for (const Played& one : played) found.for_the_crowd.push_back(one.segment);
  return found;
}

}  // namespace layercast::inline control
