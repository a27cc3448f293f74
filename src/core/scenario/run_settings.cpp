#include "core/scenario/run_settings.h"

#include <limits>

#include "core/base/bytes.h"
#include "core/scenario/limits.h"
#include "core/scenario/schema.h"

namespace layercast::inline scenario {
namespace {

using Json = nlohmann::json;

constexpr std::uint32_t kFormat = 1;

// A trace is stored as hexadecimal digits, with the earliest packet in each digit's lowest bit.
constexpr std::string_view kDigits = "0123456789abcdef";
constexpr std::size_t kPacketsPerDigit = 4;

Json loss_document(LossRange loss) { return Json::array({loss.best, loss.worst}); }

Json keys_of(const IndependentLoss& process) { return {{"loss", loss_document(process.loss)}}; }

Json keys_of(const TimedBursts& process) {
  return {{"loss", loss_document(process.loss)}, {"burst_ms", process.burst_ms}};
}

Json keys_of(const SlotBursts& process) {
  return {{"loss", loss_document(process.loss)}, {"burst_packets", process.burst_packets}};
}

Json keys_of(const GilbertElliott& chain) {
  return {{"gilbert_elliott",
           {{"p", chain.p},
            {"r", chain.r},
            {"loss_good", chain.loss_good},
            {"loss_bad", chain.loss_bad}}}};
}

Json keys_of(const TraceReplay& replay) {
  const std::span<const std::uint8_t> lost = replay.spots.front()->lost();
  std::string digits(divide_up(lost.size(), kPacketsPerDigit), 0);
  for (std::size_t i = 0; i < lost.size(); ++i) {
    digits[i / kPacketsPerDigit] |= static_cast<char>(lost[i] << i % kPacketsPerDigit);
  }
  for (char& digit : digits) digit = kDigits[digit];
  return {
      {"trace", {{"packets", lost.size()}, {"lost", digits}, {"interval_ms", replay.interval_ms}}}};
}

Json document_of(const Group& group) {
  Json table = std::visit([](const auto& process) { return keys_of(process); }, group.loss.process);
  table.update({{"name", group.name},
                {"phones", group.phones},
                {"target_layer", group.target_layer},
                {"coverage", group.coverage},
                {"corrupt", group.loss.corrupt}});
  return table;
}

Json document_of(const Video& video) {
  if (video.files.empty()) return {{"sizes", video.sizes}, {"variation", video.variation}};
  return {{"files", {{"pattern", video.files}, {"sizes", video.sizes}}}};
}

Json document_of(const Coding& coding) {
  Json table{{"scheme", kSchemeNames[static_cast<std::size_t>(coding.scheme)]},
             {"field", static_cast<unsigned>(coding.field)}};
  if (!coding.density.empty()) table["density"] = coding.density;
  if (!coding.packets.empty()) table["packets"] = coding.packets;
  return table;
}

Json document_of(const Fault& fault) {
  Json table{{"action", kFaultNames[static_cast<std::size_t>(fault.kind)]},
             {"node", fault.node},
             {"at_s", fault.at_s}};
  if (fault.kind != FaultKind::kRestart) table["for_s"] = fault.for_s;
  return table;
}

Json document_of(const Scenario& scenario) {
  Json table{{"name", scenario.name},
             {"seed", scenario.seed},
             {"segments", scenario.segments},
             {"segment_ms", scenario.segment_ms},
             {"deadline_ms", scenario.deadline_ms},
             {"packet_bytes", scenario.packet_bytes},
             {"budget", scenario.budget},
             {"promise", scenario.promise},
             {"plan_for", scenario.plan_for},
             {"plan_ahead", scenario.plan_ahead},
             {"video", document_of(scenario.video)},
             {"coding", document_of(scenario.coding)}};
  if (scenario.air) {
    table["air"] = {{"period_ms", scenario.air->period_ms}, {"on_ms", scenario.air->on_ms}};
  }
  for (const Group& group : scenario.groups) table["group"].push_back(document_of(group));
  for (const Fault& fault : scenario.faults) table["fault"].push_back(document_of(fault));
  return table;
}

class StoredAttachments : public Attachments {
 public:
  std::vector<LayerSizes> read_sizes(const Setting& sizes) override {
    std::vector<LayerSizes> rows;
    for (const Setting& row : sizes.list(kMaxSizeRows)) {
      rows.emplace_back();
      for (const Setting& size : row.list(kMaxLayers)) {
        rows.back().push_back(size.whole(0, std::numeric_limits<std::uint32_t>::max()));
      }
      if (rows.back().size() != rows.front().size()) row.refuse("has another number of layers");
    }
    return rows;
  }

  Video read_files(const Setting& files, std::uint32_t /*segments*/) override {
    return {.sizes = read_sizes(files["sizes"]), .files = files["pattern"].text()};
  }

  LossTrace read_trace(const Setting& trace) override {
    std::vector<std::uint8_t> lost(trace["packets"].whole(1, kMaxTracePackets));
    const std::string digits = trace["lost"].text();
    if (digits.size() != divide_up(lost.size(), kPacketsPerDigit) ||
        digits.find_first_not_of(kDigits) != std::string::npos) {
      trace["lost"].refuse("is damaged");
    }
    for (std::size_t i = 0; i < lost.size(); ++i) {
      lost[i] = kDigits.find(digits[i / kPacketsPerDigit]) >> i % kPacketsPerDigit & 1;
    }
    return LossTrace(std::move(lost));
  }
};

RunSettings read_settings(const Setting& document) {
  const std::uint32_t format = document["format"].whole(1, std::numeric_limits<unsigned>::max());
  refuse_newer_format("the run's settings", format, kFormat);
  StoredAttachments attachments;
  RunSettings settings{.id = document["id"].whole(),
                       .serial = document["serial"].whole(),
                       .scenario = read_scenario(document["scenario"], attachments),
                       .simulated = document["simulated"].flag(),
                       .hosts = document["hosts"].whole(1, kMaxPhones),
                       .receivers_per_host = document["receivers_per_host"].whole(1, kMaxPhones),
                       .planner_hint = document["planner_hint"].text()};
  settings.scenario.assume_independent = document["assume_independent"].flag();
  settings.scenario.best_effort = document["best_effort"].flag();
  return settings;
}

}  // namespace

std::string serialize(const RunSettings& settings) {
  return Json{{"format", kFormat},
              {"id", settings.id},
              {"serial", settings.serial},
              {"scenario", document_of(settings.scenario)},
              {"assume_independent", settings.scenario.assume_independent},
              {"best_effort", settings.scenario.best_effort},
              {"simulated", settings.simulated},
              {"hosts", settings.hosts},
              {"receivers_per_host", settings.receivers_per_host},
              {"planner_hint", settings.planner_hint}}
      .dump();
}

RunSettings parse_run_settings(std::string_view text) {
  const Json document = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (document.is_discarded()) throw BadInput("the run's settings are damaged: they are not JSON");
  try {
    return read_settings(Setting(document));
  } catch (const BadSetting& error) {
    throw BadInput(std::string("the run's settings are damaged: ") + error.what());
  }
}

}  // namespace layercast::inline scenario
