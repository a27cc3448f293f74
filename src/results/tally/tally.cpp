#include "results/tally/tally.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "core/base/bytes.h"
#include "core/base/parallel.h"
#include "core/scenario/source.h"
#include "results/tally/correlation.h"

namespace layercast::inline results {
namespace {

// For each stream, and each of its layers from 0, the bitrate of it and all that it needs.
std::vector<std::vector<double>> kbps_by_layer(const Scenario& scenario, std::uint32_t segment) {
  const LayerSizes sizes = layer_sizes(scenario, segment);
  std::vector<std::vector<double>> streams;
  for (const Ladder& ladder : scenario.video.ladders()) {
    std::vector<double>& kbps = streams.emplace_back(1);
    for (const std::uint32_t bytes : ladder.part_of(sizes))
      kbps.push_back((ladder.renditions ? 0 : kbps.back()) + 8.0 * bytes / scenario.segment_ms);
  }
  return streams;
}

// For a phone's history.
Outcome in_place_of_a_report(bool written_off) {
  return {.absent = written_off ? Absence::kPresent : Absence::kDown};
}

}  // namespace

std::uint32_t GroupTally::judged_phones() const {
  std::uint32_t phones = 0;
  for (const Band& band : bands) phones += band.phones;
  return phones;
}

std::uint32_t GroupTally::judged_visitors() const {
  std::uint32_t visitors = 0;
  for (const Band& band : bands) visitors += band.visitors;
  return visitors;
}

const BandTally& GroupTally::worst_band() const {
  return *std::find_if(bands.rbegin(), bands.rend() - 1,
                       [](const Band& band) { return !band.is_empty(); });
}

Tally::Tally(const RunSettings& settings, const Bands& bands, std::set<std::uint32_t> written_off,
             std::size_t threads)
    : scenario_(settings.scenario),
      bands_(bands),
      written_off_(std::move(written_off)),
      band_counts_(bands.all().size()),
      histories_(settings.scenario, bands, settings.hosts),
      events_(settings, bands) {
  totals_.groups.resize(scenario_.groups.size());
  for (std::size_t group = 0; group < scenario_.groups.size(); ++group) {
    samples_.emplace_back(correlation_of(scenario_, group));
  }
  share_out(threads);
}

void Tally::share_out(std::size_t threads) {
  // Fewer would not pay for waking a thread, and for adding up its cells.
  const std::size_t fewest = (1 << 16) + 256 * bands_.all().size();
  const std::size_t portions = std::clamp<std::size_t>(scenario_.phones() / fewest, 1, threads);
  const std::size_t each = divide_up(scenario_.phones(), portions);
  portions_.assign(portions, {.cells = std::vector<Cell>(bands_.all().size())});
  std::size_t shared = 0;
  for (std::uint32_t host = 0; host < bands_.assignment().hosts; ++host) {
    for (Range left{0, bands_.of_host(host).size()}; !left.empty();) {
      const std::size_t seats = std::min(left.size(), each - shared % each);
      portions_[shared / each].seats.push_back({host, {left.begin, left.begin + seats}});
      left.begin += seats;
      shared += seats;
    }
  }
}

void Tally::Cell::add(const Cell& other) {
  for (std::size_t layer = 0; layer < present.size(); ++layer) {
    add_each(present[layer], other.present[layer]);
  }
  crashed += other.crashed;
  add_each(absences, other.absences);
  written_off += other.written_off;
  unreported += other.unreported;
}

void Tally::add(const SegmentOutcomes& outcomes, const SentLayers& sent, bool is_unfinished) {
  histories_.follow_movers();
  in_parallel(portions_.size(), portions_.size(), [&](std::size_t index) {
    Portion& portion = portions_[index];
    for (const Seats seats : portion.seats) {
      const HostOutcomes& host = outcomes.hosts[seats.host];
      if (host.is_wholly_reported()) {
        count_reported(seats, host, portion.cells);
      } else {
        const bool is_written_off = !is_unfinished && written_off_.contains(seats.host);
        count_partly_reported(seats, host, is_written_off, portion.cells);
      }
    }
  });
  histories_.end_segment();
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

inline void Tally::count(const HostOutcomes& outcomes, std::size_t seat, Outcome outcome,
                         Cell& cell) {
  if (outcome.absent == Absence::kPresent) {
    ++cell.present[outcome.layer][static_cast<std::size_t>(outcome.cause)];
    if (outcome.cause == Cause::kFailed && outcome.layer == 0 &&
        outcomes.crashed_seats.contains(seat))
      ++cell.crashed;
  } else {
    ++cell.absences[static_cast<std::size_t>(outcome.absent)];
  }
}

void Tally::count_reported(Seats seats, const HostOutcomes& outcomes, std::span<Cell> cells) {
  const auto [host, range] = seats;
  const std::span all = outcomes.seats;
  const std::span numbers = bands_.of_host(host);
  for (std::size_t seat = range.begin; seat < range.end; ++seat) {
    count(outcomes, seat, all[seat], cells[numbers[seat]]);
  }
  histories_.add(host, range.begin, all.subspan(range.begin, range.size()));
}

void Tally::count_partly_reported(Seats seats, const HostOutcomes& outcomes, bool written_off,
                                  std::span<Cell> cells) {
  const auto [host, range] = seats;
  std::vector<Outcome> lived(range.size(), in_place_of_a_report(written_off));
  const std::span numbers = bands_.of_host(host);
  for (std::size_t seat = range.begin; seat < range.end; ++seat) {
    Cell& cell = cells[numbers[seat]];
    if (outcomes.is_reported(seat)) {
      count(outcomes, seat, lived[seat - range.begin] = outcomes.seats[seat], cell);
    } else {
      ++(written_off ? cell.written_off : cell.unreported);
    }
  }
  histories_.add(host, range.begin, lived);
}

TimeBucket& Tally::current_bucket() {
  if (totals_.segments % divide_up(scenario_.segments, kMaxTimeBuckets) == 0) {
    totals_.timeline.push_back({.segments = {totals_.segments, totals_.segments},
                                .groups = std::vector<Counts>(totals_.groups.size())});
  }
  return totals_.timeline.back();
}

Counts Tally::empty_cell(std::size_t band, const SentLayers& sent) {
  const std::size_t group = bands_.all()[band].group;
  const Group& its = scenario_.groups[group];
  const std::uint32_t target = its.target_layer;
  Cell cell;
  for (Portion& portion : portions_) cell.add(std::exchange(portion.cells[band], {}));
  add_each(totals_.absences, cell.absences);
  Counts counts{.written_off = cell.written_off,
                .absent = sum_of(cell.absences),
                .unreported = cell.unreported};
  counts.lacks_target = target == 0;
  counts.layers[0] = counts.written_off;
  for (std::uint32_t layer = 0; layer <= scenario_.video.layers(); ++layer) {
    const auto& present = cell.present[layer];
    CauseCounts causes;
    std::ranges::copy(present, causes.by_cause.begin());
    if (sent.is_ceiling(its, layer))
      causes.not_sent = present[static_cast<std::size_t>(Cause::kLoss)];
    const std::uint32_t failed =
        present[static_cast<std::size_t>(Cause::kFailed)] - std::exchange(cell.crashed, 0);
    if (failed > 0 && corrupts(scenario_, group, totals_.segments)) causes.corrupted = failed;
    totals_.causes.add(causes);
    counts.layers[layer] += std::reduce(present.begin(), present.end());
    if (layer < target) {
      counts.misses.add(causes);
    } else {
      counts.reached += counts.layers[layer];
    }
  }
  if (sent.is_shed(its)) counts.lost_while_shed = counts.misses.by_channel();
  return counts;
}

// Moves each cell's counts to the sums that they belong to, and returns each group's judged ones.
std::vector<Counts> Tally::close_cells(const SentLayers& sent, Counts& all) {
  const std::vector<std::vector<double>> by_stream = kbps_by_layer(scenario_, totals_.segments);
  std::vector<Counts> judged(totals_.groups.size());
  for (std::size_t number = 0; number < band_counts_.size(); ++number) {
    const Band& band = bands_.all()[number];
    if (band.is_empty()) continue;
    Counts counts = empty_cell(number, sent);
    const std::vector<double>& kbps = by_stream[scenario_.groups[band.group].stream];
    counts.kbps = std::inner_product(kbps.begin(), kbps.end(), counts.layers.begin(), 0.0);
    band_counts_[number].add(counts);
    all.add(counts);
    totals_.all.add(counts);
    if (band.judged) judged[band.group].add(counts);
  }
  return judged;
}

// Adds what follows from the phones' histories.
void Tally::complete(std::uint32_t index, GroupTally& tally) const {
  const Group& group = scenario_.groups[index];
  ShareSample sample = samples_[index];
  histories_.for_each_in(index, [&](std::uint32_t /*phone*/, const PhoneHistory& history) {
    if (history.band.judged)
      sample.add_phone(history.present - history.misses.segments(), history.present);
  });
  if (group.target_layer > 0) tally.interval = sample.interval(rare_misses_.unmet(index));
  const auto viewer = [&](bool judged) {
    double kbps = 0;
    for (std::size_t number = 0; number < band_counts_.size(); ++number) {
      const Band& band = bands_.all()[number];
      if (band.group != index || band.judged != judged) continue;
      kbps += band_counts_[number].kbps -
              8 * static_cast<double>(histories_.unshown_bytes(number)) / scenario_.segment_ms;
    }
    return viewer_of(scenario_, index, judged, histories_, std::max(kbps, 0.0));
  };
  tally.viewer = viewer(true);
  if (!tally.rest.is_empty()) tally.rest_viewer = viewer(false);
}

Totals Tally::totals() const {
  Totals totals = totals_;
  for (std::size_t number = 0; number < band_counts_.size(); ++number) {
    const BandTally band{bands_.all()[number], band_counts_[number]};
    GroupTally& group = totals.groups[band.group];
    (band.judged ? group.bands.emplace_back() : group.rest) = band;
  }
  std::vector<Counts> outside_events;
  for (std::uint32_t index = 0; index < totals.groups.size(); ++index) {
    complete(index, totals.groups[index]);
    outside_events.push_back(totals.groups[index].outside_events);
  }
  totals.events = events_.costs(outside_events);
  return totals;
}

}  // namespace layercast::inline results
