#include "results/tally/bands.h"

#include <algorithm>

#include "core/channel/loss_model.h"
#include "core/scenario/limits.h"

namespace layercast::inline results {
namespace {

constexpr std::uint32_t kTenths = 10;
static_assert(kMaxGroups * (kTenths + 1) <= UINT16_MAX);

}  // namespace

Bands::Bands(const RunSettings& settings, const ModeMix& mix)
    : scenario_(settings.scenario), assignment_(settings.assignment()), hosts_(settings.hosts) {
  for (std::uint32_t group = 0; group < settings.scenario.groups.size(); ++group) {
    add_group(group, mix);
  }
}

void Bands::add_group(std::uint32_t index, const ModeMix& mix) {
  const Group& group = scenario_.groups[index];
  const SeatMap* const seats = group.loss.radio ? group.loss.radio->seats.get() : nullptr;
  const bool differ = mix.mean_loss(group.loss, 0) < mix.mean_loss(group.loss, 1) ||
                      (seats != nullptr && seats->at(0) > seats->at(1));
  const std::uint32_t judged = differ ? kTenths : 1;
  const std::size_t first = bands_.size();
  bands_.insert(bands_.end(), judged, {.group = index, .needs = group.target_layer});
  bands_.push_back({.group = index, .judged = false});

  numbers_.push_back({first, bands_.size()});

  const Range own{group.first_phone, group.first_phone + group.phones};
  RangeSet& members = members_.emplace_back(own);
  for (const Stay& stay : itinerary_.stays()) {
    if (stay.to == index) members.add(stay.phones);
  }
  for (const Range phones : members.ranges()) {
    for (std::uint32_t phone = phones.begin; phone < phones.end; ++phone) {
      const double place = placement(scenario_.seed, phone);
      const std::size_t number = number_in(index, phone);
      const bool is_own = own.begin <= phone && phone < own.end;
      Band& band = bands_[number];
      ++(is_own ? band.phones : band.visitors);
      const std::uint32_t count = band.phones + band.visitors;
      band.mean_loss += (mix.mean_loss(group.loss, place) - band.mean_loss) / count;
      if (seats != nullptr) band.mean_sinr_db += (seats->at(place) - band.mean_sinr_db) / count;
      if (is_own) hosts_[assignment_.seat_of(phone).host].push_back(number);
    }
  }
}

std::size_t Bands::number_in(std::size_t group, std::uint32_t phone) const {
  const double coverage = scenario_.groups[group].coverage;
  const std::uint32_t judged = numbers_[group].size() - 1;
  const double place = placement(scenario_.seed, phone);
  const auto tenth = static_cast<std::uint32_t>(std::min(place / coverage, 1.0) * judged);
  return numbers_[group].begin + (place < coverage ? std::min(tenth, judged - 1) : judged);
}

void Bands::turn_to(std::uint32_t segment) {
  movers_.clear();
  for (const Stay& stay : itinerary_.stays()) {
    if (segment != stay.segments.begin && segment != stay.segments.end) continue;
    for (const Range phones : stay.phones.ranges()) {
      for (std::uint32_t phone = phones.begin; phone < phones.end; ++phone) {
        const HostSeat place = assignment_.seat_of(phone);
        std::uint16_t& number = hosts_[place.host][place.seat];
        const std::size_t group = itinerary_.group_at(stay.from, phone, segment);
        if (bands_[number].group == group) continue;
        movers_.push_back({phone, bands_[number].group});
        number = number_in(group, phone);
      }
    }
  }
}

}  // namespace layercast::inline results
