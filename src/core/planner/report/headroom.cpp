#include "core/planner/report/headroom.h"

#include <algorithm>
#include <memory>
#include <numeric>
#include <set>

#include "core/base/parallel.h"
#include "core/planner/channels/phone_sets.h"
#include "core/planner/channels/variations.h"
#include "core/planner/evaluation/run_share.h"
#include "core/planner/probability/chance.h"
#include "core/planner/run/bisection.h"
#include "core/planner/run/planner_memory.h"

namespace layercast::inline planner {
namespace {

// The layers' exact failures mostly decide it without any path.
bool keeps_promise(const Scenario& scenario, const Broadcast& broadcast, const Group& group) {
  const LossModel& model = group.loss;
  const std::span<const PlacedLayer> needed = broadcast.needed_for(group.target_layer, model);
  const double wanted = scenario.promise;
  Precision precision = Precision::for_groups_of(scenario, 4);
  precision.decides = wanted;

  const std::vector<WeightedPhone> phones = kinds_of_phone(model, 0, group.coverage);
  // Any higher rendition meets the target too.
  if (phones.empty() || broadcast.are_renditions)
    return judged_reach(broadcast, group, precision).chance.back() >= wanted;
  Sampling sampling = Precision::for_groups_of(scenario, 8).sampling;
  const double spoiled = chance_spoiled(model, needed);
  const auto is_rare = [&](double failure) { return either(failure, spoiled) <= 1 - wanted; };
  sampling.batches =
      batches_for(broadcast.slots, sampling.batches / (phones.size() > 1 ? 2 : 1), 1);

  std::vector<std::vector<LayerResult>> results;
  std::vector<double> least;
  std::vector<double> most;
  for (const WeightedPhone& phone : phones) {
    results.push_back(Evaluator(broadcast.slots, phone.phone, sampling).exact_results(needed));
    most.push_back(phone.weight * union_bound(results.back()));
    least.push_back(0);
    for (const LayerResult& layer : results.back()) {
      if (layer.exact) least.back() = std::max(least.back(), phone.weight * *layer.exact);
    }
  }
  const auto sum = [](const std::vector<double>& values) {
    return std::accumulate(values.begin(), values.end(), 0.0);
  };
  for (std::size_t index = 0; index < phones.size() && is_rare(sum(least)) && !is_rare(sum(most));
       ++index) {
    Evaluator evaluator(broadcast.slots, phones[index].phone, sampling, needed);
    evaluator.sample(results[index]);
    least[index] = most[index] = phones[index].weight * Evaluator::odds_of(results[index]).failure;
  }
  return is_rare(sum(most));
}

class HeadroomSearch {
 public:
  HeadroomSearch(const Scenario& scenario, const Group& group, const PromiseCheck& keeps)
      : scenario_(scenario), group_(group), keeps_(keeps) {}

  void find_loss(Headroom& room) {
    constexpr double kUsualLoss = 0.25;
    const std::optional<double> least = least_mean_loss(group_.loss);
    if (!least) return;
    bool ends_with_the_model = false;
    const auto keeps = [&](double loss) {
      const std::optional<LossModel> changed = with_mean_loss(group_.loss, loss);
      if (changed && keeps_promise(*changed)) return true;
      ends_with_the_model = !changed;
      return false;
    };
    const std::optional<double> found = under_all_profiles([&] {
      const auto edge = edge_near(kUsualLoss, std::max(kSmallChance, *least), 1, halvings(), keeps);
      return !edge && keeps(*least) ? least : edge;
    });
    if (ends_with_the_model || found == 1) return;
    room.loss = found;
    room.no_loss_will_do = !found;
  }

  void find_fades(Headroom& room) {
    if (has_own_bursts(group_.loss)) room.fades = longest_fades(group_.loss, with_longer_fades);
    const auto [ms, timed] = bursts_in_time(group_.loss, scenario_.timing());
    const std::optional<double> factor =
        timed ? longest_fades(*timed, with_slower_process) : room.fades;
    room.no_fades_will_do = !factor;
    if (ms > 0 && factor && *factor < kLongestFadesTried) room.burst_ms = ms * *factor;
  }

  void find_sinr(Headroom& room) {
    constexpr double kStepsInDb = 10;
    constexpr std::int64_t kMostSteps = 2048;
    if (!group_.loss.radio) return;
    const RadioLink& radio = *group_.loss.radio;
    const auto keeps = [&](std::int64_t fall) {
      LossModel changed = group_.loss;
      SeatMap seats = *radio.seats;
      for (double& sinr_db : seats.sinr_db) sinr_db -= static_cast<double>(fall) / kStepsInDb;
      changed.radio.emplace(radio).seats = std::make_shared<const SeatMap>(std::move(seats));
      return keeps_promise(changed);
    };
    const std::int64_t steps =
        under_all_profiles([&] { return last_for_which(-kMostSteps, kMostSteps, keeps); });
    room.no_sinr_will_do = steps == -kMostSteps;
    if (!room.no_sinr_will_do) room.sinr_db = static_cast<double>(steps) / kStepsInDb;
  }

 private:
  // As a factor on the model's. Very long fades are rare, and may cost less than shorter ones, so
  // it steps up to the first length that fails.
  std::optional<double> longest_fades(const LossModel& model,
                                      LossModel (&stretched)(LossModel, double)) {
    constexpr double kShortest = 1.0 / 4096;
    const auto keeps = [&](double factor) { return keeps_promise(stretched(model, factor)); };
    return under_all_profiles(
        [&] { return edge_near(1, kShortest, kLongestFadesTried, halvings(), keeps); });
  }

  int halvings() const {
    return Precision::for_groups_of(scenario_, 8).sampling.batches < 4 ? 3 : 6;
  }

  bool keeps_on(const LossModel& model) const {
    Group changed = group_;
    changed.loss = model;
    return keeps_(changed);
  }

  bool keeps_promise(const LossModel& model) {
    const bool keeps = keeps_on(hardest_ ? under_each_profile(model)[*hardest_] : as_met(model));
    if (keeps) last_kept_ = model;
    return keeps;
  }

  // The search follows one delay profile, and turns to any other that fails at its answer.
  template <typename Search>
  std::invoke_result_t<Search> under_all_profiles(const Search& search) {
    for (std::set<std::size_t> followed;; followed.insert(*hardest_)) {
      last_kept_ = {};
      const auto found = search();
      if (!has_open_profile(last_kept_)) return found;
      const std::vector<LossModel> all = under_each_profile(last_kept_);
      std::size_t index = 0;
      while (index < all.size() && (followed.contains(index) || keeps_on(all[index]))) ++index;
      if (index == all.size()) return found;
      hardest_ = index;
    }
  }

  const Scenario& scenario_;
  const Group& group_;
  const PromiseCheck& keeps_;
  // At first it is the one that phones meet.
  std::optional<std::size_t> hardest_;
  LossModel last_kept_;
};

std::vector<Headroom> headroom_by(const Scenario& scenario, std::size_t slots,
                                  const PromiseCheck& keeps) {
  std::vector<Headroom> headrooms(scenario.groups.size());
  in_parallel(3 * headrooms.size(), threads_for(slots), [&](std::size_t turn) {
    Group group = scenario.groups[turn / 3];
    if (group.target_layer == 0) return;
    group.loss = with_bad_state_worse(group.loss);
    HeadroomSearch search(scenario, group, keeps);
    Headroom& room = headrooms[turn / 3];
    if (turn % 3 == 0) search.find_loss(room);
    if (turn % 3 == 1) search.find_fades(room);
    if (turn % 3 == 2) search.find_sinr(room);
  });
  return headrooms;
}

PromiseCheck check_of(const Scenario& scenario, const Allocation& allocation) {
  std::vector<Broadcast> sent;
  for (const Ladder& ladder : scenario.video.ladders())
    sent.emplace_back(scenario.timeline(), allocation, ladder);
  return [&scenario, streams = std::move(sent)](const Group& group) {
    return keeps_promise(scenario, streams[group.stream], group);
  };
}

Sampling sampling_for_curves(const Scenario& scenario) {
  Sampling sampling = Precision::for_groups_of(scenario, 16).sampling;
  sampling.rarity = 0.1;
  return sampling;
}

}  // namespace

PromiseCheck promise_check(const Planner& planner) {
  const Scenario& scenario = planner.scenario();
  const PlannedRun& run = planner.memory().run();
  if (run.is_steady()) {
    const LayerSizes& sizes = run.classes().front().sizes;
    return check_of(scenario, planner.memory().allocation(sizes));
  }
  return [&scenario, &run,
          attendance = attendance_in(scenario, scenario.planned_segments())](const Group& group) {
    return reaches(scenario.promise, scenario, run,
                   run.policy().problem().classes_met_by(attendance, group), group);
  };
}

std::vector<Headroom> headroom(const Scenario& scenario, const Allocation& allocation) {
  const std::size_t used = allocation.schedule.size() - std::ranges::count(allocation.schedule, 0);
  return headroom_by(scenario, used, check_of(scenario, allocation));
}

std::vector<Headroom> headroom(const Planner& planner) {
  return headroom_by(planner.scenario(), planner.memory().run().block().size(),
                     promise_check(planner));
}

std::vector<QualityAtLoss> quality_by_loss(const Scenario& scenario, const Group& group,
                                           const Allocation& allocation,
                                           std::span<const double> losses) {
  const Broadcast broadcast(scenario.timeline(), allocation, scenario.ladder_of(group));
  const Sampling sampling = sampling_for_curves(scenario);
  std::vector<QualityAtLoss> curve;
  for (const double loss : losses) {
    if (const std::optional<LossModel> changed = with_mean_loss(group.loss, loss)) {
      curve.push_back(
          {loss, reach_at(broadcast, {&*changed, 0.5}, broadcast.layers.size(), sampling)});
    }
  }
  return curve;
}

Reach quality_at_sinr(const Scenario& scenario, const Group& group, const Allocation& allocation,
                      double sinr_db) {
  const Broadcast broadcast(scenario.timeline(), allocation, scenario.ladder_of(group));
  const LossModel seat = at_sinr(group.loss, sinr_db);
  const Sampling sampling = sampling_for_curves(scenario);
  // A phone has one placement, among the seats and in every range of losses.
  const auto [from, to] = group.loss.radio->seats->placements_near(sinr_db);
  if (from == to) return reach_at(broadcast, {&seat, from}, broadcast.layers.size(), sampling);
  return reach_over(broadcast, seat, from, to, broadcast.layers.size(),
                    {.sampling = sampling, .points = 2});
}

}  // namespace layercast::inline planner
