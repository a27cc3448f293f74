// An orderly stop of 0.2.0 left the file `saved-log`. A crash also left etcd's own files in
// `etcd/`.
#include "cluster/store/member/upgrade.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <limits>
#include <thread>

#include "cluster/store/etcd/gateway.h"
#include "cluster/store/etcd/process.h"
#include "cluster/store/member/etcd_log.h"
#include "cluster/store/store.pb.h"
#include "results/format/compression.h"

namespace layercast::inline store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeToStart = 120s;
constexpr Duration kPollPeriod = 50ms;

void add(Records records, Ledger& ledger) {
  records.erase(records.begin(), records.lower_bound(client_keys().begin));
  for (auto& [key, value] : records) {
    if (!key.starts_with(run_keys().begin)) value = compress(value);
  }
  ledger.write(records);
}

// A log may end in entries that a later term overruled. Generations are numbered by the
// millisecond, so adding the term ranks the logs of one generation without passing the next.
void raise_rank(std::uint64_t generation, std::uint64_t term, Ledger& ledger) {
  ledger.set_generation(std::max(ledger.generation(), generation + term));
}

void import_saved_log(const Path& path, Ledger& ledger) {
  wire::SavedLogFile file;
  wire::SavedLog log;
  if (!file.ParseFromString(read_file(path, std::numeric_limits<std::size_t>::max())) ||
      file.checksum() != digest_of(file.log()) || !log.ParseFromString(file.log())) {
    spdlog::error("{0} is damaged: going on without it, and keeping it as {0}.damaged",
                  path.string());
    return rename(path, path.string() + ".damaged");
  }
  Records records;
  for (auto& record : *log.mutable_records()) {
    records[record.key()] = std::move(*record.mutable_value());
  }
  add(std::move(records), ledger);
  raise_rank(log.position().generation(), log.position().term(), ledger);
}

void import_from(EtcdGateway& etcd, std::uint64_t term, Ledger& ledger) {
  const Records open = etcd.transact({.reads = {only("open")}}).records;
  if (open.empty()) return;
  PageSize size;
  for (KeyRange rest = client_keys();;) {
    const Records page = etcd.transact({.reads = {rest}, .read_limit = size.records()}).records;
    if (page.empty()) break;
    add(page, ledger);
    size.learn(page);
    rest.begin = key_after(page.rbegin()->first);
  }
  raise_rank(std::stoull(open.begin()->second), term, ledger);
}

// etcd reads a copy of them, as a cluster of one. Its two ports are swapped, so that no client or
// peer takes it for the member.
void import_etcd_files(const NodeContext& context, const Path& files, Ledger& ledger) {
  const Path scratch = EtcdProcess::files_in(context.data_directory);
  copy(files, scratch, std::filesystem::copy_options::recursive);
  const std::uint64_t term = commit_whole_log(scratch);
  EtcdFlags flags = address_flags(context.self, Port::kEtcdPeer, Port::kEtcdClient);
  flags["force-new-cluster"] = "true";
  EtcdProcess process(context, flags);
  EtcdGateway etcd(context.self, context.keys, Port::kEtcdPeer);
  etcd.set_patience(kTimeToStart);
  const Instant limit = BootClock::now() + kTimeToStart;
  for (;; std::this_thread::sleep_for(kPollPeriod)) {
    try {
      return import_from(etcd, term, ledger);
    } catch (const EtcdFailure& failure) {
      const std::optional<std::string> ending = process.ending();
      if (!ending && BootClock::now() < limit) continue;
      throw MachineFailure(fmt::format(
          "cannot read what a crash of release 0.2.0 left in {}: {}. Move it away, and the other "
          "members will fill this one",
          files.string(), ending.value_or(failure.what())));
    }
  }
}

}  // namespace

bool has_old_records(const Path& directory) {
  return exists(directory / "saved-log") || exists(directory / "etcd" / "member");
}

void import_old_records(const NodeContext& context, Ledger& ledger) {
  const Path& directory = context.data_directory;
  // The saved log is the older of the two, so it goes first, and is gone before the other is read.
  if (const Path log = directory / "saved-log"; exists(log)) {
    import_saved_log(log, ledger);
    remove(log);
    sync_directory(directory);
  }
  if (const Path files = directory / "etcd"; exists(files / "member")) {
    import_etcd_files(context, files, ledger);
    remove_all(EtcdProcess::files_in(directory));
    rename(files, directory / "etcd.old");
    sync_directory(directory);
  }
  for (const char* spent : {"etcd.old", "generation"}) remove_all(directory / spent);
}

}  // namespace layercast::inline store
