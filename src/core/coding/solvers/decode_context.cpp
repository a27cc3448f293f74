#include "core/coding/solvers/decode_context.h"

#include <algorithm>

namespace layercast::inline coding {
namespace {

// A strip of all lost packets together takes about this much, and so does `scratch`.
constexpr std::size_t kLeanStripBytes = 48 << 10;

}  // namespace

void multiply_within(Scratch allowed, const Product& product,
                     void (*multiply)(const Product& part)) {
  if (allowed == Scratch::kAmple) return multiply(product);
  constexpr std::size_t kMostOutputs = 16;
  constexpr std::size_t kMostColumns = 64;
  product.for_each_part(kMostOutputs, kMostColumns, multiply);
}

void DecodeContext::multiply(const Product& product) {
  work.multiply_adds += product.outputs.size() * product.columns.size();
  const auto in_field = field == Field::kBinary ? kernel.multiply_binary : kernel.multiply;
  multiply_within(allowed, product, in_field);
}

void DecodeContext::recover_in_strips(
    std::span<const PacketOut> outputs,
    const std::function<void(std::span<const PacketOut>)>& recover) {
  const HeardLayer whole = heard;
  const std::uint64_t work_before = work.multiply_adds;
  const std::size_t width = std::max<std::size_t>(1, kLeanStripBytes / kCacheLine / outputs.size());
  strip_sources_.resize(whole.sources.size());
  strip_repairs_.resize(whole.repairs.size());
  strip_outputs_.resize(outputs.size());
  heard.sources = strip_sources_;
  heard.repairs = strip_repairs_;

  // From the last strip to the first, whose packets start where the whole ones do.
  for (std::size_t end = whole.lines; end > 0; end -= heard.lines) {
    heard.lines = std::min(width, end);
    const auto in_strip = [at = (end - heard.lines) * kCacheLine](auto* packet) {
      return packet == nullptr ? nullptr : packet + at;
    };
    std::ranges::transform(whole.sources, strip_sources_.begin(), in_strip);
    std::ranges::transform(outputs, strip_outputs_.begin(), in_strip);
    for (const std::uint32_t row : whole.repair_rows) {
      strip_repairs_[row] = in_strip(whole.repairs[row]);
    }
    work.multiply_adds = work_before;  // They count whole packets.
    recover(strip_outputs_);
  }
  std::ranges::copy(strip_sources_, whole.sources.begin());
  heard = whole;
}

}  // namespace layercast::inline coding
