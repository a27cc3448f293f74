#include "results/storage/run_directory.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <cerrno>

#include "core/base/error.h"
#include "results/export/json.h"
#include "results/storage/plan_store.h"

namespace layercast::inline results {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

constexpr const char* kSettingsFile = "run.json";
constexpr const char* kOutcomesFile = "outcomes.db";
constexpr const char* kPlansFile = "plans.db";
constexpr const char* kLogFile = "log.json";
constexpr const char* kPageFile = "report.html";
constexpr const char* kWriteOffsFile = "written-off.json";
constexpr const char* kNodesDirectory = "nodes";
constexpr unsigned kFormat = 1;

BadInput taken(const Path& path) {
  return BadInput(path.string() + " already holds a run; choose another --out, or remove it");
}

bool belongs(const Plan& plan, const RunSettings& settings) {
  const Scenario& scenario = settings.scenario;
  return plan.run == settings.id && plan.packet_bytes == scenario.packet_bytes &&
         plan.allocation.layers.size() == scenario.video.layers() &&
         plan.allocation.schedule.size() == scenario.budget;
}

void write_json(const Path& file, Json content) {
  content["format"] = kFormat;
  write_file(file, json_text(content, 1) + "\n");
}

// What `convert` makes of the file, or an empty value if there is no file.
template <typename Convert>
auto read_json(const Path& file, const Convert& convert) -> decltype(convert(Json())) {
  if (!fs::exists(file)) return {};
  try {
    const Json content = Json::parse(read_file(file));
    refuse_newer_format(file.string(), content.at("format"), kFormat);
    return convert(content);
  } catch (const Json::exception& error) {
    throw BadInput(fmt::format("{} is damaged: {}", file.string(), error.what()));
  }
}

}  // namespace

void to_json(Json& json, const NodeEvent& event) {
  json = {{"at_s", event.at_s}, {"node", event.node}, {"what", event.what}, {"for_s", event.for_s}};
}

void from_json(const Json& json, NodeEvent& event) {
  event = {json.at("at_s"), json.at("node"), json.at("what"), json.at("for_s")};
}

RunDirectory::RunDirectory(Path path, RunSettings settings)
    : path_(std::move(path)),
      settings_(std::move(settings)),
      plans_(std::make_shared<PlanStore>(path_ / kPlansFile)) {}

void RunDirectory::refuse_if_taken(const Path& path) {
  if (path.empty()) throw BadInput("--out names no directory");
  std::error_code ignored;
  if (fs::exists(path, ignored) && !fs::is_directory(path, ignored)) {
    throw BadInput(path.string() + " is not a directory");
  }
  for (const char* name : {kSettingsFile, kOutcomesFile, kPlansFile, kLogFile, kPageFile,
                           kWriteOffsFile, kNodesDirectory}) {
    if (fs::exists(path / name, ignored)) throw taken(path);
  }
}

RunDirectory RunDirectory::create(const Path& path, const RunSettings& settings) {
  refuse_if_taken(path);
  make_directory(path);
  RunDirectory run(path, settings);
  // Whoever creates the outcomes' file has the directory. The settings come last, so a reader
  // that finds them finds the rest.
  constexpr mode_t kAnyone = 0666;
  if (!Descriptor(
          ::open(run.outcomes_file().c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, kAnyone))) {
    if (errno == EEXIST) throw taken(path);
    throw_errno("cannot write in " + path.string());
  }
  const ReportStore outcomes(run.outcomes_file(), ReportStore::Access::kReadWrite);
  run.add_plans({});
  write_file(path / kSettingsFile, serialize(settings));
  return run;
}

RunDirectory RunDirectory::open(const Path& path) {
  const Path file = path / kSettingsFile;
  std::error_code error;
  if (!fs::exists(file, error) && !error) {
    throw BadInput(path.string() + " holds no run; name the --out of a simulate or a run");
  }
  const std::string text = read_file(file);
  try {
    return {path, parse_run_settings(text)};
  } catch (const BadInput& refusal) {
    throw BadInput(file.string() + ": " + refusal.what());
  }
}

Path RunDirectory::outcomes_file() const { return path_ / kOutcomesFile; }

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
  files.insert(files.begin(), outcomes_file());
  std::erase_if(files, [](const Path& file) { return !fs::exists(file); });
  return files;
}

Path RunDirectory::page_file() const { return path_ / kPageFile; }

void RunDirectory::add_plans(std::span<const Plan> plans) { plans_->add(plans); }

std::optional<Plan> RunDirectory::plan(std::uint32_t segment) const {
  std::optional<Plan> plan = plans_->find(segment);
  if (plan && !belongs(*plan, settings_)) {
    throw BadInput(fmt::format("{} holds plans of another run", (path_ / kPlansFile).string()));
  }
  return plan;
}

void RunDirectory::write_log(const RunLog& log) {
  Json content{
      {"events", log.events}, {"node_restarts", log.node_restarts}, {"kernel", log.kernel}};
  if (log.cpu_seconds) content["cpu_seconds"] = *log.cpu_seconds;
  write_json(path_ / kLogFile, std::move(content));
}

RunLog RunDirectory::log() const {
  return read_json(path_ / kLogFile, [](const Json& content) {
    RunLog log{.events = content.at("events"),
               .node_restarts = content.at("node_restarts"),
               .kernel = content.at("kernel")};
    if (content.contains("cpu_seconds")) log.cpu_seconds = content["cpu_seconds"].get<double>();
    return log;
  });
}

void RunDirectory::write_off(std::set<std::uint32_t> hosts) {
  hosts.merge(written_off());
  write_json(path_ / kWriteOffsFile, {{"hosts", hosts}});
}

std::set<std::uint32_t> RunDirectory::written_off() const {
  return read_json(path_ / kWriteOffsFile, [](const Json& content) {
    return content.at("hosts").get<std::set<std::uint32_t>>();
  });
}

}  // namespace layercast::inline results
