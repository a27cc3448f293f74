#include "core/scenario/run_settings.h"

#include <algorithm>
#include <limits>

#include "core/base/bytes.h"
#include "core/channel/radio/propagation.h"
#include "core/scenario/limits.h"
#include "core/scenario/packed_numbers.h"
#include "core/scenario/schema/schema.h"
#include "core/scenario/settings_format.h"

namespace layercast::inline scenario {
namespace {

using Json = nlohmann::json;

constexpr std::uint32_t kMaxExtraHeadStartMs = 10'000;

constexpr std::array<std::string_view, 3> kAssumptionNames{"none", "frozen", "independent"};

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
  Json table{
      {"p", chain.p}, {"r", chain.r}, {"loss_good", chain.loss_good}, {"loss_bad", chain.loss_bad}};
  if (chain.step_ms > 0) table["step_ms"] = chain.step_ms;
  return {{"gilbert_elliott", table}};
}

Json document_of(const LossTrace& trace) {
  const std::span<const std::uint8_t> lost = trace.lost();
  std::string digits(divide_up(lost.size(), kPacketsPerDigit), 0);
  for (std::size_t i = 0; i < lost.size(); ++i) {
    digits[i / kPacketsPerDigit] |= static_cast<char>(lost[i] << i % kPacketsPerDigit);
  }
  for (char& digit : digits) digit = kDigits[digit];
  return {{"packets", lost.size()}, {"lost", digits}, {"source", trace.source()}};
}

Json document_of(const TraceReplay& replay) {
  Json table{{"interval_ms", replay.interval_ms}};
  for (const auto& spot : replay.spots) table["spots"].push_back(document_of(*spot));
  return table;
}

Json keys_of(const TraceReplay& replay) { return {{"trace", document_of(replay)}}; }

Json document_of(const SharedFades& fades) {
  return {{"loss", fades.loss}, {"burst_ms", fades.burst_ms}};
}

Json keys_of(const RadioLink& radio) {
  const std::vector<double>& seats = radio.seats->sinr_db;
  const SlowDrift& drift = radio.propagation->drift();
  Json table{{"fading", false}, {"drift_db", drift.deviation_db}, {"drift_s", drift.every_s}};
  if (radio.seats->is_range) {
    table["sinr_db"] = Json::array({seats.back(), seats.front()});
  } else {
    table["sinr_db"]["packed_seats"] = pack_numbers(seats);
  }
  if (const std::optional<Fading>& fading = radio.propagation->fading()) {
    table["fading"] = {{"doppler_hz", fading->doppler_hz}, {"rician_k", fading->rician_k}};
    if (!radio.propagation->has_chain())
      table["fading"].update(
          {{"profile", name_of(fading->profile)}, {"band_mhz", fading->band_mhz}});
    if (const double khz = radio.propagation->spacing_khz(); khz > 0)
      table["fading"]["spacing_khz"] = khz;
    if (!radio.open_profiles.empty()) table["fading"]["open_profile"] = true;
    // They would take each receiver a tenth of a second or more to work out.
    if (fading->profile != DelayProfile::kFlat)
      table["fading"]["quantiles_db"] = radio.propagation->band_quantiles();
  }
  if (const Antennas& antennas = radio.propagation->antennas(); !radio.propagation->has_chain()) {
    table.update({{"antennas", antennas.count},
                  {"antenna_correlation", antennas.correlation},
                  {"sinr_of", kSinrOfNames[antennas.each_has_the_sinr ? 1 : 0]}});
  }
  if (radio.is_independent) table["independent"] = true;
  return table;
}

// All but the cell's fades.
Json keys_of(const LossModel& model, const std::vector<Mode>& modes) {
  Json table{{"corrupt", model.corrupt}};
  if (!has_trace_for_each_mode(model)) {
    table.update(std::visit([](const auto& process) { return keys_of(process); }, model.process));
  }
  if (model.radio) table.update(keys_of(*model.radio));
  if (model.radio &&
      !std::ranges::equal(model.radio->thresholds_db, modes, std::equal_to(), {}, &Mode::sinr_db))
    table["thresholds_db"] = model.radio->thresholds_db;
  if (model.group_fades) table["shared_fades"] = document_of(*model.group_fades);
  for (std::size_t mode = 0; mode < model.modes.size(); ++mode) {
    const auto& [extra, trace] = model.modes[mode];
    table["mode_loss"][modes[mode].name] = loss_document(extra.ends());
    if (trace) table["mode_trace"][modes[mode].name] = document_of(*trace);
  }
  return table;
}

Json document_of(const Group& group, const Scenario& scenario) {
  const auto whole = [&](const LossModel& model) {
    Json table = keys_of(model, scenario.modes);
    if (model.cell_fades) table["cell_fades"] = document_of(*model.cell_fades);
    return table;
  };
  Json table = whole(group.loss);
  if (group.assumed) {
    if (Json assumed = whole(*group.assumed); assumed != table)
      table["assumed"] = std::move(assumed);
  }
  table.erase("cell_fades");
  table.update({{"name", group.name},
                {"phones", group.phones},
                {"target_layer", group.target_layer},
                {"coverage", group.coverage}});
  if (scenario.video.streams.size() > 1)
    table["watches"] = scenario.video.streams[group.stream].name;
  if (!group.place.empty()) table["place"] = group.place;
  return table;
}

Json document_of(const ChannelEvent& event, const Scenario& scenario) {
  Json table = keys_of(event.loss, scenario.modes);
  if (event.assumed) table["assumed"] = keys_of(*event.assumed, scenario.modes);
  table.update({{"at_s", event.at_s}, {"for_s", event.for_s}});
  if (event.planned) table["planned"] = true;
  for (const std::size_t group : event.groups)
    table["group"].push_back(scenario.groups[group].name);
  return table;
}

Json document_of(const Video& video, std::size_t index) {
  const VideoStream& stream = video.streams[index];
  const auto own = [&](const auto& rows) {
    Json list = Json::array();
    for (const auto& row : rows) {
      const std::span part = video.ladder(index, row.size()).part_of(row);
      list.push_back(std::vector(part.begin(), part.end()));
    }
    return list;
  };
  Json table{{"variation", stream.variation}, {"layering_overhead", video.layering_overhead}};
  if (video.capped) table.update({{"capped", true}, {"keep_bytes", video.keep_bytes}});
  if (video.cap) table["cap"] = cap_document(*video.cap);
  if (!stream.name.empty()) table["name"] = stream.name;
  if (stream.renditions) table["renditions"] = true;
  if (stream.files.empty()) {
    table["sizes"] = own(video.sizes);
  } else {
    table["files"] = {
        {"pattern", stream.files}, {"first_layer", stream.base_file}, {"sizes", own(video.sizes)}};
    if (!video.hashes.empty()) table["files"]["hashes"] = own(video.hashes);
  }
  return table;
}

Json document_of(const Coding& coding, const std::vector<Mode>& modes) {
  Json table{{"scheme", kSchemeNames[static_cast<std::size_t>(coding.scheme)]},
             {"field", static_cast<unsigned>(coding.field)}};
  if (!coding.density.empty()) table["density"] = coding.density;
  if (!coding.packets.empty()) table["packets"] = coding.packets;
  if (coding.bearers == Bearers::kFixed) table["bearers"] = "fixed";
  if (coding.signing == Signing::kLayer) table["sign"] = "layer";
  for (const std::uint8_t mode : coding.modes) table["mode"].push_back(modes[mode].name);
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
             {"budget", scenario.budget},
             {"promise", scenario.promise},
             {"plan_for", scenario.plan_for},
             {"protect", kProtectNames[static_cast<std::size_t>(scenario.protect)]},
             {"shed_peaks", scenario.shed_peaks},
             {"spread_edge", scenario.spread_edge},
             {"plan_ahead", scenario.plan_ahead},
             {"coding", document_of(scenario.coding, scenario.modes)}};
  if (const Video& video = scenario.video; video.streams.front().name.empty()) {
    table["video"] = document_of(video, 0);
  } else {
    for (std::size_t stream = 0; stream < video.streams.size(); ++stream)
      table["stream"].push_back(document_of(video, stream));
  }
  if (scenario.spread_ms) table["spread_ms"] = *scenario.spread_ms;
  if (scenario.modes.empty()) table["packet_bytes"] = scenario.packet_bytes;
  for (const Mode& mode : scenario.modes) {
    table["mode"].push_back({{"name", mode.name}, {"packet_bytes", mode.packet_bytes}});
    if (mode.sinr_db) table["mode"].back()["sinr_db"] = *mode.sinr_db;
    if (mode.code_rate) table["mode"].back()["code_rate"] = *mode.code_rate;
  }
  if (const auto& fades = scenario.groups.front().loss.cell_fades) {
    table["shared_fades"] = document_of(*fades);
  }
  if (const std::optional<Carrier>& carrier = scenario.carrier) {
    table["carrier"]["slots_per_s"] = carrier->slots_per_s;
    if (carrier->mhz) table["carrier"]["mhz"] = *carrier->mhz;
    if (!carrier->span.is_single()) {
      table["carrier"].update(
          {{"later_ms", carrier->span.later_ms}, {"stated_budget", scenario.stated_budget()}});
      if (!carrier->span.is_met_at_start) table["carrier"]["slot_by_slot"] = true;
    }
    if (!carrier->chosen.empty()) table["carrier"]["chosen"] = carrier->chosen;
    for (const auto& [span, packet_bytes] : carrier->shorter) {
      Json& item = table["carrier"]["shorter"].emplace_back(Json{{"packet_bytes", packet_bytes}});
      if (!span.is_single()) item["later_ms"] = span.later_ms;
    }
  }
  if (scenario.air) {
    table["air"] = {{"period_ms", scenario.air->period_ms}, {"on_ms", scenario.air->on_ms}};
  }
  if (const VideoPlayer& player = scenario.player; player != VideoPlayer()) {
    table["player"] = {{"key_frame_every", player.key_frame_every}, {"hold_s", player.hold_s}};
  }
  for (const Group& group : scenario.groups) table["group"].push_back(document_of(group, scenario));
  if (scenario.held_ms > 0) table["group"][0]["held_ms"] = scenario.held_ms;
  for (const ChannelEvent& event : scenario.events)
    table["event"].push_back(document_of(event, scenario));
  for (const CrowdMove& move : scenario.moves) {
    table["move"].push_back({{"at_s", move.at_s},
                             {"for_s", move.for_s},
                             {"from", scenario.groups[move.from].name},
                             {"to", scenario.groups[move.to].name},
                             {"share", move.share}});
  }
  for (const Fault& fault : scenario.faults) table["fault"].push_back(document_of(fault));
  return table;
}

class StoredAttachments : public Attachments {
 public:
  std::vector<LayerSizes> read_sizes(const Setting& sizes, const Setting& /*columns*/,
                                     std::uint32_t /*segment_ms*/) override {
    return read_rows(sizes);
  }

  Video read_files(const Setting& files, std::optional<std::uint32_t> /*segments*/) override {
    const VideoStream stream{
        .files = files["pattern"].text(),
        .base_file = files["first_layer"] ? files["first_layer"].whole(0, 1) : 1};
    return {.sizes = read_rows(files["sizes"]),
            .streams = {stream},
            .hashes = read_hashes(files["hashes"])};
  }

  TraceReplay read_trace(const Setting& trace) override {
    TraceReplay replay{.interval_ms = trace["interval_ms"].number(kIntervalsMs)};
    // Format 1 has one spot, in the trace's own table.
    for (const Setting& spot : (trace["spots"] ? trace["spots"] : trace).list(kMaxTraceFiles)) {
      replay.spots.push_back(std::make_shared<const LossTrace>(read_spot(spot)));
    }
    return replay;
  }

  SeatMap read_seats(const Setting& table) override {
    SeatMap map;
    if (table["seats"]) {  // Up to format 4.
      for (const Setting& seat : table["seats"].list(kMaxSeats))
        map.sinr_db.push_back(seat.number(kSinrDb));
    } else {
      auto seats = unpack_numbers(table["packed_seats"].text(), kMaxSeats);
      if (!seats || seats->front() > kSinrDb.high || seats->back() < kSinrDb.low)
        table.refuse("is damaged");
      map.sinr_db = std::move(*seats);
    }
    if (!std::ranges::is_sorted(map.sinr_db, std::greater())) table.refuse("is out of order");
    return map;
  }

  bool are_stored() const override { return true; }

 private:
  static std::vector<LayerSizes> read_rows(const Setting& sizes) {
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

  static std::vector<std::vector<std::uint64_t>> read_hashes(const Setting& hashes) {
    std::vector<std::vector<std::uint64_t>> rows;
    if (!hashes) return rows;
    for (const Setting& row : hashes.list(kMaxSizeRows)) {
      rows.emplace_back();
      for (const Setting& hash : row.list(kMaxLayers)) rows.back().push_back(hash.whole());
    }
    return rows;
  }

  static LossTrace read_spot(const Setting& trace) {
    std::vector<std::uint8_t> lost(trace["packets"].whole(1, kMaxTracePackets));
    const std::string digits = trace["lost"].text();
    if (digits.size() != divide_up(lost.size(), kPacketsPerDigit) ||
        digits.find_first_not_of(kDigits) != std::string::npos) {
      trace["lost"].refuse("is damaged");
    }
    for (std::size_t i = 0; i < lost.size(); ++i) {
      lost[i] = kDigits.find(digits[i / kPacketsPerDigit]) >> i % kPacketsPerDigit & 1;
    }
    return LossTrace(std::move(lost), trace["source"] ? trace["source"].text() : "");
  }
};

void read_deal(const Setting& document, RunSettings& settings) {
  if (!document["cards"]) return;
  std::vector<std::uint32_t> cards;
  std::uint64_t round = 0;
  for (const Setting& count : document["cards"].list(settings.hosts)) {
    round += cards.emplace_back(count.whole(0, kMaxPhones));
  }
  if (cards.size() != settings.hosts || round == 0 || round > kMaxPhones) {
    document["cards"].refuse("is no deal for the run's hosts");
  }
  if (document["left_out"]) {
    for (const Setting& entry : document["left_out"].list(settings.hosts)) {
      const std::uint32_t host = entry.whole(0, settings.hosts - 1);
      if (cards[host] > 0) entry.refuse("has phones");
      if (!settings.left_out.empty() && host <= settings.left_out.back()) {
        entry.refuse("is out of order");
      }
      settings.left_out.push_back(host);
    }
  }
  settings.deal = std::make_shared<const Deal>(std::move(cards));
}

std::vector<std::uint32_t> read_by_host(const Setting& list, std::uint32_t hosts,
                                        std::uint32_t least, std::uint32_t most) {
  std::vector<std::uint32_t> numbers;
  if (!list) return numbers;
  for (const Setting& number : list.list(hosts)) numbers.push_back(number.whole(least, most));
  if (numbers.size() != hosts) list.refuse("lacks some of the run's hosts");
  return numbers;
}

std::vector<HostRoom> read_rooms(const Setting& list, std::uint32_t hosts) {
  constexpr std::uint32_t kAny = std::numeric_limits<std::uint32_t>::max();
  std::vector<HostRoom> rooms;
  if (!list) return rooms;
  for (const Setting& room : list.list(hosts)) {
    rooms.push_back({room["phones"].whole(0, kAny), room["cores"].number({0, kAny}),
                     Duration(room["yardstick_ns"].whole(0, kAny))});
  }
  if (rooms.size() != hosts) list.refuse("lacks some of the run's hosts");
  return rooms;
}

RunSettings read_settings(const Setting& document) {
  const std::uint32_t format = document["format"].whole(1, std::numeric_limits<unsigned>::max());
  refuse_newer_format("the run's settings", format, kSettingsFormat);
  StoredAttachments attachments;
  RunSettings settings{.id = document["id"].whole(),
                       .serial = document["serial"].whole(),
                       .scenario = read_scenario(document["scenario"], attachments),
                       .simulated = document["simulated"].flag(),
                       .hosts = document["hosts"].whole(1, kMaxPhones),
                       .receivers_per_host = document["receivers_per_host"].whole(1, kMaxPhones),
                       .planner_hint = document["planner_hint"].text()};
  read_deal(document, settings);
  settings.sharing = read_by_host(document["sharing"], settings.hosts, 1, settings.hosts);
  settings.stand_ins = document["stand_ins"] && document["stand_ins"].flag();
  constexpr std::uint32_t kAny = std::numeric_limits<std::uint32_t>::max();
  settings.machines = read_by_host(document["machines"], settings.hosts, 0, kAny);
  settings.rooms = read_rooms(document["rooms"], settings.hosts);
  settings.blank = document["blank"] && document["blank"].flag();
  if (document["owner"]) settings.owner = document["owner"].text();
  settings.keeps_unjudged_groups =
      !document["keeps_unjudged_groups"] || document["keeps_unjudged_groups"].flag();
  settings.has_head_start = document["has_head_start"] && document["has_head_start"].flag();
  Scenario& scenario = settings.scenario;
  if (const Setting extra = document["extra_head_start_ms"]) {
    scenario.extra_head_start = std::chrono::milliseconds(extra.whole(0, kMaxExtraHeadStartMs));
  }
  scenario.best_effort = document["best_effort"].flag();
  // Before there was a choice, runs were planned for their mean.
  if (!document["scenario"]["shed_peaks"]) scenario.shed_peaks = true;
  scenario.unrounded_events = !document["unrounded_events"] || document["unrounded_events"].flag();
  if (format == 1) {
    scenario.spread_ms = 0;
    scenario.channel_restarts = true;
    if (document["assume_independent"].flag()) assume_independent(scenario);
  } else {
    scenario.channel_restarts = document["channel_restarts"].flag();
    scenario.assumption = static_cast<Assumption>(document["assumption"].choice(kAssumptionNames));
  }
  return settings;
}

}  // namespace

HostRoom RunSettings::room_of(std::uint32_t host) const {
  if (rooms.empty()) return {};
  if (host < rooms.size() && !std::ranges::binary_search(left_out, host)) return rooms[host];
  return std::ranges::max(rooms, {}, &HostRoom::phones);
}

std::string serialize(const RunSettings& settings) {
  Json document{
      {"format", kSettingsFormat},
      {"id", settings.id},
      {"serial", settings.serial},
      {"scenario", document_of(settings.scenario)},
      {"assumption", kAssumptionNames[static_cast<std::size_t>(settings.scenario.assumption)]},
      {"channel_restarts", settings.scenario.channel_restarts},
      {"unrounded_events", settings.scenario.unrounded_events},
      {"best_effort", settings.scenario.best_effort},
      {"simulated", settings.simulated},
      {"keeps_unjudged_groups", settings.keeps_unjudged_groups},
      {"has_head_start", settings.has_head_start},
      {"extra_head_start_ms", settings.scenario.extra_head_start / std::chrono::milliseconds(1)},
      {"hosts", settings.hosts},
      {"receivers_per_host", settings.receivers_per_host},
      {"planner_hint", settings.planner_hint}};
  if (settings.deal) document["cards"] = settings.deal->cards();
  if (!settings.left_out.empty()) document["left_out"] = settings.left_out;
  if (!settings.sharing.empty()) document["sharing"] = settings.sharing;
  if (settings.stand_ins) document["stand_ins"] = true;
  if (!settings.machines.empty()) document["machines"] = settings.machines;
  for (const HostRoom& room : settings.rooms) {
    document["rooms"].push_back(
        {{"phones", room.phones}, {"cores", room.cores}, {"yardstick_ns", room.yardstick.count()}});
  }
  if (settings.blank) document["blank"] = true;
  if (!settings.owner.empty()) document["owner"] = settings.owner;
  // A file's name need not be UTF-8.
  return document.dump(-1, ' ', false, Json::error_handler_t::replace);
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
