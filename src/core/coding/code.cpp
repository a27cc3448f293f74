#include "core/coding/code.h"

#include "core/base/error.h"
#include "core/base/random.h"

namespace layercast::inline coding {
namespace {

template <typename Code>
concept HasCountLaw = requires {
  &Code::failure;
};

template <typename Code>
concept HasShuffle = requires {
  &Code::shuffle;
};

template <typename Rows>
concept HasXorRows = requires {
  &Rows::draw_xor;
};

}  // namespace

LayerCode shuffled_code(std::uint32_t source_packets, std::uint32_t packets, double most_waste) {
  const std::optional<ShuffledCode> code = ShuffledCode::of({source_packets, packets}, most_waste);
  return code ? *code : LayerCode();
}

bool LayerAllocation::is_valid() const {
  return std::visit([&](const auto& its) { return its.fits({source_packets, packets}); }, code);
}

LayerAllocation LayerAllocation::with_sources(std::uint32_t sources) const {
  if (sources == source_packets) return *this;
  const auto resize = [&]<typename Code>(const Code& its) -> LayerCode {
    if constexpr (HasCountLaw<Code>) {
      const std::optional<Code> other = its.resized({sources, packets});
      return other ? *other : LayerCode();
    }
    return its;
  };
  return {sources, packets, std::visit(resize, code), mode};
}

PacketRole LayerAllocation::role_of(std::uint32_t number) const {
  return std::visit(
      [&](const auto& its) {
        return its.role_of({source_packets, packets}, number);
      },
      code);
}

std::vector<PacketRole> LayerAllocation::roles_on_air(std::uint32_t seed) const {
  std::vector<PacketRole> roles(packets);
  std::visit(
      [&]<typename Code>(const Code& its) {
        for (std::uint32_t number = 0; number < packets; ++number)
          roles[number] = its.role_of({source_packets, packets}, number);
        if constexpr (HasShuffle<Code>) Code::shuffle(seed, roles);
      },
      code);
  return roles;
}

bool LayerAllocation::has_count_law() const {
  return std::visit([]<typename Code>(const Code&) { return HasCountLaw<Code>; }, code);
}

double LayerAllocation::failure_by_count(std::int64_t spare) const {
  return std::visit(
      [&]<typename Code>(const Code& its) {
        ensure(HasCountLaw<Code>);
        if constexpr (HasCountLaw<Code>) return its.failure(source_packets, spare);
        return 1.0;
      },
      code);
}

RandomCode LayerAllocation::as_random() const {
  return std::visit([](const auto& its) { return its.as_random(); }, code);
}

bool RepairParameters::has(PacketRole role, std::uint32_t sources) const {
  return std::visit([&](const auto& its) { return its.has(role, sources); }, rows);
}

bool RepairParameters::is_dense() const {
  const auto* random = std::get_if<RandomRows>(&rows);
  return random != nullptr && random->density == Coefficients::kDense;
}

void RepairParameters::draw(PacketRole role, ByteSpan row) const {
  std::visit([&](const auto& its) { its.draw(seed, role, row); }, rows);
}

std::uint32_t RepairParameters::weight() const {
  return std::visit(
      []<typename Rows>(const Rows& its) -> std::uint32_t {
        if constexpr (HasXorRows<Rows>) return its.weight;
        return 0;
      },
      rows);
}

void RepairParameters::draw_xor(std::uint32_t sources, std::span<const std::uint32_t> numbers,
                                std::vector<std::uint32_t>& columns) const {
  columns.resize(numbers.size() * weight());
  std::visit(
      [&]<typename Rows>(const Rows& its) {
        if constexpr (HasXorRows<Rows>) its.draw_xor(seed, sources, numbers, columns);
      },
      rows);
}

std::uint32_t seed_of_layer(std::uint64_t seed, std::uint32_t segment, std::uint32_t layer) {
  return Random(Stream::kCoefficients, {seed, segment, layer}).next();
}

RepairParameters repair_parameters(const LayerCode& code, std::uint64_t seed, std::uint32_t segment,
                                   std::uint32_t layer) {
  return {seed_of_layer(seed, segment, layer),
          std::visit([](const auto& its) -> CodeRows { return its.rows(); }, code)};
}

}  // namespace layercast::inline coding
