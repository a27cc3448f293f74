#include "core/planner/segment/split.h"

#include <algorithm>
#include <array>
#include <bit>
#include <map>
#include <numeric>
#include <optional>
#include <utility>

#include "core/base/bytes.h"
#include "core/base/parallel.h"
#include "core/planner/segment/cost.h"
#include "core/planner/segment/grades.h"

namespace layercast::inline planner {
namespace {

constexpr double kUnlimited = 2;
// Tables err, so one of many segments that has room stays this far below what it is allowed.
constexpr double kMargin = 0.85;

// A smaller gain may be the tables' rounding.
bool is_lower(double cost, double than) { return cost < than * (1 - 2e-6); }

// Their plans set the budget, so they must be right to the packet. Others' errors average out.
bool is_among_neediest(const Policy& policy, const LayerSizes& sizes) {
  constexpr double kNear = 0.03;
  const double most = policy.tables->need(policy.strata().front().sizes);
  return std::abs(policy.tables->need(sizes) - most) <= kNear * most;
}

struct Trial {
  Split split;
  double cost = 0;
};

class SplitSearch {
 public:
  SplitSearch(const Policy& policy, const LayerSizes& sizes)
      : policy_(policy),
        problem_(policy.problem()),
        tables_(*policy.tables),
        sizes_(sizes),
        slots_(policy.used_slots()),
        is_exact_(is_among_neediest(policy, sizes)),
        cost_(policy, sizes),
        is_guarded_(policy.terms.size(), true) {
    std::iota(places_.begin(), places_.end(), 0);
  }

  Split run() {
    const bool is_fixed = policy_.has_own_packets || policy_.goal == Goal::kEqualOverhead;
    if (is_fixed) return with_best_modes(sizes_.size(), leanest_modes(), {})->split;

    if (problem_.ladders().size() > 1) merge_streams();
    std::optional<Trial> best;
    LayerSet sent = LayerSet().set();
    for (std::size_t top = sizes_.size(); top > 0; --top) {
      if (best && cost_.floor_without(sent) > best->cost) break;
      const std::size_t highest = std::ranges::find(places_, top - 1) - places_.begin();
      sent.reset(highest);
      if (!wants(highest)) continue;
      std::optional<Trial> tried = with_best_renditions(top);
      if (tried && crowds_out_a_promise(highest, tried->split)) continue;
      if (tried && (!best || !is_lower(best->cost, tried->cost))) best = std::move(tried);
    }
    if (best) return best->split;
    // Not even one layer fits, or none is wanted. The slots go to the lowest that has anything.
    Trial all{{Packets(sizes_.size()), leanest_modes()}};
    std::size_t lowest = 0;
    while (lowest + 1 < sizes_.size() && sources(all.split, lowest) == 0) ++lowest;
    all.split.packets[lowest] = slots_;
    return finished(all).split;
  }

  // Another segment's packets and modes.
  Split sent_as(Split split) { return finished({std::move(split)}).split; }

 private:
  std::uint32_t sources(const Split& split, std::size_t layer) const {
    return problem_.source_packets(sizes_, layer, split.modes[layer]);
  }

  bool wants(std::size_t layer) const {
    return problem_.source_packets(sizes_, layer, 0) > 0 && !left_out_[layer] &&
           (policy_.goal != Goal::kPromises || problem_.is_promised(layer));
  }

  std::vector<std::uint8_t> leanest_modes() const {
    std::vector<std::uint8_t> modes = policy_.bearers;
    while (modes.size() < sizes_.size())
      modes.push_back(tables_.leanest_mode(sizes_, modes.size()));
    return modes;
  }

  // From the top: each time the highest wanted layer of the stream that loses least for the slots
  // that it frees, with the unwanted ones above it.
  void merge_streams() {
    LayerSet sent = LayerSet().set();
    const std::vector<std::uint8_t> modes = leanest_modes();
    for (std::size_t left = sizes_.size(); left > 0;) {
      const double before = cost_.floor_without(sent);
      std::optional<double> least;
      LayerSet best;
      for (const Ladder& ladder : problem_.ladders()) {
        if (!sent[ladder.first]) continue;
        LayerSet fewer = sent;
        double slots = 0;
        for (std::size_t layer = ladder.end; slots == 0 && layer-- > ladder.first;) {
          if (sent[layer] && wants(layer))
            slots = tables_.ample_packets(sizes_, layer, modes[layer]);
          fewer.reset(layer);
        }
        const double loss = (cost_.floor_without(fewer) - before) / std::max(slots, 1.0);
        if (least && *least <= loss) continue;
        least = loss;
        best = fewer;
      }
      for (std::size_t layer = sizes_.size(); layer-- > 0;) {
        if (sent[layer] && !best[layer]) places_[layer] = --left;
      }
      sent = best;
    }
  }

  // The lowest top that has its target.
  std::size_t top_for(const Promise& promise) const { return places_[promise.end - 1] + 1; }

  // No price tells this, since one segment's failure may be cheap beside a whole layer.
  bool crowds_out_a_promise(std::size_t highest, const Split& split) const {
    if (!policy_.makes_room || !policy_.each_segment || problem_.is_promised(highest)) return false;
    for (std::size_t binding = 0; binding < split.failures.size(); ++binding) {
      if (split.failures[binding] > tables_.allowed()[tables_.promise(binding).group]) return true;
    }
    return false;
  }

  // A rendition needs none below it. So those that are nobody's target join one by one, from the
  // highest, where that pays and the promises stay within their limits.
  std::optional<Trial> with_best_renditions(std::size_t top) {
    for (std::size_t layer = 0; layer < sizes_.size(); ++layer) {
      left_out_[layer] = problem_.ladders()[problem_.stream_of(layer)].renditions &&
                         places_[layer] + 1 < top && wants(layer) && !problem_.is_promised(layer);
    }
    std::optional<Trial> best = guarded_trial(top);
    for (std::size_t layer = sizes_.size(); best && layer-- > 0;) {
      if (!left_out_[layer]) continue;
      left_out_.reset(layer);
      std::optional<Trial> tried = trial(top);
      left_out_[layer] =
          !tried || !is_lower(tried->cost, best->cost) ||
          !std::ranges::equal(tried->split.failures, limits_for(top, 1), std::less_equal());
      if (!left_out_[layer]) best = std::move(tried);
    }
    left_out_.reset();
    return best;
  }

  // Nothing if the layers do not fit, or if the guard forbids them.
  std::optional<Trial> guarded_trial(std::size_t top) {
    std::optional<Trial> tried = trial(top);
    for (std::size_t binding = 0; tried && binding < is_guarded_.size(); ++binding) {
      const std::size_t target = top_for(tables_.promise(binding));
      if (target >= top || !is_guarded_[binding] || tried->split.failures[binding] <= policy_.guard)
        continue;
      const std::optional<Trial> shed = trial(target);
      if (shed && shed->split.failures[binding] <= policy_.guard) return std::nullopt;
      is_guarded_[binding] = false;
      return guarded_trial(top);
    }
    return tried;
  }

  // First by the prices alone, whose cost is smooth. Then within each set of limits that is broken.
  std::optional<Trial> trial(std::size_t top) {
    std::optional<Trial> best = with_best_modes(top, leanest_modes(), {});
    const bool has_margin = policy_.uses_covers() && policy_.goal != Goal::kPromises;
    for (const double margin : {has_margin ? kMargin : 1, 1.0}) {
      const std::vector<double> limits = limits_for(top, margin);
      if (!best || std::ranges::equal(best->split.failures, limits, std::less_equal())) break;
      best = with_best_modes(top, best->split.modes, limits, best->split.packets);
      if (margin == 1) break;
    }
    if (!best) return std::nullopt;
    cost_.set_limits({});
    best = finished(*best);
    best->cost += cost_.for_shedding(best->split.served);
    return best;
  }

  std::vector<double> limits_for(std::size_t top, double margin) const {
    std::vector<double> limits(policy_.terms.size(), kUnlimited);
    for (std::size_t binding = 0; binding < limits.size(); ++binding) {
      const Promise& promise = tables_.promise(binding);
      if (top_for(promise) < top && is_guarded_[binding]) limits[binding] = policy_.guard;
      if (!policy_.each_segment || !is_guarded_[binding] || is_shed(promise, top)) continue;
      limits[binding] = policy_.uses_covers() ? margin * tables_.allowed()[promise.group]
                                              : policy_.terms[binding].aim;
    }
    return limits;
  }

  bool is_shed(const Promise& promise, std::size_t top) const {
    for (std::size_t layer = problem_.ladders()[promise.stream].first; layer < promise.end;
         ++layer) {
      if (places_[layer] >= top && sizes_[layer] > 0) return true;
    }
    return false;
  }

  // `packets` is where to begin in these modes, if anywhere.
  std::optional<Trial> with_best_modes(std::size_t top, std::vector<std::uint8_t> modes,
                                       std::vector<double> limits, Packets packets = {}) {
    cost_.set_limits(std::move(limits));
    std::optional<Trial> best = balanced(top, {std::move(packets), modes});
    if (!policy_.bearers.empty()) return best;
    for (std::size_t layer = 0, unchanged = 0; unchanged < sizes_.size();
         layer = (layer + 1) % sizes_.size()) {
      ++unchanged;
      const std::span<const std::uint8_t> known = problem_.modes(layer);
      const std::size_t present = std::ranges::find(known, modes[layer]) - known.begin();
      for (const std::size_t other : {present + 1, present - 1}) {
        if (other >= known.size() || places_[layer] >= top || !wants(layer)) continue;
        std::vector<std::uint8_t> changed = modes;
        changed[layer] = known[other];
        if (best && !looks_better(*best, changed, layer)) continue;
        std::optional<Trial> tried = balanced(top, {{}, changed});
        // Until the layers fit at all, a faster mode is a step towards that.
        if (best ? !tried || !is_lower(tried->cost, best->cost) : other < present) continue;
        best = std::move(tried);
        modes = std::move(changed);
        unchanged = 0;
        break;
      }
    }
    return best;
  }

  // Most segments move their packets only for a mode that does about as well in the same slots.
  bool looks_better(const Trial& best, const std::vector<std::uint8_t>& modes, std::size_t layer) {
    constexpr double kAboutAsWell = 1.05;
    const Split same{best.split.packets, modes};
    if (is_exact_ || same.packets[layer] < sources(same, layer)) return is_exact_;
    return finished({same}).cost < kAboutAsWell * best.cost;
  }

  std::optional<Trial> balanced(std::size_t top, Split split) {
    if (policy_.has_own_packets) {
      split.packets = problem_.scenario().coding.packets;
      return finished({split});
    }
    const bool is_fresh = split.packets.empty();
    if (is_fresh && !begin_at_rates(top, split)) return std::nullopt;
    Trial trial = finished({split});
    if (policy_.goal == Goal::kEqualOverhead) return trial;
    constexpr std::uint32_t kStepsInBudget = 32;
    for (std::uint32_t step = std::bit_floor(std::max(slots_ / kStepsInBudget, 1U)); step > 0;)
      step = move_packets(trial, step);
    return finished(std::move(trial));
  }

  // Every layer equally far from its source packets to its bare rate, or on to its ample one.
  bool begin_at_rates(std::size_t top, Split& split) const {
    std::vector<double> from(sizes_.size());
    std::vector<double> to(sizes_.size());
    const auto sum = [](const auto& packets) {
      return std::accumulate(packets.begin(), packets.end(), 0.0);
    };
    for (std::size_t layer = 0; layer < sizes_.size(); ++layer)
      to[layer] = places_[layer] < top && wants(layer) ? sources(split, layer) : 0;
    const std::vector<double> least = to;
    if (policy_.goal == Goal::kEqualOverhead) {
      split.packets = apportion(least, slots_);
      return true;
    }
    if (sum(least) > slots_) return false;
    for (const double Rates::*rate : {&Rates::bare, &Rates::ample}) {
      if (sum(to) >= slots_) break;
      from = to;
      for (std::size_t layer = 0; layer < sizes_.size(); ++layer)
        to[layer] = least[layer] * (tables_.rates(layer, split.modes[layer]).*rate);
    }
    const double along = sum(to) > slots_ ? (slots_ - sum(from)) / (sum(to) - sum(from)) : 1;
    const double scale = std::max(slots_ / std::max(sum(to), 1.0), 1.0);
    for (std::size_t layer = 0; layer < sizes_.size(); ++layer)
      to[layer] =
          std::max(scale * (from[layer] + along * (to[layer] - from[layer])) - least[layer], 0.0) +
          (least[layer] > 0 ? 1e-9 : 0);
    split.packets = apportion(to, slots_ - sum(least));
    std::ranges::transform(split.packets, least, split.packets.begin(), std::plus());
    return true;
  }

  // Makes the moves of `step` packets from one layer to another that lower the cost. It tries only
  // those that look best from what each layer's change does by itself. Returns the next step, or 0
  // if finer ones are not worth trying.
  std::uint32_t move_packets(Trial& trial, std::uint32_t step) {
    constexpr std::size_t kMostTried = 4;
    Packets& packets = trial.split.packets;
    const auto set = [&](std::size_t layer, std::uint32_t count) {
      cost_.set(layer, trial.split.modes[layer], count);
    };
    const auto can_give = [&](std::size_t layer) {
      return packets[layer] >= sources(trial.split, layer) + step;
    };
    std::array<double, kMaxLayers> with_more{};
    std::array<double, kMaxLayers> with_fewer{};
    for (std::size_t layer = 0; layer < packets.size(); ++layer) {
      if (packets[layer] == 0) continue;
      set(layer, packets[layer] + step);
      with_more[layer] = cost_.total() - trial.cost;
      if (can_give(layer)) {
        set(layer, packets[layer] - step);
        with_fewer[layer] = cost_.total() - trial.cost;
      }
      set(layer, packets[layer]);
    }
    moves_.clear();
    for (std::size_t giver = 0; giver < packets.size(); ++giver) {
      for (std::size_t taker = 0; taker < packets.size() && can_give(giver); ++taker) {
        const double change = with_fewer[giver] + with_more[taker];
        if (taker != giver && packets[taker] > 0 && change < 0)
          moves_.emplace_back(change, giver, taker);
      }
    }
    std::ranges::sort(moves_);
    moves_.resize(std::min(moves_.size(), kMostTried));

    std::size_t moved = 0;
    for (const auto& [change, giver, taker] : moves_) {
      while (can_give(giver)) {
        set(giver, packets[giver] - step);
        set(taker, packets[taker] + step);
        const double cost = cost_.total();
        if (!is_lower(cost, trial.cost)) break;
        trial.cost = cost;
        packets[giver] -= step;
        packets[taker] += step;
        ++moved;
      }
      set(giver, packets[giver]);
      set(taker, packets[taker]);
    }
    if (is_exact_) return moved > 0 ? step : step / 2;
    constexpr double kOfBitrate = 2e-5;
    constexpr double kOfFailures = 0.005;
    double bend = 0;
    for (std::size_t layer = 0; layer < packets.size(); ++layer)
      bend = std::max(bend, std::abs(with_more[layer] + with_fewer[layer]));
    const double negligible =
        policy_.goal == Goal::kPromises ? kOfFailures * trial.cost : kOfBitrate;
    return moved > 2 ? step : bend / 4 > negligible ? step / 2 : 0;
  }

  // The index from which the stream's layers do not count as sent.
  std::size_t end_of_sent(const Ladder& ladder, const Split& split, bool has_headers) const {
    const auto is_whole = [&](std::size_t layer) {
      return (has_headers && sizes_[layer] == 0) || split.packets[layer] >= sources(split, layer);
    };
    std::size_t end = ladder.first;
    while (end < ladder.end && (is_whole(end) || (ladder.renditions && !problem_.is_promised(end))))
      ++end;
    // The user's own packets may leave a target to a higher rendition.
    const bool may_skip = policy_.has_own_packets && ladder.renditions;
    for (std::size_t layer = end; may_skip && layer < ladder.end; ++layer) {
      if (is_whole(layer)) end = layer + 1;
    }
    return end;
  }

  // With the cost and all else that follows from its packets and modes.
  Trial finished(Trial trial) {
    Split& split = trial.split;
    for (const Ladder& ladder : problem_.ladders()) {
      const std::size_t served = end_of_sent(ladder, split, /*has_headers=*/false);
      const bool is_told_empty = sizes_[ladder.first] == 0 && std::ranges::max(split.packets) > 0;
      const std::size_t sent =
          is_told_empty ? end_of_sent(ladder, split, /*has_headers=*/true) : served;
      for (std::size_t layer = ladder.first; layer < ladder.end; ++layer) {
        cost_.set(layer, split.modes[layer], split.packets[layer]);
        split.sent[layer] = layer < sent;
        split.served[layer] = layer < served;
      }
    }
    trial.cost = cost_.total();
    split.failures = cost_.failures();
    split.missed = cost_.missed();
    return trial;
  }

  const Policy& policy_;
  const Problem& problem_;
  const Tables& tables_;
  const LayerSizes& sizes_;
  std::uint32_t slots_;
  bool is_exact_;
  SegmentCost cost_;
  // Each layer's place in the order. A `top` offers those whose place is below it.
  std::array<std::size_t, kMaxLayers> places_{};
  LayerSet left_out_;
  // For each binding promise. One that shedding cannot save is not.
  std::vector<bool> is_guarded_;
  std::vector<std::tuple<double, std::size_t, std::size_t>> moves_;
};

}  // namespace

std::vector<Split> split_slots(const Policy& policy, std::span<const SizeClass> classes) {
  constexpr std::size_t kWorthAThread = 4;
  std::map<const LayerSizes*, std::vector<std::size_t>> by_cover;
  for (std::size_t index = 0; index < classes.size(); ++index)
    by_cover[&policy.cover_of(classes[index].sizes)].push_back(index);
  const std::vector covers(std::move_iterator(by_cover.begin()),
                           std::move_iterator(by_cover.end()));
  std::vector<Split> splits(classes.size());
  in_parallel(covers.size(), covers.size() / kWorthAThread, [&](std::size_t turn) {
    const auto& [cover, members] = covers[turn];
    const Split split = SplitSearch(policy, *cover).run();
    for (const std::size_t index : members) {
      const LayerSizes& sizes = classes[index].sizes;
      splits[index] = sizes == *cover ? split : SplitSearch(policy, sizes).sent_as(split);
    }
  });
  return splits;
}

Split split_slots(const Policy& policy, const LayerSizes& sizes) {
  return split_slots(policy, std::array{SizeClass{sizes}}).front();
}

Allocation allocate(const Policy& policy, const Block& block, const LayerSizes& sizes,
                    const Split& split) {
  const Problem& problem = policy.problem();
  const LayerSizes& cover = policy.cover_of(sizes);
  const Grades& grades = policy.codes.of(cover);
  Allocation allocation{
      .schedule = policy.tables->order().profile.deal(block, split.packets, policy.dither)};
  for (std::size_t layer = 0; layer < sizes.size(); ++layer) {
    const std::uint8_t mode = split.modes[layer];
    const std::uint32_t packets = split.packets[layer];
    const auto sources_of = [&](const LayerSizes& some) {
      return static_cast<std::uint32_t>(
          divide_up(some[layer], problem.scenario().packet_bytes_in(mode)));
    };
    // A smaller segment's law is no higher than that of its cover, which has the certificate.
    const std::uint32_t most = sources_of(cover);
    const LayerCode code = grades[layer] > 0 ? code_in_grade({most, packets}, grades[layer])
                                             : problem.plain_code(layer);
    allocation.layers.push_back(
        LayerAllocation{most, packets, code, mode}.with_sources(sources_of(sizes)));
  }
  return allocation;
}

Allocation over_whole_budget(Allocation allocation, const Block& block, std::uint32_t budget) {
  const std::vector<std::uint8_t> used =
      std::exchange(allocation.schedule, std::vector<std::uint8_t>(budget));
  for (std::size_t slot = 0; slot < used.size(); ++slot)
    allocation.schedule[block.slots.block_slots[slot]] = used[slot];
  return allocation;
}

}  // namespace layercast::inline planner
