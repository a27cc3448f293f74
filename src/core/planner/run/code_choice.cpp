#include "core/planner/run/code_choice.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <deque>
#include <map>
#include <numeric>
#include <utility>

#include "core/planner/evaluation/crowd.h"
#include "core/planner/evaluation/decode_cost.h"
#include "core/planner/evaluation/fresh_phones.h"
#include "core/planner/evaluation/run_reach.h"
#include "core/planner/evaluation/trace_cover.h"
#include "core/planner/evaluation/xor_paths.h"
#include "core/planner/probability/chance.h"
#include "core/planner/run/bisection.h"

namespace layercast::inline planner {
namespace {

// The constants that are tried.
constexpr std::array kCopiedShares{0.0, 0.45, 0.7};
constexpr std::array kUnknownsInRow{3.0, 3.8, 4.7, 5.8, 7.0};
constexpr std::array kDenseHeard{0.0, 1.5, 3.0, 4.5, 6.5, 10.0, 16.0, 28.0};
constexpr std::array<std::size_t, 2> kUsualRule{2, 4};
constexpr auto kDown = static_cast<std::size_t>(-1);

// One batch of paths of one segment, and what each path loses with one layer.
struct Exposure {
  const PathBatch* paths = nullptr;
  std::size_t pick = 0;
  bool is_promise = false;
  PerLane<float> stakes{};
  // The packets heard less K.
  PerLane<std::int32_t> spare{};
};

struct Harm {
  double bitrate = 0;
  double promises = 0;
};

// Downhill from a rule that suits most layers, with copies and without. No rule at all may win.
template <typename Cost>
CodeRule cheapest(const Cost& cost) {
  using Place = std::array<std::size_t, 2>;
  CodeRule best;
  for (const double copied : kCopiedShares) {
    const auto rule_at = [&](Place at) {
      return CodeRule{kUnknownsInRow[at[0]], kDenseHeard[at[1]], copied};
    };
    Place at = kUsualRule;
    for (Place from{}; std::exchange(from, at) != at;) {
      for (const auto [heavier, denser] :
           {Place{1, 0}, {0, 1}, {kDown, 0}, {0, kDown}, {1, kDown}}) {
        const Place next{from[0] + heavier, from[1] + denser};
        if (next[0] < kUnknownsInRow.size() && next[1] < kDenseHeard.size() &&
            cost(rule_at(next)) < cost(rule_at(at)))
          at = next;
      }
    }
    if (cost(rule_at(at)) < cost(best)) best = rule_at(at);
  }
  return best;
}

// Each cover takes a certificate for each promise, and that of XOR rows takes the more paths, the
// rarer a failure must be.
bool are_dear_to_certify(const Policy& policy) {
  // That of 64 covers and five promises at the default `plan_for`, for about half a minute.
  constexpr double kMostWork = 65'000;
  if (!policy.uses_covers()) return false;
  const Tables& tables = *policy.tables;
  double work = 0;
  for (std::size_t binding = 0; binding < policy.terms.size(); ++binding)
    work += tables.covers().all().size() / tables.allowed()[tables.promise(binding).group];
  return work > kMostWork;
}

// XOR rows have no proof, and a sample of them at every offset in a trace or every phase of a step
// would take too long. So a layer that is promised on such a channel stays dense.
bool may_have_xor_rows(const Policy& policy, std::size_t layer) {
  if (policy.problem().is_promised(layer) && are_dear_to_certify(policy)) return false;
  const Problem& problem = policy.problem();
  const auto rules_them_out = [&](const Promise& promise) {
    const PhoneModel& phone = promise.phones.front().phone;
    const auto on_trace = [&](std::uint8_t mode) { return meets_trace(phone, mode); };
    return promise.needs(layer) &&
           (has_steps(phone) || std::ranges::any_of(problem.modes(layer), on_trace));
  };
  return policy.may_have_xor_rows(layer) && problem.plain_code(layer) == LayerCode{} &&
         std::ranges::none_of(problem.promises(), rules_them_out);
}

class CodeChoice {
 public:
  explicit CodeChoice(const PlannedRun& run)
      : run_(run),
        scenario_(run.policy().problem().scenario()),
        picks_(run.placed_picks(kPicks)),
        crowd_(crowd_paths(scenario_, run.block().slots, 2)),
        exposures_(scenario_.video.layers()) {
    expose(crowd_, false, 0, exposures_.size(), 1);
    const Policy& policy = run.policy();
    const std::vector<double> failures = run.failures();
    const JointTable& table = policy.tables->promises();
    for (std::size_t lane = 0; lane < table.owners.size(); ++lane) {
      const Terms& terms = policy.terms[table.owners[lane]];
      const Lane& its = table.odds.lanes()[lane];
      // A promise with slack has no price, but only so much slack.
      const double slack = std::max(terms.aim - failures[table.owners[lane]], 0.0) + terms.aim / 2;
      const double weight = table.weights[lane / kQuad][lane % kQuad];
      promised_.emplace_back(
          run.block().slots, std::vector{PathMix::leaning(its.phone, its.rarity)},
          batches_for(run.block().slots,
                      kPicks * 3 / std::clamp<std::size_t>(table.owners.size(), 4, 32), 2),
          ~lane);
      expose(promised_.back(), true, its.first, its.end,
             weight * std::min(terms.price + kBitrateTolerance / 4 / slack, kMostCost / terms.aim));
    }
  }

  // Harm has one price in time for all layers, and that is the lowest that keeps the tolerance. A
  // promise's harm counts `caution` times.
  std::vector<CodeRule> fastest_within(double tolerance, double caution) {
    constexpr int kPrices = 32;
    const auto harm = [&](std::size_t layer, const CodeRule& rule) {
      const Harm both = harm_of(layer, rule);
      return (both.bitrate + caution * both.promises) / tolerance;
    };
    const auto rules_at = [&](int price) {
      std::vector<CodeRule> rules(exposures_.size());
      for (std::size_t layer = 0; layer < rules.size(); ++layer) {
        if (!may_have_xor_rows(run_.policy(), layer)) continue;
        rules[layer] = cheapest([&](const CodeRule& rule) {
          return ns_of(layer, rule) + kLeastPriceNs * whole_power(1.5, price) * harm(layer, rule);
        });
      }
      return rules;
    };
    return rules_at(static_cast<int>(last_for_which(kPrices, -1, [&](int price) {
      double all = 0;
      for (std::size_t layer = 0; const CodeRule& rule : rules_at(price))
        all += harm(layer++, rule);
      return all <= 1;
    })));
  }

 private:
  static constexpr std::size_t kPicks = 16;
  static constexpr double kLeastPriceNs = 300;
  // At the very smallest budget a price has no bound, but a certificate has some room.
  static constexpr double kMostCost = 0.1;
  // Rules that give the same codes are measured once.
  using Key = std::vector<std::uint32_t>;

  Key key_of(std::size_t layer, const CodeRule& rule) const {
    Key key{static_cast<std::uint32_t>(layer)};
    for (const PlacedPick& pick : picks_) {
      const LayerCode code = rule.applied_to(pick.segment->layers[layer].allocation).code;
      key.insert(key.end(), {code.copies, code.weight, code.globals});
    }
    return key;
  }

  // The batches take the picks in turn.
  void expose(PathSet& paths, bool is_promise, std::size_t first, std::size_t end, double price) {
    const LayerSizes& mean = run_.policy().problem().mean_sizes();
    const double mean_bytes = std::max(std::accumulate(mean.begin(), mean.end(), 0.0), 1.0);
    for (std::size_t batch = 0; batch < paths.batches(); ++batch) {
      const std::size_t pick = batch * 7 % picks_.size();
      const std::vector<PlacedLayer>& layers = picks_[pick].segment->layers;
      const std::size_t top = std::min(end, run_.split(picks_[pick].index).top);
      if (is_promise && top < end) continue;
      std::vector<PerLane<float>> fails(top);
      for (std::size_t layer = first; layer < top; ++layer)
        add_failures(paths.in_mode(layers[layer].allocation.mode)[batch], layers[layer],
                     fails[layer]);
      const auto scale = static_cast<float>(price * picks_[pick].weight * picks_.size() /
                                            (paths.batches() * kLanes));
      for (std::size_t layer = first; layer < top; ++layer) {
        Exposure exposure{&paths.in_mode(layers[layer].allocation.mode)[batch], pick, is_promise};
        for (std::size_t other = top; other-- > first;) {
          const auto worth = static_cast<float>(
              is_promise ? other + 1 == top
                         : run_.classes()[picks_[pick].index].sizes[other] / mean_bytes);
          for (std::size_t path = 0; path < kLanes; ++path) {
            float& stake = exposure.stakes[path];
            if (other >= layer) stake += scale * worth * exposure.paths->weight[path];
            if (other != layer) stake *= 1 - fails[other][path];
          }
        }
        exposure.spare = count_set(exposure.paths->heard, layers[layer].slots);
        for (std::int32_t& spare : exposure.spare)
          spare -= static_cast<std::int32_t>(layers[layer].allocation.source_packets);
        exposures_[layer].push_back(exposure);
      }
    }
  }

  // For each pick.
  std::vector<std::shared_ptr<const PlacedLayer>> placed(std::size_t layer,
                                                         const CodeRule& rule) const {
    std::vector<std::shared_ptr<const PlacedLayer>> layers;
    for (std::size_t pick = 0; pick < picks_.size(); ++pick) {
      const PlacedLayer& whole = picks_[pick].segment->layers[layer];
      layers.push_back(
          pick > 0 && picks_[pick].index == picks_[pick - 1].index
              ? layers.back()
              : std::make_shared<PlacedLayer>(rule.applied_to(whole.allocation), whole.slots));
    }
    return layers;
  }

  Harm harm_of(std::size_t layer, const CodeRule& rule) {
    const auto [known, is_new] = harms_.try_emplace(key_of(layer, rule));
    if (!is_new) return known->second;
    const auto coded = placed(layer, rule);
    for (const Exposure& exposure : exposures_[layer]) {
      if (coded[exposure.pick]->allocation.code.weight == 0) continue;
      PerLane<float> fails{};
      XorPaths(*exposure.paths, *coded[exposure.pick]).sample_failures(exposure.spare, fails);
      (exposure.is_promise ? known->second.promises : known->second.bitrate) +=
          dot(exposure.stakes, fails);
    }
    return known->second;
  }

  double ns_of(std::size_t layer, const CodeRule& rule) {
    constexpr std::size_t kEvery = 3;
    const auto [known, is_new] = times_.try_emplace(key_of(layer, rule));
    if (!is_new) return known->second;
    const auto coded = placed(layer, rule);
    for (std::size_t index = 0; index < exposures_[layer].size(); index += kEvery) {
      const Exposure& exposure = exposures_[layer][index];
      if (exposure.is_promise) break;
      const PlacedLayer& its = *coded[exposure.pick];
      known->second +=
          picks_[exposure.pick].weight *
          mean_decode_cost({exposure.paths, 1}, its, scenario_.packet_bytes_in(its.allocation.mode))
              .ns;
    }
    return known->second;
  }

  const PlannedRun& run_;
  const Scenario& scenario_;
  std::vector<PlacedPick> picks_;
  PathSet crowd_;
  std::deque<PathSet> promised_;
  std::vector<std::vector<Exposure>> exposures_;  // For each layer. The crowd's come first.
  std::map<Key, Harm> harms_;
  std::map<Key, double> times_;
};

}  // namespace

std::optional<CertifiedRun> with_cheaper_codes(const Policy& plain) {
  constexpr std::size_t kJudgedOn = 96;
  constexpr double kMoreCaution = 3;
  constexpr double kMostCaution = 300;
  constexpr double kAimedAt = 0.9 * kMeasuredTolerance;
  constexpr double kMostOverlap = 2.5;
  const Problem& problem = plain.problem();
  const Scenario& scenario = problem.scenario();
  if (scenario.coding.scheme != Scheme::kAuto || scenario.coding.field != Field::kBytes)
    return std::nullopt;
  // Such phones all lose nearly the same packets, so one bad draw of rows would fail them together.
  if (problem.alternates()) return std::nullopt;
  bool has_choice = false;
  for (std::size_t layer = 0; layer < problem.layers(); ++layer)
    has_choice |= may_have_xor_rows(plain, layer);
  if (!has_choice) return std::nullopt;
  const PlannedRun strata(plain, plain.tables->strata());
  const double plain_kbps = sample_kbps(scenario, strata, kJudgedOn);
  const auto bitrate_lost = [&](const Policy& policy) {
    const double kbps =
        sample_kbps(scenario, PlannedRun(policy, plain.tables->strata()), kJudgedOn);
    return plain_kbps > 0 ? 1 - kbps / plain_kbps : 0;
  };
  CodeChoice choice(strata);

  // Layers fail together, so their harms add up to more than they do at once.
  Policy policy = plain;
  policy.codes = choice.fastest_within(kMeasuredTolerance, 1);
  const double at_once = bitrate_lost(policy);
  double tolerance = kMeasuredTolerance;
  if (at_once > 0)
    tolerance *= std::min(kAimedAt / at_once, problem.is_steady() ? kMostOverlap : 1);

  // Near a steady run's smallest budget one slot can be worth the whole tolerance, so its packets
  // stay if they can.
  const auto certify_codes = [&] {
    return certified(problem.is_steady() ? policy : calibrated(policy), Effort::kUsual,
                     problem.is_steady());
  };
  // Where sizes vary, the plain codes' own certificate would also take some of the bitrate.
  double lost_anyway = 0;
  if (!problem.is_steady()) {
    if (const std::optional<CertifiedRun> dense = certified(calibrated(plain), Effort::kUsual))
      lost_anyway = bitrate_lost(dense->policy());
  }
  const auto lost_by = [&](const CertifiedRun& coded) {
    return bitrate_lost(coded.policy()) - lost_anyway;
  };
  std::vector<CodeRule> before;
  for (double caution = 1; caution < kMostCaution; before = policy.codes) {
    policy.codes = choice.fastest_within(tolerance, caution);
    if (policy.codes == std::vector<CodeRule>(problem.layers())) break;
    if (const double lost = problem.is_steady() ? bitrate_lost(policy) : 0;
        lost > kMeasuredTolerance) {
      tolerance *= std::max(kAimedAt / lost, 0.5);
      caution *= std::sqrt(kMoreCaution);
      continue;
    }
    std::optional<CertifiedRun> coded = policy.codes != before ? certify_codes() : std::nullopt;
    const double lost = coded ? lost_by(*coded) : 0;
    if (coded && lost <= kMeasuredTolerance) return coded;
    // Such certificates take long, and what their margin costs no caution brings back.
    if (coded && !problem.is_steady() && caution > 1) break;
    const bool has_same_packets = coded && coded->run->split(0).packets == strata.split(0).packets;
    if (has_same_packets) tolerance *= std::max(kAimedAt / lost, 0.5);
    caution *= has_same_packets ? std::sqrt(kMoreCaution) : kMoreCaution;
  }

  // At the very smallest budget some promises have no room at all. The fewest rest on the top
  // layers, which are the dearest to decode.
  for (CodeRule& rule : policy.codes) {
    if (std::exchange(rule, {}) == CodeRule{}) continue;
    if (policy.codes == std::vector<CodeRule>(problem.layers())) break;
    if (std::optional<CertifiedRun> coded = certify_codes();
        coded && lost_by(*coded) <= kMeasuredTolerance)
      return coded;
  }
  return std::nullopt;
}

}  // namespace layercast::inline planner
