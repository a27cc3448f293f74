// The [video], [[stream]] and [coding] tables.
#include <algorithm>
#include <cmath>
#include <numeric>

#include "core/base/bytes.h"
#include "core/coding/plan.h"
#include "core/scenario/layer_limit.h"
#include "core/scenario/limits.h"
#include "core/scenario/schema/schema.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

std::uint32_t smallest_packet_bytes(const Scenario& scenario) {
  if (scenario.modes.empty()) return scenario.packet_bytes;
  return std::ranges::min_element(scenario.modes, {}, &Mode::packet_bytes)->packet_bytes;
}

void check_layer_bytes(const Setting& source, double bytes, const Scenario& scenario) {
  const std::uint32_t packet_bytes = scenario.packet_bytes;
  const double packets = std::ceil(bytes / packet_bytes);
  if (packets > kMaxLayerPackets) {
    source.refuse("makes a layer of " + to_text(packets) + " packets of " +
                  counted(packet_bytes, "byte") + ", and the limit is " +
                  std::to_string(kMaxLayerPackets) + "; use larger packets or shorter segments");
  }
}

LayerSizes sizes_from_rates(const Setting& rates, bool renditions, const Scenario& scenario) {
  constexpr double kMostKbps = 1e9;
  LayerSizes sizes;
  double kbps_below = 0;
  for (const Setting& rate : rates.list(kMaxLayers)) {
    const double kbps = rate.number(Bounds::above(0, kMostKbps));
    if (kbps < kbps_below) {
      rate.refuse("is less than the " + to_text(kbps_below) + " before it, but " +
                  (renditions ? "renditions must rise" : "each rate includes the layers below"));
    }
    const double own_kbps = renditions ? kbps : kbps - kbps_below;
    // Up to a whole byte, though not for the error of a decimal fraction.
    const double bytes = std::ceil(own_kbps * scenario.segment_ms / 8 - 1e-6);
    check_layer_bytes(rate, bytes, scenario);
    sizes.push_back(static_cast<std::uint32_t>(bytes));
    kbps_below = kbps;
  }
  return sizes;
}

LayerSizes sizes_from_packets(const Setting& counts, const Scenario& scenario) {
  if (smallest_packet_bytes(scenario) != scenario.packet_bytes) {
    counts.refuse("is no size where each mode has its own packet_bytes; give layer_kbps or sizes");
  }
  LayerSizes sizes;
  for (const Setting& count : counts.list(kMaxLayers)) {
    sizes.push_back(count.whole(0, kMaxLayerPackets) * scenario.packet_bytes);
  }
  return sizes;
}

// A list with an item for each layer, or one value for them all.
std::vector<Setting> for_each_layer(const Setting& setting, const Video& video) {
  if (!setting) return {};
  if (!setting.is_list()) return {video.layers(), setting};
  std::vector<Setting> items = setting.list(kMaxLayers);
  if (items.size() != video.layers()) {
    setting.refuse("has " + counted(items.size(), "item") + ", but the video has " +
                   counted(video.layers(), "layer"));
  }
  return items;
}

Field read_field(const Setting& field) {
  const std::uint64_t size = field.whole();
  if (size != 2 && size != 256) field.refuse("must be 2 or 256, not " + std::to_string(size));
  return static_cast<Field>(size);
}

// A video of that one stream.
Video read_stream(const Setting& table, bool is_named, std::optional<std::uint32_t> segments,
                  const Scenario& scenario, Attachments& attachments) {
  std::vector<std::string_view> keys{
      "layer_kbps",        "layer_packets", "sizes",  "columns",    "files", "variation",
      "layering_overhead", "renditions",    "capped", "keep_bytes", "cap"};
  if (is_named) keys.emplace_back("name");
  table.allow_only(keys);
  const std::optional<std::string_view> key = table.at_most_one_of(kVideoSources);
  if (!key) table.refuse("needs " + one_of(kVideoSources));
  const Setting source = table[*key];
  if (table["columns"] && key != "sizes") table["columns"].refuse("applies only to sizes");

  Video video;
  const bool renditions = table["renditions"] && table["renditions"].flag();
  if (key == "layer_kbps") video.sizes = {sizes_from_rates(source, renditions, scenario)};
  if (key == "layer_packets") video.sizes = {sizes_from_packets(source, scenario)};
  if (key == "sizes")
    video.sizes = attachments.read_sizes(source, table["columns"], scenario.segment_ms);
  if (key == "files") video = attachments.read_files(source, segments);

  VideoStream& stream = video.streams.front();
  if (is_named) stream.name = read_item_name(table["name"]);
  if (const Setting variation = table["variation"]) {
    stream.variation = variation.number({0, 1});
    if (key == "files" && stream.variation > 0) variation.refuse("real files cannot vary in size");
  }
  if (const Setting overhead = table["layering_overhead"]) {
    video.layering_overhead = overhead.number(Bounds::below(0, 1));
  }
  read_capping(table, video);
  stream.renditions = renditions;
  for (const LayerSizes& row : video.sizes) {
    if (renditions && std::ranges::min(row) * (1 - stream.variation) < 1) {
      source.refuse("may leave a rendition empty in some segment, but each is a whole video");
    }
    check_layer_bytes(source, std::ranges::max(row) * (1 + stream.variation), scenario);
  }
  return video;
}

void check_agreement(const Setting& table, const Video& own, const Video& before) {
  const auto must_agree = [&](std::string_view key, auto Video::*value) {
    if (own.*value != before.*value) table[key].refuse("must be the same in every stream");
  };
  must_agree("capped", &Video::capped);
  must_agree("keep_bytes", &Video::keep_bytes);
  must_agree("layering_overhead", &Video::layering_overhead);
  const VideoStream& stream = own.streams.front();
  if (own.layering_overhead > 0 && stream.renditions != before.streams.front().renditions)
    table["layering_overhead"].refuse("needs streams that are all layers or all renditions");
  if (std::ranges::count(before.streams, stream.name, &VideoStream::name) > 0)
    table["name"].refuse("an earlier stream has this name too");
  if (before.layers() + own.layers() > kMaxLayers)
    table.refuse("takes the streams past the limit of " + counted(kMaxLayers, "layer") + " in all");
}

// Each stream repeats its own rows, so tables of different lengths are written out for the run.
void append_stream(const Setting& table, const Video& own, std::uint32_t segments, Video& all) {
  const std::vector<LayerSizes> before = std::move(all.sizes);
  const std::size_t fewer = std::min(before.size(), own.sizes.size());
  std::size_t rows = std::max(before.size(), own.sizes.size());
  if (rows % fewer > 0) rows = std::max<std::size_t>(rows, segments);
  if (rows > kMaxSizeRows) {
    table.refuse("must have as many rows as the other streams, in a run of over " +
                 counted(kMaxSizeRows, "segment"));
  }
  all.sizes.assign(rows, {});
  for (std::size_t row = 0; row < rows; ++row) {
    all.sizes[row] = before[row % before.size()];
    std::ranges::copy(own.sizes[row % own.sizes.size()], std::back_inserter(all.sizes[row]));
  }
  const auto first = static_cast<std::uint32_t>(before.front().size());
  all.streams.emplace_back(own.streams.front()).first = first;
  all.hashes.resize(std::max(all.hashes.size(), own.hashes.size()));
  for (std::size_t row = 0; row < own.hashes.size(); ++row) {
    all.hashes[row].resize(first);
    std::ranges::copy(own.hashes[row], std::back_inserter(all.hashes[row]));
  }
}

}  // namespace

void read_video(const Setting& document, Scenario& scenario, Attachments& attachments) {
  const bool are_named = static_cast<bool>(document["stream"]);
  if (are_named && document["video"])
    document["video"].refuse(
        "conflicts with [[stream]]; give its keys to a stream, as in stream.*.capped");
  const std::vector<Setting> tables =
      are_named ? document["stream"].list(kMaxLayers) : std::vector{document["video"]};
  const auto segments = document["segments"] ? std::optional(scenario.segments) : std::nullopt;
  std::vector<std::uint32_t> lengths;
  Video& video = scenario.video;
  for (const Setting& table : tables) {
    Video own = read_stream(table, are_named, segments, scenario, attachments);
    if (table["sizes"] || table["files"]) lengths.push_back(own.sizes.size());
    if (&table == &tables.front()) {
      video = std::move(own);
    } else {
      check_agreement(table, own, video);
      append_stream(table, own, segments.value_or(0), video);
    }
  }
  if (!segments && !lengths.empty()) scenario.segments = std::ranges::min(lengths);
  for (const Setting& table : tables)
    video.cap = read_cap(table["cap"], attachments.are_stored(), video);
}

Coding read_coding(const Setting& table, const Scenario& scenario) {
  table.allow_only({"scheme", "field", "density", "packets", "mode", "bearers", "sign"});
  Coding coding;
  if (table["sign"]) coding.signing = static_cast<Signing>(table["sign"].choice(kSigningNames));
  if (const Setting bearers = table["bearers"]) {
    coding.bearers = static_cast<Bearers>(bearers.choice(kBearerNames));
  } else if (scenario.carrier && scenario.carrier->is_standard) {
    coding.bearers = Bearers::kFixed;
  }
  if (table["scheme"]) coding.scheme = static_cast<Scheme>(table["scheme"].choice(kSchemeNames));
  if (table["field"]) coding.field = read_field(table["field"]);
  for (const Setting& density : for_each_layer(table["density"], scenario.video)) {
    coding.density.push_back(density.number(Bounds::above(0, 1)));
  }
  for (const Setting& packets : for_each_layer(table["packets"], scenario.video)) {
    coding.packets.push_back(packets.whole(0, kMaxBudget));
  }
  for (const Setting& mode : for_each_layer(table["mode"], scenario.video)) {
    coding.modes.push_back(static_cast<std::uint8_t>(mode.choice(mode_names(mode, scenario))));
    if (!is_mode_open(scenario, coding.modes.back(), coding.modes.size() - 1)) {
      mode.refuse("takes a layer past the limit of " + counted(kMaxLayerPackets, "packet") +
                  "; use a larger mode or shorter segments");
    }
  }
  if (scenario.video.capped && !coding.packets.empty())
    table["packets"].refuse("cannot go with video.capped, whose cap is for the planner's packets");
  const std::uint32_t slots = std::reduce(coding.packets.begin(), coding.packets.end());
  if (slots > scenario.budget) {
    table["packets"].refuse("takes " + counted(scenario.stated(slots), "slot") +
                            ", but the budget is " + std::to_string(scenario.stated_budget()));
  }
  return coding;
}

}  // namespace layercast::inline scenario
