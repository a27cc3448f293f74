#include <fmt/core.h>

#include <algorithm>

#include "cli/command.h"
#include "cli/progress_line.h"
#include "cli/scenario_options.h"
#include "cli/table.h"
#include "cli/threads_option.h"
#include "core/base/parallel.h"
#include "core/field/kernel.h"
#include "results/export/json.h"
#include "results/storage/run_directory.h"
#include "results/verdict/words.h"
#include "study/sweep/sweep.h"
#include "study/sweep/sweep_csv.h"
#include "web/page.h"

namespace layercast::inline cli {
namespace {

using Json = nlohmann::ordered_json;

constexpr const char* kTableFile = "sweep.csv";
constexpr const char* kFindingsFile = "sweep.json";
constexpr const char* kPlotFile = "sweep.html";
constexpr const char* kRunsDirectory = "points";

std::string rounded(const Json& number) {
  return number.is_null() ? "none" : with_commas(std::llround(number.get<double>()));
}

// The share of the group that fares worst.
std::string lowest(const Json& point, const char* field) {
  std::optional<double> share;
  for (const Json& group : point["groups"]) {
    if (group[field].is_number()) share = std::min(share.value_or(1), group[field].get<double>());
  }
  return shown(share);
}

// The segments of the group whose target is shed most often.
std::string most_shed(const Json& point) {
  Json most = 0;
  for (const Json& group : point["groups"]) most = std::max(most, group["shed_segments"]);
  return rounded(most);
}

std::string carrier_taken(const Json& point) {
  if (!point.contains("carrier_share") || point["carrier_share"].is_null()) return "none";
  const Json& mhz = point["mhz"];
  return fmt::format("{:.1f}%{}", 100 * point["carrier_share"].get<double>(),
                     mhz.is_null() ? "" : fmt::format(", {:.2f} MHz", mhz.get<double>()));
}

// A row for each point: its values, and then its `cells`.
void print_rows(const Sweep& sweep, const Row& headings, const auto& cells) {
  std::vector<Row> rows(1);
  for (const Axis& axis : sweep.grid().axes()) rows[0].push_back(axis.key);
  rows[0].insert(rows[0].end(), headings.begin(), headings.end());
  for (const Json& point : sweep.findings()["points"]) {
    rows.push_back(sweep.grid().values_at(rows.size() - 1));
    std::ranges::move(cells(point), std::back_inserter(rows.back()));
  }
  print_table(rows, sweep.grid().axes().size());
}

void print_points(const Sweep& sweep, bool simulated) {
  const Json& belief = sweep.findings()["belief"];
  Row headings{belief.is_null() ? "Feasible" : "Believed feasible",
               "Smallest budget",
               "Peak budget",
               "Most shed",
               "Air kbit/s",
               "Video kbit/s",
               "Mean kbit/s",
               "Multiply-adds",
               "Lowest group"};
  const Json& points = sweep.findings()["points"];
  const auto any_has = [&](const char* key) {
    return std::any_of(points.begin(), points.end(),
                       [&](const Json& point) { return point.contains(key); });
  };
  const bool has_carrier = any_has("carrier_share");
  if (has_carrier) headings.insert(headings.begin() + 2, "Of the carrier");
  const bool has_caps = any_has("bytes_kept");
  if (has_caps) headings.emplace_back("Bytes kept");
  if (simulated) headings.insert(headings.end(), {"Measured", "Verdict"});
  print_rows(sweep, headings, [&](const Json& point) {
    Row row{point["feasible"].get<bool>() ? "yes" : "no",
            rounded(point["min_budget"]),
            rounded(point["peak_budget"]),
            most_shed(point),
            rounded(point["air_kbps"]),
            rounded(point["video_kbps"]),
            rounded(point["mean_kbps"]),
            rounded(point["mean_multiply_adds"]),
            lowest(point, "predicted")};
    if (has_carrier) row.insert(row.begin() + 2, carrier_taken(point));
    if (has_caps) row.push_back(percent(point.value("bytes_kept", 1.0)));
    if (simulated)
      row.insert(row.end(), {lowest(point, "measured"), point["verdict"].get<std::string>()});
    return row;
  });
  if (!belief.is_null()) fmt::print("{}\n", belief.get<std::string>());
}

void print_rivals(const Sweep& sweep) {
  fmt::print("\nThe smallest budget / the mean kbit/s at the scenario's budget:\n");
  Row headings;
  for (const Json& rival : sweep.findings()["points"][0]["compare"])
    headings.push_back(rival["name"]);
  print_rows(sweep, headings, [](const Json& point) {
    Row row;
    for (const Json& rival : point["compare"])
      row.push_back(rounded(rival["min_budget"]) + " / " + rounded(rival["mean_kbps"]));
    return row;
  });
}

class SweepCommand : public Command {
 public:
  void declare(Options& options) override {
    scenario_.declare(options);
    options.required("--vary", varied_, "KEY=A,B,C or KEY=FROM:TO:STEP; several make a grid");
    options.required("--out", out_, "A new directory for the table and the plot");
    options.flag("--simulate", simulate_, "Put measured results beside the predicted ones");
    options.flag("--compare", compare_, "Add simulcast, one stream and other rivals, as plan does");
    threads_.declare(options);
    options.flag("--json", json_, "Print the points as one JSON object");
  }

  ExitStatus run() override {
    const std::uint32_t threads = threads_.count();
    use_threads(threads);
    kernel_name();
    refuse_taken_directory();
    Sweep sweep(scenario_.request(), Grid(varied_), given_options());
    print_notes(sweep.notes());
    const Descriptor lock = lock_directory(out_);
    if (!lock) throw BadInput("another command is writing to " + out_.string());
    refuse_taken_directory();  // Somebody may have finished there meanwhile.

    {
      const std::jthread heartbeat = planning_heartbeat();
      sweep.plan(compare_, threads, progress_line());
    }
    if (simulate_) sweep.simulate(out_ / kRunsDirectory, threads, progress_line());

    const Json& findings = sweep.findings();
    write_file(out_ / kPlotFile, make_page(findings["name"].get<std::string>(), "sweep", findings));
    write_file(out_ / kTableFile, to_csv(findings["points"]));
    write_file(out_ / kFindingsFile, json_text(findings) + "\n");
    if (json_) {
      fmt::print("{}\n", json_text(findings));
    } else {
      print_points(sweep, simulate_);
      if (compare_) print_rivals(sweep);
      fmt::print("\nTable: {}\nPlot:  {}\n", (out_ / kTableFile).string(),
                 (out_ / kPlotFile).string());
    }
    return ExitStatus::kSuccess;
  }

 private:
  // Those that bear on the findings.
  std::vector<std::string> given_options() const {
    std::vector<std::string> options = scenario_.given();
    for (const std::string& varied : varied_) options.push_back("--vary " + varied);
    if (simulate_) options.emplace_back("--simulate");
    if (compare_) options.emplace_back("--compare");
    return options;
  }

  void refuse_taken_directory() const {
    RunDirectory::refuse_if_taken(out_);
    for (const char* name : {kTableFile, kFindingsFile, kPlotFile, kRunsDirectory}) {
      std::error_code unreadable;
      if (std::filesystem::exists(out_ / name, unreadable)) {
        throw BadInput(out_.string() + " already holds a sweep; choose another --out");
      }
    }
  }

  ScenarioOptions scenario_;
  std::vector<std::string> varied_;
  Path out_;
  ThreadsOption threads_;
  bool simulate_ = false;
  bool compare_ = false;
  bool json_ = false;
};

const Registration<SweepCommand> kSweep(
    "sweep", "Plan a scenario at many values of its keys, and plot them");

}  // namespace
}  // namespace layercast::inline cli
