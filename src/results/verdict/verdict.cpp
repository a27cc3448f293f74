#include "results/verdict/verdict.h"

#include <fmt/ranges.h>

#include <array>
#include <future>

#include "results/outcomes/read_ahead.h"
#include "results/verdict/evidence.h"
#include "results/verdict/words.h"

namespace layercast::inline results {

std::string_view name_of(Ruling ruling) {
  constexpr std::array kNames{"kept", "broken", "incomplete"};
  return kNames.at(static_cast<std::size_t>(ruling));
}

std::string Verdict::headline() const {
  constexpr double kMuchAbsence = 0.1;
  std::vector<std::string> warnings;
  if (totals.absent_share() > kMuchAbsence) {
    warnings.push_back(percent(totals.absent_share()) + " of the outcomes were absent");
  }
  // Nothing then tells the hosts' faults from the back end's.
  if (ruling == Ruling::kKept && !nobody_present.empty()) {
    warnings.push_back("nobody was present for " + describe(nobody_present, "segment"));
  }
  if (warnings.empty()) return std::string(name_of(ruling));
  return fmt::format("{}, {} {}", name_of(ruling), ruling == Ruling::kKept ? "but" : "and",
                     fmt::join(warnings, ", and "));
}

double Verdict::cpu_seconds() const {
  return log.cpu_seconds.value_or(to_seconds(totals.measurements.cpu_time));
}

Verdict compute_verdict(const RunDirectory& run, const Progress& progress) {
  const RunSettings& settings = run.settings();
  ReadAhead reader(run);
  const std::set<std::uint32_t> written_off = run.written_off();
  const Bands bands(settings);
  PhoneHistories histories(settings, bands, written_off);
  Evidence evidence(run, bands, written_off, Extent::kWholeRun);
  evidence.read_log();
  const std::launch launch = settings.scenario.phones() >= kOutcomesForAThread
                                 ? std::launch::async
                                 : std::launch::deferred;
  for (std::uint32_t segment = 0; segment < settings.scenario.segments; ++segment) {
    const SegmentOutcomes outcomes = reader.next();
    std::future<void> added = std::async(launch, [&] { histories.add(outcomes); });
    evidence.add(outcomes, run.plan(segment));
    added.get();
    progress("Judging segments", segment + 1, settings.scenario.segments);
  }
  return evidence.verdict(histories, reader.damage());
}

}  // namespace layercast::inline results
