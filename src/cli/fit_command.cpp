#include <fmt/format.h>
#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include <algorithm>
#include <regex>

#include "cli/command.h"
#include "cli/scenario_options.h"
#include "core/channel/fit/fit.h"
#include "core/scenario/file/late_packets.h"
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

// Each word is KEY=VALUE, or several with commas between. A value may have commas too.
Json pairs_in(const std::string& option, const std::vector<std::string>& words) {
  const std::regex comma_before_key(",(?=[^,]+=)");
  Json pairs = Json::object();
  for (const std::string& word : words) {
    for (std::sregex_token_iterator at(word.begin(), word.end(), comma_before_key, -1), end;
         at != end; ++at) {
      const std::string pair = *at;
      const std::size_t equals = pair.find('=');
      if (equals == std::string::npos)
        throw BadInput(option + ": expected KEY=VALUE, not " + in_quotes(pair));
      const std::string key(trimmed(pair.substr(0, equals)));
      if (pairs.contains(key))
        throw BadInput(option + ": " + in_quotes(key) + " is given twice, and takes one value");
      pairs[key] = trimmed(pair.substr(equals + 1));
    }
  }
  return pairs;
}

// JSON's strings, whole numbers and lists are TOML's too.
std::string toml_text(const Json& value) {
  if (value.is_number_float()) return to_text(value.get<double>());
  if (!value.is_structured()) return json_text(value);
  std::vector<std::string> items;
  for (const auto& [key, item] : value.items()) {
    const std::string name = mentions(key, "^\\w+$") ? key : json_text(key);
    items.push_back((value.is_object() ? name + " = " : "") + toml_text(item));
  }
  const std::string list = fmt::to_string(fmt::join(items, ", "));
  return value.is_object() ? "{ " + list + " }" : "[" + list + "]";
}

class FitCommand : public Command {
 public:
  void declare(Options& options) override {
    options.required("TRACE", files_,
                     "A probe's record, a capture or a table; several are spots of one venue");
    options.optional("--format", format_, "Of a table: " + one_of(kTraceFormatNames));
    options.optional("--interval-ms", interval_ms_,
                     "The time between a table's packets, or its rows of counts");
    options.optional("--column", column_,
                     "By heading or number from 1; for counts, as in sent=tx,received=rx");
    options.optional("--where", where_, "Read only the rows with this value, as in status=ok");
    options.optional("--skips", skips_,
                     "A column of times or numbers; rows that it skips are lost");
    options.optional("--empty", empty_, "What an empty row or flag is: lost, received or nothing");
    options.optional("--sent", sent_, "How many packets each file covers");
    options.optional("--first", first_, "The first sequence number sent");
    options.optional("--wrap-bits", wrap_bits_, "The sequence numbers' width, unless 16 or 32");
    options.flag("--replies", replies_, "Whether a number has a row for request and for reply");
    options.flag("--totals", totals_, "Whether the counts are running totals");
    options.flag("--even-rows", even_rows_, "The packets of each row of counts were sent evenly");
    options.optional("--slowest-rate", slowest_rate_,
                     "Or else the fewest packets a second, as between key frames");
    options.optional("--surplus", surplus_, "What a negative loss is: late or duplicates");
    options.flag("--late-polls", late_polls_, "Whether a silence that may be a late poll is one");
    options.flag("--joined", joined_, "Whether the files are pieces of one walk");
    options.flag("--restarts", restarts_, "Whether the sender started again between the pieces");
    options.flag("--short-outages", short_outages_, "No outage lasted a turn of a narrow counter");
    options.optional("--segment-ms", goal_.segment_ms, "The segments to fit for (default 1000)");
    options.optional("--deadline-ms", deadline_ms_,
                     "The deadline that they may spread into (default 1000)");
    options.optional("--promise", promise_, "The promise to fit for (default 0.99)");
    options.flag("--json", json_, "Print one JSON object");
  }

  ExitStatus run() override {
    check_options();
    std::vector<std::string> notes;
    InputFiles inputs;
    replay_ = load_spots(request(), inputs, notes, &counts_);
    allow_for_delay(notes);
    print_notes(notes);

    goal_.promise = promise_;
    goal_.has_true_times = format_ != "counts";
    goal_.plan_for = default_plan_for(promise_);
    goal_.spread_ms =
        longest_spread_ms(deadline_ms_, static_cast<std::uint32_t>(goal_.segment_ms), delay_ms_);
    const TraceFit fit = fit_trace(replay_, goal_);
    if (format_ == "counts") fit_scattered_losses(inputs);
    if (json_) {
      print_json(fit, notes);
    } else {
      print_text(fit);
    }
    return ExitStatus::kSuccess;
  }

 private:
  void check_options() const {
    const nlohmann::json values{{"--segment-ms", goal_.segment_ms},
                                {"--deadline-ms", deadline_ms_},
                                {"--promise", promise_}};
    const Setting given(values);
    given["--segment-ms"].whole(1, kMaxSegmentMs);
    given["--deadline-ms"].whole(0, kMaxDeadlineMs);
    given["--promise"].number(kPromises);
  }

  void allow_for_delay(std::vector<std::string>& notes) {
    delay_ms_ = cheapest_delay_ms({&replay_, 1},
                                  {.segment_ms = static_cast<std::uint32_t>(goal_.segment_ms),
                                   .deadline_ms = deadline_ms_,
                                   .plan_for = default_plan_for(promise_)});
    const TraceReplay logged = std::exchange(replay_, heard_within(delay_ms_, replay_, notes));
    const std::vector<RowCounts> logged_counts = std::exchange(counts_, {});
    for (const auto& spot : replay_.spots) {
      const auto same = std::ranges::find(logged.spots, spot->source(), &LossTrace::source);
      counts_.push_back(logged_counts[same - logged.spots.begin()]);
    }
  }

  std::string model_lines(const TraceFit& fit) const {
    std::string lines = "loss = " + to_text(fit.loss) + "\n";
    if (fit.burst_ms > 0) lines += "burst_ms = " + to_text(fit.burst_ms) + "\n";
    if (delay_ms_ > 0) lines += fmt::format("held_ms = {}\n", delay_ms_);
    return lines;
  }

  // As a group would have them.
  Json trace_keys() const {
    Json keys{{"file", files_.size() == 1 ? Json(files_.front()) : Json(files_)}};
    if (format_) keys["format"] = *format_;
    if (column_) keys["column"] = *column_;
    if (format_ == "counts" && column_ && column_->find('=') != std::string::npos)
      keys["column"] = pairs_in("--column", {*column_});
    if (!where_.empty()) keys["where"] = pairs_in("--where", where_);
    if (skips_) keys["skips"] = *skips_;
    if (empty_) keys["empty"] = *empty_;
    if (sent_) keys["sent"] = *sent_;
    if (first_) keys["first"] = *first_;
    if (wrap_bits_) keys["wrap_bits"] = *wrap_bits_;
    if (replies_) keys["replies"] = *replies_;
    if (totals_) keys["totals"] = *totals_;
    if (even_rows_) keys["even_rows"] = true;
    if (slowest_rate_) keys["slowest_rate"] = *slowest_rate_;
    if (surplus_) keys["surplus"] = *surplus_;
    if (late_polls_) keys["late_polls"] = *late_polls_;
    if (joined_) keys["joined"] = *joined_;
    if (restarts_) keys["restarts"] = *restarts_;
    if (short_outages_) keys["short_outages"] = true;
    if (interval_ms_) keys["interval_ms"] = *interval_ms_;
    return keys;
  }

  TraceRequest request() const {
    nlohmann::json keys = trace_keys();
    keys["file"] = "";  // A file's name need not be UTF-8 here.
    try {
      TraceRequest request = read_trace_request(Setting(keys), {});
      request.files = files_;
      return request;
    } catch (const BadSetting& error) {
      std::string message = error.what();
      std::replace(message.begin(), std::ranges::find(message, ':'), '_', '-');
      throw BadInput("--" + message);
    }
  }

  // The mildest walk that has the same counts.
  void fit_scattered_losses(InputFiles& inputs) {
    TraceRequest mildest = request();
    mildest.options.scatters_losses = true;
    std::vector<std::string> same_notes;
    if_scattered_ = fit_trace(load_spots(mildest, inputs, same_notes), goal_);
  }

  std::string replay_line() const { return "trace = " + toml_text(trace_keys()); }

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
    if (fit.longest_outage_ms > 0 && if_scattered_) {
      fmt::print(
          "# Counts do not show when in a row its packets were lost. The longest outage lies "
          "between\n"
          "# {:.1f} ms, if they were spread evenly, and {:.1f} ms, if they came together. So "
          "burst_ms\n"
          "# lies between {} and {}. The model and the replay assume the worse.\n",
          if_scattered_->longest_outage_ms, fit.longest_outage_ms, to_text(if_scattered_->burst_ms),
          to_text(fit.burst_ms));
    } else if (fit.longest_outage_ms > 0) {
      fmt::print("# Outages last {:.1f} ms on average, and {} ms at most.\n", fit.mean_outage_ms,
                 to_text(std::round(100 * fit.longest_outage_ms) / 100));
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
      const RowCounts counts = counts_[spots.size()];
      spots.push_back({{"source", spot->source()},
                       {"packets", counts.sent},
                       {"lost", counts.lost},
                       {"mean_loss", spot->mean_loss()},
                       {"seconds", replay_.duration_ms(*spot) / 1000}});
    }
    Json worst = spots.back();
    worst["mean_outage_ms"] = fit.mean_outage_ms;
    worst["longest_outage_ms"] = fit.longest_outage_ms;
    Json object{{"loss", fit.loss},
                {"burst_ms", fit.burst_ms},
                {"held_ms", delay_ms_},
                {"model_lines", model_lines(fit)},
                {"replay_line", replay_line()},
                {"trace", worst},
                {"spots", spots},
                {"comparisons", comparisons},
                {"agrees", fit.disagreements.empty()},
                {"long_enough", !too_short()},
                {"warnings", warnings(fit)},
                {"notes", notes}};
    if (if_scattered_) {
      object["if_scattered"] = {{"loss", if_scattered_->loss},
                                {"burst_ms", if_scattered_->burst_ms},
                                {"longest_outage_ms", if_scattered_->longest_outage_ms}};
    }
    fmt::print("{}\n", json_text(object));
  }

  std::vector<std::string> files_, where_;
  std::optional<std::string> format_;
  std::optional<double> interval_ms_;
  std::optional<std::string> column_, skips_, empty_, surplus_;
  std::optional<double> slowest_rate_;
  std::optional<std::uint32_t> sent_, first_, wrap_bits_;
  std::optional<bool> replies_, totals_, restarts_, late_polls_, joined_;
  bool short_outages_ = false, even_rows_ = false;
  TraceReplay replay_;
  std::vector<RowCounts> counts_;
  std::optional<TraceFit> if_scattered_;
  FitGoal goal_;
  std::uint32_t deadline_ms_ = Scenario().deadline_ms;
  std::uint32_t delay_ms_ = 0;
  double promise_ = Scenario().promise;
  bool json_ = false;
};

const Registration<FitCommand> kFit("fit", "Turn a loss trace into scenario lines");

}  // namespace
}  // namespace layercast::inline cli
