#include "core/coding/solvers/xor_program.h"

#include <algorithm>
#include <cstring>
#include <functional>
#include <numeric>

namespace layercast::inline coding {
namespace {

// Sums of many of the same inputs share tables of all sums of four (the Four Russians' method).
constexpr std::size_t kTableInputs = 4;
constexpr std::size_t kTableSums = 1 << kTableInputs;

// None of these branches on a bit, which could not be predicted.
bool has_bit(XorSolver::Bits bits, std::size_t i) { return (bits[i / 64] >> (i % 64) & 1) != 0; }

void add_bit(std::uint64_t* bits, std::size_t i, bool bit) {
  bits[i / 64] ^= static_cast<std::uint64_t>(bit) << (i % 64);
}

bool dot(XorSolver::Bits a, XorSolver::Bits b) {
  std::uint64_t both = 0;
  for (std::size_t word = 0; word < a.size(); ++word) both ^= a[word] & b[word];
  return __builtin_parityll(both) != 0;
}

// Byte i is bit i.
std::uint64_t bits_as_bytes(std::uint8_t bits) {
  constexpr std::uint64_t kOnes = 0x0101010101010101;
  return ((bits * kOnes & 0x8040201008040201) + 0x7f * kOnes) >> 7 & kOnes;
}

}  // namespace

void XorProgram::start(std::span<const Place> sources, std::size_t turn) {
  columns_ = sources.size();
  places_.resize(columns_ + kBlockStrips);
  std::fill_n(std::ranges::copy(sources, places_.begin()).out, kBlockStrips, Strips::kZeros);
  scratch_ = turn % 2;
  code_size_ = 0;
  free_.clear();
}

void XorProgram::reserve(std::size_t sums, std::size_t terms) {
  const std::size_t size = code_size_ + sums * (1 + divide_up(terms, 2));
  if (code_.size() < size) code_.resize(size);
}

inline void XorProgram::add_sum(Place output, std::size_t terms, const auto& term) {
  Pair* out = &code_[code_size_];
  *out++ = {static_cast<Place>(divide_up(terms, 2)), output};
  for (std::size_t i = 0; i + 1 < terms; i += 2, ++out) {
    out->first = term(i);
    out->second = term(i + 1);
  }
  if (terms % 2 != 0) *out++ = {term(terms - 1), Strips::kZeros};
  code_size_ = out - code_.data();
  work_.multiply_adds += terms;
}

void XorProgram::add_xor_rows(const XorSolver& solver, std::span<const Place> rows) {
  const XorRows& matrix = solver.rows();
  work_ = {.rank = matrix.columns() - solver.shortfall(),
           .inverted = static_cast<std::uint32_t>(solver.inactive().size())};
  for (const std::uint32_t column : solver.inactive()) places_[column] = Strips::kZeros;

  // A step's row stands in for its lost packet among the terms.
  reserve(solver.steps().size(), matrix.weight());
  Place* const places = places_.data();
  for (const auto [row, lost] : solver.steps()) {
    const std::span<const std::uint32_t> columns = matrix.columns_of(row);
    const Place output = new_scratch();
    places[lost] = rows[row];
    add_sum(output, columns.size(), [&](std::size_t i) { return places[columns[i]]; });
    places[lost] = output;
  }
  if (!solver.pivots().empty()) add_pivots(solver, rows);
  before_dense_ = code_size_;
}

void XorProgram::add_pivots(const XorSolver& solver, std::span<const Place> rows) {
  const XorRows& matrix = solver.rows();
  const std::span<const XorSolver::Pivot> pivots = solver.pivots();
  inputs_.clear();
  reserve(pivots.size(), matrix.weight() + 1);
  for (const XorSolver::Pivot& pivot : pivots) {
    const std::span<const std::uint32_t> columns = matrix.columns_of(pivot.row);
    add_sum(inputs_.emplace_back(new_scratch()), columns.size() + 1,
            [&](std::size_t i) { return i == 0 ? rows[pivot.row] : places_[columns[i - 1]]; });
  }

  make_tables(inputs_);
  reserve(pivots.size(), tables() + 1);
  for (std::size_t i = 0; i < pivots.size(); ++i) {
    Place& unknown = places_[solver.inactive()[pivots[i].unknown]];
    unknown = new_scratch();
    add_shares(Strips::kZeros, solver.rows_of(i), unknown);
  }

  inputs_.clear();
  for (const std::uint32_t column : solver.inactive()) inputs_.push_back(places_[column]);
  make_tables(inputs_);
  reserve(solver.late_steps().size(), tables() + 1);
  for (const XorSolver::Step& step : solver.late_steps()) {
    add_shares(places_[step.column], solver.inactive_in(step), places_[step.column]);
  }
}

void XorProgram::make_tables(std::span<const Place> inputs) {
  tables_.assign(divide_up(inputs.size(), kTableInputs) * kTableSums, Strips::kZeros);
  reserve(tables_.size(), 2);
  for (std::size_t i = 0; i < inputs.size(); ++i) {
    Place* const table = &tables_[i / kTableInputs * kTableSums];
    const std::size_t bit = std::size_t{1} << (i % kTableInputs);
    table[bit] = inputs[i];
    for (std::size_t lower = 1; lower < bit; ++lower) {
      table[bit + lower] = new_scratch();
      add_sum(table[bit + lower], 2, [&](std::size_t term) { return table[term ? bit : lower]; });
    }
  }
}

std::size_t XorProgram::tables() const { return tables_.size() / kTableSums; }

// Appends `sum = addend + these inputs of the tables`, unless there are none.
void XorProgram::add_shares(Place addend, XorSolver::Bits inputs, Place sum) {
  if (std::ranges::none_of(inputs, std::identity())) return;
  add_sum(sum, tables() + 1, [&](std::size_t term) {
    if (term == 0) return addend;
    const std::size_t bit = (term - 1) * kTableInputs;
    return tables_[(term - 1) * kTableSums + (inputs[bit / 64] >> (bit % 64)) % kTableSums];
  });
}

void XorProgram::add_dense_rows(const XorSolver& solver, RepairRows& rows,
                                std::span<const std::uint32_t> heard,
                                std::span<const Place> places) {
  trace_free(solver);
  inverter_.reset(free_.size());
  for (const std::uint32_t row : heard) {
    if (inverter_.complete()) break;
    const std::uint8_t* factors = rows.dense(row);
    const PacketOut equation = inverter_.equation();
    for (std::size_t unknown = 0; unknown < free_.size(); unknown += 8) {
      std::uint64_t sums = 0;
      for (std::size_t i = 0; i < touched_.size(); ++i) {
        sums ^= factors[touched_[i]] * bits_as_bytes(free_in(i)[unknown / 64] >> (unknown % 64));
      }
      std::memcpy(equation + unknown, &sums, sizeof sums);
    }
    inverter_.add(row);
  }
  inverter_.flush();
  work_.rank += inverter_.rank();
  work_.dependent = inverter_.dependent();
  if (!inverter_.complete()) return;

  work_.multiply_adds += free_.size() * (sources().size() + free_.size());
  every_column_.resize(sources().size());
  std::iota(every_column_.begin(), every_column_.end(), 0);
  operands_.assign(sources().begin(), sources().end());
  addresses_.clear();
  dense_rows_.clear();
  for (const std::uint32_t row : inverter_.chosen()) {
    dense_rows_.push_back(rows.dense(row));
    operands_.push_back(places[row]);
  }
  for (std::size_t i = 0; i < 2 * free_.size(); ++i) operands_.push_back(new_scratch());

  const std::span<const Place> found = std::span(operands_).last(free_.size());
  make_tables(found);
  reserve(touched_.size(), tables() + 1);
  for (std::size_t i = 0; i < touched_.size(); ++i) {
    const Place place = places_[touched_[i]];
    if (place != Strips::kZeros) add_shares(place, free_in(i), place);
  }
  for (std::size_t i = 0; i < free_.size(); ++i) places_[free_[i]] = found[i];
}

void XorProgram::trace_free(const XorSolver& solver) {
  const std::span<const std::uint32_t> inactive = solver.inactive();
  touched_.assign(inactive.begin(), inactive.end());
  for (const XorSolver::Step& step : solver.late_steps()) touched_.push_back(step.column);
  const std::size_t words = divide_up(solver.shortfall(), 64);
  free_in_.assign(touched_.size() * words, 0);
  for (std::size_t own = 0; own < inactive.size(); ++own) {
    if (places_[inactive[own]] != Strips::kZeros) continue;
    // The inactive unknowns that this free one is part of: itself, and some of the pivots'.
    changed_.assign(divide_up(inactive.size(), 64), 0);
    add_bit(changed_.data(), own, true);
    for (std::size_t p = 0; p < solver.pivots().size(); ++p) {
      add_bit(changed_.data(), solver.pivots()[p].unknown, has_bit(solver.unknowns_of(p), own));
    }
    for (std::size_t i = 0; i < touched_.size(); ++i) {
      const bool is_part =
          i < inactive.size()
              ? has_bit(changed_, i)
              : dot(changed_, solver.inactive_in(solver.late_steps()[i - inactive.size()]));
      add_bit(&free_in_[i * words], free_.size(), is_part);
    }
    free_.push_back(inactive[own]);
  }
}

XorSolver::Bits XorProgram::free_in(std::size_t touched) const {
  const std::size_t words = divide_up(free_.size(), 64);
  return {&free_in_[touched * words], words};
}

void XorProgram::run(PacketOut base) {
  kernel_.add_strips(base, first_sums());
  finish(base);
}

void XorProgram::solve_dense(PacketOut base) {
  if (addresses_.empty()) {
    for (const Place place : operands_) addresses_.push_back(base + place);
  }
  constexpr std::size_t kLines = kStripBytes / kCacheLine;
  const std::size_t count = free_.size();
  const std::span<const PacketOut> rows = std::span(addresses_).last(3 * count);
  const std::span<const PacketOut> remainders = rows.subspan(count, count);
  multiply_in_small_parts({.outputs = remainders,
                           .addends = rows.data(),
                           .rows = dense_rows_.data(),
                           .columns = every_column_,
                           .inputs = addresses_.data(),
                           .lines = kLines},
                          kernel_.multiply);
  multiply_in_small_parts(inverter_.solution(rows.last(count), remainders.data(), kLines),
                          kernel_.multiply);
  kernel_.add_strips(base, Sums(code_).first(code_size_).subspan(before_dense_));
}

}  // namespace layercast::inline coding
