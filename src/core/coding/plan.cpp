#include "core/coding/plan.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "core/base/error.h"
#include "core/coding/code_record.h"

namespace layercast::inline coding {
namespace {

// A stored plan is the mark, the format, the fields in the order of `visit`, and a checksum of all
// that. Numbers are little-endian, and a list is its length followed by its items.
constexpr std::uint32_t kMark = 0x4e4c504c;  // "LPLN"
static_assert(std::endian::native == std::endian::little);

// Shows each field to a Writer or a Reader, so that the two cannot disagree.
template <typename Archive, typename SomePlan>
void visit(Archive& archive, SomePlan& plan) {
  archive.numbers(plan.coding_version, plan.run, plan.segment, plan.packet_bytes, plan.seed);
  archive.list(plan.allocation.layers, [&](auto& layer) {
    CodeRecord code = record_of(layer.code);
    archive.numbers(layer.source_packets, layer.packets, code.field, code.copies, code.density);
    if (plan.coding_version > 1) archive.numbers(code.groups, code.globals, layer.mode);
    if (plan.coding_version > 2) archive.numbers(code.weight);
    if (plan.coding_version > 3) archive.flag(code.shuffled);
    if (plan.coding_version > 3 && plan.coding_version <= kLastWithDrawnRows)
      archive.flag(code.sturdy);
    if constexpr (!std::is_const_v<SomePlan>)
      layer.code = code_of(code, {layer.source_packets, layer.packets}, plan.coding_version);
  });
  archive.list(plan.allocation.schedule, [&](auto& layer) { archive.numbers(layer); });
  archive.list(plan.contents, [&](auto& content) {
    archive.numbers(content.bytes, content.checksum.low, content.checksum.high);
  });
  archive.list(plan.predicted, [&](auto& share) { archive.numbers(share); });
  if (plan.coding_version > 1)
    archive.list(plan.mode_bytes, [&](auto& bytes) { archive.numbers(bytes); });
}

struct Writer {
  std::string bytes;

  template <typename... Numbers>
  void numbers(const Numbers&... values) {
    (bytes.append(reinterpret_cast<const char*>(&values), sizeof values), ...);
  }

  void flag(bool value) { numbers(static_cast<std::uint8_t>(value)); }

  template <typename Item, typename Visit>
  void list(const std::vector<Item>& items, Visit visit_item) {
    numbers(static_cast<std::uint32_t>(items.size()));
    std::ranges::for_each(items, visit_item);
  }
};

struct Reader {
  std::string_view rest;

  template <typename... Numbers>
  void numbers(Numbers&... values) {
    (std::memcpy(&values, take(sizeof values), sizeof values), ...);
  }

  void flag(bool& value) { value = *take(1) != 0; }

  // Grows item by item, so that a false length cannot claim more memory than the input holds.
  template <typename Item, typename Visit>
  void list(std::vector<Item>& items, Visit visit_item) {
    std::uint32_t length = 0;
    numbers(length);
    while (items.size() < length) visit_item(items.emplace_back());
  }

  const char* take(std::size_t count) {
    if (rest.size() < count) throw BadInput("the stored plan is cut short");
    const char* taken = rest.data();
    rest.remove_prefix(count);
    return taken;
  }
};

// What a packet's header can hold.
constexpr std::uint32_t kMaxPayload = 0xffff;
constexpr std::size_t kMaxSlots = 1 << 24;

bool may_have(std::uint32_t version, const LayerCode& code) {
  const auto is_from = [&](std::uint32_t first, std::uint32_t last) {
    return version >= first && version <= last;
  };
  if (std::holds_alternative<GroupedCode>(code)) return is_from(2, kLastWithRoundsAndGroups);
  if (std::holds_alternative<RoundCode>(code)) return is_from(3, kLastWithRoundsAndGroups);
  if (std::holds_alternative<DrawnCode>(code)) return is_from(4, kLastWithDrawnRows);
  return std::holds_alternative<RandomCode>(code) || version > kLastWithDrawnRows;
}

bool header_can_name(std::uint32_t version, const LayerAllocation& layer) {
  return !has_trailer(header_version_for(version)) || layer.packets == 0 ||
         (layer.source_packets < 1U << kSourcePacketsBits && layer.packets <= 1U << kRowIndexBits);
}

bool has_valid_payloads(const Plan& plan) {
  const auto fits = [&](std::uint32_t bytes) { return bytes > 0 && bytes <= plan.packet_bytes; };
  return plan.packet_bytes > 0 && plan.packet_bytes <= kMaxPayload &&
         plan.mode_bytes.size() <= (plan.coding_version == 1 ? 0 : kMaxPlanModes) &&
         std::ranges::all_of(plan.mode_bytes, fits);
}

}  // namespace

std::uint64_t source_packets_in(std::span<const LayerAllocation> layers) {
  std::uint64_t packets = 0;
  for (const LayerAllocation& layer : layers) packets += layer.source_packets;
  return packets;
}

std::uint32_t layers_sent(const Allocation& allocation) {
  const auto is_short = [](const LayerAllocation& layer) {
    return layer.packets < layer.source_packets;
  };
  return std::ranges::find_if(allocation.layers, is_short) - allocation.layers.begin();
}

bool is_consistent(const Plan& plan) {
  const std::vector<LayerAllocation>& layers = plan.allocation.layers;
  if (plan.coding_version == 0 || plan.coding_version > kCodingVersion) return false;
  if (!has_valid_payloads(plan) || plan.allocation.schedule.size() > kMaxSlots) return false;
  if (layers.empty() || layers.size() > kMaxLayers) return false;
  if (plan.contents.size() != layers.size()) return false;

  std::array<std::size_t, kMaxLayers + 1> slots{};
  for (const std::uint8_t layer : plan.allocation.schedule) {
    if (layer > layers.size()) return false;
    ++slots[layer];
  }
  for (std::size_t i = 0; i < layers.size(); ++i) {
    if (layers[i].mode >= std::max<std::size_t>(plan.mode_bytes.size(), 1)) return false;
    const std::size_t needed = divide_up(plan.contents[i].bytes, plan.packet_bytes_of(layers[i]));
    if (needed > kMaxSourcePackets || layers[i].source_packets != needed) return false;
    if (layers[i].packets != slots[i + 1] || !layers[i].is_valid()) return false;
    if (!may_have(plan.coding_version, layers[i].code)) return false;
    if (!header_can_name(plan.coding_version, layers[i])) return false;
  }
  return true;
}

std::string serialize(const Plan& plan) {
  Writer writer;
  writer.numbers(kMark, plan.coding_version);
  visit(writer, plan);
  writer.numbers(checksum(as_bytes(writer.bytes)).low);
  return std::move(writer.bytes);
}

Plan parse_plan(std::string_view bytes) {
  Reader reader{bytes};
  std::uint32_t mark = 0;
  std::uint32_t format = 0;
  reader.numbers(mark, format);
  if (mark != kMark) throw BadInput("the stored bytes are not a plan");
  refuse_newer_format("the stored plan", format, kCodingVersion);

  Plan plan;
  visit(reader, plan);
  if (serialize(plan) != bytes) throw BadInput("the stored plan is damaged");
  if (!is_consistent(plan)) throw BadInput("the stored plan contradicts itself");
  return plan;
}

PlanDigest digest(const Plan& plan) { return checksum(as_bytes(serialize(plan))).low; }

}  // namespace layercast::inline coding
