#include "cluster/collector/reporter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "core/base/error.h"
#include "os/random_id.h"

namespace layercast::inline collector {
namespace {

using namespace std::chrono_literals;

constexpr Duration kOfferPeriod = 2s;
constexpr Duration kAskPeriod = 250ms;
constexpr Duration kSaveRetry = 1s;
// Small, because a collector may have to hold one delivery from every host at once.
constexpr std::size_t kReportsPerDelivery = 256;

}  // namespace

std::optional<std::uint32_t> writer_number(const Node& node) {
  if (node.role == RoleKind::kTower) return kFirstTowerWriter + node.index;
  return node.role == RoleKind::kHost ? std::optional(node.index) : std::nullopt;
}

CollectorSet collectors_apart_from(const Node& node, const Layout& layout) {
  CollectorSet apart = 0;
  for (const Node& collector : layout.with_role(RoleKind::kCollector)) {
    if (collector.address != node.address) apart |= 1U << collector.index;
  }
  return apart != 0 ? apart : (1U << kCollectors) - 1;
}

Reporter::Reporter(const NodeContext& context)
    : context_(context),
      writer_(*writer_number(context.self)),
      apart_(collectors_apart_from(context.self, context.layout)),
      unacknowledged_(context.metrics.gauge("host_reports_unacknowledged",
                                            "Reports that two collectors do not hold yet")),
      failed_before_(context.failed_before),
      progress_(context.loop, context.data_directory / kProgressFile),
      spool_(context.loop, context.data_directory / kSpoolFile, [this] { start_over(); }),
      retries_(context.loop.every(kSaveRetry, [this] { save(); })) {}

void Reporter::begin(RunId run, std::uint32_t first_segment, std::uint32_t sealed) {
  if (std::exchange(run_, run) != run) acknowledgement_times_ = {};
  incarnation_ = random_id();
  reported_ = false;
  Incarnation incarnation{run, writer_, incarnation_, first_segment};
  const bool failed = std::exchange(failed_before_, false);
  if (const std::optional<IncarnationProgress>& last = progress_.latest();
      last && last->incarnation.run == run) {
    // The spool is written first, so it may be a little further.
    ReportKey next{run, writer_, last->incarnation.id, last->next_segment};
    while (spool_.held().contains(next)) ++next.segment;
    incarnation.previous = {next.incarnation, std::max(next.segment, sealed), failed};
    // Its record may have got no further than this file.
    submit(seal(last->incarnation));
  }
  progress_.write({incarnation, first_segment});
  submit(seal(incarnation));
}

void Reporter::report(Batch batch) {
  batch.run = run_;
  batch.host = writer_;
  batch.incarnation = incarnation_;
  if (batch.excuse == Excuse::kCut || batch.excuse == Excuse::kCutWithRelays) {
    batch.collectors = apart_;
  }
  batch.acknowledgement_times = std::exchange(acknowledgement_times_, {});
  submit(seal(batch));
}

void Reporter::report(SendRecord record) {
  record.run = run_;
  record.writer = writer_;
  record.incarnation = incarnation_;
  submit(seal(record));
}

void Reporter::ask() {
  const Instant now = BootClock::now();
  if (now < asked_at_ + kAskPeriod) return;
  asked_at_ = now;
  for (const std::unique_ptr<Giver>& collector : collectors_) collector->ask(4 * kAskPeriod);
}

bool Reporter::is_linked() const { return std::ranges::any_of(collectors_, &Giver::is_open); }

void Reporter::submit(Report report) {
  ensure(incarnation_ != 0);
  if (unsaved_.empty()) await_spool();
  sealed_at_[report.key] = BootClock::now();
  unsaved_[report.key] = std::move(report.bytes);
  reported_ = reported_ || report.key.segment != kIncarnationRecord;
  unacknowledged_.Set(static_cast<double>(sealed_at_.size()));
  if (bypassing_ || !spool_.trouble().empty()) return bypass_spool();
  save();
}

void Reporter::start_over() {
  collectors_.clear();
  for (const Node& node : context_.layout.with_role(RoleKind::kCollector)) {
    const auto heard = [this, index = node.index] {
      if ((apart_ & 1U << index) != 0) answered_at_.at(index) = BootClock::now();
      note_acknowledgements();
      erase_old_runs();
    };
    // A collector's cost goes with its packets, and a batch a second then keeps the link alive.
    std::unique_ptr<Link> link = context_.network.dial(node, kGiveService, {});
    link->keep_alive_sparingly();
    collectors_.push_back(std::make_unique<Giver>(
        context_.loop, spool_, std::move(link),
        Giver::Options{kOfferPeriod, kReportsPerDelivery, heard, /*only_when_owing=*/true}));
  }
  // A damaged spool may have lost it.
  if (incarnation_ != 0) submit(seal(progress_.latest()->incarnation));
}

void Reporter::save() {
  if (saving_ || !spool_.is_open() || unsaved_.empty()) return;
  std::vector<Report> reports;
  reports.reserve(unsaved_.size());
  for (const auto& [key, bytes] : unsaved_) reports.push_back({key, bytes});
  saving_ = true;
  spool_.add(std::move(reports), [this](const Receipt& receipt) { note_receipt(receipt); });
}

void Reporter::note_receipt(const Receipt& receipt) {
  saving_ = false;
  for (const Refusal& refusal : receipt.refused) {
    spdlog::critical("the spool refused {}", describe(refusal));
    unsaved_.erase(refusal.key);
  }
  if (receipt.stored.empty()) return bypass_spool();
  for (const ReportKey& key : receipt.stored) {
    unsaved_.erase(key);
    note_progress(key);
  }
  await_spool();
  give();
  save();
}

void Reporter::await_spool() {
  bypassing_ = false;
  patience_ = context_.loop.after(kSpoolPatience, [this] { bypass_spool(); });
}

void Reporter::bypass_spool() {
  bypassing_ = !unsaved_.empty();
  if (!bypassing_) return;
  for (const auto& [key, bytes] : unsaved_) {
    if (spool_.held().contains(key)) continue;
    spool_.hold_in_memory({key, bytes});
    note_progress(key);
  }
  if (collectors_.empty()) start_over();
  give();
}

// Only once the spool has the report, or has failed it. One that a crash takes on its way to a
// sound disk was never made.
void Reporter::note_progress(const ReportKey& key) {
  IncarnationProgress progress = *progress_.latest();
  if (key.incarnation != incarnation_ || key.segment == kIncarnationRecord) return;
  progress.next_segment = std::max(progress.next_segment, key.segment + 1);
  progress_.write(progress);
}

void Reporter::give() {
  for (const std::unique_ptr<Giver>& collector : collectors_) collector->give();
}

void Reporter::note_acknowledgements() {
  std::erase_if(sealed_at_, [this](const auto& sealed) {
    const auto holds = [&](const auto& one) { return one->peer_holds().contains(sealed.first); };
    if (std::cmp_less(std::ranges::count_if(collectors_, holds), kCopiesToAcknowledge))
      return false;
    if (sealed.first.run == run_ && sealed.first.segment != kIncarnationRecord) {
      acknowledgement_times_.add(BootClock::now() - sealed.second);
    }
    return true;
  });
  unacknowledged_.Set(static_cast<double>(sealed_at_.size()));
}

// Only a run that is on air yields a batch, so a stale word of an old run erases nothing.
void Reporter::erase_old_runs() {
  if (!reported_) return;
  std::vector<RunId> safe;
  for (const auto& [run, holdings] : spool_.held().runs) {
    if (run == run_) continue;
    const Inventory old{{{run, holdings}}};
    const auto holds_all = [&](const std::unique_ptr<Giver>& collector) {
      return collector->is_open() && old.without(collector->peer_holds()).empty();
    };
    if (std::ranges::all_of(collectors_, holds_all)) safe.push_back(run);
  }
  for (const RunId run : safe) spool_.erase(run);
}

}  // namespace layercast::inline collector
