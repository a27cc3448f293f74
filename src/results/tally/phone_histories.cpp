#include "results/tally/phone_histories.h"

#include <numeric>

#include "core/scenario/source.h"
#include "results/tally/playback.h"

namespace layercast::inline results {
namespace {

// Stands for the layer of a phone that was not present.
constexpr std::uint8_t kAway = UINT8_MAX;

}  // namespace

void Streaks::add(std::uint32_t segment) {
  ++segments_;
  length_ = end_ == segment ? length_ + 1 : 1;
  if (length_ == 1) ++count_;
  end_ = segment + 1;
  if (length_ > longest_length_) {
    longest_length_ = length_;
    longest_end_ = end_;
  }
}

PhoneHistories::PhoneHistories(const RunSettings& settings, const Bands& bands,
                               const std::set<std::uint32_t>& written_off)
    : scenario_(settings.scenario),
      bands_(bands),
      written_off_(written_off),
      unshown_bytes_(bands.all().size()) {
  const std::size_t layers = scenario_.player == VideoPlayer() ? 0 : scenario_.video.layers();
  for (std::uint32_t host = 0; host < settings.hosts; ++host) {
    const std::size_t seats = bands.of_host(host).size();
    hosts_.push_back({std::vector(seats, kAway), std::vector<std::uint32_t>(seats),
                      std::vector<Troubles>(seats), std::vector<std::uint32_t>(seats * layers)});
  }
}

void PhoneHistories::add(const SegmentOutcomes& outcomes, bool reports_may_come) {
  for (std::uint32_t host = 0; host < hosts_.size(); ++host) {
    if (hosts_[host].segments != outcomes.segment) continue;
    if (!outcomes.hosts[host].seats.empty()) {
      add(host, outcomes.hosts[host].seats);
    } else if (!reports_may_come) {
      const Outcome alike{.absent =
                              written_off_.contains(host) ? Absence::kPresent : Absence::kDown};
      add(host, std::vector(hosts_[host].troubles.size(), alike));
    }
  }
}

// show(seat, shown last, decoded) gives the layer shown. After an absence, kAway is above any
// layer, so the player starts with all that it has.
void PhoneHistories::add(std::uint32_t host, std::span<const Outcome> seats, const auto& show) {
  OfHost& phones = hosts_[host];
  const std::uint32_t segment = phones.segments++;
  // As spans, so that a write to one byte need not reload the others' addresses.
  const std::span last_layers(phones.last_layers);
  const std::span switches(phones.switches);
  const std::span troubles(phones.troubles);
  const std::span bands = bands_.all();
  const std::span numbers = bands_.of_host(host);
  for (std::size_t seat = 0; seat < seats.size(); ++seat) {
    const std::uint8_t layer = seats[seat].layer;
    if (seats[seat].absent != Absence::kPresent) {
      last_layers[seat] = kAway;
      ++troubles[seat].away;
      continue;
    }
    const std::uint8_t last = last_layers[seat];
    const std::uint8_t shown = show(seat, last, layer);
    // With no branch on the layers, which nothing could predict.
    switches[seat] += static_cast<int>(last != kAway) & static_cast<int>(last != shown);
    last_layers[seat] = shown;
    if (layer < bands[numbers[seat]].needs) troubles[seat].misses.add(segment);
    if (shown == 0) troubles[seat].stalls.add(segment);
  }
}

void PhoneHistories::add(std::uint32_t host, std::span<const Outcome> seats) {
  const std::span ready(hosts_[host].ready);
  if (ready.empty()) {
    return add(host, seats,
               [](std::size_t, std::uint8_t, std::uint8_t decoded) { return decoded; });
  }
  const Playback playback(scenario_, hosts_[host].segments);
  const LayerSizes sizes = layer_sizes(scenario_, hosts_[host].segments);
  std::array<std::uint64_t, kMaxLayers + 1> bytes_up_to{};
  std::inclusive_scan(sizes.begin(), sizes.end(), bytes_up_to.begin() + 1, std::plus{}, 0ULL);
  const std::span numbers = bands_.of_host(host);
  add(host, seats, [&](std::size_t seat, std::uint8_t last, std::uint8_t decoded) {
    const std::uint8_t shown =
        playback.shown(last, decoded, ready.subspan(seat * sizes.size(), sizes.size()));
    unshown_bytes_[numbers[seat]] += bytes_up_to[decoded] - bytes_up_to[shown];
    return shown;
  });
}

}  // namespace layercast::inline results
