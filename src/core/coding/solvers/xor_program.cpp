#include "core/coding/solvers/xor_program.h"

#include <algorithm>

namespace layercast::inline coding {
namespace {

// Sums of many of the same inputs share tables of all sums of four (the Four Russians' method).
constexpr std::size_t kTableInputs = 4;
constexpr std::size_t kTableSums = 1 << kTableInputs;

Place* copy_places(std::span<const std::uint32_t> columns, const Place* places, Place* out) {
#pragma GCC unroll 4
  for (const std::uint32_t column : columns) *out++ = places[column];
  return out;
}

// An inactive unknown takes one strip for itself and one for its bit, and a free one a third.
std::size_t most_scratch(const XorSystem& system) {
  const std::size_t inactive = system.inactive().size();
  return system.steps().size() + 2 * inactive + system.shortfall() +
         divide_up(inactive, kTableInputs) * (kTableSums - kTableInputs - 1);
}

}  // namespace

DecodeWork XorProgram::write(const XorSystem& system, RepairRows& rows,
                             std::span<const std::uint32_t> dense_heard, StripPackets& packets,
                             PacketBuffer& scratch, ScratchRange in_use) {
  const XorMatrix& matrix = rows.xor_matrix();
  DecodeWork work{.rank = matrix.columns() - system.shortfall(),
                  .inverted = static_cast<std::uint32_t>(system.inactive().size())};
  std::span<const std::uint32_t> chosen;
  if (system.shortfall() > 0) {
    const Inverter& inverter = free_.invert(system, rows, dense_heard, scratch);
    work.rank += inverter.rank();
    work.dependent = inverter.dependent();
    if (!inverter.complete()) return work;
    chosen = inverter.chosen();
  }

  shape_ = packets.shape();
  places_ = packets.sources();
  terms_ = 0;
  scratch_.end = scratch_.begin = most_scratch(system) <= in_use.begin ? 0 : in_use.end;
  stages_.clear();
  add_steps(system, matrix, packets);
  if (!system.inactive().empty()) {
    add_pivots(system, matrix, packets);
    if (!chosen.empty()) add_free_unknowns(chosen, dense_heard, packets);
    make_tables();
    add_shares(system);
  }
  first_sums_ = {};
  if (!system.steps().empty()) {
    first_sums_ = {{code_.data(), stages_.front().end}, stages_.front().terms};
    stages_.erase(stages_.begin());
  }
  work.multiply_adds = terms_ + chosen.size() * (matrix.columns() + work.inverted);
  return work;
}

void XorProgram::substitute(Place shared, Place own) {
  for (std::vector<Place>* const places : {&code_, &places_, &free_.operands()})
    std::ranges::replace(*places, shared, own);
}

Place* XorProgram::open_stage(std::size_t sums, std::size_t terms) {
  const std::size_t begin = stages_.empty() ? 0 : stages_.back().end;
  const std::size_t end = begin + sums * (terms + 1);
  if (code_.size() < end) code_.resize(end);
  return code_.data() + begin;
}

void XorProgram::close_stage(const Place* end, std::size_t terms) {
  const std::size_t size = end - open_stage(0, 0);
  if (size == 0) return;
  stages_.push_back({static_cast<std::size_t>(end - code_.data()), terms});
  terms_ += size / (terms + 1) * terms;
}

// A step's row stands in for its lost packet among the terms.
void XorProgram::add_steps(const XorSystem& system, const XorMatrix& matrix,
                           StripPackets& packets) {
  Place* const places = places_.data();
  for (const std::uint32_t column : system.inactive()) places[column] = kZerosPlace;
  if (system.steps().empty()) return;
  const std::size_t weight = matrix.weight();
  Place* out = open_stage(system.steps().size(), weight);
  // In locals, since a store to a place might change a member for all that the compiler knows.
  const std::uint32_t* const rows = matrix.columns_of(matrix.first_row()).data();
  const std::size_t first_row = matrix.first_row();
  const auto width = static_cast<Place>(shape_.bytes());
  Place scratch = shape_.of_scratch(scratch_.end);
  const auto write = [&](auto terms) {
    for (const XorEntry step : system.steps()) {
      places[entry_column(step)] = packets.take_repair(entry_row(step));
      out = copy_places({rows + (entry_row(step) - first_row) * terms, terms}, places, out);
      *out++ = places[entry_column(step)] = scratch;
      scratch -= width;
    }
  };
  switch (weight) {
    case 3:
      write(std::integral_constant<std::size_t, 3>());
      break;
    case 4:
      write(std::integral_constant<std::size_t, 4>());
      break;
    case 5:
      write(std::integral_constant<std::size_t, 5>());
      break;
    case 6:
      write(std::integral_constant<std::size_t, 6>());
      break;
    default:
      write(weight);
  }
  scratch_.end += system.steps().size();
  close_stage(out, weight);
}

void XorProgram::add_pivots(const XorSystem& system, const XorMatrix& matrix,
                            StripPackets& packets) {
  shared_.assign(system.inactive().size(), kZerosPlace);
  Place* out = open_stage(system.pivots().size(), matrix.weight() + 1);
  for (const XorSystem::Pivot& pivot : system.pivots()) {
    *out++ = packets.take_repair(pivot.row);
    out = copy_places(matrix.columns_of(pivot.row), places_.data(), out);
    *out++ = shared_[pivot.unknown] = new_scratch();
  }
  close_stage(out, matrix.weight() + 1);
}

void XorProgram::add_free_unknowns(std::span<const std::uint32_t> chosen,
                                   std::span<const std::uint32_t> dense_heard,
                                   StripPackets& packets) {
  std::vector<Place>& operands = free_.operands();
  operands.insert(operands.end(), places_.begin(), places_.end() - 1);
  operands.insert(operands.end(), shared_.begin(), shared_.end());
  for (const std::uint32_t i : chosen) operands.push_back(packets.take_repair(dense_heard[i]));
  for (std::size_t i = 0; i < chosen.size(); ++i) operands.push_back(new_scratch());
  for (Place& place : shared_) {
    if (place == kZerosPlace) operands.push_back(place = new_scratch());
  }
  stages_.push_back({stages_.empty() ? 0 : stages_.back().end, 0});
}

void XorProgram::make_tables() {
  tables_.assign(divide_up(shared_.size(), kTableInputs) * kTableSums, kZerosPlace);
  Place* out = open_stage(tables_.size(), 2);
  for (std::size_t i = 0; i < shared_.size(); ++i) {
    Place* const table = &tables_[i / kTableInputs * kTableSums];
    const std::size_t bit = std::size_t{1} << (i % kTableInputs);
    table[bit] = shared_[i];
    for (std::size_t lower = 1; lower < bit; ++lower) {
      *out++ = table[lower];
      *out++ = table[bit];
      *out++ = table[bit + lower] = new_scratch();
    }
  }
  close_stage(out, 2);
}

void XorProgram::add_shares(const XorSystem& system) {
  const std::size_t tables = tables_.size() / kTableSums;
  Place* out = open_stage(system.touched().size(), tables + 1);
  for (const std::uint32_t column : system.touched()) {
    const std::uint64_t* const shares = system.shares_of(column);
    std::size_t any = 0;
    for (std::size_t table = 0, bit = 0; table < tables; ++table, bit += kTableInputs) {
      const std::size_t entry = (shares[bit / 64] >> (bit % 64)) % kTableSums;
      out[table] = tables_[table * kTableSums + entry];
      any |= entry;
    }
    out[tables] = places_[column];
    if (places_[column] == kZerosPlace) places_[column] = new_scratch();
    out[tables + 1] = places_[column];
    out += (tables + 2) & -std::size_t{any != 0};
  }
  close_stage(out, tables + 1);
}

void XorProgram::run_stages(PacketOut base, std::size_t lines) {
  const Place* from = code_.data() + first_sums_.program.size();
  for (const Stage& stage : stages_) {
    const Place* const end = code_.data() + stage.end;
    if (stage.terms == 0) {
      free_.run(base, lines);
    } else {
      kernel_.add_strips(base, {{from, end}, stage.terms}, lines);
    }
    from = end;
  }
}

}  // namespace layercast::inline coding
