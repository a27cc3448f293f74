#include "core/planner/channels/chain/chain_losses.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

#include "core/base/portable_math.h"

namespace layercast::inline planner {
namespace {

// How far each word's tilt goes, as a share of ln(1 / rarity). The first is the truth itself, which
// keeps every weight below 8.
constexpr Tilts kReaches{0, 0.2, 0.3, 0.45, 0.55, 0.65, 0.8, 1};

// Neighbours share their exponentials.
constexpr std::size_t kWeightsAtOnce = 32;

void draw_chain(const ChainTable& table, std::uint64_t seed, std::span<Lanes> lost,
                std::span<Lanes> heard) {
  // Beyond this, a coin for every lane is as quick.
  constexpr int kMostScale = 3;
  for_each_lane_part([&]<typename Part>(Part part) {
    Coins coins(part, seed);
    typename Part::Vector bad{};
    for (std::size_t slot = 0; slot < lost.size(); ++slot) {
      if (table.scales[slot] <= kMostScale) {
        coins.toss_few(table.turns[slot], table.scales[slot], bad);
      } else {
        coins.toss(table.turns[slot], bad);
      }
      typename Part::Vector losses = bad;
      if (!table.is_on_off) coins.toss(table.losses, losses);
      part.of(lost[slot]) = losses;
      part.of(heard[slot]) &= ~losses;
    }
  });
}

}  // namespace

void ChainLosses::describe(const PhoneModel& phone, std::uint8_t mode, PhoneChannel& channel) {
  // Not by in_mode(), which would copy each of thousands of spots.
  const LossModel& model = *phone.loss;
  const auto shared_chain = [&](const std::optional<SharedFades>& fades) {
    return fades ? chain_of(fades->process(), 0, model.span) : std::nullopt;
  };
  channel.chains = {meets_trace(phone, mode) ? std::nullopt
                                             : chain_of(model.process, phone.placement, model.span),
                    shared_chain(model.group_fades), shared_chain(model.cell_fades)};
  // Beside a seat there is mostly none of its own, which would take as long to draw.
  if (auto& own = channel.chains.front(); own && own->bad_share == 0 && own->loss_good == 0)
    own.reset();
  channel.independent_loss = model.span.loss_of_packet(
      (mode < model.modes.size() ? model.modes[mode].extra : model.extra).at(phone.placement));
}

ChainLosses::ChainLosses(const UsedSlots& slots, const PathMix& mix, std::uint8_t mode)
    : all_slots_(slots.size()), lost_(slots.size()) {
  std::iota(all_slots_.begin(), all_slots_.end(), 0);
  const bool leans = mix.rarity < 1 && slots.size() > 0;
  if (leans) lean({mix.phones.front(), mode}, slots, mix.rarity);

  for (std::size_t word = 0; word < kLaneWords; ++word) {
    const PhoneChannel channel(mix.phones[word], mode);
    for (std::size_t part = 0; part < kChains && !leans; ++part) {
      if (const auto& chain = channel.chains[part])
        TiltedChain(*chain, channel.phase, slots).fill_plainly(word, tables_[part]);
    }
    if (channel.independent_loss > 0) {
      TiltedChain({.bad_share = channel.independent_loss}, 0, slots)
          .fill_plainly(word, tables_.back());
    }
    for (std::uint32_t slot = 0; slot < slots.size() && channel.blur > 0; ++slot) {
      if (channel.blurs(slots, slot)) blurred_[word].push_back(slot);
    }
  }
  for (ChainTable& table : tables_) {
    for (const Chances& turn : table.turns)
      table.scales.push_back(
          std::bit_width(turn.most_change() / (~std::uint64_t{0} / kWordLanes + 1)));
  }
}

void ChainLosses::lean(const PhoneChannel& channel, const UsedSlots& slots, double rarity) {
  std::vector<TiltedChain> chains;
  std::vector<ChainTable*> tables;
  for (std::size_t part = 0; part < kChains; ++part) {
    if (!channel.chains[part]) continue;
    chains.emplace_back(*channel.chains[part], channel.phase, slots);
    tables.push_back(&tables_[part]);
  }
  if (chains.empty()) return;

  Tilts entropies = kReaches;
  for (double& entropy : entropies) entropy *= -portable_log(rarity);
  tilts_ = tilts_for(chains, slots.size(), entropies);
  for (std::size_t part = 0; part < chains.size(); ++part) {
    std::ranges::transform(log_moments_, chains[part].fill(tilts_, *tables[part]),
                           log_moments_.begin(), std::plus());
  }
  weights_.assign(chains.size() * slots.size() + kWeightsAtOnce, -1);
}

// The truth's chance of the path over the mixture's (Veach's balance heuristic).
float ChainLosses::weight_for(std::int32_t lost) {
  if (weights_[lost] >= 0) return weights_[lost];
  const std::size_t first = lost / kWeightsAtOnce * kWeightsAtOnce;
  std::array<double, kWeightsAtOnce> likelihoods{};
  for (std::size_t word = 0; word < kLaneWords; ++word) {
    const double for_each_loss = portable_exp(tilts_[word]);
    double its = portable_exp(tilts_[word] * static_cast<double>(first) - log_moments_[word]);
    for (double& likelihood : likelihoods) likelihood += std::exchange(its, its * for_each_loss);
  }
  for (std::size_t at = 0; at < kWeightsAtOnce; ++at)
    weights_[first + at] = static_cast<float>(kLaneWords / likelihoods[at]);
  return weights_[lost];
}

void ChainLosses::draw(BatchKeys& keys, PathBatch& batch) {
  PerLane<std::int32_t> lost_to_chains{};
  for (const ChainTable& table : tables_) {
    const std::uint64_t seed = keys.random.next();
    if (table.turns.empty()) continue;
    draw_chain(table, seed, lost_, batch.heard);
    if (weights_.empty() || &table == &tables_.back()) continue;
    std::ranges::transform(lost_to_chains, count_set(lost_, all_slots_), lost_to_chains.begin(),
                           std::plus());
  }
  for (std::size_t lane = 0; lane < kLanes && !weights_.empty(); ++lane)
    batch.weight[lane] *= weight_for(lost_to_chains[lane]);
  for (std::size_t word = 0; word < kLaneWords; ++word) {
    for (const std::uint32_t slot : blurred_[word]) batch.heard[slot].words[word] = 0;
  }
}

}  // namespace layercast::inline planner
