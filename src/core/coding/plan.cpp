#include "core/coding/plan.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "core/base/error.h"

namespace layercast::inline coding {
namespace {

// A stored plan is the mark, the format, the fields in the order of `visit`, and a checksum of all
// that. Numbers are little-endian, and a list is its length followed by its items.
constexpr std::uint32_t kMark = 0x4e4c504c;  // "LPLN"
constexpr std::uint32_t kFormat = 1;
static_assert(std::endian::native == std::endian::little);

// Shows each field to a Writer or a Reader, so that the two cannot disagree.
template <typename Archive, typename SomePlan>
void visit(Archive& archive, SomePlan& plan) {
  archive.numbers(plan.coding_version, plan.run, plan.segment, plan.packet_bytes, plan.seed);
  archive.list(plan.allocation.layers, [&](auto& layer) {
    archive.numbers(layer.source_packets, layer.packets, layer.code.field, layer.code.copies,
                    layer.code.density);
  });
  archive.list(plan.allocation.schedule, [&](auto& layer) { archive.numbers(layer); });
  archive.list(plan.contents, [&](auto& content) {
    archive.numbers(content.bytes, content.checksum.low, content.checksum.high);
  });
  archive.list(plan.predicted, [&](auto& share) { archive.numbers(share); });
}

struct Writer {
  std::string bytes;

  template <typename... Numbers>
  void numbers(const Numbers&... values) {
    (bytes.append(reinterpret_cast<const char*>(&values), sizeof values), ...);
  }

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

bool exists(const LayerCode& code) {
  return (code.field == Field::kBinary || code.field == Field::kBytes) && code.density > 0 &&
         code.density <= 1;
}

}  // namespace

std::uint64_t source_packets_in(std::span<const LayerAllocation> layers) {
  std::uint64_t packets = 0;
  for (const LayerAllocation& layer : layers) packets += layer.source_packets;
  return packets;
}

bool is_consistent(const Plan& plan) {
  const std::vector<LayerAllocation>& layers = plan.allocation.layers;
  if (plan.coding_version != kCodingVersion || plan.packet_bytes == 0) return false;
  if (layers.empty() || layers.size() > kMaxLayers) return false;
  if (plan.contents.size() != layers.size()) return false;

  std::array<std::size_t, kMaxLayers + 1> slots{};
  for (const std::uint8_t layer : plan.allocation.schedule) {
    if (layer > layers.size()) return false;
    ++slots[layer];
  }
  for (std::size_t i = 0; i < layers.size(); ++i) {
    const std::size_t needed = divide_up(plan.contents[i].bytes, plan.packet_bytes);
    if (needed > kMaxSourcePackets || layers[i].source_packets != needed) return false;
    if (layers[i].packets != slots[i + 1] || !exists(layers[i].code)) return false;
  }
  return true;
}

std::string serialize(const Plan& plan) {
  Writer writer;
  writer.numbers(kMark, kFormat);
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
  refuse_newer_format("the stored plan", format, kFormat);

  Plan plan;
  visit(reader, plan);
  if (serialize(plan) != bytes) throw BadInput("the stored plan is damaged");
  refuse_newer_format("the stored plan's coding", plan.coding_version, kCodingVersion);
  if (!is_consistent(plan)) throw BadInput("the stored plan contradicts itself");
  return plan;
}

PlanDigest digest(const Plan& plan) { return checksum(as_bytes(serialize(plan))).low; }

}  // namespace layercast::inline coding
