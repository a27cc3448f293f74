#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/scenario_options.h"
#include "core/channel/fit/fit.h"
#include "core/scenario/file/trace_spots.h"
#include "core/scenario/limits.h"
#include "core/scenario/schema/setting.h"
#include "core/scenario/wording.h"
#include "core/timeline/timeline.h"
#include "results/export/json.h"

namespace layercast::inline cli {
namespace {

using Json = nlohmann::ordered_json;

// Nearer to 1, the fit would sample too few bad segments.
constexpr Bounds kPromises{0.9, 0.9999};

std::string model_lines(const TraceFit& fit) {
  std::string lines = "loss = " + to_text(fit.loss) + "\n";
  if (fit.burst_ms > 0) lines += "burst_ms = " + to_text(fit.burst_ms) + "\n";
  return lines;
}

class FitCommand : public Command {
 public:
  void declare(Options& options) override {
    TraceOptions& trace = request_.options;
    options.required("TRACE", request_.files, "The loss trace; several are spots of one venue");
    options.required("--format", format_, one_of(kTraceFormatNames));
    options.required("--interval-ms", request_.interval_ms,
                     "The time between the trace's packets, or its rows of counts");
    options.optional("--column", trace.column,
                     "The column to read, by heading or by number from 1");
    options.optional("--sent", trace.sent.count, "How many packets each file covers");
    options.optional("--first", trace.sent.first, "The first sequence number sent");
    options.flag("--joined", request_.joined, "The files are pieces of one walk");
    options.optional("--segment-ms", goal_.segment_ms, "The segments to fit for (default 1000)");
    options.optional("--deadline-ms", deadline_ms_,
                     "The deadline that they may spread into (default 1000)");
    options.optional("--promise", promise_, "The promise to fit for (default 0.99)");
    options.flag("--json", json_, "Print one JSON object");
  }

  ExitStatus run() override {
    check_options();
    std::vector<std::string> notes;
    replay_ = load_spots(request_, notes);
    print_notes(notes);

    goal_.plan_for = default_plan_for(promise_);
    goal_.spread_ms = longest_spread_ms(deadline_ms_, static_cast<std::uint32_t>(goal_.segment_ms));
    const TraceFit fit = fit_trace(replay_, goal_);
    if (json_) {
      print_json(fit, notes);
    } else {
      print_text(fit);
    }
    return ExitStatus::kSuccess;
  }

 private:
  void check_options() {
    const nlohmann::json values{{"--format", format_},
                                {"--interval-ms", request_.interval_ms},
                                {"--sent", request_.options.sent.count.value_or(1)},
                                {"--segment-ms", goal_.segment_ms},
                                {"--deadline-ms", deadline_ms_},
                                {"--promise", promise_}};
    const Setting given(values);
    request_.options.format = static_cast<TraceFormat>(given["--format"].choice(kTraceFormatNames));
    given["--interval-ms"].number({kMinIntervalMs, kMaxIntervalMs});
    given["--sent"].whole(1, kMaxTracePackets);
    given["--segment-ms"].whole(1, kMaxSegmentMs);
    given["--deadline-ms"].whole(0, kMaxDeadlineMs);
    given["--promise"].number(kPromises);
  }

  std::string replay_line() const {
    std::string files;
    // JSON's strings are TOML's too.
    for (const std::string& file : request_.files)
      files += (files.empty() ? "" : ", ") + json_text(file);
    std::string keys = fmt::format("file = {}, format = \"{}\"",
                                   request_.files.size() == 1 ? files : "[" + files + "]", format_);
    const auto& [format, sent, column] = request_.options;
    if (column) keys += ", column = " + json_text(*column);
    if (sent.count) keys += fmt::format(", sent = {}", *sent.count);
    if (sent.first) keys += fmt::format(", first = {}", *sent.first);
    if (request_.joined) keys += ", joined = true";
    return fmt::format("trace = {{ {}, interval_ms = {} }}", keys, to_text(request_.interval_ms));
  }

  std::optional<std::string> too_short() const {
    return shortfall(replay_, goal_.segment_ms, promise_);
  }

  std::vector<std::string> warnings(const TraceFit& fit) const {
    std::vector<std::string> lines;
    for (const std::string& how : fit.disagreements) {
      lines.push_back("the model and the replay disagree: " + how + ".");
    }
    if (const auto why = too_short()) lines.push_back(*why);
    return lines;
  }

  // All of it can be pasted into a [[group]].
  void print_text(const TraceFit& fit) const {
    fmt::print("{}\n", model_lines(fit));
    for (const auto& spot : replay_.spots) fmt::print("# {}\n", describe_spot(*spot, replay_));
    if (replay_.spots.size() > 1) {
      fmt::print(
          "# The model is safe for each of these spots, and the figures below are the worst of "
          "any.\n");
    }
    if (fit.longest_outage_ms > 0) {
      fmt::print("# Outages last {:.1f} ms on average, and {} ms at most.\n", fit.mean_outage_ms,
                 to_text(fit.longest_outage_ms));
    }
    fmt::print("#\n# Of the packets spread over a segment of {} ms, the most that are lost:\n",
               to_text(goal_.segment_ms));
    fmt::print("#   packets  in segments  replay  model\n");
    for (const LossComparison& row : fit.comparisons) {
      fmt::print("#   {:7}  {:>10}%  {:6}  {:5}\n", row.packets, to_text(100 * row.share),
                 row.replay, row.model);
    }
    fmt::print("#\n");
    for (const std::string& warning : warnings(fit)) fmt::print("# Warning: {}\n", warning);
    fmt::print("# To replay the trace itself, write this in place of the model:\n# {}\n",
               replay_line());
  }

  void print_json(const TraceFit& fit, const std::vector<std::string>& notes) const {
    Json comparisons = Json::array();
    for (const LossComparison& row : fit.comparisons) {
      comparisons.push_back({{"packets", row.packets},
                             {"share_of_segments", row.share},
                             {"replay_lost", row.replay},
                             {"model_lost", row.model}});
    }
    Json spots = Json::array();
    for (const auto& spot : replay_.spots) {
      spots.push_back({{"source", spot->source()},
                       {"packets", spot->packets()},
                       {"lost", spot->losses()},
                       {"mean_loss", spot->mean_loss()},
                       {"seconds", replay_.duration_ms(*spot) / 1000}});
    }
    Json worst = spots.back();
    worst["mean_outage_ms"] = fit.mean_outage_ms;
    worst["longest_outage_ms"] = fit.longest_outage_ms;
    const Json object{{"loss", fit.loss},
                      {"burst_ms", fit.burst_ms},
                      {"model_lines", model_lines(fit)},
                      {"replay_line", replay_line()},
                      {"trace", worst},
                      {"spots", spots},
                      {"comparisons", comparisons},
                      {"agrees", fit.disagreements.empty()},
                      {"long_enough", !too_short()},
                      {"warnings", warnings(fit)},
                      {"notes", notes}};
    fmt::print("{}\n", json_text(object));
  }

  TraceRequest request_;
  std::string format_;
  TraceReplay replay_;
  FitGoal goal_;
  std::uint32_t deadline_ms_ = Scenario().deadline_ms;
  double promise_ = Scenario().promise;
  bool json_ = false;
};

const Registration<FitCommand> kFit("fit", "Turn a loss trace into scenario lines");

}  // namespace
}  // namespace layercast::inline cli
