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
    : assignment_(settings.assignment()), hosts_(settings.hosts) {
  for (std::uint32_t group = 0; group < settings.scenario.groups.size(); ++group) {
    add_group(settings.scenario, group, mix);
  }
}

void Bands::add_group(const Scenario& scenario, std::uint32_t index, const ModeMix& mix) {
  const Group& group = scenario.groups[index];
  const SeatMap* const seats = group.loss.radio ? group.loss.radio->seats.get() : nullptr;
  const bool differ = mix.mean_loss(group.loss, 0) < mix.mean_loss(group.loss, 1) ||
                      (seats != nullptr && seats->at(0) > seats->at(1));
  const std::uint32_t judged = differ ? kTenths : 1;
  const std::size_t first = bands_.size();
  bands_.insert(bands_.end(), judged, {.group = index, .needs = group.target_layer});
  bands_.push_back({.group = index, .judged = false});

  for (std::uint32_t phone = group.first_phone; phone < group.first_phone + group.phones; ++phone) {
    const double place = placement(scenario.seed, phone);
    const auto tenth = static_cast<std::uint32_t>(std::min(place / group.coverage, 1.0) * judged);
    const std::size_t number =
        first + (place < group.coverage ? std::min(tenth, judged - 1) : judged);
    Band& band = bands_[number];
    band.mean_loss += (mix.mean_loss(group.loss, place) - band.mean_loss) / ++band.phones;
    if (seats != nullptr) band.mean_sinr_db += (seats->at(place) - band.mean_sinr_db) / band.phones;
    hosts_[assignment_.seat_of(phone).host].push_back(number);
  }
}

}  // namespace layercast::inline results
