#include "core/planner/search/problem.h"

#include <algorithm>
#include <numeric>

#include "core/base/bytes.h"
#include "core/planner/evaluation/reach.h"
#include "core/scenario/limits.h"

namespace layercast::inline planner {
namespace {

bool any_channel(const Problem& problem, const auto& is_so) {
  for (const Promise& promise : problem.promises()) {
    for (std::size_t mode = 0; mode < std::max<std::size_t>(problem.scenario().modes.size(), 1);
         ++mode) {
      if (is_so(PhoneChannel(promise.phones.front().phone, mode))) return true;
    }
  }
  return false;
}

}  // namespace

Problem::Problem(const Scenario& scenario, LayerSizes sizes, std::span<const double> allowed,
                 Streams streams)
    : scenario_(&scenario), sizes_(std::move(sizes)) {
  for (std::size_t index = 0; index < scenario.groups.size(); ++index) {
    const Group& group = scenario.groups[index];
    if (group.target_layer == 0) continue;
    Promise promise{.group = index,
                    .first = streams == Streams::kApart ? group.target_layer - 1 : 0,
                    .end = group.target_layer,
                    .allowed = allowed[index]};
    if (scenario.protect == Protect::kGroup) {
      promise.phones = judged_phones(group);
      promises_.push_back(promise);
      continue;
    }
    for (const PhoneModel& phone : worst_candidates(group, scenario.segments)) {
      promise.phones = {{phone}};
      promises_.push_back(promise);
    }
  }
}

Problem Problem::with_sizes(LayerSizes sizes) const {
  Problem changed = *this;
  changed.sizes_ = std::move(sizes);
  return changed;
}

std::uint32_t Problem::largest_budget() const {
  return std::min<std::uint64_t>(kMaxBudget, kMaxAirBytes / scenario_->packet_bytes);
}

bool Problem::base_is_only_headers() const {
  const std::size_t empty =
      std::ranges::find_if(sizes_, [](std::uint32_t bytes) { return bytes > 0; }) - sizes_.begin();
  return empty == layers() ||
         (empty > 0 && std::ranges::any_of(promises_, [&](const Promise& promise) {
            return promise.end <= empty;
          }));
}

std::uint32_t Problem::source_packets(std::size_t layer, std::uint8_t mode) const {
  if (layer == 0 && base_is_only_headers()) return 1;
  return divide_up(sizes_[layer], scenario_->packet_bytes_in(mode));
}

LayerCode Problem::plain_code(std::size_t layer) const {
  const Coding& coding = scenario_->coding;
  if (layer == 0 && base_is_only_headers()) return {};
  return {.field = coding.field,
          .copies = static_cast<std::uint8_t>(coding.scheme == Scheme::kPlain ? 0 : 1),
          .density = coding.density.empty() ? 1 : coding.density[layer]};
}

std::vector<std::uint8_t> Problem::modes(std::size_t layer) const {
  if (!scenario_->coding.modes.empty()) return {scenario_->coding.modes[layer]};
  std::vector<std::uint8_t> modes(std::max<std::size_t>(scenario_->modes.size(), 1));
  std::iota(modes.begin(), modes.end(), 0);
  std::ranges::stable_sort(modes, {},
                           [&](std::uint8_t mode) { return scenario_->packet_bytes_in(mode); });
  return modes;
}

bool Problem::is_promised(std::size_t layer) const {
  return std::ranges::any_of(promises_, [&](const Promise& promise) {
    return promise.first <= layer && layer < promise.end;
  });
}

double Problem::room(const Promise& promise, std::span<const PlacedLayer> layers) const {
  const double spoiled =
      chance_spoiled(scenario_->groups[promise.group].loss, promise.wanted(layers));
  return spoiled < 1 ? (promise.allowed - spoiled) / (1 - spoiled) : -1;
}

bool Problem::is_rough() const {
  return alternates() ||
         any_channel(*this, [](const PhoneChannel& channel) { return channel.trace != nullptr; });
}

bool Problem::alternates() const {
  return any_channel(*this, [](const PhoneChannel& channel) {
    const std::optional<TwoStateChain>& own = channel.chains.front();
    return own && own->alternates && !own->is_memoryless();
  });
}

bool Problem::is_memoryless() const {
  return !any_channel(*this, [](const PhoneChannel& channel) { return !channel.is_memoryless(); });
}

}  // namespace layercast::inline planner
