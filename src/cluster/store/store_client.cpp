// store.proto lists the keys.
#include "cluster/store/store_client.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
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
constexpr Duration kPauseBetweenRounds = 50ms;
constexpr Duration kLedgerPatience = 1s;
// What is written gets this on top: the time that it takes as base64 at 100 kbit/s.
constexpr Duration kPatiencePerByte = 107us;

constexpr std::size_t kPieceBytes = std::size_t{128} << 10;

std::string piece_key(std::uint64_t serial, std::uint32_t piece) {
  return fmt::format("{}{:06}", settings_prefix(serial), piece);
}

std::string plan_key(RunId run, std::uint64_t segment) {
  return fmt::format("{}{:010}", plans_prefix(run), segment);
}

KeyRange runs_after(std::uint64_t serial) { return {key_after(run_key(serial)), run_keys().end}; }

std::string saved_key(const KeptRun& run) {
  return fmt::format("{}{:010}", saved_prefix(run.serial), run.plans);
}

// A run's serial, or a plan's segment.
std::uint64_t last_number_in(const std::string& key) {
  return std::stoull(key.substr(key.rfind('/') + 1));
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
  }
  return runs;
}

Duration time_to_send(const Transaction& transaction) {
  Duration time{};
  for (const auto& [key, value] : transaction.puts) time += kPatiencePerByte * value.size();
  return time;
}

}  // namespace

std::size_t stored_size(const Plan& plan) { return compress(serialize(plan)).size(); }

StoreClient::StoreClient(const Layout& layout, const Keys& keys, const Network* own_network)
    : own_network_(own_network), ledgers_(layout, keys), patience_(kLeastPatience) {
  for (const Node& member : layout.with_role(RoleKind::kStore)) members_.emplace_back(member, keys);
}

RunSettings StoreClient::begin_run(RunSettings settings, Duration limit) {
  std::uint64_t refused = 0;
  for (;; refused = settings.serial) {
    const Records records = transact_durably(fresh_read(run_keys()), limit);
    const std::vector<KeptRun> runs = runs_in(records);
    if (!runs.empty() && runs.back().id == settings.id) {
      settings.serial = runs.back().serial;
      return settings;
    }
    settings.serial = serial_after(std::max(refused, highest_serial(limit)));
    if (publish(settings, limit)) return settings;
  }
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

bool StoreClient::publish(const RunSettings& settings, Duration limit) {
  const auto stored = [&](const std::string& key, const std::string& value) {
    return create(settings.serial, key, value, limit) == value;
  };
  const std::string text = serialize(settings);
  RunHeader run{.id = settings.id};
  for (std::size_t offset = 0; offset < text.size(); offset += kPieceBytes) {
    const std::string_view piece = std::string_view(text).substr(offset, kPieceBytes);
    if (!stored(piece_key(settings.serial, run.pieces++), compress(piece))) return false;
  }
  transact({.puts = {{kBegunKey, ""}}}, BootClock::now() + limit);
  return stored(run_key(settings.serial), serialize(run));
}

std::vector<KeptRun> StoreClient::runs(Duration limit) {
  std::vector<KeptRun> runs = runs_in(transact_durably(fresh_read(run_keys()), limit));
  for (KeptRun& run : runs) {
    Transaction count = fresh_read(with_prefix(plans_prefix(run.id)));
    count.read_limit = 1;
    run.plans = transact(count, BootClock::now() + limit).counts.front();
    const Transaction notes{.reads = {with_prefix(saved_prefix(run.serial))}};
    for (const auto& [key, time] : transact(notes, BootClock::now() + limit).records) {
      run.copied_plans = last_number_in(key);
      if (run.copied_plans >= run.plans && time != kUndecided) run.collected_at = std::stoull(time);
    }
  }
  return runs;
}

void StoreClient::note_collected(const KeptRun& run, Duration limit) {
  transact_durably({.absent = {only(saved_key(run))},
                    .present = {run_key(run.serial)},
                    .puts = {{saved_key(run), std::to_string(serial_after(0))}},
                    .reads_if_refused = {only(saved_key(run))}},
                   limit);
}

void StoreClient::erase(std::span<const KeptRun> runs, Duration limit) {
  if (runs.empty()) return;
  for (const KeptRun& run : runs) {
    Transaction deletion;
    add_deletion({run.serial, run.id}, deletion);
    transact_durably(deletion, limit);
  }
  const std::uint64_t revision = transact({}, BootClock::now() + limit).revision;
  members_[current_].compact(revision);
}

std::vector<Deletion> StoreClient::deletions(Duration limit) {
  std::vector<Deletion> deletions;
  for (KeyRange rest = deletion_keys();;) {
    Transaction read = fresh_read(rest);
    read.read_limit = PageSize::kMostRecords;
    const Records page = transact_durably(read, limit);
    for (const auto& [key, value] : page) deletions.push_back(parse_deletion_key(key));
    if (page.size() < read.read_limit) return deletions;
    rest.begin = key_after(page.rbegin()->first);
  }
}

std::optional<RunSettings> StoreClient::newer_run(std::uint64_t known_serial, Duration limit) {
  const std::vector<KeptRun> runs =
      runs_in(transact({.reads = {runs_after(known_serial)}}, BootClock::now() + limit).records);
  return runs.empty() ? std::nullopt : settings_of(runs.back(), limit);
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
  const std::optional<std::string> stored = create(serial, plan_key(proposal.run, proposal.segment),
                                                   compress(serialize(proposal)), limit);
  if (!stored) throw StoreUnreachable("the store has moved on to a later run");
  if (stored == kUndecided) throw DamagedFile("the store's ledgers disagree about the plan");
  return parse_plan(decompress(*stored, "the stored plan"));
}

PlanPage StoreClient::plans(RunId run, Range segments, Duration limit) {
  // A plan is larger once it is decompressed, and the caller holds a whole page of them.
  const KeyRange range{plan_key(run, segments.begin), plan_key(run, segments.end)};
  Records records = transact_durably({.reads = {range}, .read_limit = page_size_.records()}, limit);
  PlanPage page;
  for (auto& [key, value] : records) {
    page.segments.add(Range::only(last_number_in(key)));
    if (value == kUndecided) continue;
    value = decompress(value, "the stored plan");
    page.plans.push_back(parse_plan(value));
  }
  page_size_.learn(records);
  return page;
}

std::optional<std::string> StoreClient::create(std::uint64_t serial, const std::string& key,
                                               std::string value, Duration limit) {
  Records stored = transact_durably({.absent = {only(key), runs_after(serial)},
                                     .puts = {{key, std::move(value)}},
                                     .reads_if_refused = {only(key)}},
                                    limit);
  return stored.empty() ? std::nullopt : std::optional(std::move(stored.at(key)));
}

Records StoreClient::transact_durably(const Transaction& transaction, Duration limit) {
  const Instant deadline = BootClock::now() + limit + time_to_send(transaction);
  // What no ledger took may be gone with its generation, so etcd is asked again.
  do {
    EtcdGateway::Answer answer = transact(transaction, deadline);
    if (answer.written) answer.records.insert(transaction.puts.begin(), transaction.puts.end());
    if (answer.records.empty() || ledgers_.confirm(answer.records, kLedgerPatience)) {
      throw_if_cut();
      return std::move(answer.records);
    }
  } while (BootClock::now() < deadline);
  throw StoreUnreachable("no two members of the store could sync a record to their disks in time");
}

void StoreClient::throw_if_cut() const {
  if (own_network_ != nullptr && own_network_->is_cut()) {
    throw StoreUnreachable("this node's network is cut");
  }
}

EtcdGateway::Answer StoreClient::transact(Transaction transaction, Instant deadline) {
  transaction.present.emplace_back(kOpenKey);
  transaction.reads.push_back(only(kOpenKey));
  const Duration sending = time_to_send(transaction);
  std::array<std::string, kStores> troubles;
  for (std::size_t attempt = 1; BootClock::now() < deadline && !cancelled_; ++attempt) {
    throw_if_cut();
    EtcdGateway& member = members_[current_];
    const Instant start = BootClock::now();
    member.set_patience(std::clamp<Duration>(deadline - start, 1ms, patience_ + sending));
    try {
      EtcdGateway::Answer answer = member.transact(transaction);
      patience_ =
          std::clamp<Duration>(2 * (BootClock::now() - start), kLeastPatience, kMostPatience);
      throw_if_cut();
      if (const auto open = answer.records.extract(kOpenKey)) {
        if (!transaction.last_keys_only) generation_ = std::stoull(open.mapped());
        return answer;
      }
      troubles[current_] = "; " + member.member().name() + ": being rebuilt";
    } catch (const EtcdFailure& failure) {
      troubles[current_] = std::string("; ") + failure.what();
    }
    if (BootClock::now() - start >= patience_)
      patience_ = std::min(patience_ * 5 / 4, kMostPatience);
    current_ = (current_ + 1) % members_.size();
    if (attempt % members_.size() == 0) std::this_thread::sleep_for(kPauseBetweenRounds);
  }
  throw StoreUnreachable(
      fmt::format("the store did not answer in time{}", fmt::join(troubles, "")));
}

}  // namespace layercast::inline store
