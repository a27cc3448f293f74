#include "results/storage/run_directory.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdio>

#include "core/base/error.h"
#include "results/export/json.h"
#include "results/storage/checksummed_json.h"
#include "results/storage/damaged_files.h"
#include "results/storage/database.h"
#include "results/storage/plan_store.h"
#include "results/storage/raw_database.h"

namespace layercast::inline results {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

constexpr const char* kSettingsFile = "run.json";
// Until the databases are made. While it is there, they hold nothing.
constexpr const char* kDraftSettingsFile = "run.json.draft";
constexpr const char* kOutcomesFile = "outcomes.db";
constexpr const char* kPlansFile = "plans.db";
constexpr const char* kReplaysFile = "replays.db";
constexpr const char* kLogFile = "log.json";
constexpr const char* kPageFile = "report.html";
constexpr const char* kWriteOffsFile = "written-off.json";
constexpr const char* kCopyingFile = "fetch-unfinished";
constexpr const char* kNodesDirectory = "nodes";
// Their stamp says that the run's JSON files were written with checksums, as those of 0.2.0 were
// not. So a file that has lost its checksum cannot pass for one of that release.
constexpr std::array kDatabases{kOutcomesFile, kPlansFile};
// SQLite takes all of these for a database's own.
constexpr std::array kDatabaseSuffixes{"-journal", "-wal", "-shm", ""};
constexpr unsigned kFormat = 1;

BadInput taken(const Path& path) {
  return BadInput(path.string() + " already holds a run; choose another --out, or remove it");
}

BadInput changed(const Path& file) {
  return BadInput(file.string() + " fails its checksum: it was damaged or edited after the run");
}

// Waits until no other process or thread has it, and holds it for as long as the descriptor lives.
Descriptor lock(const Path& directory) {
  Descriptor held(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  while (!held || flock(held.get(), LOCK_EX) != 0) {
    if (!held || errno != EINTR) throw_errno("cannot lock " + directory.string());
  }
  return held;
}

}  // namespace

void to_json(Json& json, const NodeEvent& event) {
  json = {{"at_s", event.at_s}, {"node", event.node}, {"what", event.what}, {"for_s", event.for_s}};
}

void from_json(const Json& json, NodeEvent& event) {
  event = {json.at("at_s"), json.at("node"), json.at("what"), json.at("for_s")};
}

RunDirectory::RunDirectory(Path path, RunSettings settings, bool checksummed)
    : path_(std::move(path)),
      settings_(std::move(settings)),
      checksummed_(checksummed),
      plans_(std::make_shared<PlanStore>(path_ / kPlansFile)) {}

void RunDirectory::write_json(const char* name, Json content) const {
  refuse_if_gone();
  content["format"] = kFormat;
  write_file(path_ / name, with_checksum(json_text(content, 1), settings_.id) + "\n");
}

template <typename Convert>
auto RunDirectory::read_json(const char* name, const Convert& convert) const {
  const Path file = path_ / name;
  if (!fs::exists(file)) return decltype(convert(Json())){};
  const std::string text = read_file(file);
  try {
    const Json content = Json::parse(text);
    refuse_newer_format(file.string(), content.at("format"), kFormat);
    const bool needs_checksum = checksummed_ || content.contains("checksum");
    if (needs_checksum && !passes_checksum(text, settings_.id)) throw changed(file);
    return convert(content);
  } catch (const Json::exception&) {
    throw BadInput(file.string() + (text.empty() ? " is empty" : " is damaged"));
  }
}

bool RunDirectory::holds_run(const Path& path) {
  std::error_code error;
  return fs::exists(path / kSettingsFile, error) || error;
}

void RunDirectory::refuse_if_taken(const Path& path) {
  if (path.empty()) throw BadInput("--out names no directory");
  std::error_code ignored;
  if (fs::exists(path, ignored) && !fs::is_directory(path, ignored)) {
    throw BadInput(path.string() + " is not a directory");
  }
  const auto has = [&](const std::string& name) { return fs::exists(path / name, ignored); };
  const auto has_part = [&](const std::string& name) {
    return std::ranges::any_of(kDatabaseSuffixes, [&](const char* end) { return has(name + end); });
  };
  const std::array others{kSettingsFile, kReplaysFile,   kLogFile,
                          kPageFile,     kWriteOffsFile, kNodesDirectory};
  if ((!has(kDraftSettingsFile) && std::ranges::any_of(kDatabases, has_part)) ||
      std::ranges::any_of(others, has)) {
    throw taken(path);
  }
}

RunDirectory RunDirectory::create(const Path& path, const RunSettings& settings) {
  refuse_if_taken(path);
  make_directory(path);
  const Descriptor alone = lock(path);
  refuse_if_taken(path);
  RunDirectory run(path, settings, true);
  // The settings get their name last, so a reader that finds them finds the rest, and a start that
  // fails leaves the directory free.
  for (const char* name : kDatabases) remove_database(path / name);
  write_file(path / kDraftSettingsFile, with_checksum(serialize(settings), settings.id));
  for (const char* name : kDatabases) stamp_database(path / name);
  const ReportStore outcomes(run.outcomes_file(), ReportStore::Access::kReadWrite);
  run.add_plans({});
  if (std::rename((path / kDraftSettingsFile).c_str(), (path / kSettingsFile).c_str()) != 0) {
    if (errno == ENOSPC) throw full_disk(path);
    throw_errno("cannot write in " + path.string());
  }
  sync_directory(path);
  return run;
}

RunDirectory RunDirectory::open(const Path& path) {
  const Path file = path / kSettingsFile;
  if (!holds_run(path)) {
    throw BadInput(path.string() + " holds no run; name the --out of a simulate or a run");
  }
  const std::string text = read_file(file);
  RunSettings settings;
  try {
    settings = parse_run_settings(without_checksum(text));
  } catch (const BadInput& refusal) {
    throw BadInput(file.string() + ": " + refusal.what());
  }
  const auto stamped = [&](const char* name) { return is_stamped_database(path / name); };
  const bool checksummed = has_checksum(text) || std::ranges::any_of(kDatabases, stamped);
  if (checksummed && !passes_checksum(text, settings.id)) throw changed(file);
  return {path, std::move(settings), checksummed};
}

void RunDirectory::discard() {
  refuse_if_gone();
  end_copy();
  plans_.reset();
  fs::rename(path_ / kSettingsFile, path_ / kDraftSettingsFile);
}

void RunDirectory::refuse_if_gone() const {
  try {
    if (open(path_).settings().id == settings_.id) return;
  } catch (const BadInput& refusal) {
    if (holds_run(path_)) throw MachineFailure(refusal.what());
  }
  throw MachineFailure(fmt::format("{} no longer holds run {:016x}: it was removed or replaced",
                                   path_.string(), settings_.id));
}

void RunDirectory::upgrade() {
  refuse_if_gone();
  const Descriptor alone = lock(path_);
  const Path file = path_ / kSettingsFile;
  const std::string text = serialize(open(path_).settings());
  if (Json::parse(read_file(file))["format"] == Json::parse(text)["format"]) return;
  write_file(file, checksummed_ ? with_checksum(text, settings_.id) : text);
}

Path RunDirectory::outcomes_file() const { return path_ / kOutcomesFile; }

Path RunDirectory::replays_file() const { return path_ / kReplaysFile; }

Path RunDirectory::node_directory(const std::string& node) const {
  return path_ / kNodesDirectory / node;
}

std::vector<Path> RunDirectory::report_files() const {
  std::vector<Path> files;
  std::error_code no_nodes;
  for (const auto& entry : fs::directory_iterator(path_ / kNodesDirectory, no_nodes)) {
    const Path& node = entry.path();
    if (node.filename().string().starts_with("collector-")) files.push_back(node / kReportsFile);
  }
  std::ranges::sort(files);
  std::erase_if(files, [](const Path& file) { return !fs::exists(file); });
  files.insert(files.begin(), outcomes_file());
  // A salvage that was cut short has left some of the reports in the file that it set aside.
  for (const Path& file : std::vector(files)) {
    if (fs::exists(set_aside_place(file))) files.push_back(set_aside_place(file));
  }
  return files;
}

bool RunDirectory::has_sound_outcomes() const {
  try {
    check_log(outcomes_file());
    ReportStore(outcomes_file(), ReportStore::Access::kReadOnly).verify();
    return true;
  } catch (const DamagedFile&) {
    return false;
  }
}

Path RunDirectory::page_file() const {
  refuse_if_gone();
  return path_ / kPageFile;
}

void RunDirectory::add_plans(std::span<const Plan> plans) { plans_->add(plans); }

std::optional<Plan> RunDirectory::plan(std::uint32_t segment) const {
  const auto refused = [&](const Error& error) {
    return BadInput(
        fmt::format("{}, segment {}: {}", (path_ / kPlansFile).string(), segment, error.what()));
  };
  try {
    std::optional<Plan> plan = plans_->find(segment);
    if (plan && (plan->segment != segment || !settings_.fits(*plan))) {
      throw BadInput("it holds the plan of another run or segment");
    }
    return plan;
  } catch (const BadInput& refusal) {
    throw refused(refusal);
  } catch (const DamagedFile& damage) {
    throw refused(damage);
  }
}

std::optional<RangeSet> RunDirectory::verified_plans() const {
  try {
    RangeSet segments = plans_->segments();
    for (const Range range : segments.ranges()) {
      for (std::uint64_t segment = range.begin; segment < range.end; ++segment) {
        if (!plan(segment)) return std::nullopt;
      }
    }
    return segments;
  } catch (const BadInput&) {
    return std::nullopt;
  } catch (const DamagedFile&) {
    return std::nullopt;
  }
}

void RunDirectory::salvage_plans() {
  plans_->salvage([this](const Plan& plan) { return settings_.fits(plan); });
}

void RunDirectory::begin_copy() {
  if (is_partly_copied()) return;
  write_file(path_ / kCopyingFile, "`layercast report DIR --cluster CLUSTER` fetches the rest.\n");
}

void RunDirectory::end_copy() {
  if (!is_partly_copied()) return;
  refuse_if_gone();
  std::error_code error;
  fs::remove(path_ / kCopyingFile, error);
  if (error)
    throw MachineFailure(fmt::format("cannot write in {}: {}", path_.string(), error.message()));
}

bool RunDirectory::is_partly_copied() const { return fs::exists(path_ / kCopyingFile); }

void RunDirectory::write_log(const RunLog& log) {
  Json content{
      {"events", log.events}, {"node_restarts", log.node_restarts}, {"kernel", log.kernel}};
  if (log.cpu_seconds) content["cpu_seconds"] = *log.cpu_seconds;
  if (log.was_cut_short) content["was_cut_short"] = true;
  if (log.unfinished_faults > 0) content["unfinished_faults"] = log.unfinished_faults;
  for (const auto& [index, fault] : log.faults) {
    content["faults"].push_back(
        {{"index", index}, {"at_ns", fault.at.count()}, {"has_lasted", fault.has_lasted}});
  }
  write_json(kLogFile, std::move(content));
}

RunLog RunDirectory::log() const {
  return read_json(kLogFile, [](const Json& content) {
    RunLog log{.events = content.at("events"),
               .node_restarts = content.at("node_restarts"),
               .kernel = content.at("kernel"),
               .unfinished_faults = content.value("unfinished_faults", 0U),
               .was_cut_short = content.value("was_cut_short", false)};
    if (content.contains("cpu_seconds")) log.cpu_seconds = content["cpu_seconds"].get<double>();
    for (const Json& fault : content.value("faults", Json::array())) {
      const FaultRecord record{Duration(fault.at("at_ns").get<std::int64_t>()), fault.at("index"),
                               fault.at("has_lasted")};
      log.faults[record.index] = record;
    }
    return log;
  });
}

bool RunDirectory::has_log() const { return fs::exists(path_ / kLogFile); }

void RunDirectory::write_off(std::set<std::uint32_t> hosts) {
  const Descriptor alone = lock(path_);
  hosts.merge(written_off());
  write_json(kWriteOffsFile, {{"hosts", hosts}});
}

std::set<std::uint32_t> RunDirectory::written_off() const {
  return read_json(kWriteOffsFile, [](const Json& content) {
    return content.at("hosts").get<std::set<std::uint32_t>>();
  });
}

}  // namespace layercast::inline results
