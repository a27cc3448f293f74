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

std::string run_key(std::uint64_t serial) {
  return fmt::format("{}{:020}", run_keys().begin, serial);
}
std::string settings_prefix(std::uint64_t serial) {
  return fmt::format("settings/{:020}/", serial);
}
std::string plans_prefix(RunId run) { return fmt::format("plans/{:016x}/", run); }

std::string piece_key(std::uint64_t serial, std::uint32_t piece) {
  return fmt::format("{}{:06}", settings_prefix(serial), piece);
}

std::string plan_key(RunId run, std::uint64_t segment) {
  return fmt::format("{}{:010}", plans_prefix(run), segment);
}

KeyRange runs_after(std::uint64_t serial) { return {key_after(run_key(serial)), run_keys().end}; }

std::uint64_t newest_serial(const Records& runs) {
  return runs.empty() ? 0 : std::stoull(runs.rbegin()->first.substr(run_keys().begin.size()));
}

Duration time_to_send(const Transaction& transaction) {
  Duration time{};
  for (const auto& [key, value] : transaction.puts) time += kPatiencePerByte * value.size();
  return time;
}

}  // namespace

std::size_t stored_size(const Plan& plan) { return compress(serialize(plan)).size(); }

StoreClient::StoreClient(const Layout& layout, const Keys& keys) : ledgers_(layout, keys) {
  for (const Node& member : layout.with_role(RoleKind::kStore)) members_.emplace_back(member, keys);
}

RunSettings StoreClient::begin_run(RunSettings settings, Duration limit) {
  bool replaces = false;
  do {
    // Deleting nothing makes it a write, so the answer is not stale.
    const Records runs =
        transact_durably({.deletes = {only(run_key(0))}, .reads = {run_keys()}}, limit);
    replaces = !runs.empty();
    const bool begun = replaces && parse_stored_run(runs.rbegin()->second).id == settings.id;
    settings.serial = begun ? newest_serial(runs) : serial_after(newest_serial(runs));
    if (begun) break;
  } while (!publish(settings, limit));
  try {
    if (replaces) delete_other_runs(settings, limit);
  } catch (const MachineFailure&) {
    // The run has begun all the same, and the next one deletes what is left.
  }
  return settings;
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
  return stored(run_key(settings.serial), serialize(run));
}

// Compaction is left to this moment, when nothing is on air: etcd 3.4 can crash in it.
void StoreClient::delete_other_runs(const RunSettings& current, Duration limit) {
  const KeyRange all_plans = with_prefix("plans/");
  const KeyRange own_plans = with_prefix(plans_prefix(current.id));
  const Transaction deletion{.absent = {runs_after(current.serial)},
                             .deletes = {{all_plans.begin, own_plans.begin},
                                         {own_plans.end, all_plans.end},
                                         {run_key(0), run_key(current.serial)},
                                         {settings_prefix(0), settings_prefix(current.serial)}}};
  const std::uint64_t revision = transact(deletion, BootClock::now() + limit).revision;
  members_[current_].compact(revision);
}

std::optional<RunSettings> StoreClient::newer_run(std::uint64_t known_serial, Duration limit) {
  const auto read = [&](const KeyRange& range) {
    return transact({.reads = {range}}, BootClock::now() + limit).records;
  };
  const Records runs = read(runs_after(known_serial));
  if (runs.empty()) return std::nullopt;
  std::string text;
  const std::uint32_t pieces = parse_stored_run(runs.rbegin()->second).pieces;
  for (std::uint32_t piece = 0; piece < pieces; ++piece) {
    const Records found = read(only(piece_key(newest_serial(runs), piece)));
    if (found.empty()) return std::nullopt;  // The run has just been replaced.
    text += decompress(found.begin()->second, "the stored run");
  }
  return parse_run_settings(text);
}

Plan StoreClient::commit(std::uint64_t serial, const Plan& proposal, Duration limit) {
  const std::optional<std::string> stored = create(serial, plan_key(proposal.run, proposal.segment),
                                                   compress(serialize(proposal)), limit);
  if (!stored) throw StoreUnreachable("the store has moved on to a later run");
  return parse_plan(decompress(*stored, "the stored plan"));
}

std::vector<Plan> StoreClient::plans(RunId run, Range segments, Duration limit) {
  // A plan is larger once it is decompressed, and the caller holds a whole page of them.
  const KeyRange range{plan_key(run, segments.begin), plan_key(run, segments.end)};
  Records page = transact_durably({.reads = {range}, .read_limit = page_size_.records()}, limit);
  std::vector<Plan> plans;
  for (auto& [key, value] : page) {
    value = decompress(value, "the stored plan");
    plans.push_back(parse_plan(value));
  }
  page_size_.learn(page);
  return plans;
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
      return std::move(answer.records);
    }
  } while (BootClock::now() < deadline);
  throw StoreUnreachable("no two members of the store could sync a record to their disks in time");
}

EtcdGateway::Answer StoreClient::transact(Transaction transaction, Instant deadline) {
  transaction.present.emplace_back(kOpenKey);
  transaction.reads.push_back(only(kOpenKey));
  const Duration sending = time_to_send(transaction);
  Duration patience = std::clamp(2 * last_wait_, kLeastPatience, kMostPatience);
  std::array<std::string, kStores> troubles;
  for (std::size_t attempt = 1; BootClock::now() < deadline && !cancelled_; ++attempt) {
    EtcdGateway& member = members_[current_];
    const Instant start = BootClock::now();
    member.set_patience(std::clamp<Duration>(deadline - start, 1ms, patience + sending));
    try {
      EtcdGateway::Answer answer = member.transact(transaction);
      last_wait_ = BootClock::now() - start;
      if (answer.records.erase(kOpenKey) > 0) return answer;
      troubles[current_] = "; " + member.member().name() + ": being rebuilt";
    } catch (const EtcdFailure& failure) {
      troubles[current_] = std::string("; ") + failure.what();
    }
    if (BootClock::now() - start >= patience) patience = std::min(patience * 5 / 4, kMostPatience);
    current_ = (current_ + 1) % members_.size();
    if (attempt % members_.size() == 0) std::this_thread::sleep_for(kPauseBetweenRounds);
  }
  throw StoreUnreachable(
      fmt::format("the store did not answer in time{}", fmt::join(troubles, "")));
}

}  // namespace layercast::inline store
