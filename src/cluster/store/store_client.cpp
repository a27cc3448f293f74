// store.proto lists the keys.
#include "cluster/store/store_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "cluster/store/messages.h"
#include "cluster/store/serial.h"

namespace layercast::inline store {
namespace {

using namespace std::chrono_literals;

// A paused leader holds a write for seconds, so an attempt is given up early. It gets longer when
// answers are slow, or a store on slow disks could never be used.
constexpr Duration kLeastPatience = 400ms;
constexpr Duration kMostPatience = 5s;
constexpr Duration kPauseBetweenRounds = 50ms;

constexpr std::size_t kPieceBytes = std::size_t{256} << 10;

constexpr std::string_view kRuns = "runs/";

std::string run_key(std::uint64_t serial) { return fmt::format("{}{:020}", kRuns, serial); }
std::string settings_prefix(std::uint64_t serial) {
  return fmt::format("settings/{:020}/", serial);
}
std::string plans_prefix(RunId run) { return fmt::format("plans/{:016x}/", run); }
std::string ended_key(RunId run) { return fmt::format("ended/{:016x}", run); }

std::string piece_key(std::uint64_t serial, std::uint32_t piece) {
  return fmt::format("{}{:06}", settings_prefix(serial), piece);
}

std::string plan_key(RunId run, std::uint32_t segment) {
  return fmt::format("{}{:010}", plans_prefix(run), segment);
}

KeyRange runs_after(std::uint64_t serial) {
  return {only(run_key(serial)).end, with_prefix(std::string(kRuns)).end};
}

std::uint64_t newest_serial(const Records& runs) {
  return runs.empty() ? 0 : std::stoull(runs.rbegin()->first.substr(kRuns.size()));
}

}  // namespace

StoreClient::StoreClient(const Layout& layout, const Keys& keys) {
  for (const Node& member : layout.with_role(RoleKind::kStore)) members_.emplace_back(member, keys);
}

RunSettings StoreClient::begin_run(RunSettings settings, Duration limit) {
  const Instant deadline = BootClock::now() + limit;
  // Deleting nothing makes it a write, so the answer is not stale.
  const Records earlier =
      transact({.deletes = {only(run_key(0))}, .reads = {runs_after(0)}}, deadline).records;
  settings.serial = serial_after(newest_serial(earlier));
  while (!publish(settings, deadline)) settings.serial = serial_after(settings.serial);
  try {
    if (!earlier.empty()) clear_away(earlier, settings, deadline);
  } catch (const MachineFailure&) {
    // The run has begun all the same, and the next one clears away what is left.
  }
  return settings;
}

bool StoreClient::publish(const RunSettings& settings, Instant deadline) {
  const std::string text = serialize(settings);
  RunHeader run{.id = settings.id};
  for (std::size_t offset = 0; offset < text.size(); offset += kPieceBytes) {
    const std::string key = piece_key(settings.serial, run.pieces++);
    if (!create(key, std::string_view(text).substr(offset, kPieceBytes), deadline)) return false;
  }
  return create(run_key(settings.serial), serialize(run), deadline);
}

// Compaction is left to this moment, when nothing is on air: this etcd version can crash in it.
void StoreClient::clear_away(const Records& earlier_runs, const RunSettings& current,
                             Instant deadline) {
  for (const auto& [key, value] : earlier_runs) {
    const RunId id = parse_stored_run(value).id;
    if (id == current.id) continue;
    transact({.puts = {{ended_key(id), ""}}, .deletes = {with_prefix(plans_prefix(id)), only(key)}},
             deadline);
  }
  const KeyRange old_settings{settings_prefix(0), settings_prefix(current.serial)};
  const std::uint64_t revision = transact({.deletes = {old_settings}}, deadline).revision;
  members_[current_].compact(revision);
}

std::optional<RunSettings> StoreClient::newer_run(std::uint64_t known_serial, Duration limit) {
  const Instant deadline = BootClock::now() + limit;
  const Records runs = transact({.reads = {runs_after(known_serial)}}, deadline).records;
  if (runs.empty()) return std::nullopt;
  std::string text;
  const std::uint32_t pieces = parse_stored_run(runs.rbegin()->second).pieces;
  for (std::uint32_t piece = 0; piece < pieces; ++piece) {
    const std::string key = piece_key(newest_serial(runs), piece);
    const Records found = transact({.reads = {only(key)}}, deadline).records;
    if (found.empty()) return std::nullopt;  // The run has just been replaced.
    text += found.at(key);
  }
  return parse_run_settings(text);
}

Plan StoreClient::commit(const Plan& proposal, Duration limit) {
  const std::string key = plan_key(proposal.run, proposal.segment);
  const Transaction create_or_read{.absent = {key, ended_key(proposal.run)},
                                   .puts = {{key, serialize(proposal)}},
                                   .reads = {only(key)}};
  const Records stored = transact(create_or_read, BootClock::now() + limit).records;
  if (stored.empty()) throw StoreUnreachable("the store has moved on to a later run");
  return parse_plan(stored.at(key));
}

std::vector<Plan> StoreClient::plans(RunId run, std::uint32_t first_segment, Duration limit) {
  const KeyRange range{plan_key(run, first_segment), with_prefix(plans_prefix(run)).end};
  std::vector<Plan> plans;
  for (const auto& [key, value] : transact({.reads = {range}}, BootClock::now() + limit).records) {
    plans.push_back(parse_plan(value));
  }
  return plans;
}

bool StoreClient::create(const std::string& key, std::string_view value, Instant deadline) {
  const Transaction create_or_read{
      .absent = {key}, .puts = {{key, std::string(value)}}, .reads = {only(key)}};
  return transact(create_or_read, deadline).records[key] == value;
}

EtcdGateway::Answer StoreClient::transact(Transaction transaction, Instant deadline) {
  transaction.present.emplace_back(kOpenKey);
  transaction.reads.push_back(only(kOpenKey));
  Duration patience = std::clamp(2 * last_wait_, kLeastPatience, kMostPatience);
  std::array<std::string, kStores> troubles;
  for (std::size_t attempt = 1; BootClock::now() < deadline; ++attempt) {
    EtcdGateway& member = members_[current_];
    const Instant start = BootClock::now();
    member.set_patience(std::clamp<Duration>(deadline - start, 1ms, patience));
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
