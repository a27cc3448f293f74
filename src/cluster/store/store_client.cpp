// store.proto lists the keys.
#include "cluster/store/store_client.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>
#include <sstream>
#include <thread>

#include "cluster/store/messages.h"
#include "cluster/store/serial.h"
#include "results/format/compression.h"

namespace layercast::inline store {
namespace {

using namespace std::chrono_literals;

// A paused leader holds a write for seconds, so an attempt is given up early. It gets longer when
// answers are slow, or a store on a slow machine could never be used.
constexpr Duration kLeastPatience = 400ms;
constexpr Duration kMostPatience = 5s;
// A write goes to a member, on to the leader, and on to a follower. One more is to spare.
constexpr int kRoundTripsOfARequest = 4;
constexpr Duration kPauseBetweenRounds = 50ms;
constexpr Duration kLedgerPatience = 1s;
// What is written gets this on top: the time that it takes as base64 at 100 kbit/s.
constexpr Duration kPatiencePerByte = 107us;

constexpr std::size_t kPieceBytes = std::size_t{128} << 10;

std::string piece_key(std::uint64_t serial, std::uint32_t piece) {
  return fmt::format("{}{:06}", settings_prefix(serial), piece);
}

KeyRange runs_after(std::uint64_t serial) { return {key_after(run_key(serial)), run_keys().end}; }

constexpr std::string_view kCopied = "-copied";
constexpr std::string_view kPlansSaved = "-over-copied";
constexpr std::string_view kCollected = "-collected";

KeyRange whole_keys() { return with_prefix("whole/"); }

// Each stands once, in its first place. A run began before its note, which up to release 0.6.0
// tells only its time.
std::vector<WholeRun> whole_runs_in(const Records& records) {
  std::vector<WholeRun> runs;
  std::set<RunId> seen;
  for (const auto& [key, value] : records) {
    WholeRun run{.id = std::stoull(key.substr(key.rfind('/') + 1), nullptr, 16)};
    if (!(std::istringstream(value) >> run.most_serial)) run.most_serial = serial_in(key);
    if (seen.insert(run.id).second) runs.push_back(run);
  }
  return runs;
}

// A run's serial, or a plan's segment.
std::uint64_t last_number_in(const std::string& key) {
  return std::stoull(key.substr(key.rfind('/') + 1));
}

// Of runs' records.
std::uint64_t last_serial_in(const Records& records) {
  return records.empty() ? 0 : last_number_in(records.rbegin()->first);
}

// Deleting nothing makes it a write, so the answer is not stale.
Transaction fresh_read(KeyRange range) {
  return {.deletes = {only(run_key(0))}, .reads = {std::move(range)}};
}

std::vector<KeptRun> runs_in(const Records& records) {
  std::vector<KeptRun> runs;
  for (const auto& [key, value] : records) {
    if (value == kUndecided) continue;
    const RunHeader header = parse_stored_run(value);
    runs.push_back({header.id, last_number_in(key), header.pieces});
    runs.back().blank = header.blank;
    runs.back().of_another_release = header.release != release_name();
  }
  return runs;
}

Duration time_to_send(const Transaction& transaction) {
  Duration time{};
  for (const auto& [key, value] : transaction.puts) time += kPatiencePerByte * value.size();
  return time;
}

// Those of every version. Release 0.2.0 had none in its key.
KeyRange open_keys() { return with_prefix("open"); }

// Why the member that gave these records takes no request, if so.
std::optional<std::string> why_closed(const Records& records, const KeyRange& marks) {
  const auto open = records.lower_bound(open_keys().begin);
  if (open != records.end() && open_keys().contains(open->first) && open->first != kOpenKey) {
    const std::size_t slash = open->first.find('/');
    return fmt::format("runs version {} of Layercast, and this is {}",
                       slash == std::string::npos ? "0.2.0" : open->first.substr(slash + 1),
                       release_name());
  }
  const bool is_filled = records.lower_bound(marks.begin) == records.lower_bound(marks.end);
  if (records.contains(kOpenKey) && is_filled) return std::nullopt;
  return "being rebuilt";
}

// Each member is sent each key, with a digest.
Duration time_to_confirm(const Records& records) {
  constexpr std::size_t kBesideAKey = 16;
  std::size_t bytes = 0;
  for (const auto& [key, value] : records) bytes += kStores * (key.size() + kBesideAKey);
  return kLedgerPatience + kPatiencePerByte * bytes;
}

}  // namespace

std::size_t stored_size(const Plan& plan) { return compress(serialize(plan)).size(); }

StoreClient::StoreClient(const Layout& layout, const Keys& keys, const Network* own_network)
    : own_network_(own_network), ledgers_(layout, keys), patience_(kLeastPatience) {
  for (const Node& member : layout.with_role(RoleKind::kStore)) members_.emplace_back(member, keys);
}

RunSettings StoreClient::begin_run(RunSettings settings, Duration limit, std::uint64_t known_serial,
                                   std::optional<std::uint64_t> last) {
  for (std::uint64_t refused = known_serial;; refused = settings.serial) {
    const Records records = transact_durably(fresh_read(run_keys()), limit);
    const std::vector<KeptRun> runs = runs_in(records);
    if (!runs.empty() && runs.back().id == settings.id) {
      settings.serial = runs.back().serial;
      return settings;
    }
    if (last && last_serial_in(records) > *last) throw RunOvertaken();
    settings.serial = serial_after(std::max(refused, highest_serial(limit)));
    if (publish(settings, last.value_or(settings.serial), limit)) return settings;
  }
}

std::uint64_t StoreClient::last_serial(Duration limit) {
  return last_serial_in(transact_durably(fresh_read(run_keys()), limit));
}

std::uint64_t StoreClient::highest_serial(Duration limit) {
  const Transaction read{.reads = {run_keys(), settings_keys(), deletion_keys()},
                         .read_limit = 1,
                         .last_keys_only = true};
  std::uint64_t highest = 0;
  for (const auto& [key, nothing] : transact(read, BootClock::now() + limit).records) {
    highest = std::max(highest, serial_in(key));
  }
  return highest;
}

bool StoreClient::publish(const RunSettings& settings, std::uint64_t last, Duration limit) {
  const auto stored = [&](const std::string& key, const std::string& value) {
    return create(last, {{key, value}}, limit) == Records{{key, value}};
  };
  const std::string text = serialize(settings);
  RunHeader run{.id = settings.id, .blank = settings.blank, .release = release_name()};
  for (std::size_t offset = 0; offset < text.size(); offset += kPieceBytes) {
    const std::string_view piece = std::string_view(text).substr(offset, kPieceBytes);
    if (!stored(piece_key(settings.serial, run.pieces++), compress(piece))) return false;
  }
  transact({.absent = {runs_after(last)}, .puts = {{kBegunKey, std::to_string(settings.serial)}}},
           BootClock::now() + limit);
  return stored(run_key(settings.serial), serialize(run));
}

std::vector<KeptRun> StoreClient::runs(Duration limit) {
  std::vector<KeptRun> runs = runs_in(transact_durably(fresh_read(run_keys()), limit));
  const std::vector<Deletion> deleted = deletions(limit);
  std::multimap<std::uint64_t, WholeRun> by_old_notes;
  for (KeptRun& run : runs) {
    run.plans = count_plans(run.id, limit);
    run.plans_dropped = std::ranges::count(deleted, run.id, &Deletion::id) > 0;
    const Transaction notes{.reads = {with_prefix(saved_prefix(run.serial))}};
    for (const auto& [key, time] : transact(notes, BootClock::now() + limit).records) {
      run.copied_plans = last_number_in(key);
      if (run.copied_plans < run.plans || time == kUndecided) continue;
      run.plans_saved |= key.ends_with(kPlansSaved);
      if (key.ends_with(kCopied)) continue;
      run.collected = true;
      if (key.ends_with(kCollected)) continue;
      by_old_notes.emplace(std::stoull(time), WholeRun{run.id, run.serial, run.serial});
    }
  }
  // Release 0.4.0 had one kind of note, and let every run that had it expire.
  std::vector<WholeRun> whole;
  for (const auto& [time, run] : by_old_notes) whole.push_back(run);
  for (const WholeRun& run : whole_runs(runs, deleted, limit)) {
    if (!by_old_notes.empty()) {
      std::erase_if(whole, [&](const WholeRun& old) { return old.id == run.id; });
    }
    whole.push_back(run);
  }
  for (KeptRun& run : runs) run.whole_since = whole_since(run.id, whole);
  return runs;
}

std::uint64_t StoreClient::count_plans(RunId run, Duration limit) {
  const Transaction marks{.reads = {marks_over(plan_key(run, 0))}};
  const std::vector<KeyRange> unfilled =
      unfilled_ranges(transact(marks, BootClock::now() + limit).records);
  const std::uint64_t first = unfilled.empty() ? 0 : last_number_in(unfilled.back().end);
  Transaction count = fresh_read({plan_key(run, first), with_prefix(plans_prefix(run)).end});
  count.read_limit = 1;
  return first + transact(count, BootClock::now() + limit).counts.front();
}

void StoreClient::note_copied(const KeptRun& run, Duration limit) { note(run, kCopied, limit); }

void StoreClient::note_plans_saved(const KeptRun& run, Duration limit) {
  note(run, kPlansSaved, limit);
}

void StoreClient::note_collected(const KeptRun& run, Duration limit) {
  note(run, kCollected, limit);
}

void StoreClient::note(const KeptRun& run, std::string_view kind, Duration limit) {
  const std::string key = fmt::format("{}{:010}{}", saved_prefix(run.serial), run.plans, kind);
  transact_durably({.absent = {only(key)},
                    .present = {run_key(run.serial)},
                    .puts = {{key, "saved"}},
                    .reads_if_refused = {only(key)}},
                   limit);
}

void StoreClient::note_whole(RunId run, Duration limit) {
  for (;;) {
    const Records list = read_durably(whole_keys(), limit);
    if (std::ranges::count(whole_runs_in(list), run, &WholeRun::id) > 0) return;
    const std::string last = list.empty() ? whole_keys().begin : list.rbegin()->first;
    const std::uint64_t number = serial_after(list.empty() ? 0 : serial_in(last));
    const std::string key = fmt::format("{}{:020}/{:016x}", whole_keys().begin, number, run);
    const Transaction append{.absent = {{key_after(last), whole_keys().end}},
                             .puts = {{key, std::to_string(highest_serial(limit))}}};
    if (!transact_durably(append, limit).empty()) return;
  }
}

std::vector<WholeRun> StoreClient::whole_runs(Duration limit) {
  const std::vector<KeptRun> runs = runs_in(transact_durably(fresh_read(run_keys()), limit));
  return whole_runs(runs, deletions(limit), limit);
}

std::vector<WholeRun> StoreClient::whole_runs(std::span<const KeptRun> runs,
                                              std::span<const Deletion> deleted, Duration limit) {
  std::map<RunId, std::uint64_t> serials;
  for (const Deletion& deletion : deleted) serials[deletion.id] = deletion.serial;
  for (const KeptRun& run : runs) serials[run.id] = run.serial;
  std::vector<WholeRun> whole = whole_runs_in(read_durably(whole_keys(), limit));
  for (WholeRun& run : whole) {
    if (serials.contains(run.id)) run.least_serial = run.most_serial = serials.at(run.id);
  }
  return whole;
}

void StoreClient::erase(std::span<const Deletion> deletions, Duration limit) {
  if (deletions.empty()) return;
  for (const Deletion& deletion : deletions) {
    Transaction transaction;
    add_deletion(deletion, transaction);
    transact_durably(transaction, limit, unfilled_keys());
  }
  const std::uint64_t revision = transact({}, BootClock::now() + limit).revision;
  members_[current_].compact(revision);
}

std::vector<Deletion> StoreClient::deletions(Duration limit) {
  std::vector<Deletion> deletions;
  for (const auto& [key, value] : read_durably(deletion_keys(), limit)) {
    deletions.push_back(parse_deletion_key(key));
  }
  return deletions;
}

Records StoreClient::read_durably(KeyRange range, Duration limit) {
  for (Records all;;) {
    Transaction read = fresh_read(range);
    read.read_limit = PageSize::kMostRecords;
    const Records page = transact_durably(read, limit);
    all.insert(page.begin(), page.end());
    if (page.size() < read.read_limit) return all;
    range.begin = key_after(page.rbegin()->first);
  }
}

RunNews StoreClient::news_for(std::uint64_t known_serial, Duration limit) {
  const Transaction read{.reads = {{run_key(known_serial), run_keys().end}, only(kBegunKey)}};
  Records records = transact(read, BootClock::now() + limit).records;
  RunNews news;
  if (const auto begun = records.extract(kBegunKey)) news.begun = std::stoull(begun.mapped());
  const std::vector<KeptRun> runs = runs_in(records);
  if (runs.empty()) return news;
  news.latest = runs.back().id;
  if (runs.back().serial > known_serial) news.newer = settings_of(runs.back(), limit);
  return news;
}

std::optional<RunSettings> StoreClient::settings_of(const KeptRun& run, Duration limit) {
  std::string text;
  for (std::uint32_t piece = 0; piece < run.pieces; ++piece) {
    const Records found =
        transact({.reads = {only(piece_key(run.serial, piece))}}, BootClock::now() + limit).records;
    if (found.empty() || found.begin()->second == kUndecided) return std::nullopt;
    text += decompress(found.begin()->second, "the stored run");
  }
  return parse_run_settings(text);
}

Plan StoreClient::commit(std::uint64_t serial, const Plan& proposal, Duration limit) {
  SettledPlan settled = commit_together(serial, {&proposal, 1}, limit).at(proposal.segment);
  if (!settled.plan) throw DamagedFile(settled.damage);
  return std::move(*settled.plan);
}

std::map<std::uint32_t, SettledPlan> StoreClient::commit_together(std::uint64_t serial,
                                                                  std::span<const Plan> proposals,
                                                                  Duration limit) {
  Records records;
  for (const Plan& plan : proposals)
    records[plan_key(plan.run, plan.segment)] = compress(serialize(plan));
  std::map<std::uint32_t, SettledPlan> settled;
  const KeyRange marks = marks_over(records.begin()->first);
  for (const auto& [key, value] : create(serial, std::move(records), limit, marks)) {
    SettledPlan& one = settled[last_number_in(key)];
    try {
      if (value == kUndecided) throw DamagedFile("the store's ledgers disagree about the plan");
      one.plan = parse_plan(decompress(value, "the stored plan"));
    } catch (const Error& error) {
      one.damage = error.what();
    }
  }
  if (settled.empty()) throw StoreUnreachable("the store has moved on to a later run");
  return settled;
}

PlanPage StoreClient::plans(RunId run, Range segments, Duration limit) {
  // A plan is larger once it is decompressed, and the caller holds a whole page of them.
  const KeyRange range{plan_key(run, segments.begin), plan_key(run, segments.end)};
  Records records = transact_durably({.reads = {range}, .read_limit = page_size_.records()}, limit,
                                     marks_over(range.begin));
  PlanPage page;
  for (auto& [key, value] : records) {
    page.segments.add(Range::only(last_number_in(key)));
    if (value == kUndecided) {
      for (const auto& [copy, rival] :
           transact_durably({.reads = {unsettled_keys_of(key)}}, limit)) {
        // A tie may come of damage, so the value may be anything.
        std::optional<Plan> plan = plan_in(rival);
        if (plan && plan->segment == last_number_in(key)) page.rivals.push_back(std::move(*plan));
      }
      continue;
    }
    value = decompress(value, "the stored plan");
    page.plans.push_back(parse_plan(value));
  }
  page_size_.learn(records);
  return page;
}

Records StoreClient::create(std::uint64_t serial, Records records, Duration limit,
                            const KeyRange& marks) {
  Transaction transaction{.puts = std::move(records)};
  for (const auto& [key, value] : transaction.puts)
    transaction.reads_if_refused.push_back(only(key));
  transaction.absent = transaction.reads_if_refused;
  transaction.absent.push_back(runs_after(serial));
  return transact_durably(transaction, limit, marks);
}

Records StoreClient::transact_durably(const Transaction& transaction, Duration limit,
                                      const KeyRange& marks) {
  // The ledgers take a request too, and each of the two may begin with a handshake.
  limit = std::max(limit, 4 * time_to_travel());
  const Instant deadline = BootClock::now() + limit + time_to_send(transaction);
  // What no ledger took may be gone with its generation, so etcd is asked again.
  do {
    EtcdGateway::Answer answer = transact(transaction, deadline, marks);
    if (answer.written) answer.records.insert(transaction.puts.begin(), transaction.puts.end());
    // Members ask etcd before they confirm, so they are slow where it is.
    const Duration patience = time_to_confirm(answer.records) + (patience_ - kLeastPatience);
    if (answer.records.empty() || ledgers_.confirm(answer.records, patience)) {
      throw_if_cut();
      return std::move(answer.records);
    }
  } while (BootClock::now() < deadline);
  throw StoreUnreachable("no two members of the store could sync a record to their disks in time");
}

void StoreClient::note_write(Duration took, Duration sending) {
  quickest_write_ = std::min(took, quickest_write_.value_or(took));
  const bool held_up = is_held_up(took - sending, *quickest_write_);
  if (std::exchange(held_up_, held_up) && held_up) next_member();
}

Duration StoreClient::time_to_travel() const { return kRoundTripsOfARequest * round_trip_.load(); }

void StoreClient::next_member() {
  current_ = (current_ + 1) % members_.size();
  held_up_ = false;
  untried_ = true;
}

void StoreClient::throw_if_cut() const {
  if (own_network_ != nullptr && own_network_->is_cut()) {
    throw StoreUnreachable("this node's network is cut");
  }
}

EtcdGateway::Answer StoreClient::ask(const Transaction& transaction, Duration patience) {
  if (own_network_ != nullptr) return ledgers_.relay(current_, transaction, patience);
  members_[current_].set_patience(patience);
  return members_[current_].transact(transaction);
}

EtcdGateway::Answer StoreClient::transact(Transaction transaction, Instant deadline,
                                          const KeyRange& marks) {
  transaction.present.emplace_back(kOpenKey);
  transaction.reads.push_back(open_keys());
  transaction.absent.push_back(marks);
  transaction.reads.push_back(marks);
  const Duration sending = time_to_send(transaction);
  const Duration travelling = time_to_travel();
  patience_ = std::max(patience_, std::min(travelling, kMostPatience));
  deadline = std::max<Instant>(deadline, BootClock::now() + travelling);
  std::array<std::string, kStores> troubles;
  for (std::size_t attempt = 1; BootClock::now() < deadline && !cancelled_; ++attempt) {
    throw_if_cut();
    Instant start = BootClock::now();
    try {
      // A large write waits long for a member that cannot commit, and a small read does not.
      if (untried_ && !transaction.puts.empty()) {
        ask({.reads = {only(kOpenKey)}}, std::clamp<Duration>(deadline - start, 1ms, patience_));
        deadline += BootClock::now() - start;
        start = BootClock::now();
      }
      EtcdGateway::Answer answer =
          ask(transaction, std::clamp<Duration>(deadline - start, 1ms, patience_ + sending));
      untried_ = false;
      patience_ =
          std::clamp<Duration>(2 * (BootClock::now() - start), kLeastPatience, kMostPatience);
      throw_if_cut();
      const std::optional<std::string> closed = why_closed(answer.records, marks);
      if (!closed) {
        const auto open = answer.records.extract(kOpenKey);
        if (!transaction.last_keys_only) generation_ = std::stoull(open.mapped());
        if (!transaction.puts.empty()) note_write(BootClock::now() - start, sending);
        return answer;
      }
      troubles[current_] = "; " + members_[current_].member().name() + ": " + *closed;
    } catch (const EtcdFailure& failure) {
      // An attempt that the deadline cut short says less than an earlier one.
      if (troubles[current_].empty() || start + patience_ <= deadline) {
        troubles[current_] = std::string("; ") + failure.what();
      }
    }
    if (BootClock::now() - start >= patience_)
      patience_ = std::min(patience_ * 5 / 4, kMostPatience);
    next_member();
    if (attempt % members_.size() == 0) std::this_thread::sleep_for(kPauseBetweenRounds);
  }
  throw StoreUnreachable(
      fmt::format("the store did not answer in time{}", fmt::join(troubles, "")));
}

}  // namespace layercast::inline store
