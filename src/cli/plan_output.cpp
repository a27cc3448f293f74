#include "cli/plan_output.h"

#include <cstdio>

#include "cli/progress_line.h"
#include "cli/scenario_options.h"
#include "core/base/parallel.h"
#include "core/planner/problem.h"
#include "core/planner/report/seat_layers.h"
#include "core/planner/video/cap_choice.h"
#include "core/scenario/layer_limit.h"
#include "core/scenario/wording.h"
#include "results/verdict/shedding.h"

namespace layercast::inline cli {
namespace {

void note_closed_modes(const Scenario& scenario) {
  for (std::size_t mode = 0; mode < scenario.modes.size(); ++mode) {
    if (is_mode_open_to_all(scenario, mode)) continue;
    print_notes({"the mode " + in_quotes(scenario.modes[mode].name) +
                 " is closed to layers that would pass the limit of " +
                 counted(kMaxLayerPackets, "packet") +
                 " in it. If they need it, use shorter segments."});
  }
}

}  // namespace

bool print_plan(const Planner& planner, const ScenarioRequest& request,
                const PlanOptions& options) {
  const Progress progress = progress_line();
  PlanReport report{.assessment = assess(planner, progress),
                    .scenario = planner.scenario(),
                    .sizes_vary = size_classes(planner.scenario()).size() > 1,
                    .event_plans = planner.event_plans()};
  const Assessment& assessment = report.assessment;
  const auto say = [&](const std::string& text) {
    if (options.json && !report.refused()) return;
    std::FILE* const stream = options.json ? stderr : stdout;
    std::fputs(text.c_str(), stream);
    std::fflush(stream);
  };
  note_closed_modes(report.scenario);
  say(budget_text(report));

  side_by_side(
      threads_for(assessment.used_slots),
      [&] {
        if (!assessment.feasible) {
          report.alternatives = what_would_fit(planner, assessment, progress);
          report.larger = larger_carrier(report.scenario, assessment, request);
        }
        say(offers_text(report));
        if (options.compare) report.comparison = compare(planner, assessment, progress);
      },
      [&] { report.cap = cap_of(planner); }, [&] { report.headrooms = headroom(planner); },
      [&] { report.video_headroom = video_headroom(planner); },
      [&] { report.seat_shares = seat_shares(planner); }, [&] { report.peaks = peaks_of(planner); },
      [&] { report.single_mode = best_single_mode(planner); },
      [&] { report.if_named = budgets_if_named(planner, assessment); },
      [&] { report.sharing = sharing_of(planner); },
      [&] { report.cheaper = cheaper_decoding(planner, assessment); });
  report.shown = options.segment ? view_of(planner, *options.segment) : assessment.limiting;
  if (const auto note = shedding_note(report.scenario, report.peaks.shed);
      note && !report.refused())
    print_notes({*note});
  options.json ? print_plan_json(report) : print_plan_text(report);
  return report.refused();
}

std::string layer_label(const Video& video, std::size_t index) {
  const VideoStream& stream = video.streams[video.stream_of(index)];
  return (video.streams.size() > 1 ? stream.name + " " : "") +
         std::to_string(index - stream.first + 1);
}

}  // namespace layercast::inline cli
