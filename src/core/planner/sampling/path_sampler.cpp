#include "core/planner/sampling/path_sampler.h"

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

// Where modes have traces of their own, they have no chain in common to lean.
bool has_mode_traces(const LossModel& model) {
  return std::ranges::any_of(model.modes,
                             [](const ModeLoss& mode) { return mode.trace.has_value(); });
}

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

PathMix PathMix::leaning(const PhoneModel& phone, double rarity) {
  PathMix mix{.rarity = has_mode_traces(*phone.loss) ? 1 : rarity, .is_one_phone = true};
  mix.phones.fill(phone);
  return mix;
}

PathSampler::PathSampler(const UsedSlots& slots, const PathMix& mix, std::uint8_t mode)
    : all_slots_(slots.size()), lost_(slots.size()) {
  std::iota(all_slots_.begin(), all_slots_.end(), 0);
  const bool leans = mix.rarity < 1 && slots.size() > 0;
  if (leans) lean({mix.phones.front(), mode}, slots, mix.rarity);
  SeatLanes::Links links;
  for (std::size_t word = 0; word < kLaneWords; ++word) {
    const PhoneChannel channel(mix.phones[word], mode);
    for (std::size_t part = 0; part < PhoneChannel::kChains && !leans; ++part) {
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
    if (word == 0 || !mix.is_one_phone) links.push_back(channel.radio);
    if (!channel.trace) continue;
    if (word > 0 && mix.is_one_phone) {
      traces_[word] = traces_.front();
    } else {
      traces_[word] = std::make_shared<TraceLanes>(channel.trace, channel.trace_interval_ms, slots);
    }
  }
  if (std::ranges::any_of(links, &std::optional<SeatLink>::has_value))
    seats_.emplace(links, slots.ms, mix.rarity);
  for (ChainTable& table : tables_) {
    for (const Chances& turn : table.turns)
      table.scales.push_back(
          std::bit_width(turn.most_change() / (~std::uint64_t{0} / kWordLanes + 1)));
  }
}

void PathSampler::lean(const PhoneChannel& channel, const UsedSlots& slots, double rarity) {
  std::vector<TiltedChain> chains;
  std::vector<ChainTable*> tables;
  for (std::size_t part = 0; part < PhoneChannel::kChains; ++part) {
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
float PathSampler::weight_for(std::int32_t lost) {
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

void PathSampler::draw(std::uint64_t key, std::uint64_t trace_key, double later_ms,
                       PathBatch& batch) {
  Lanes all;
  all.words.fill(~std::uint64_t{0});
  batch.heard.assign(lost_.size(), all);
  Random random(Stream::kPlanSearch, {key});

  PerLane<std::int32_t> lost_to_chains{};
  for (const ChainTable& table : tables_) {
    const std::uint64_t seed = random.next();
    if (table.turns.empty()) continue;
    draw_chain(table, seed, lost_, batch.heard);
    if (weights_.empty() || &table == &tables_.back()) continue;
    std::ranges::transform(lost_to_chains, count_set(lost_, all_slots_), lost_to_chains.begin(),
                           std::plus());
  }
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    batch.weight[lane] = weights_.empty() ? 1 : weight_for(lost_to_chains[lane]);
  }
  if (seats_) seats_->draw(random, batch.heard, batch.weight);

  // The words fill the gaps between one word's lanes, and go round the loop from different places.
  Random offsets(Stream::kPlanSearch, {trace_key, trace_key});
  const double start = offsets.uniform();
  for (std::size_t word = 0; word < kLaneWords; ++word) {
    const double share = offsets.uniform();
    const double lanes = static_cast<double>(word * kLaneWords) + (word + share) / kLaneWords;
    for (const std::uint32_t slot : blurred_[word]) batch.heard[slot].words[word] = 0;
    if (const auto& trace = traces_[word]) {
      const double ahead = lanes * trace->stride() + later_ms / trace->interval_ms();
      trace->replay(trace->place_at(start + ahead / trace->packets()), batch.heard, word);
    }
  }
}

}  // namespace layercast::inline planner
