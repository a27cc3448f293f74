#include "results/tally/phone_histories.h"

#include <utility>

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

PhoneHistories::PhoneHistories(const Scenario& scenario, const Bands& bands, std::uint32_t hosts)
    : scenario_(scenario), bands_(bands), unshown_bytes_(bands.all().size()) {
  const std::size_t layers = scenario.player == VideoPlayer() ? 0 : scenario.video.layers();
  for (std::uint32_t host = 0; host < hosts; ++host) {
    const std::size_t seats = bands.of_host(host).size();
    hosts_.push_back({std::vector(seats, kAway), std::vector<std::uint32_t>(seats),
                      std::vector<Troubles>(seats), std::vector<std::uint32_t>(seats * layers)});
  }
}

// show(seat, shown last, decoded) gives the layer shown. After an absence, kAway is above any
// layer, so the player starts with all that it has.
void PhoneHistories::add_shown(std::uint32_t host, std::size_t first_seat,
                               std::span<const Outcome> outcomes, const auto& show) {
  OfHost& phones = hosts_[host];
  const std::uint32_t segment = segments_;
  // As spans, so that a write to one byte need not reload the others' addresses.
  const std::span last_layers(phones.last_layers);
  const std::span switches(phones.switches);
  const std::span troubles(phones.troubles);
  const std::span bands = bands_.all();
  const std::span numbers = bands_.of_host(host);
  for (std::size_t seat = first_seat; seat < first_seat + outcomes.size(); ++seat) {
    const Outcome outcome = outcomes[seat - first_seat];
    if (outcome.absent != Absence::kPresent) {
      last_layers[seat] = kAway;
      ++troubles[seat].away;
      continue;
    }
    const std::uint8_t last = last_layers[seat];
    const std::uint8_t on_screen = show(seat, last, outcome.layer);
    switches[seat] += static_cast<int>(last != kAway) & static_cast<int>(last != on_screen);
    last_layers[seat] = on_screen;
    if (outcome.layer < bands[numbers[seat]].needs) troubles[seat].misses.add(segment);
    if (on_screen == 0) troubles[seat].stalls.add(segment);
  }
}

void PhoneHistories::add(std::uint32_t host, std::size_t first_seat,
                         std::span<const Outcome> outcomes) {
  const std::span ready(hosts_[host].ready);
  if (ready.empty()) {
    add_shown(host, first_seat, outcomes,
              [](std::size_t, std::uint8_t, std::uint8_t decoded) { return decoded; });
    return;
  }
  const Playback playback(scenario_, segments_);
  const LayerSizes sizes = layer_sizes(scenario_, segments_);
  const std::span numbers = bands_.of_host(host);
  std::vector<std::uint64_t> unshown(unshown_bytes_.size());
  add_shown(
      host, first_seat, outcomes, [&](std::size_t seat, std::uint8_t last, std::uint8_t decoded) {
        const std::uint8_t on_screen =
            playback.shown(last, decoded, ready.subspan(seat * sizes.size(), sizes.size()));
        for (std::size_t layer = on_screen; layer < decoded; ++layer) {
          const Group& group = scenario_.groups[bands_.all()[numbers[seat]].group];
          unshown[numbers[seat]] += sizes[scenario_.video.streams[group.stream].first + layer];
        }
        return on_screen;
      });
  for (std::size_t band = 0; band < unshown.size(); ++band) {
    if (unshown[band] > 0) unshown_bytes_[band] += unshown[band];
  }
}

void PhoneHistories::follow_movers() {
  for (const auto& [phone, from] : bands_.movers()) {
    const auto [host, seat] = bands_.assignment().seat_of(phone);
    OfHost& phones = hosts_[host];
    const auto known = left_.extract({bands_.of_seat(host, seat).group, phone});
    LeftBehind there = known ? known.mapped() : LeftBehind();
    there.troubles.away += segments_ - there.since;
    there.troubles.stalls.go_on_from(phones.troubles[seat].stalls);
    left_[{from, phone}] = {std::exchange(phones.troubles[seat], there.troubles),
                            std::exchange(phones.switches[seat], there.switches), segments_};
  }
}

void PhoneHistories::for_each_in(
    std::size_t group, const std::function<void(std::uint32_t, const PhoneHistory&)>& visit) const {
  for (const Range members : bands_.members(group).ranges()) {
    for (std::uint32_t phone = members.begin; phone < members.end; ++phone) {
      const auto [host, seat] = bands_.assignment().seat_of(phone);
      if (const Band& band = bands_.of_seat(host, seat); band.group == group) {
        const OfHost& phones = hosts_[host];
        const Troubles& troubles = phones.troubles[seat];
        visit(phone, {band, segments_ - troubles.away, troubles.misses, troubles.stalls,
                      phones.switches[seat]});
      } else if (const auto left = left_.find({group, phone}); left != left_.end()) {
        const auto& [troubles, switches, since] = left->second;
        visit(phone, {bands_.all()[bands_.number_in(group, phone)], since - troubles.away,
                      troubles.misses, troubles.stalls, switches});
      }
    }
  }
}

}  // namespace layercast::inline results
