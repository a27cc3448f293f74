#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "cli/plan_output.h"
#include "cli/table.h"
#include "core/channel/radio/propagation.h"
#include "core/planner/probability/chance.h"
#include "core/planner/probability/run_risk.h"
#include "core/scenario/layer_limit.h"
#include "results/export/cost_json.h"
#include "results/verdict/trimming.h"
#include "results/verdict/words.h"

namespace layercast::inline cli {
namespace {

std::string rounded(double number) { return with_commas(std::llround(number)); }

std::string slots_text(const Scenario& scenario, std::optional<std::uint32_t> slots,
                       std::optional<double> kbps = {}) {
  if (!slots) return "more than any budget";
  const std::string text = counted(scenario.stated(*slots), "slot");
  return kbps ? fmt::format("{} ({} kbit/s with headers)", text, rounded(*kbps)) : text;
}

std::string slots_cell(const Scenario& scenario, std::optional<std::uint32_t> slots) {
  return slots ? with_commas(scenario.stated(*slots)) : "none";
}

// With several modes a budget has no rate of its own: fewer slots in faster modes may carry more.
bool slots_have_one_rate(const Scenario& scenario) { return scenario.modes.size() < 2; }

std::string chance_text(const Group& group, double chance, Certainty certainty) {
  if (group.target_layer == 0) return fmt::format("{} {:7}", kNothing, "");
  return fmt::format("{} {:7}", percent(chance), name_of(certainty));
}

std::string aim_text(const Scenario& scenario) {
  if (scenario.protect == Protect::kWorstPhone) return exact_percent(scenario.plan_for);
  return fmt::format("{} of each group's outcomes", exact_percent(scenario.promise));
}

const char* every_group(const Scenario& scenario) {
  return std::ranges::all_of(scenario.groups, &Group::target_layer) ? "every group"
                                                                    : "every group with a target";
}

std::string share_text(std::optional<double> share) {
  if (!share) return kNothing;
  return fmt::format("{:.1f}%", 100 * *share);
}

std::string mhz_text(std::optional<double> mhz) {
  if (!mhz) return kNothing;
  return *mhz < 100 ? fmt::format("{:.3g}", *mhz) : rounded(*mhz);
}

std::string carrier_text(const Scenario& scenario, std::uint32_t slots, std::uint32_t stated) {
  const std::optional<double> mhz = scenario.mhz(slots);
  return fmt::format("{} ({}{} of the carrier)", counted(stated, "slot"),
                     mhz ? mhz_text(mhz) + " MHz, " : "",
                     share_text(scenario.carrier_share(slots)));
}

// Nothing unless the plan sends a promised layer in another mode than the smallest budget does.
std::string leanest_modes_text(const Scenario& scenario, const Assessment& assessment) {
  std::vector<std::string> others;
  for (std::size_t layer = 0; const std::uint8_t mode : assessment.min_budget_modes) {
    const auto needs_it = [&](const Group& group) {
      return group.target_layer > 0 && layer < scenario.target_in_plan(group) &&
             layer >= scenario.ladder_of(group).first_needed_for(group.target_layer);
    };
    if (mode != scenario.coding.modes[layer] && std::ranges::any_of(scenario.groups, needs_it))
      others.push_back(fmt::format("layer {} in {}", layer_label(scenario.video, layer),
                                   scenario.modes[mode].name));
    ++layer;
  }
  if (others.empty() || !assessment.min_budget) return "";
  const std::string text = fmt::format("The smallest budget sends {}.", fmt::join(others, ", "));
  if (scenario.carrier_share(assessment.min_budget) > 1) return text + "\n";
  return fmt::format("{} For that plan, add --set budget={}.\n", text,
                     scenario.stated(*assessment.min_budget));
}

std::string needs_text(const PlanReport& report) {
  const Scenario& scenario = report.scenario;
  const Assessment& assessment = report.assessment;
  if (assessment.limiting_group.empty()) return "No group is promised anything.\n";
  const std::string peak =
      report.sizes_vary ? fmt::format("Peak budget: {}, for segment {} to keep {} by itself.\n",
                                      slots_text(scenario, assessment.peak_budget),
                                      assessment.limiting.segment, aim_text(scenario))
                        : "";
  return fmt::format("Smallest budget: {} for {}, set by {}.\nWithout the margin: {} for {}.\n",
                     scenario.carrier && assessment.min_budget
                         ? carrier_text(scenario, *assessment.min_budget,
                                        scenario.stated(*assessment.min_budget))
                         : slots_text(scenario, assessment.min_budget,
                                      slots_have_one_rate(scenario) ? assessment.min_budget_kbps
                                                                    : std::nullopt),
                     aim_text(scenario), assessment.limiting_group,
                     slots_text(scenario, assessment.min_budget_at_promise),
                     exact_percent(scenario.promise)) +
         peak + leanest_modes_text(scenario, assessment);
}

// Whether the mode can carry every layer that the group needs.
bool is_open_to(const Scenario& scenario, std::size_t mode, const Group& group) {
  for (std::size_t layer = scenario.ladder_of(group).first_needed_for(group.target_layer);
       layer < scenario.target_in_plan(group); ++layer) {
    if (!is_mode_open(scenario, mode, layer)) return false;
  }
  return true;
}

// Why no budget is enough.
std::string obstacle_text(const PlanReport& report) {
  const Scenario& scenario = report.scenario;
  const Assessment& assessment = report.assessment;
  for (const Group& group : scenario.groups) {
    const auto wanted = scenario.ladder_of(group).needed_for(group.target_layer,
                                                             assessment.limiting.allocation.layers);
    const double spoiled = any_of(group.loss.corrupt, source_packets_in(wanted));
    if (spoiled < 1 - scenario.plan_for || spoiled == 0) continue;
    return fmt::format("Corrupted packets alone spoil {} of the segments of {}.\n",
                       percent(spoiled), group.name);
  }
  for (std::size_t index = 0; index < scenario.groups.size(); ++index) {
    if (!assessment.groups[index].trace_limits_risk ||
        scenario.groups[index].name != assessment.limiting_group)
      continue;
    return fmt::format(
        "The trace of {} is too short, or its outages too long, to show such a promise kept.\n",
        assessment.limiting_group);
  }
  std::string seat;
  bool lacks_a_mode = false;
  for (const Group& group : scenario.groups) {
    if (group.name != assessment.limiting_group) continue;
    for (std::size_t mode = 0; mode < scenario.modes.size(); ++mode)
      lacks_a_mode |= !is_open_to(scenario, mode, group);
    const std::optional<RadioLink> radio = group.assumed.value_or(group.loss).radio;
    if (!radio) continue;
    const double has = radio->propagation->received_db(radio->seats->at(group.coverage));
    const double needs = std::ranges::min(radio->thresholds_db);
    seat = fmt::format(
        "The worst covered seat of {} has {:.1f} dB, and the sturdiest mode "
        "needs {:.1f} dB before any fading, drift or other loss.\n",
        group.name, has, needs);
    if (has < needs) return "No budget is enough. " + seat;
  }
  if (lacks_a_mode) {
    return fmt::format(
        "No budget is enough. If {} needs a closed mode, use shorter segments. Where one fade can "
        "outlast a segment and its spread, a longer deadline helps.\n{}",
        assessment.limiting_group, seat);
  }
  return "No budget is enough. Where one fade can outlast a segment and its spread, only longer "
         "segments or a longer deadline help.\n" +
         seat;
}

// Nothing for more than a standard carrier has.
std::optional<std::string> budget_offer(const Scenario& scenario, std::uint32_t slots) {
  std::string offer = fmt::format("budget = {}", scenario.stated(slots));
  if (scenario.carrier && slots > scenario.most_slots()) {
    if (scenario.carrier->is_standard) return std::nullopt;
    const double slots_per_s = std::ceil(1000.0 * slots / scenario.segment_ms);
    offer += fmt::format(" with carrier.slots_per_s = {:.0f}", slots_per_s);
    if (const std::optional<double> mhz = scenario.carrier->mhz) {
      offer += fmt::format(" and carrier.mhz = {:.5g}",
                           *mhz * slots_per_s / scenario.carrier->slots_per_s);
    }
  }
  return offer + (scenario.coding.packets.empty() ? "" : ", without coding.packets");
}

std::vector<std::string> remedies(const PlanReport& report, const Alternatives& alternatives) {
  const Scenario& scenario = report.scenario;
  const Assessment& assessment = report.assessment;
  std::vector<std::string> lines;
  if (assessment.min_budget) {
    if (const auto offer = budget_offer(scenario, *assessment.min_budget)) lines.push_back(*offer);
  }
  const LargerCarrier& larger = report.larger;
  const char* const all_slots = larger.has_budget ? ", without budget" : "";
  if (larger.subframes)
    lines.push_back(fmt::format("carrier.subframes = {}{}", *larger.subframes, all_slots));
  if (larger.share) lines.push_back(fmt::format("carrier.share = {}{}", *larger.share, all_slots));
  if (larger.mhz) lines.push_back(fmt::format("carrier.mhz = {}{}", *larger.mhz, all_slots));
  if (alternatives.capped) {
    lines.push_back(
        fmt::format("{}.capped = true, which cuts the peaks and keeps at least {} of the bytes",
                    scenario.video.key(), exact_percent(scenario.video.keep_bytes)));
  }
  if (alternatives.shed_peaks) {
    lines.emplace_back(
        "shed_peaks = true, which keeps the promise only for groups that are present for most of "
        "the run");
  }
  if (alternatives.no_margin) {
    lines.push_back(
        fmt::format("plan_for = {}, which leaves no margin for bad luck", scenario.promise));
  }
  if (alternatives.spread_ms) {
    lines.push_back(fmt::format("spread_ms = {}, which leaves {} ms to decode",
                                *alternatives.spread_ms,
                                scenario.deadline_ms - *alternatives.spread_ms));
  }
  if (alternatives.video_share) {
    lines.push_back(fmt::format("every {} at {:.0f}% of its bitrate", scenario.video.noun(),
                                100 * *alternatives.video_share));
  }
  if (alternatives.limiting_target) {
    lines.push_back(fmt::format("target_layer = {} for {}", *alternatives.limiting_target,
                                assessment.limiting_group));
  }
  if (alternatives.top_target) {
    lines.push_back(fmt::format("no target_layer above {}", *alternatives.top_target));
  }
  if (alternatives.coverage) {
    lines.push_back(fmt::format(
        "coverage = {} for every group{}", *alternatives.coverage,
        std::ranges::min(scenario.groups, {}, &Group::coverage).coverage < *alternatives.coverage
            ? " that has more"
            : ""));
  }
  return lines;
}

std::string rates_text(std::span<const double> kbps) {
  std::vector<std::string> rates;
  for (const double rate : kbps) rates.push_back(rounded(rate));
  return fmt::format("{}", fmt::join(rates, " / "));
}

void print_sharing(const PlanReport& report, const Sharing& sharing) {
  const Scenario& scenario = report.scenario;
  const std::vector<double> kbps = scenario.layer_kbps();
  std::vector<Row> rows{{"Stream", "kbit/s", "Of the phones", "Of the air", "Slots by itself"}};
  for (const StreamAir& air : sharing.streams) {
    const std::size_t stream = rows.size() - 1;
    rows.push_back({scenario.video.streams[stream].name,
                    rates_text(scenario.video.ladder(stream).part_of(kbps)),
                    share_text(scenario.audience_of(stream)), share_text(air.share),
                    slots_cell(scenario, air.min_budget_alone)});
  }
  print_table(rows, 2);
  if (const std::optional<double> saved = sharing.saved_by(report.assessment.min_budget)) {
    fmt::print("Separate budgets would take {}. Sharing one {} {}.\n",
               slots_text(scenario, sharing.separate_budgets()), *saved < 0 ? "costs" : "saves",
               share_text(std::abs(*saved)));
  }
  fmt::print("\n");
}

// The video, and how it goes on air.
void print_broadcast(const PlanReport& report) {
  const Scenario& scenario = report.scenario;
  if (report.sharing) {
    print_sharing(report, *report.sharing);
  } else {
    fmt::print(
        "Video: {} kbit/s, {}.\n", rates_text(scenario.layer_kbps()),
        scenario.video.has_only_renditions() ? "as renditions" : "each layer with those below it");
  }
  fmt::print(
      "spread_ms = {}: {}\n", scenario.spread().ms,
      scenario.spread().ms == 0
          ? "each segment stays in its own frame."
          : fmt::format(
                "a segment's packets run on so long after its frame, of a deadline of {} ms.",
                with_commas(scenario.deadline_ms)));
  if (scenario.air)
    fmt::print("On air: {} of the time.\n",
               exact_percent(std::round(scenario.timing().air_share() * 1e4) / 1e4));
  if (scenario.packet_slots() > 1) {
    fmt::print("carrier.packet_slots = {}: each packet spans so many, and is lost with any.\n",
               scenario.packet_slots());
  }
  if (const std::optional<double> kbps = report.assessment.wire_kbps) {
    fmt::print("On the wire, the smallest budget is {} kbit/s with signatures, UDP and IP.\n",
               rounded(*kbps));
  }
  fmt::print("A picture is due at most {} ms after it leaves the encoder.\n",
             with_commas(viewer_delay_ms(scenario)));
  if (!slots_have_one_rate(scenario)) {
    fmt::print("In the modes of this plan, its packets come to {} kbit/s with headers.\n",
               rounded(report.assessment.air_kbps));
  }
  if (const std::optional<SingleMode>& single = report.single_mode) {
    fmt::print("The best single mode for all {}s is {}, which needs {}.\n", scenario.video.noun(),
               scenario.modes[single->mode].name, slots_text(scenario, single->min_budget));
  } else if (!scenario.modes.empty()) {
    fmt::print("No single mode for all {}s keeps the promises.\n", scenario.video.noun());
  }
}

void print_layers(const PlanReport& report) {
  const SegmentView& shown = report.shown;
  if (report.sizes_vary || !report.event_plans.empty()) {
    fmt::print("The plan of segment {}{}:\n", shown.segment,
               shown.segment == report.assessment.limiting.segment
                   ? ", which needs most (--segment N shows another)"
                   : "");
  }
  const std::vector<Mode>& modes = report.scenario.modes;
  std::vector<Row> rows{{"Layer", "Source packets", "Packets", "FEC overhead"}};
  if (report.scenario.video.has_only_renditions()) rows.back().front() = "Rendition";
  if (!modes.empty()) rows.back().insert(rows.back().begin() + 1, "Mode");
  if (!report.seat_shares.empty()) rows.back().emplace_back("Seats");
  for (const LayerAllocation& layer : shown.allocation.layers) {
    rows.push_back({layer_label(report.scenario.video, rows.size() - 1),
                    with_commas(layer.source_packets),
                    layer.packets == 0 ? "not sent" : with_commas(layer.packets),
                    share_text(fec_overhead(layer))});
    if (!modes.empty()) rows.back().insert(rows.back().begin() + 1, modes[layer.mode].name);
    if (!report.seat_shares.empty())
      rows.back().push_back(percent(report.seat_shares[rows.size() - 2]));
  }
  print_table(rows, modes.empty() ? 1 : 2);
  if (!report.seat_shares.empty()) {
    fmt::print("Seats: of all that have sinr_db, those that keep the {} {} of the time.\n",
               report.scenario.video.noun(), exact_percent(report.scenario.promise));
  }
  if (report.cheaper) {
    fmt::print("With budget = {}, phones would decode about {:.1f} times as fast.\n",
               report.scenario.stated(report.cheaper->budget), report.cheaper->times_faster);
  }
}

void print_open_profiles(const PlanReport& report) {
  if (report.if_named.empty()) return;
  const Scenario assumed = as_assumed(report.scenario);
  const bool offers_antennas = report.if_named.back().adds_an_antenna;
  fmt::print(
      "Assumed: any delay profile, and {}. Bitrates and seats are for the profile that needs most: "
      "{}.\n"
      "If you name {}, the smallest budget is about:\n",
      offers_antennas ? "by default one antenna" : "the antennas given", profiles_met(assumed),
      offers_antennas ? "them" : "it");
  std::vector<Row> rows{{"fading.profile", "Slots", "MHz"}};
  if (offers_antennas) rows.back().insert(rows.back().end(), {"With antennas = 2", "MHz"});
  for (const std::string_view profile : kProfileNames) {
    Row& row = rows.emplace_back(Row{std::string(profile)});
    for (const NamedRadio& named : report.if_named) {
      if (name_of(named.profile) != profile) continue;
      row.insert(row.end(), {slots_cell(assumed, named.slots), mhz_text(assumed.mhz(named.slots))});
    }
  }
  print_table(rows);
  fmt::print("\n");
}

// Why the risk is not down to what the planner aims at.
void print_risk_notes(const Scenario& scenario, const Prediction& prediction) {
  std::vector<std::string> short_traces;
  bool has_shared_fades = false;
  for (std::size_t index = 0; index < scenario.groups.size(); ++index) {
    const Group& group = scenario.groups[index];
    if (prediction.groups[index].trace_limits_risk) {
      short_traces.push_back(group.name);
    } else if (prediction.groups[index].risk > kAcceptedRisk) {
      has_shared_fades |= group.loss.group_fades || group.loss.cell_fades;
    }
  }
  if (!short_traces.empty()) {
    fmt::print("The trace of {} is too short to show a lower risk.\n",
               fmt::join(short_traces, ", "));
  }
  if (has_shared_fades) {
    fmt::print(
        "A shared fade fails many phones at once, so a run this short does not reach a risk of {} "
        "at this budget.\n",
        kAcceptedRisk);
  }
}

// Rounded down, with more decimals where it would else read as 0.
std::string limit_text(std::optional<double> limit, bool none_will_do, int decimals) {
  if (!limit) return none_will_do ? "none will do" : kNothing;
  double scale = std::pow(10, decimals);
  for (; *limit > 0 && *limit * scale < 1; ++decimals) scale *= 10;
  return fmt::format("{:.{}f}", std::floor(*limit * scale) / scale, decimals);
}

void print_headroom(const PlanReport& report) {
  std::vector<Row> rows{{"Group", "loss", "burst_ms"}};
  for (std::size_t index = 0; index < report.headrooms.size(); ++index) {
    const Headroom& room = report.headrooms[index];
    if (!room.loss && !room.burst_ms && !room.no_loss_will_do && !room.no_fades_will_do) continue;
    rows.push_back({report.scenario.groups[index].name,
                    limit_text(room.loss, room.no_loss_will_do, 3),
                    limit_text(room.burst_ms, room.no_fades_will_do, 1)});
  }
  if (rows.size() == 1) return;
  fmt::print("\nThis plan keeps a group at {} up to either of these:\n",
             exact_percent(report.scenario.promise));
  print_table(rows);
}

void print_sinr_headroom(const PlanReport& report) {
  std::vector<Row> rows{{"Group", "dB"}};
  for (std::size_t index = 0; index < report.headrooms.size(); ++index) {
    const Headroom& room = report.headrooms[index];
    if (!room.sinr_db && !room.no_sinr_will_do) continue;
    rows.push_back({report.scenario.groups[index].name,
                    room.sinr_db ? fmt::format("{:.1f}", *room.sinr_db) : "none will do"});
  }
  if (rows.size() == 1) return;
  fmt::print("\nThis plan keeps a group at {} if the SINR of all its seats falls by up to:\n",
             exact_percent(report.scenario.promise));
  print_table(rows);
}

void print_video_headroom(const PlanReport& report) {
  if (!report.video_headroom) return;
  fmt::print(
      "\nVideo headroom: this plan keeps {} at {} if all {}s turn out up to {:.2f} "
      "times as large{}. A scenario of that size is planned anew, and may need more.\n",
      every_group(report.scenario), exact_percent(report.scenario.promise),
      report.scenario.video.noun(), std::floor(100 * *report.video_headroom) / 100,
      *report.video_headroom >= kMostVideoHeadroom ? ", the most that was tried" : "");
}

void print_prediction(const Scenario& scenario, const Prediction& prediction) {
  const bool has_events = scenario.unplanned_events() > 0;
  constexpr double kLeastRiskShown = kAcceptedRisk / 1e5;
  std::vector<Row> rows{
      {"Group", "Phones", "Target", "Worst phone        ", "Mean phone        ", "Mean kbit/s"}};
  for (const Group& group : scenario.groups) {
    const GroupPrediction& odds = prediction.groups[rows.size() - 1];
    const std::string judged =
        group.coverage < 1 ? fmt::format(" (best {})", exact_percent(group.coverage)) : "";
    rows.push_back(
        {group.name + judged, with_commas(group.phones), std::to_string(group.target_layer),
         chance_text(group, odds.worst_success, odds.worst_certainty),
         chance_text(group, odds.mean_success, odds.mean_certainty), rounded(odds.judged_kbps)});
  }
  print_table(rows);
  const bool judges_all = std::ranges::min(scenario.groups, {}, &Group::coverage).coverage == 1;
  fmt::print("\nMean bitrate: {} kbit/s{}. Risk that a run of {}{} misses a promise: {}.\n",
             rounded(prediction.mean_kbps), judges_all ? "" : ", with the phones outside coverage",
             counted(scenario.segments, "segment"), has_events ? " without events" : "",
             prediction.risk < kLeastRiskShown ? fmt::format("below {:.0g}", kLeastRiskShown)
                                               : fmt::format("{:.2g}", prediction.risk));
  print_risk_notes(scenario, prediction);
  if (const std::optional<double> least = least_success(scenario, prediction.groups);
      least && scenario.protect == Protect::kGroup) {
    fmt::print(
        "Only each group's share is promised. The worst phone of all misses its target in {} of "
        "the segments.\n",
        percent(1 - *least));
  }
}

void print_comparison(const PlanReport& report) {
  std::vector<Row> rows{{"Approach", "Smallest budget", "Mean kbit/s", "Worst phone on target"}};
  const bool has_mhz = report.scenario.mhz(report.scenario.budget).has_value();
  if (has_mhz) rows.back().insert(rows.back().begin() + 2, "MHz");
  for (const Comparison& row : report.comparison) {
    rows.push_back({row.name, slots_cell(report.scenario, row.min_budget), rounded(row.mean_kbps),
                    shown(row.worst_success)});
    if (has_mhz)
      rows.back().insert(rows.back().begin() + 2, mhz_text(report.scenario.mhz(row.min_budget)));
  }
  fmt::print("\n");
  print_table(rows);
  fmt::print(
      "\nThe last two columns are for {} on the true channels. One stream is cut to what fits.\n"
      "The independent-loss plan only believes that its budget is enough.\n",
      counted(report.scenario.stated_budget(), "slot"));
  for (const Comparison& row : report.comparison) {
    if (row.overhead) fmt::print("Block FEC needs an overhead of {}.\n", share_text(row.overhead));
    if (row.break_even_phones) {
      fmt::print("The {}s take fewer slots than unicast above {}.\n", report.scenario.video.noun(),
                 counted(*row.break_even_phones, "phone"));
    }
    if (!row.wins_at_overhead) continue;
    fmt::print(
        "{} no more slots than the layers from a layering_overhead of {:.2f}. It is now {}.\n",
        report.scenario.video.has_only_renditions() ? "The renditions need" : "Simulcast needs",
        *row.wins_at_overhead, report.scenario.video.layering_overhead);
  }
  if (report.scenario.video.layering_overhead == 0 && report.scenario.video.most_layers() > 1) {
    fmt::print(
        "These rows take layering to cost no bitrate, which flatters it. Set "
        "{}.layering_overhead to your encoder's.\n",
        report.scenario.video.key());
  }
}

std::string given_budget_text(const Scenario& scenario, const Assessment& assessment) {
  if (scenario.carrier) return carrier_text(scenario, scenario.budget, scenario.stated_budget());
  const std::optional<double> kbps =
      slots_have_one_rate(scenario) ? std::optional(assessment.air_kbps) : std::nullopt;
  if (assessment.used_slots >= scenario.budget) return slots_text(scenario, scenario.budget, kbps);
  return fmt::format("{} ({} in use{})", slots_text(scenario, scenario.budget),
                     with_commas(assessment.used_slots),
                     kbps ? fmt::format(", at {} kbit/s with headers", rounded(*kbps)) : "");
}

std::string headline(const PlanReport& report) {
  const Scenario& scenario = report.scenario;
  const std::string budget = given_budget_text(scenario, report.assessment);
  if (scenario.coding.packets.empty()) {
    return fmt::format("{}: a budget of {} is {}.\n", scenario.name, budget,
                       report.assessment.feasible ? "enough" : "too small");
  }
  return fmt::format("{}: your own packets in {} {} {} for {}.\n", scenario.name, budget,
                     report.assessment.feasible ? "reach" : "do not reach", aim_text(scenario),
                     every_group(scenario));
}

void print_event_plans(const PlanReport& report) {
  std::vector<Row> rows{{"Planned events", "In", "Smallest budget", "Mean kbit/s"}};
  for (const RunPart& part : report.assessment.parts) {
    Row row{"none", "the other segments", slots_cell(report.scenario, part.min_budget),
            rounded(part.mean_kbps)};
    if (rows.size() > 1) {
      const EventPlan& plan = report.event_plans[rows.size() - 2];
      RangeSet numbers;
      for (const std::size_t event : plan.events) numbers.add(Range::only(event + 1));
      row[0] = describe(numbers, "event");
      row[1] = describe(plan.segments, "segment");
    }
    rows.push_back(std::move(row));
  }
  fmt::print("\n");
  print_table(rows, 2);
  fmt::print("Headrooms, seats and comparisons are for the plan without events.\n");
}

void print_cap(const PlanReport& report) {
  const Cap cap = report.scenario.stated(*report.cap);
  fmt::print(
      "\nThe encoder's cap: {} in a segment. By {}, a source packet counts for {} of them, "
      "and holds {} bytes.\n",
      counted(cap.slots, "slot"), report.scenario.video.noun(),
      fmt::join(cap.slots_per_packet, " / "), fmt::join(cap.packet_bytes, " / "));
  if (report.scenario.video.cap &&
      report.assessment.peak_budget.value_or(~0U) > report.scenario.budget)
    fmt::print(
        "keep_bytes allows no lower cap. This one keeps plan_for only in the peak budget.\n");
}

}  // namespace

std::string budget_text(const PlanReport& report) {
  const bool is_hopeless = !report.assessment.feasible && !report.assessment.min_budget;
  return headline(report) + needs_text(report) + cap_text(report.scenario) +
         (is_hopeless ? obstacle_text(report) : "");
}

std::string offers_text(const PlanReport& report) {
  std::string text;
  if (!report.alternatives) return text;
  if (const std::vector<std::string> lines = remedies(report, *report.alternatives);
      !lines.empty()) {
    text += fmt::format("\nAny one of these would fit:\n  {}\n", fmt::join(lines, "\n  "));
  }
  if (report.refused()) text += "\nNothing is sent. --best-effort goes ahead all the same.\n";
  return text;
}

void print_plan_text(const PlanReport& report) {
  const Assessment& assessment = report.assessment;
  fmt::print("\n");
  const bool is_frozen = report.scenario.assumption == Assumption::kFrozen;
  if (report.refused()) fmt::print("All that follows is about what --best-effort would send.\n");
  print_layers(report);
  fmt::print("\n");
  print_broadcast(report);
  fmt::print("\n");
  print_open_profiles(report);
  if (report.sizes_vary && !assessment.limiting_group.empty()) print_peaks(report);
  if (report.sizes_vary) fmt::print("Over the whole run:\n");
  if (assessment.with_bursts)
    fmt::print("{}:\n", is_frozen ? "On the file's channels" : "If losses were independent");
  Scenario assumed = as_assumed(report.scenario);
  assumed.events = report.scenario.events;
  print_prediction(assumed, {assessment.groups, assessment.mean_kbps, assessment.risk});
  if (assessment.with_bursts) {
    fmt::print("\n{} that the phones will see:\n",
               is_frozen ? "On the channels" : "With the bursts");
    print_prediction(report.scenario, *assessment.with_bursts);
  }
  if (!report.event_plans.empty()) print_event_plans(report);
  if (report.scenario.unplanned_events() > 0) {
    fmt::print(
        "All of this leaves out the scenario's {}, which may break a promise. `simulate` plays "
        "the run with events.\n",
        counted(report.scenario.unplanned_events(),
                report.event_plans.empty() ? "event" : "unplanned event"));
  }
  print_headroom(report);
  print_sinr_headroom(report);
  print_video_headroom(report);
  if (report.cap) print_cap(report);
  if (!report.comparison.empty()) print_comparison(report);
}

}  // namespace layercast::inline cli
