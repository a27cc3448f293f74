#include "results/verdict/trimming.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "core/scenario/cap.h"
#include "core/scenario/schema/schema.h"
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

std::string cap_text(const Scenario& scenario) {
  const std::optional<Cap>& cap = scenario.video.cap;
  if (!cap) return "";
  return fmt::format(
      "The smallest budget is for a cap that keeps {} of the video's bytes.\n"
      "This plan's cap: {}, at {} for each source packet of {} bytes.\n{}\n",
      exact_percent(scenario.video.keep_bytes), counted(cap->slots, "slot"),
      fmt::join(cap->slots_per_packet, " / "), fmt::join(cap->packet_bytes, " / "),
      trimming_note(scenario).value_or("The cap cuts nothing."));
}

nlohmann::ordered_json trimming_json(const Scenario& scenario) {
  nlohmann::ordered_json json{{"cap", nullptr}, {"trimmed", nullptr}};
  if (const std::optional<Trimmed> trimmed = trimmed_by_cap(scenario)) {
    json["cap"] = nlohmann::ordered_json(cap_document(*scenario.video.cap));
    json["trimmed"] = {{"segments", trimmed->segments},
                       {"bytes_kept", trimmed->bytes_kept},
                       {"worst_cut", trimmed->worst_cut}};
  }
  return json;
}

}  // namespace layercast::inline results
