#include "results/verdict/trimming.h"

#include <fmt/format.h>

#include <numeric>

#include "core/scenario/cap.h"
#include "core/scenario/source.h"
#include "results/export/json.h"
#include "results/verdict/words.h"

namespace layercast::inline results {

std::optional<std::string> trimming_note(const Scenario& scenario) {
  const std::optional<Trimmed> trimmed = trimmed_by_cap(scenario);
  if (!trimmed || trimmed->segments == 0) return std::nullopt;
  return fmt::format(
      "The cap cuts {} of {}, and keeps {} of the video's bytes. The segment that is cut most "
      "keeps {}.",
      with_commas(trimmed->segments), counted(scenario.segments, "segment"),
      percent(trimmed->bytes_kept), percent(1 - trimmed->worst_cut));
}

double bytes_kept_in(const Scenario& scenario, std::uint32_t segment) {
  const LayerSizes before = uncut_sizes(scenario, segment);
  const LayerSizes after = layer_sizes(scenario, segment);
  if (after == before) return 1;
  return std::accumulate(after.begin(), after.end(), 0.0) /
         std::accumulate(before.begin(), before.end(), 0.0);
}

std::string cut_text(const Scenario& scenario, std::uint32_t segment) {
  const double kept = bytes_kept_in(scenario, segment);
  return kept < 1 ? fmt::format("The cap keeps {} of this segment's bytes.\n", percent(kept)) : "";
}

std::string cap_text(const Scenario& scenario) {
  if (!scenario.video.cap) return "";
  return fmt::format("The smallest budget is for a cap that keeps {} of the video's bytes.\n{}\n",
                     exact_percent(scenario.video.keep_bytes),
                     trimming_note(scenario).value_or("The cap cuts nothing."));
}

nlohmann::ordered_json trimmed_json(const Scenario& scenario) {
  const std::optional<Trimmed> trimmed = trimmed_by_cap(scenario);
  if (!trimmed) return nullptr;
  return {{"segments", trimmed->segments},
          {"bytes_kept", trimmed->bytes_kept},
          {"worst_cut", trimmed->worst_cut}};
}

}  // namespace layercast::inline results
