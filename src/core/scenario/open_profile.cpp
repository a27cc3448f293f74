#include "core/scenario/open_profile.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <map>
#include <numbers>
#include <numeric>
#include <set>

#include "core/base/parallel.h"
#include "core/channel/radio/propagation.h"
#include "core/channel/radio/seat_link.h"
#include "core/scenario/layer_limit.h"

namespace layercast::inline scenario {
namespace {

constexpr std::size_t kBlocks = 4096;
constexpr std::size_t kSlots = std::size_t{2} * kWordSlots;

// For each mode, how many of its slots each block hears.
std::vector<std::vector<int>> sample_blocks(const Scenario& scenario, double coverage,
                                            const RadioLink& link) {
  const double block_ms = scenario.segment_ms + scenario.spread_ms.value_or(longest_spread_ms(
                                                    scenario.deadline_ms, scenario.segment_ms));
  std::array<double, kSlots> slots_ms{};
  for (std::size_t slot = 0; slot < kSlots; ++slot) slots_ms[slot] = block_ms * slot / kSlots;
  RadioBlock block(link, 0, slots_ms, scenario.groups.front().loss.span);
  std::vector<std::vector<int>> heard(scenario.modes.size());
  for (std::uint64_t phone = 0; phone < kBlocks; ++phone) {
    const double along = scenario.protect == Protect::kGroup ? (phone + 0.5) / kBlocks : 1;
    block.turn_to(Random(Stream::kRadioLink, {kBlocks, phone}), along * coverage);
    for (std::size_t mode = 0; mode < heard.size(); ++mode) {
      std::array<std::uint64_t, 2> lost{};
      block.draw(mode, lost);
      heard[mode].push_back(std::popcount(~lost[0]) + std::popcount(~lost[1]));
    }
  }
  return heard;
}

// What all but a share `rarity` of the blocks hear. From the means of the worst tenth and the worst
// hundredth, its logarithm is taken to run straight in Gaussian deviations.
double least_heard(std::vector<int> heard, double rarity) {
  std::ranges::sort(heard);
  const auto mean_of_worst = [&](std::size_t blocks) {
    return std::accumulate(heard.begin(), heard.begin() + blocks, 0.0) / blocks;
  };
  // Where no profile leaves enough, the one that hears least on the whole needs most.
  const double floor = (mean_of_worst(kBlocks) + 1) / 1000;
  const double tenth = portable_log(mean_of_worst(kBlocks / 10) + floor);
  const double hundredth = portable_log(mean_of_worst(kBlocks / 100) + floor);
  // The mean of a tail lies about where the tail that is e times as rare begins.
  const auto depth = [](double share) { return std::sqrt(-portable_log(share)); };
  const double near = depth(0.1 / std::numbers::e);
  const double along = (depth(rarity) - near) / (depth(0.01 / std::numbers::e) - near);
  return portable_exp(tenth + std::max(along, 0.0) * (hundredth - tenth));
}

// In proportion to the slots that the group's target needs, with each layer in its best mode.
double need_on(const Scenario& scenario, const Group& group, const RadioLink& link) {
  std::vector<double> heard;
  for (std::vector<int>& blocks : sample_blocks(scenario, group.coverage, link))
    heard.push_back(least_heard(std::move(blocks), 1 - scenario.plan_for));
  const Ladder ladder = scenario.ladder_of(group);
  const std::uint32_t target = std::max(group.target_layer, 1U);
  const std::vector<std::uint8_t>& given = scenario.coding.modes;
  double need = 0;
  for (std::size_t layer = ladder.first_needed_for(target); layer < ladder.in_plan(target);
       ++layer) {
    std::uint32_t bytes = 1;
    for (const LayerSizes& sizes : scenario.video.sizes) bytes = std::max(bytes, sizes[layer]);
    double least = HUGE_VAL;
    for (std::size_t mode = 0; mode < heard.size(); ++mode) {
      if (given.empty() ? !is_mode_open(scenario, mode, layer) : mode != given[layer]) continue;
      least = std::min(least, divide_up(bytes, scenario.packet_bytes_in(mode)) / heard[mode]);
    }
    need += least;
  }
  return need;
}

void meet_neediest(const Scenario& scenario, const Group& group, RadioLink& link) {
  std::vector<double> needs(link.open_profiles.size());
  if (needs.empty()) return;
  in_parallel(needs.size(), needs.size(), [&](std::size_t index) {
    RadioLink under = link;
    under.propagation = link.open_profiles[index];
    needs[index] = need_on(scenario, group, under);
  });
  link.propagation = link.open_profiles[std::ranges::max_element(needs) - needs.begin()];
}

}  // namespace

void meet_neediest_profiles(Scenario& scenario) {
  for (Group& group : scenario.groups) {
    if (group.loss.radio) meet_neediest(scenario, group, *group.loss.radio);
    if (group.assumed && group.assumed->radio)
      meet_neediest(scenario, group, *group.assumed->radio);
  }
}

std::string profiles_met(const Scenario& scenario) {
  std::map<DelayProfile, std::vector<std::string_view>> names;
  for (const Group& group : scenario.groups) {
    const std::optional<DelayProfile> met = profile_met(group.loss);
    if (met && has_open_profile(group.loss)) names[*met].emplace_back(group.name);
  }
  std::vector<std::string> parts;
  parts.reserve(names.size());
  for (const auto& [profile, groups] : names)
    parts.push_back(fmt::format("{} for {}", name_of(profile), fmt::join(groups, ", ")));
  return fmt::format("{}", fmt::join(parts, "; "));
}

void NamedRadio::apply_to(LossModel& model) const {
  if (!model.radio || model.radio->open_profiles.empty()) return;
  RadioLink& link = *model.radio;
  Antennas antennas = link.propagation->antennas();
  if (adds_an_antenna) antennas.count = std::max(antennas.count, 2);
  link.propagation = link.propagation->under(profile, antennas);
  link.open_profiles.clear();
}

std::vector<NamedRadio> radios_to_name(const Scenario& scenario) {
  std::set<bool> choices;
  for (const Group& group : scenario.groups) {
    if (group.target_layer == 0 || !group.loss.radio || !has_open_profile(group.loss)) continue;
    choices.insert({false, group.loss.radio->propagation->antennas().count == 1});
  }
  std::vector<NamedRadio> named;
  for (const bool adds_an_antenna : choices) {
    for (std::size_t index = 0; index < kProfileNames.size(); ++index)
      named.push_back({static_cast<DelayProfile>(index), adds_an_antenna});
  }
  return named;
}

}  // namespace layercast::inline scenario
