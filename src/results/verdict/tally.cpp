#include "results/verdict/tally.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "core/base/bytes.h"
#include "core/channel/channel.h"
#include "core/scenario/source.h"

namespace layercast::inline results {
namespace {

constexpr std::uint32_t kBands = 10;
constexpr std::uint32_t kMaxTimeBuckets = 600;

void note_miss(PhoneRecord& record, std::uint32_t segment) {
  ++record.missed;
  record.run_length = record.run_end == segment ? record.run_length + 1 : 1;
  record.run_end = segment + 1;
  if (record.run_length > record.longest_length) {
    record.longest_length = record.run_length;
    record.longest_end = record.run_end;
  }
}

// For each layer from 0, the bitrate of it and all below it.
std::vector<double> kbps_by_layer(const Scenario& scenario, std::uint32_t segment) {
  std::vector<double> kbps{0};
  for (const std::uint32_t bytes : layer_sizes(scenario, segment)) {
    kbps.push_back(kbps.back() + 8.0 * bytes / scenario.segment_ms);
  }
  return kbps;
}

}  // namespace

void Counts::add(const Counts& other) {
  std::ranges::transform(layers, other.layers, layers.begin(), std::plus{});
  reached += other.reached;
  written_off += other.written_off;
  absent += other.absent;
  unreported += other.unreported;
  kbps += other.kbps;
}

std::uint64_t Counts::present() const { return std::reduce(layers.begin(), layers.end()); }

double Counts::mean_kbps() const {
  return kbps / static_cast<double>(std::max<std::uint64_t>(present(), 1));
}

std::uint32_t GroupTally::judged_phones() const {
  std::uint32_t phones = 0;
  for (const Band& band : bands) phones += band.phones;
  return phones;
}

const Band& GroupTally::worst_band() const {
  return *std::find_if(bands.rbegin(), bands.rend() - 1,
                       [](const Band& band) { return band.phones > 0; });
}

Tally::Tally(const RunSettings& settings, std::set<std::uint32_t> written_off)
    : settings_(settings), written_off_(std::move(written_off)), hosts_(settings.hosts) {
  totals_.groups.resize(settings.scenario.groups.size());
  for (std::uint32_t group = 0; group < totals_.groups.size(); ++group) assign_cells(group);
  for (HostPhones& phones : hosts_) phones.records.resize(phones.cells.size());
}

void Tally::assign_cells(std::uint32_t index) {
  const Group& group = settings_.scenario.groups[index];
  GroupTally& tally = totals_.groups[index];
  const LossRange losses = loss_range(group.loss);
  const std::uint32_t bands = losses.best < losses.worst ? kBands : 1;
  const std::uint32_t first_cell = cells_.size();
  tally.bands.resize(bands);
  for (Band& band : tally.bands) cells_.push_back({index, &band, group.target_layer});
  cells_.push_back({index, &tally.rest, 0});

  for (std::uint32_t phone = group.first_phone; phone < group.first_phone + group.phones; ++phone) {
    const double place = placement(settings_.scenario.seed, phone);
    const auto tenth = static_cast<std::uint32_t>(std::min(place / group.coverage, 1.0) * bands);
    const std::uint32_t cell =
        first_cell + (place < group.coverage ? std::min(tenth, bands - 1) : bands);
    Band& band = *cells_[cell].band;
    band.mean_loss += (losses.at(place) - band.mean_loss) / ++band.phones;
    hosts_[phone % hosts_.size()].cells.push_back(cell);
  }
}

void Tally::add(const SegmentOutcomes& outcomes) {
  for (std::uint32_t host = 0; host < hosts_.size(); ++host) {
    if (outcomes.hosts[host].seats.empty()) {
      count_unreported(hosts_[host], written_off_.contains(host));
    } else {
      count_reported(outcomes.hosts[host].seats, hosts_[host]);
    }
  }
  totals_.measurements.add(outcomes.measurements);
  TimeBucket& bucket = current_bucket();
  bucket.slowest_decode =
      std::max(bucket.slowest_decode, outcomes.measurements.decode_times.quantile(1));
  close_segment(bucket);
  bucket.segments.end = ++totals_.segments;
}

void Tally::count_reported(std::span<const Outcome> outcomes, HostPhones& phones) {
  for (std::size_t index = 0; index < outcomes.size(); ++index) {
    const Outcome outcome = outcomes[index];
    Cell& cell = cells_[phones.cells[index]];
    if (outcome.absent != Absence::kPresent) {
      ++cell.counts.absent;
      ++totals_.absences[static_cast<std::size_t>(outcome.absent)];
      ++phones.records[index].away;
      continue;
    }
    ++cell.counts.layers[outcome.layer];
    if (outcome.layer < cell.needs) note_miss(phones.records[index], totals_.segments);
    ++totals_.causes[static_cast<std::size_t>(outcome.cause)];
  }
}

void Tally::count_unreported(HostPhones& phones, bool written_off) {
  for (std::size_t index = 0; index < phones.cells.size(); ++index) {
    Cell& cell = cells_[phones.cells[index]];
    if (written_off) {
      ++cell.counts.written_off;
      ++cell.counts.layers[0];
      if (cell.needs > 0) note_miss(phones.records[index], totals_.segments);
    } else {
      ++cell.counts.unreported;
      ++phones.records[index].away;
    }
  }
}

TimeBucket& Tally::current_bucket() {
  if (totals_.segments % divide_up(settings_.scenario.segments, kMaxTimeBuckets) == 0) {
    totals_.timeline.push_back({.segments = {totals_.segments, totals_.segments},
                                .groups = std::vector<Counts>(totals_.groups.size())});
  }
  return totals_.timeline.back();
}

// Moves each cell's counts to all the sums that they belong to.
void Tally::close_segment(TimeBucket& bucket) {
  const std::vector<double> kbps = kbps_by_layer(settings_.scenario, totals_.segments);
  std::vector<Counts> judged(totals_.groups.size());
  for (Cell& cell : cells_) {
    if (cell.band->phones == 0) continue;
    Counts counts = std::exchange(cell.counts, {});
    const std::uint32_t target = settings_.scenario.groups[cell.group].target_layer;
    counts.reached = std::reduce(counts.layers.begin() + target, counts.layers.end());
    counts.kbps = std::inner_product(kbps.begin(), kbps.end(), counts.layers.begin(), 0.0);
    cell.band->counts.add(counts);
    bucket.all.add(counts);
    totals_.all.add(counts);
    if (cell.band != &totals_.groups[cell.group].rest) judged[cell.group].add(counts);
  }
  for (std::size_t group = 0; group < judged.size(); ++group) {
    bucket.groups[group].add(judged[group]);
    totals_.groups[group].judged.add(judged[group]);
    totals_.groups[group].sample.add(judged[group].reached, judged[group].present());
  }
}

const PhoneRecord& Tally::record_of(std::uint32_t phone) const {
  return hosts_[phone % hosts_.size()].records[phone / hosts_.size()];
}

}  // namespace layercast::inline results
