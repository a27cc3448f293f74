#include "cluster/collector/reporter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>

#include "core/base/error.h"
#include "os/random_id.h"

namespace layercast::inline collector {
namespace {

using namespace std::chrono_literals;

constexpr Duration kOfferPeriod = 2s;
constexpr Duration kSaveRetry = 1s;
// Small, because a collector may have to hold one delivery from every host at once.
constexpr std::size_t kReportsPerDelivery = 256;

// The incarnation that no other follows. Only a damaged spool has several, and then the latest.
std::optional<Incarnation::Previous> last_of(const std::vector<Report>& records,
                                             const Holdings& held) {
  std::vector<Incarnation> incarnations;
  std::set<IncarnationId> followed;
  for (const Report& record : records) {
    const Incarnation& one = incarnations.emplace_back(std::get<Incarnation>(unseal(record)));
    if (one.previous) followed.insert(one.previous->id);
  }
  std::erase_if(incarnations, [&](const Incarnation& one) { return followed.contains(one.id); });
  if (incarnations.empty()) return std::nullopt;

  const Incarnation& last =
      *std::ranges::max_element(incarnations, {}, &Incarnation::first_segment);
  const RangeSet batches =
      held.at({last.host, last.id}).shared_with(RangeSet({0, kIncarnationRecord}));
  const std::uint64_t next = batches.empty() ? last.first_segment : batches.ranges().back().end;
  return Incarnation::Previous{last.id, static_cast<std::uint32_t>(next)};
}

}  // namespace

std::optional<std::uint32_t> writer_number(const Node& node) {
  if (node.role == RoleKind::kTower) return kFirstTowerWriter + node.index;
  return node.role == RoleKind::kHost ? std::optional(node.index) : std::nullopt;
}

Reporter::Reporter(const NodeContext& context)
    : context_(context),
      writer_(*writer_number(context.self)),
      unacknowledged_(context.metrics.gauge("host_reports_unacknowledged",
                                            "Reports that two collectors do not hold yet")),
      failed_before_(context.failed_before),
      spool_(context.loop, context.data_directory / kSpoolFile, [this] { start_over(); }),
      retries_(context.loop.every(kSaveRetry, [this] { save(); })) {}

void Reporter::begin(RunId run, std::uint32_t first_segment) {
  if (std::exchange(run_, run) != run) acknowledgement_times_ = {};
  incarnation_ = random_id();
  reported_ = false;
  unchained_.push_back({run, writer_, incarnation_, first_segment});
  sealed_at_[{run, writer_, incarnation_, kIncarnationRecord}] = BootClock::now();
  save();
}

void Reporter::report(Batch batch) {
  batch.run = run_;
  batch.host = writer_;
  batch.incarnation = incarnation_;
  batch.acknowledgement_times = std::exchange(acknowledgement_times_, {});
  submit(seal(batch));
}

void Reporter::report(SendRecord record) {
  record.run = run_;
  record.writer = writer_;
  record.incarnation = incarnation_;
  submit(seal(record));
}

Instant Reporter::heard_at(std::size_t collectors) const {
  std::vector<Instant> instants(collectors);
  for (const std::unique_ptr<Giver>& one : collectors_) instants.push_back(one->heard_at());
  std::ranges::sort(instants, std::greater());
  return instants[collectors - 1];
}

void Reporter::submit(Report report) {
  ensure(incarnation_ != 0);
  sealed_at_[report.key] = BootClock::now();
  unsaved_[report.key] = std::move(report.bytes);
  reported_ = true;
  unacknowledged_.Set(static_cast<double>(sealed_at_.size()));
  if (spool_.trouble().empty()) save();
}

void Reporter::start_over() {
  const auto heard = [this] {
    note_acknowledgements();
    erase_old_runs();
  };
  collectors_.clear();
  for (const Node& node : context_.layout.with_role(RoleKind::kCollector)) {
    // A collector's cost goes with its packets, and a batch a second then keeps the link alive.
    std::unique_ptr<Link> link = context_.network.dial(node, kGiveService, {});
    link->keep_alive_sparingly();
    collectors_.push_back(std::make_unique<Giver>(
        context_.loop, spool_, std::move(link),
        Giver::Options{kOfferPeriod, kReportsPerDelivery, heard, /*only_when_owing=*/true}));
  }
  if (latest_record_) unsaved_[latest_record_->key] = latest_record_->bytes;
  save();
}

void Reporter::save() {
  if (saving_ || !spool_.is_open()) return;
  if (!unchained_.empty()) {
    chain_next_incarnation();
  } else if (!unsaved_.empty()) {
    save_reports();
  }
}

void Reporter::chain_next_incarnation() {
  const RunId run = unchained_.front().run;
  const Holdings held = spool_.held().of_run(run, writer_);
  std::vector<ReportKey> keys;
  for (const auto& [writer, segments] : held) {
    if (segments.contains(kIncarnationRecord)) {
      keys.push_back({run, writer.first, writer.second, kIncarnationRecord});
    }
  }
  saving_ = true;
  spool_.fetch(keys, [this, held, wanted = keys.size()](const std::vector<Report>& records) {
    saving_ = false;
    if (records.size() < wanted) return;
    Incarnation incarnation = unchained_.front();
    unchained_.pop_front();
    incarnation.previous = last_of(records, held);
    if (incarnation.previous) incarnation.previous->failed = failed_before_;
    failed_before_ = false;
    latest_record_ = seal(incarnation);
    unsaved_[latest_record_->key] = latest_record_->bytes;
    save();
  });
}

void Reporter::save_reports() {
  std::vector<Report> reports;
  reports.reserve(unsaved_.size());
  for (const auto& [key, bytes] : unsaved_) reports.push_back({key, bytes});
  saving_ = true;
  spool_.add(std::move(reports), [this](const Receipt& receipt) {
    saving_ = false;
    for (const Refusal& refusal : receipt.refused) {
      spdlog::critical("the spool refused {}", describe(refusal));
      unsaved_.erase(refusal.key);
    }
    if (receipt.stored.empty()) return;
    for (const ReportKey& key : receipt.stored) unsaved_.erase(key);
    for (const std::unique_ptr<Giver>& collector : collectors_) collector->give();
    save();
  });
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
