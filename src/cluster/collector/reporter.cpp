#include "cluster/collector/reporter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <set>
#include <utility>

#include "os/random_id.h"
#include "results/evidence/gaps.h"
#include "results/evidence/previews.h"

namespace layercast::inline collector {
namespace {

using namespace std::chrono_literals;

constexpr Duration kOfferPeriod = 2s;
constexpr Duration kAskPeriod = 250ms;
constexpr Duration kSaveRetry = 1s;
constexpr Duration kTimeToStore = 1500ms;
// Parents report each change, which must not add much to the load of collectors that lag. So
// trouble that recurs within this time is slow to end.
constexpr Duration kRecurrence = 10s;
constexpr Duration kTroubleLingers = 3s;
// Small, because a collector may have to hold one delivery from every host at once.
constexpr std::size_t kReportsPerDelivery = 256;

}  // namespace

std::optional<std::uint32_t> writer_number(const Node& node) {
  if (node.role == RoleKind::kTower) return kFirstTowerWriter + node.index;
  return node.role == RoleKind::kHost ? std::optional(node.index) : std::nullopt;
}

CollectorSet collectors_apart_from(const Node& node, const Layout& layout) {
  CollectorSet apart = 0;
  std::set<std::string> machines;
  for (const Node& collector : layout.with_role(RoleKind::kCollector)) {
    const std::string address = collector.latest().address;
    if (address == node.latest().address) continue;
    apart |= 1U << collector.index;
    machines.insert(address);
  }
  const std::size_t needed = node.role == RoleKind::kTower ? 2 : 1;
  return machines.size() >= needed ? apart : (1U << kCollectors) - 1;
}

Reporter::Reporter(const NodeContext& context)
    : context_(context),
      writer_(*writer_number(context.self)),
      unacknowledged_(context.metrics.gauge("host_reports_unacknowledged",
                                            "Reports that two collectors do not hold yet")),
      progress_(context.loop, context.data_directory / kProgressFile),
      lineage_(writer_, progress_.found(), progress_.found_aside()),
      spool_(context.loop, context.data_directory / kSpoolFile, [this] { note_spool_opened(); }),
      retries_(context.loop.every(kSaveRetry, [this] {
        note_machines();
        save();
      })) {
  note_machines();
  dial_collectors();
  submit(lineage_.unfinished());
}

void Reporter::note_machines() {
  witnesses_ = apart_ = collectors_apart_from(context_.self, context_.layout);
  for (const Node& tower : context_.layout.with_role(RoleKind::kTower)) {
    witnesses_ &= collectors_apart_from(tower, context_.layout);
  }
}

void Reporter::enrol(RunId run, std::uint32_t segments, std::uint32_t leeway,
                     std::uint64_t serial) {
  submit(lineage_.enrol(run, segments, leeway, serial));
  if (lineage_.is_astray()) {
    progress_.set_aside();
  } else if (!lineage_.unfinished()) {
    progress_.drop_aside();
  }
  progress_.write(lineage_.is_merely_enrolled() ? std::nullopt : lineage_.progress());
}

void Reporter::confirm_enrolment() {
  if (!lineage_.is_merely_enrolled()) return;
  confirmed_enrolment_ = lineage_.progress()->incarnation.id;
  progress_.write(lineage_.progress());
}

void Reporter::retire_enrolment() {
  if (!lineage_.is_merely_enrolled()) return;
  if (lineage_.progress()->incarnation.id != confirmed_enrolment_) return;
  lineage_.retire();
  submit(lineage_.unfinished());
}

void Reporter::begin(RunId run, std::uint32_t first_segment, std::uint32_t sealed) {
  if (std::exchange(run_, run) != run) acknowledgement_times_ = {};
  reported_ = short_of_memory_ = false;
  recent_.clear();
  const std::optional<IncarnationProgress> last = lineage_.progress();
  if (last && last->incarnation.run == run) {
    // The spool is written first, so it may be a little further.
    ReportKey next{run, writer_, last->incarnation.id, last->next_segment};
    while (spool_.held().contains(next)) ++next.segment;
    sealed = std::max(sealed, next.segment);
  }
  const Incarnation incarnation = lineage_.begin(run, first_segment, sealed);
  incarnation_ = incarnation.id;
  uncollected_ = {run, writer_, incarnation_, first_segment};
  overdue_at_ = Instant::min();
  // Its record may have got no further than the progress file.
  if (incarnation.previous) submit(last->incarnation);
  if (!lineage_.is_astray()) progress_.drop_aside();
  progress_.write(*lineage_.progress());
  submit(incarnation);
}

bool Reporter::follows_a_failure() const {
  const std::optional<Incarnation::Previous>& previous = lineage_.progress()->incarnation.previous;
  return previous && previous->death == Death::kFailed;
}

std::optional<Instant> Reporter::origin_before_a_failure() const {
  return lineage_.origin_before_a_failure(boot_number());
}

void Reporter::mark() { submit(lineage_.mark()); }

void Reporter::mark_feed_failure(Incarnation::Mark::FeedFailure failure) {
  submit(lineage_.mark_feed_failure(failure));
}

void Reporter::say_goodbye() {
  for (const auto& [key, bytes] : unsaved_) note_progress(key);
  submit_drafts(*lineage_.progress());
  submit(lineage_.mark_end());
}

bool Reporter::has_handed_on_all() const {
  const auto is_open = [](const auto& one) { return one->is_open(); };
  const auto lacks_any = [this](const auto& one) {
    return one->is_open() && !sealed_.without(one->peer_holds()).empty();
  };
  return unsaved_.empty() && std::ranges::any_of(collectors_, is_open) &&
         std::ranges::none_of(collectors_, lacks_any);
}

bool Reporter::is_in_touch_since(Instant instant) const {
  const auto is_heard = [&](const auto& one) {
    return one->is_open() && one->heard_at() > instant;
  };
  return std::cmp_greater_equal(std::ranges::count_if(collectors_, is_heard),
                                kCopiesToAcknowledge) &&
         std::ranges::all_of(sealed_at_, [&](const auto& one) { return one.second > instant; });
}

void Reporter::mark_frozen(Range segments) { submit(lineage_.mark_frozen(segments)); }

void Reporter::mark_sealed_ahead(Range segments) {
  const Incarnation::Mark mark{.of = lineage_.progress()->incarnation.previous->id,
                               .sealed_ahead = segments};
  submit(Incarnation{.run = run_, .host = writer_, .mark = mark});
}

void Reporter::mark_slow_resume(std::uint32_t segments) {
  const Incarnation::Mark mark{.of = incarnation_, .slow_resume = segments};
  submit(Incarnation{.run = run_, .host = writer_, .mark = mark});
}

void Reporter::mark_holdup(const Holdup& holdup) {
  submit(Incarnation{.run = run_, .host = writer_, .mark = Incarnation::Mark{.holdup = holdup}});
}

void Reporter::mark_run_ended(RunId run, std::uint32_t before) {
  const Incarnation::Mark mark{.ended_before = before};
  submit(Incarnation{.run = run, .host = writer_, .mark = mark});
}

void Reporter::mark_last_roll(const Roll& roll) {
  const Incarnation::Mark mark{.of = incarnation_, .last_roll = roll};
  submit(Incarnation{.run = run_, .host = writer_, .mark = mark});
}

void Reporter::mark_reading(RunId run, ClockReading reading) {
  const Incarnation::Mark mark{.reading = reading, .boot = boot_number()};
  submit(Incarnation{.run = run, .host = writer_, .mark = mark});
}

std::optional<bool> Reporter::is_deaf() const {
  if (listening_.last - listening_.since < kLongestQuiet) return std::nullopt;
  return heard_since(listening_.last) == 0;
}

void Reporter::mark_unanswered(std::uint32_t segment) {
  listen();
  const std::optional<bool> deaf = is_deaf();
  const Incarnation::Mark mark{.of = incarnation_,
                               .unanswered = {{segment, deaf == true ? apart_ : 0}}};
  const Incarnation record{.run = run_, .host = writer_, .mark = mark};
  if (!deaf) unanswered_.push_back(record);
  submit(record);
}

std::optional<RunId> Reporter::unfinished_run() const {
  const std::optional<Incarnation> last = lineage_.unfinished();
  return last ? std::optional(last->run) : std::nullopt;
}

void Reporter::mark_unsaved(RunId run, std::uint32_t host, Range segments, std::uint64_t id,
                            bool has_ended) {
  Incarnation::Unsaved unsaved{host, segments, id};
  if (!has_ended) unsaved.watcher = incarnation_;
  submit(Incarnation{.run = run, .host = writer_, .unsaved = unsaved});
}

std::uint32_t Reporter::unsaved_segments() const {
  if (BootClock::now() > overdue_at_ + lingering_) return 0;
  const std::uint32_t next = next_segment(run_);
  return next > uncollected_.segment ? next - uncollected_.segment : std::min(next, 1U);
}

void Reporter::close_run_if_over() {
  const std::optional<Incarnation> last = lineage_.unfinished();
  if (!last) return;
  for (const std::unique_ptr<Giver>& collector : collectors_) {
    for (const auto& [writer, held] : collector->peer_holds().of_run(last->run)) {
      if (writer.first >= kFirstTowerWriter && held.contains(last->run_segments - 1)) {
        return submit(lineage_.close());
      }
    }
  }
}

std::uint32_t Reporter::next_segment(RunId run) const {
  const std::optional<IncarnationProgress>& progress = lineage_.progress();
  return progress && progress->incarnation.run == run ? progress->next_segment : 0;
}

void Reporter::owe_before(std::uint32_t segment) {
  lineage_.advance_to(segment);
  progress_.write(*lineage_.progress());
}

void Reporter::owe_batches_before(std::uint32_t segment) {
  lineage_.owe_batches_before(segment);
  progress_.write(*lineage_.progress());
}

void Reporter::note_fed(Range segments) {
  lineage_.note_fed(segments);
  progress_.write(*lineage_.progress());
}

void Reporter::note_settled(std::uint64_t slots) {
  lineage_.note_settled(slots);
  progress_.write(*lineage_.progress());
}

void Reporter::note_origin(Instant origin) {
  lineage_.note_origin(origin, boot_number());
  progress_.write(*lineage_.progress());
}

void Reporter::note_memory(bool is_short) {
  progress_.note_memory(is_short);
  if (std::exchange(short_of_memory_, is_short) || !is_short) return;
  const Incarnation::Mark mark{.of = incarnation_, .short_of_memory_before = next_segment(run_)};
  submit(Incarnation{.run = run_, .host = writer_, .mark = mark});
}

void Reporter::fill_in(Batch& batch) {
  batch.run = run_;
  batch.host = writer_;
  batch.incarnation = incarnation_;
  batch.short_of_memory = short_of_memory_;
  batch.collectors &= apart_;
  batch.silent_collectors &= apart_;
  batch.last_cut.collectors &= apart_;
  batch.heard_beside_towers = batch.collectors_heard & ~witnesses_;
  batch.collectors_heard &= witnesses_;
  batch.storing = batch.collectors_heard & storing();
}

void Reporter::report(Batch batch) {
  fill_in(batch);
  batch.acknowledgement_times = std::exchange(acknowledgement_times_, {});
  submit(seal(batch));
}

void Reporter::save_draft(Batch draft) {
  fill_in(draft);
  draft.is_draft = true;
  lineage_.note_draft(seal(draft));
  progress_.write(*lineage_.progress());
}

void Reporter::send_preview(Batch preview) {
  fill_in(preview);
  const std::string sealed = seal_preview(preview).bytes;
  // What one collector alone had stored, the operator could fetch and the cluster then lose.
  std::size_t copies = 0;
  for (std::size_t i = 0; i < collectors_.size() && copies < kCopiesToAcknowledge; ++i) {
    Giver& collector = *collectors_[(writer_ + preview.segment + i) % collectors_.size()];
    if (!collector.is_open()) continue;
    collector.send_stand_in(
        BatchPreview{run_, incarnation_, preview.segment, {sealed.begin(), sealed.end()}});
    ++copies;
  }
}

void Reporter::withdraw_previews(Range segments) {
  const Incarnation::Mark mark = withdrawal_of_previews(incarnation_, segments);
  submit(Incarnation{.run = run_, .host = writer_, .mark = mark});
}

void Reporter::report(SendRecord record) {
  record.run = run_;
  record.writer = writer_;
  record.incarnation = incarnation_;
  record.storing &= storing();
  submit(seal(record));
}

// A collector whose disk is full or hangs still answers.
CollectorSet Reporter::storing() {
  const Instant due = BootClock::now() - kTimeToStore;
  while (recent_.size() > 1 && recent_[1].second <= due) recent_.pop_front();
  const bool none_due = recent_.empty() || recent_.front().second > due;
  CollectorSet storing = 0;
  for (std::size_t i = 0; i < collectors_.size(); ++i) {
    if (none_due || collectors_[i]->peer_holds().contains(recent_.front().first))
      storing |= 1U << i;
  }
  return storing;
}

void Reporter::ask() {
  const Instant now = BootClock::now();
  if (now < asked_at_ + kAskPeriod) return;
  asked_at_ = now;
  // If even the last to answer is silent, a host may be cut off. A new dial shows the end of that
  // sooner than TCP's retries do.
  const std::size_t last = std::ranges::max_element(answered_at_) - answered_at_.begin();
  for (std::size_t i = 0; i < collectors_.size(); ++i) {
    const bool probes = i == last && !is_tower();
    collectors_[i]->ask(probes ? 5 * kAskPeriod / 2 : 4 * kAskPeriod);
  }
}

AnswerTimes Reporter::connected_at() const {
  AnswerTimes times{};
  for (std::size_t i = 0; i < collectors_.size(); ++i) {
    if ((apart_ & 1U << i) != 0) times.at(i) = collectors_[i]->connected_at();
  }
  return times;
}

void Reporter::send_stand_in(const StandInMessage& message) {
  for (const std::unique_ptr<Giver>& collector : collectors_) collector->send_stand_in(message);
}

void Reporter::listen() {
  const Instant now = BootClock::now();
  const auto waiting = sealed_at_.find(uncollected_);
  if (waiting != sealed_at_.end() && waiting->second + 2 * kSpoolPatience < now) {
    if (now > overdue_at_ + lingering_) {
      lingering_ = now < overdue_at_ + kRecurrence ? kTroubleLingers : kAskPeriod;
    }
    overdue_at_ = now;
  }
  if (now - std::exchange(listening_.last, now) > kLongestQuiet / 2) listening_.since = now;
  for (std::size_t i = 0; i < collectors_.size(); ++i) {
    Hearing& hearing = hearings_.at(i);
    if (now - hearing.last > kLongestQuiet) hearing.since = now;
    hearing.last = std::max(hearing.last, collectors_[i]->heard_at());
  }
  const std::optional<bool> deaf = is_deaf();
  if (!deaf) return;
  for (Incarnation& record : std::exchange(unanswered_, {})) {
    record.mark->unanswered->silent_collectors = apart_;
    if (*deaf) submit(record);
  }
}

CollectorSet Reporter::heard_since(Instant instant) const {
  CollectorSet heard = 0;
  for (std::size_t i = 0; i < hearings_.size(); ++i) {
    const Hearing& hearing = hearings_[i];
    if (hearing.since <= instant && BootClock::now() - hearing.last <= kLongestQuiet)
      heard |= 1U << i;
  }
  return heard & apart_;
}

void Reporter::submit(std::optional<Incarnation> record) {
  if (!record) return;
  if (record->mark || record->unsaved) {
    record->id = id_of_marks_;
    record->number = marks_made_[{record->run, record->is_reading()}]++;
  }
  submit(seal(*record));
}

// The spool is written first, so it may have a draft's batch.
void Reporter::submit_drafts(const IncarnationProgress& of) {
  for (Report& draft : std::vector(of.drafts)) {
    const ReportKey batch{draft.key.run, writer_, of.incarnation.id, draft.key.segment};
    if (!spool_.held().contains(batch)) submit(std::move(draft));
  }
}

void Reporter::submit(Report report) {
  if (unsaved_.empty()) await_spool();
  sealed_at_[report.key] = BootClock::now();
  sealed_.add(report.key);
  unbypassed_.insert(report.key);
  unsaved_[report.key] = std::move(report.bytes);
  if (report.key.is_of_a_segment() && report.key.incarnation == incarnation_) {
    reported_ = true;
    recent_.emplace_back(report.key, BootClock::now());
  }
  unacknowledged_.Set(static_cast<double>(sealed_at_.size()));
  if (bypassing_ || !spool_.trouble().empty()) return bypass_spool();
  save();
}

// The collectors have so far been told only of what is in memory, so the first opening keeps the
// links.
void Reporter::note_spool_opened() {
  if (std::exchange(spool_was_open_, true)) {
    dial_collectors();
  } else {
    inherit();
  }
  // A damaged spool may have lost it.
  if (incarnation_ != 0 && lineage_.progress()->incarnation.id == incarnation_) {
    submit(lineage_.progress()->incarnation);
  }
  give();
  save();
}

// Only the collectors can say which of the spool's reports they hold.
void Reporter::inherit() {
  const Instant now = BootClock::now();
  for (const ReportKey& key : spool_.held().earliest(std::numeric_limits<std::uint32_t>::max())) {
    sealed_at_.try_emplace(key, now);
  }
  sealed_.add(spool_.held());
  note_acknowledgements();
  if (progress_.found()) submit_drafts(progress_.found()->progress);
}

void Reporter::dial_collectors() {
  collectors_.clear();
  for (const Node& node : context_.layout.with_role(RoleKind::kCollector)) {
    const auto heard = [this, index = node.index] {
      if ((apart_ & 1U << index) != 0) answered_at_.at(index) = BootClock::now();
      mark_if_forgotten();
      note_acknowledgements();
      erase_old_runs();
    };
    // A collector's cost goes with its packets, and a batch a second then keeps the link alive.
    std::unique_ptr<Link> link = context_.network.dial(node, kGiveService, {});
    link->keep_alive_sparingly();
    collectors_.push_back(std::make_unique<Giver>(
        context_.loop, spool_, std::move(link),
        Giver::Options{kOfferPeriod, kReportsPerDelivery, heard, /*only_when_owing=*/true,
                       [this] { return is_tower() ? perhaps_forgotten() : std::nullopt; },
                       /*is_eager=*/is_tower()}));
    collectors_.back()->on_stand_in([this](StandInMessage message) {
      if (stand_in_handler_) stand_in_handler_(std::move(message));
    });
  }
}

void Reporter::save() {
  if (saving_ || !spool_.is_open() || unsaved_.empty()) return;
  std::vector<Report> reports;
  for (const auto& [key, bytes] : unsaved_) {
    // A disk that has failed for long is not offered the whole backlog in each try.
    if (bypassing_ && reports.size() == kReportsPerDelivery) break;
    reports.push_back({key, bytes});
  }
  saving_ = true;
  const bool is_a_part = reports.size() < unsaved_.size();
  spool_.add(std::move(reports),
             [this, is_a_part](const Receipt& receipt) { note_receipt(receipt, is_a_part); });
}

void Reporter::note_receipt(const Receipt& receipt, bool was_a_part) {
  saving_ = false;
  for (const Refusal& refusal : receipt.refused) {
    spdlog::critical("the spool refused {}", describe(refusal));
    unsaved_.erase(refusal.key);
    unbypassed_.erase(refusal.key);
  }
  if (receipt.stored.empty()) return bypass_spool();
  for (const ReportKey& key : receipt.stored) {
    unsaved_.erase(key);
    unbypassed_.erase(key);
    note_progress(key);
  }
  if (!was_a_part) await_spool();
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
  for (const ReportKey& key : std::exchange(unbypassed_, {})) {
    if (spool_.held().contains(key)) continue;
    spool_.hold_in_memory({key, unsaved_.at(key)});
    note_progress(key);
  }
  give();
}

// Only once the spool has the report, or has failed it. One that a crash takes on its way to a
// sound disk was never made.
void Reporter::note_progress(const ReportKey& key) {
  if (!key.is_of_a_segment()) return;
  if (key.incarnation != lineage_.progress()->incarnation.id) return;
  lineage_.note_sealed(key.segment);
  progress_.write(*lineage_.progress());
}

void Reporter::give() {
  for (const std::unique_ptr<Giver>& collector : collectors_) collector->give();
}

void Reporter::note_acknowledgements() {
  const auto has_it = [this](const auto& one) { return one->peer_holds().contains(uncollected_); };
  while (std::ranges::any_of(collectors_, has_it)) ++uncollected_.segment;
  static_assert(kCopiesToAcknowledge == 2);
  Inventory held_once;
  Inventory held_twice;
  for (const std::unique_ptr<Giver>& collector : collectors_) {
    const Inventory held = sealed_.shared_with(collector->peer_holds());
    held_twice.add(held.shared_with(held_once));
    held_once.add(held);
  }
  sealed_ = sealed_.without(held_twice);
  for (const ReportKey& key : held_twice.earliest(std::numeric_limits<std::uint32_t>::max())) {
    const Instant sealed_at = sealed_at_.extract(key).mapped();
    if (key.incarnation != incarnation_ || !key.is_of_a_segment()) continue;
    acknowledgement_times_.add(BootClock::now() - sealed_at);
    if (!perhaps_forgotten()) progress_.note_acknowledged(key);
  }
  unacknowledged_.Set(static_cast<double>(sealed_at_.size()));
}

// The last acknowledged report, while no collector within reach has it. A tower withholds it, or
// one collector would pass it on before the others had shown that they lost it too. A host's has
// outcomes, and cannot wait.
std::optional<ReportKey> Reporter::perhaps_forgotten() const {
  const std::optional<ReportKey>& key = progress_.acknowledged();
  if (!key || (spool_.is_open() && !spool_.held().contains(*key))) return std::nullopt;
  const auto holds = [&](const auto& one) {
    return one->is_open() && one->peer_holds().contains(*key);
  };
  return std::ranges::any_of(collectors_, holds) ? std::nullopt : key;
}

void Reporter::mark_if_forgotten() {
  const std::optional<ReportKey> key = perhaps_forgotten();
  const auto has_answered = [&](const auto& one) {
    return one->is_open() && one->peer_holds().runs.contains(key->run);
  };
  if (!key || std::ranges::none_of(collectors_, has_answered)) return;
  const auto mark_all = [&](std::optional<IncarnationId> watcher) {
    for (const std::uint32_t whose : {kSupervisorWriter, kEveryHost}) {
      const Incarnation::Unsaved lost{whose, {0, key->segment + 1}, random_id(), watcher};
      submit(Incarnation{.run = key->run, .host = writer_, .unsaved = lost});
    }
  };
  if (is_tower() && !std::ranges::all_of(collectors_, has_answered)) {
    if (std::exchange(said_to_be_withheld_, key) == key) return;
    return mark_all(key->incarnation);
  }
  if (is_tower()) spdlog::warn("all collectors have lost reports of run {:016x}", key->run);
  mark_all(std::nullopt);
  progress_.note_acknowledged(std::nullopt);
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
