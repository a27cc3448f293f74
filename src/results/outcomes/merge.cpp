#include "results/outcomes/merge.h"

#include <algorithm>
#include <utility>

#include "results/outcomes/precedence.h"

namespace layercast::inline results {
namespace {

constexpr Outcome kWhileFailed{0, Cause::kFailed, Absence::kPresent};

// It matters only to a gap that would otherwise be absence.
WhileDown doubted(WhileDown while_down, Doubt doubt) {
  return while_down.outcome == kWhileDown ? WhileDown{{0, Cause::kInDoubt}, doubt} : while_down;
}

bool guests_fit(const Batch& batch, const RunSettings& settings) {
  return std::ranges::all_of(batch.guests, [&](const Guests& guests) {
    const auto has_a_layer_of_the_run = [&](Outcome outcome) {
      return outcome.layer <= settings.scenario.video.most_layers();
    };
    return settings.stand_ins && guests.home < settings.hosts && guests.home != batch.host &&
           guests.places.without(RangeSet({0, settings.assignment().seats(guests.home)})).empty() &&
           std::ranges::all_of(guests.outcomes, has_a_layer_of_the_run);
  });
}

// What else a batch says of its outcomes.
void add_circumstances(const Batch& batch, HostOutcomes& host) {
  host.missing_slots.add(batch.missing_slots);
  host.crashed_seats.add(batch.crashed_seats);
  host.unconfirmed_hits.add(batch.unconfirmed_hits);
  host.doubt = std::max(host.doubt, batch.doubt);
}

// Up to kFormatOf07, present went before absent, and then the lower layer.
void take_the_strictest(std::span<const Batch> batches, HostOutcomes& host) {
  for (std::uint32_t seat = 0; seat < batches.front().outcomes.size(); ++seat) {
    const Batch& first = *std::ranges::min_element(batches, {}, [seat](const Batch& batch) {
      return std::pair(batch.outcomes[seat].absent != Absence::kPresent,
                       batch.outcomes[seat].layer);
    });
    host.seats.push_back(first.outcomes[seat]);
    host.counted.set(seat, BatchId::of(first));
  }
  for (const Batch& batch : batches) add_circumstances(batch, host);
}

void take_by_precedence(std::span<const Batch> batches, HostOutcomes& host) {
  std::set<const Batch*> counted;
  for (std::uint32_t seat = 0; seat < batches.front().outcomes.size(); ++seat) {
    const Batch& first = *std::ranges::min_element(
        batches, goes_before, [seat](const Batch& batch) { return home_contender(batch, seat); });
    const Outcome outcome = host.seats.emplace_back(first.outcomes[seat]);
    host.counted.set(seat, BatchId::of(first));
    if (counted.insert(&first).second) host.missing_slots.add(first.missing_slots);
    if (first.crashed_seats.contains(seat)) host.crashed_seats.add(Range::only(seat));
    if (first.unconfirmed_hits.contains(seat)) host.unconfirmed_hits.add(Range::only(seat));
    if (outcome.cause == Cause::kInDoubt) host.doubt = std::max(host.doubt, first.doubt);
  }
}

// All of one host's.
void take(std::span<Batch> batches, HostOutcomes& host) {
  if (batches.size() == 1) {
    host.seats = std::move(batches.front().outcomes);
    host.counted = CountedBatches(BatchId::of(batches.front()));
    add_circumstances(batches.front(), host);
  } else if (std::ranges::min_element(batches, {}, &Batch::format)->format > kFormatOf07) {
    take_by_precedence(batches, host);
  } else {
    take_the_strictest(batches, host);
  }
  for (const Batch& batch : batches) host.children.add(batch.children);
}

}  // namespace

void HostOutcomes::unreport_gap() {
  std::vector<bool> in_the_gap(seats.size());
  for (std::uint32_t seat = 0; seat < seats.size(); ++seat) {
    in_the_gap[seat] = !counted.of(seat);
    if (in_the_gap[seat]) seats[seat] = kWhileDown;
  }
  const std::size_t lacking = std::count(in_the_gap.begin(), in_the_gap.end(), true);
  if (lacking == seats.size()) {
    *this = {.slowest_resume = slowest_resume};
  } else if (lacking > 0) {
    unreported = std::move(in_the_gap);
    doubt = Doubt::kNone;
    is_lost = false;
  }
}

void SegmentOutcomes::add_figures_of(const Batch& batch) {
  plans_heard.insert(batch.plans_heard.begin(), batch.plans_heard.end());
  measurements.add(batch);
  if (batch.outcomes.empty()) return;  // No phone waits for that host to resume.
  HostOutcomes& host = hosts[batch.host];
  host.slowest_resume = std::max(host.slowest_resume, batch.slowest_resume);
}

std::vector<Batch> extract_false_gaps(std::vector<Batch>& batches) {
  if (std::ranges::none_of(batches, &Batch::stands_for_a_gap)) return {};
  std::set<std::uint32_t> played;
  for (const Batch& batch : batches) {
    if (!batch.stands_for_a_gap) played.insert(batch.host);
  }
  std::vector<Batch> false_gaps;
  for (Batch& batch : std::exchange(batches, {})) {
    const bool is_false = batch.stands_for_a_gap && played.contains(batch.host);
    (is_false ? false_gaps : batches).push_back(std::move(batch));
  }
  return false_gaps;
}

bool fits(const Batch& batch, const RunSettings& settings) {
  std::uint8_t highest = 0;
  for (const Outcome& outcome : batch.outcomes) highest = std::max(highest, outcome.layer);
  RangeSet lacked = batch.missing_slots;
  if (batch.witness_evidence) lacked.add(batch.witness_evidence->overdue_slots);
  return (lacked.empty() || lacked.ranges().back().end <= settings.scenario.budget) &&
         (batch.host < settings.hosts || settings.stand_ins) &&
         batch.outcomes.size() == settings.assignment().seats(batch.host) &&
         highest <= settings.scenario.video.most_layers() && guests_fit(batch, settings);
}

SegmentOutcomes merge(const RunSettings& settings, std::uint32_t segment,
                      std::vector<Batch> batches, std::span<const Gaps> gaps,
                      WhileDown while_down) {
  SegmentOutcomes merged{.segment = segment, .hosts = std::vector<HostOutcomes>(settings.hosts)};
  for (const Batch& batch : batches) merged.add_figures_of(batch);
  // The stores give them in this order, and a batch is dear to move.
  if (!std::ranges::is_sorted(batches, {}, &Batch::host)) {
    std::ranges::stable_sort(batches, {}, &Batch::host);
  }
  for (auto first = batches.begin(); first != batches.end() && first->host < settings.hosts;) {
    const std::uint32_t host = first->host;
    const auto end =
        std::find_if(first, batches.end(), [&](const Batch& batch) { return batch.host != host; });
    take({std::exchange(first, end), end}, merged.hosts[host]);
  }

  for (std::uint32_t host = 0; host < settings.hosts; ++host) {
    HostOutcomes& outcomes = merged.hosts[host];
    if (!outcomes.seats.empty()) continue;
    const auto fill = [&](const RangeSet& gap, WhileDown with) {
      if (!gap.contains(segment)) return;
      outcomes.seats.assign(settings.assignment().seats(host), with.outcome);
      outcomes.doubt = with.doubt;
      if (with.outcome == kWhileFailed) outcomes.crashed_seats.add({0, outcomes.seats.size()});
    };
    fill(gaps[host].down, while_down);
    fill(gaps[host].failed, {kWhileFailed});
    fill(gaps[host].in_doubt, doubted(while_down, Doubt::kMemory));
    fill(gaps[host].unfed, doubted(while_down, Doubt::kFailedFeed));
    fill(gaps[host].unwatched, doubted(while_down, Doubt::kNoParent));
    fill(gaps[host].after_a_copy, doubted(while_down, Doubt::kCopy));
    fill(gaps[host].unsealed, doubted(while_down, Doubt::kUnsealed));
  }
  return merged;
}

}  // namespace layercast::inline results
