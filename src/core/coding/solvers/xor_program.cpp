#include "core/coding/solvers/xor_program.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace layercast::inline coding {
namespace {

// Sums of many of the same inputs share tables of all sums of four (the Four Russians' method).
constexpr std::size_t kTableInputs = 4;
constexpr std::size_t kTableSums = 1 << kTableInputs;

void for_each_bit(XorSolver::Bits bits, const auto& use) {
  for (std::size_t word = 0; word < bits.size(); ++word) {
    for (std::uint64_t rest = bits[word]; rest != 0; rest &= rest - 1) {
      use(word * 64 + std::countr_zero(rest));
    }
  }
}

}  // namespace

void XorProgram::start(std::span<const Place> sources) {
  places_.resize(sources.size() + 1);
  *std::ranges::copy(sources, places_.begin()).out = Strips::kZeros;
  scratch_ = 0;
  batches_.clear();
  free_.clear();
}

Place* XorProgram::open_batch(std::size_t sums, std::size_t terms) {
  const std::size_t begin = batches_.empty() ? 0 : batches_.back().end;
  const std::size_t end = begin + sums * (terms + 1);
  if (code_.size() < end) code_.resize(end);
  return code_.data() + begin;
}

void XorProgram::close_batch(const Place* end, std::size_t terms) {
  const std::uint32_t size = end - open_batch(0, 0);
  if (size == 0) return;
  batches_.push_back(
      {static_cast<std::uint32_t>(end - code_.data()), static_cast<std::uint32_t>(terms)});
  work_.multiply_adds += size / (terms + 1) * terms;
}

void XorProgram::add_xor_rows(const XorSolver& solver, std::span<const Place> rows) {
  const XorRows& matrix = solver.rows();
  work_ = {.rank = matrix.columns() - solver.shortfall(),
           .inverted = static_cast<std::uint32_t>(solver.inactive().size())};
  for (const std::uint32_t column : solver.inactive()) places_[column] = Strips::kZeros;

  // A step's row stands in for its lost packet among the terms.
  Place* out = open_batch(solver.steps().size(), matrix.weight());
  Place* const places = places_.data();
  for (const auto [row, lost] : solver.steps()) {
    places[lost] = rows[row];
    for (const std::uint32_t column : matrix.columns_of(row)) *out++ = places[column];
    *out++ = places[lost] = new_scratch();
  }
  close_batch(out, matrix.weight());
  if (!solver.pivots().empty()) add_pivots(solver, rows);
}

void XorProgram::add_pivots(const XorSolver& solver, std::span<const Place> rows) {
  const XorRows& matrix = solver.rows();
  const std::span<const XorSolver::Pivot> pivots = solver.pivots();
  inputs_.clear();
  Place* out = open_batch(pivots.size(), matrix.weight() + 1);
  for (const XorSolver::Pivot& pivot : pivots) {
    *out++ = rows[pivot.row];
    for (const std::uint32_t column : matrix.columns_of(pivot.row)) *out++ = places_[column];
    *out++ = inputs_.emplace_back(new_scratch());
  }
  close_batch(out, matrix.weight() + 1);

  make_tables(inputs_);
  out = open_batch(pivots.size(), tables() + 1);
  for (std::size_t i = 0; i < pivots.size(); ++i) {
    Place& unknown = places_[solver.inactive()[pivots[i].unknown]];
    unknown = new_scratch();
    out = add_shares(out, Strips::kZeros, solver.rows_of(i), unknown);
  }
  close_batch(out, tables() + 1);

  inputs_.clear();
  for (const std::uint32_t column : solver.inactive()) inputs_.push_back(places_[column]);
  make_tables(inputs_);
  out = open_batch(solver.late_steps().size(), tables() + 1);
  for (const XorSolver::Step& step : solver.late_steps()) {
    out = add_shares(out, places_[step.column], solver.inactive_in(step), places_[step.column]);
  }
  close_batch(out, tables() + 1);
}

void XorProgram::make_tables(std::span<const Place> inputs) {
  tables_.assign(divide_up(inputs.size(), kTableInputs) * kTableSums, Strips::kZeros);
  Place* out = open_batch(tables_.size(), 2);
  for (std::size_t i = 0; i < inputs.size(); ++i) {
    Place* const table = &tables_[i / kTableInputs * kTableSums];
    const std::size_t bit = std::size_t{1} << (i % kTableInputs);
    table[bit] = inputs[i];
    for (std::size_t lower = 1; lower < bit; ++lower) {
      *out++ = table[lower];
      *out++ = inputs[i];
      *out++ = table[bit + lower] = new_scratch();
    }
  }
  close_batch(out, 2);
}

std::size_t XorProgram::tables() const { return tables_.size() / kTableSums; }

// Writes `sum = addend + these inputs of the tables`, unless there are none. Returns its end.
Place* XorProgram::add_shares(Place* out, Place addend, XorSolver::Bits inputs, Place sum) const {
  Place* next = out;
  *next++ = addend;
  std::size_t any = 0;
  for (std::size_t table = 0, bit = 0; table < tables(); ++table, bit += kTableInputs) {
    const std::size_t entry = (inputs[bit / 64] >> (bit % 64)) % kTableSums;
    *next++ = tables_[table * kTableSums + entry];
    any |= entry;
  }
  *next++ = sum;
  return any != 0 ? next : out;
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
    std::fill_n(equation, free_.size(), 0);
    for (std::size_t i = 0; i < touched_.size(); ++i) {
      const std::uint8_t factor = factors[touched_[i]];
      for_each_bit(free_in(i), [&](std::size_t unknown) { equation[unknown] ^= factor; });
    }
    inverter_.add(row);
  }
  inverter_.flush();
  work_.rank += inverter_.rank();
  work_.dependent = inverter_.dependent();
  if (!inverter_.complete()) return;

  work_.multiply_adds += free_.size() * (sources().size() + free_.size());
  batches_before_dense_ = batches_.size();
  every_column_.resize(sources().size());
  std::iota(every_column_.begin(), every_column_.end(), 0);
  operands_.assign(places_.begin(), places_.end() - 1);
  addresses_.clear();
  dense_rows_.clear();
  for (const std::uint32_t row : inverter_.chosen()) {
    dense_rows_.push_back(rows.dense(row));
    operands_.push_back(places[row]);
  }
  for (std::size_t i = 0; i < 2 * free_.size(); ++i) operands_.push_back(new_scratch());

  const std::span<const Place> found = std::span(operands_).last(free_.size());
  make_tables(found);
  Place* out = open_batch(touched_.size(), tables() + 1);
  for (std::size_t i = 0; i < touched_.size(); ++i) {
    const Place place = places_[touched_[i]];
    if (place != Strips::kZeros) out = add_shares(out, place, free_in(i), place);
  }
  close_batch(out, tables() + 1);
  for (std::size_t i = 0; i < free_.size(); ++i) places_[free_[i]] = found[i];
}

void XorProgram::trace_free(const XorSolver& solver) {
  const std::span<const std::uint32_t> inactive = solver.inactive();
  const std::size_t words = divide_up(solver.shortfall(), 64);
  touched_.assign(inactive.begin(), inactive.end());
  free_in_.assign((inactive.size() + solver.late_steps().size()) * words, 0);
  const auto add = [&](std::size_t to, std::size_t from) {
    for (std::size_t w = 0; w < words; ++w) free_in_[to * words + w] ^= free_in_[from * words + w];
  };
  for (std::size_t i = 0; i < inactive.size(); ++i) {
    if (places_[inactive[i]] != Strips::kZeros) continue;
    free_in_[i * words + free_.size() / 64] = std::uint64_t{1} << (free_.size() % 64);
    free_.push_back(inactive[i]);
  }
  for (std::size_t p = 0; p < solver.pivots().size(); ++p) {
    const std::size_t own = solver.pivots()[p].unknown;
    for_each_bit(solver.unknowns_of(p), [&](std::size_t i) {
      if (i != own) add(own, i);
    });
  }
  for (const XorSolver::Step& step : solver.late_steps()) {
    for_each_bit(solver.inactive_in(step), [&](std::size_t i) { add(touched_.size(), i); });
    touched_.push_back(step.column);
  }
}

XorSolver::Bits XorProgram::free_in(std::size_t touched) const {
  const std::size_t words = divide_up(free_.size(), 64);
  return {&free_in_[touched * words], words};
}

void XorProgram::run(PacketOut base) {
  if (free_.empty()) return run_batches(base, 0, batches_.size());
  run_batches(base, 0, batches_before_dense_);
  solve_dense(base);
  run_batches(base, batches_before_dense_, batches_.size());
}

void XorProgram::run_batches(PacketOut base, std::size_t first, std::size_t end) const {
  const Place* from = code_.data() + (first == 0 ? 0 : batches_[first - 1].end);
  for (const Batch& batch : std::span(batches_).subspan(first, end - first)) {
    kernel_.add_strips(base, {from, code_.data() + batch.end}, batch.terms);
    from = code_.data() + batch.end;
  }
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
}

}  // namespace layercast::inline coding
