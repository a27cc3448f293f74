#include "results/tally/tally.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "core/base/bytes.h"
#include "core/scenario/source.h"
#include "results/tally/correlation.h"

namespace layercast::inline results {
namespace {

// For each layer from 0, the bitrate of it and all below it.
std::vector<double> kbps_by_layer(const Scenario& scenario, std::uint32_t segment) {
  std::vector<double> kbps{0};
  for (const std::uint32_t bytes : layer_sizes(scenario, segment)) {
    kbps.push_back(kbps.back() + 8.0 * bytes / scenario.segment_ms);
  }
  return kbps;
}

}  // namespace

std::uint32_t GroupTally::judged_phones() const {
  std::uint32_t phones = 0;
  for (const Band& band : bands) phones += band.phones;
  return phones;
}

const BandTally& GroupTally::worst_band() const {
  return *std::find_if(bands.rbegin(), bands.rend() - 1,
                       [](const Band& band) { return band.phones > 0; });
}

Tally::Tally(const RunSettings& settings, const Bands& bands,
             const std::set<std::uint32_t>& written_off)
    : scenario_(settings.scenario),
      bands_(bands),
      written_off_(written_off),
      cells_(bands.all().size()),
      band_counts_(bands.all().size()),
      events_(settings, bands) {
  totals_.groups.resize(scenario_.groups.size());
  for (std::size_t group = 0; group < scenario_.groups.size(); ++group) {
    samples_.emplace_back(correlation_of(scenario_, group));
  }
}

void Tally::add(const SegmentOutcomes& outcomes, const SentLayers& sent) {
  for (std::uint32_t host = 0; host < outcomes.hosts.size(); ++host) {
    if (outcomes.hosts[host].seats.empty()) {
      count_unreported(host);
    } else {
      count_reported(host, outcomes.hosts[host].seats);
    }
  }
  TimeBucket& bucket = current_bucket();
  const std::vector<Counts> judged = close_cells(sent, bucket.all);
  events_.add(outcomes, sent, judged);
  for (std::size_t index = 0; index < judged.size(); ++index) {
    const Counts& counts = judged[index];
    bucket.groups[index].add(counts);
    totals_.groups[index].judged.add(counts);
    if (!events_.strikes(index)) totals_.groups[index].outside_events.add(counts);
    if (events_.changed_for(index)) samples_[index].begin_period();
    samples_[index].add_segment(counts.reached, counts.present());
  }
  totals_.measurements.add(outcomes.measurements);
  bucket.slowest_decode =
      std::max(bucket.slowest_decode, outcomes.measurements.decode_times.quantile(1));
  bucket.segments.end = ++totals_.segments;
}

void Tally::count_reported(std::uint32_t host, std::span<const Outcome> seats) {
  const std::span numbers = bands_.of_host(host);
  for (std::size_t seat = 0; seat < seats.size(); ++seat) {
    const Outcome& outcome = seats[seat];
    Cell& cell = cells_[numbers[seat]];
    if (outcome.absent == Absence::kPresent) {
      ++cell.present[outcome.layer][static_cast<std::size_t>(outcome.cause)];
    } else {
      ++cell.others.absent;
      ++totals_.absences[static_cast<std::size_t>(outcome.absent)];
    }
  }
}

void Tally::count_unreported(std::uint32_t host) {
  const bool written_off = written_off_.contains(host);
  for (const std::uint16_t band : bands_.of_host(host)) {
    ++(written_off ? cells_[band].others.written_off : cells_[band].others.unreported);
  }
}

TimeBucket& Tally::current_bucket() {
  if (totals_.segments % divide_up(scenario_.segments, kMaxTimeBuckets) == 0) {
    totals_.timeline.push_back({.segments = {totals_.segments, totals_.segments},
                                .groups = std::vector<Counts>(totals_.groups.size())});
  }
  return totals_.timeline.back();
}

Counts Tally::empty_cell(std::size_t band, const SentLayers& sent) {
  const std::uint32_t target = scenario_.groups[bands_.all()[band].group].target_layer;
  Counts counts = std::exchange(cells_[band].others, {});
  counts.layers[0] = counts.written_off;
  for (std::uint32_t layer = 0; layer <= scenario_.video.layers(); ++layer) {
    const auto present = std::exchange(cells_[band].present[layer], {});
    CauseCounts causes;
    std::ranges::copy(present, causes.by_cause.begin());
    if (sent.is_ceiling(layer)) causes.not_sent = present[static_cast<std::size_t>(Cause::kLoss)];
    totals_.causes.add(causes);
    counts.layers[layer] += std::reduce(present.begin(), present.end());
    if (layer < target) {
      counts.misses.add(causes);
    } else {
      counts.reached += counts.layers[layer];
    }
  }
  if (sent.is_shed(target)) counts.lost_while_shed = counts.misses.by_channel();
  return counts;
}

// Moves each cell's counts to the sums that they belong to, and returns each group's judged ones.
std::vector<Counts> Tally::close_cells(const SentLayers& sent, Counts& all) {
  const std::vector<double> kbps = kbps_by_layer(scenario_, totals_.segments);
  std::vector<Counts> judged(totals_.groups.size());
  for (std::size_t number = 0; number < cells_.size(); ++number) {
    const Band& band = bands_.all()[number];
    if (band.phones == 0) continue;
    Counts counts = empty_cell(number, sent);
    counts.kbps = std::inner_product(kbps.begin(), kbps.end(), counts.layers.begin(), 0.0);
    band_counts_[number].add(counts);
    all.add(counts);
    totals_.all.add(counts);
    if (band.judged) judged[band.group].add(counts);
  }
  return judged;
}

// Adds what follows from the phones' histories.
void Tally::complete(const PhoneHistories& histories, std::span<GroupTally> groups) const {
  std::vector<ShareSample> samples = samples_;
  std::vector<ViewerTally> judged;
  std::vector<ViewerTally> rest;
  for (const GroupTally& group : groups) {
    judged.emplace_back(scenario_, group.judged_phones());
    rest.emplace_back(scenario_, group.rest.phones);
  }
  histories.visit_all(
      [&](std::uint32_t /*host*/, std::uint32_t /*seat*/, const PhoneHistory& phone) {
        const std::uint32_t group = phone.band.group;
        if (!phone.band.judged) return rest[group].add(phone);
        judged[group].add(phone);
        samples[group].add_phone(phone.present - phone.misses.segments(), phone.present);
      });
  std::vector<std::array<double, 2>> unshown_kbps(groups.size());  // Of the rest, and the judged.
  for (std::size_t number = 0; const Band& band : bands_.all()) {
    unshown_kbps[band.group][band.judged ? 1 : 0] +=
        8.0 * static_cast<double>(histories.unshown_bytes()[number++]) / scenario_.segment_ms;
  }
  for (std::size_t index = 0; index < groups.size(); ++index) {
    groups[index].interval = samples[index].interval(rare_misses_.variance(index));
    groups[index].viewer = judged[index].viewer(groups[index].judged.kbps - unshown_kbps[index][1]);
    groups[index].rest_viewer =
        rest[index].viewer(groups[index].rest.counts.kbps - unshown_kbps[index][0]);
  }
}

Totals Tally::totals(const PhoneHistories& histories) const {
  Totals totals = totals_;
  for (std::size_t number = 0; number < cells_.size(); ++number) {
    const BandTally band{bands_.all()[number], band_counts_[number]};
    GroupTally& group = totals.groups[band.group];
    (band.judged ? group.bands.emplace_back() : group.rest) = band;
  }
  complete(histories, totals.groups);
  std::vector<Counts> outside_events;
  outside_events.reserve(totals.groups.size());
  for (const GroupTally& group : totals.groups) outside_events.push_back(group.outside_events);
  totals.events = events_.costs(outside_events);
  return totals;
}

}  // namespace layercast::inline results
