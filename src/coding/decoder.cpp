#include "coding/decoder.h"

#include <algorithm>
#include <limits>

#include "field/gf256.h"

namespace layercast {
namespace {

constexpr std::uint32_t kNoColumn = std::numeric_limits<std::uint32_t>::max();

void gather(const std::uint8_t* row, std::span<const std::uint32_t> columns, std::uint8_t* out) {
#pragma GCC unroll 8
  for (const std::uint32_t column : columns) *out++ = row[column];
}

}  // namespace

DecodeWork Decoder::decode(RepairRows& rows, const HeardLayer& heard) {
  heard_ = heard;
  is_binary_ = rows.recipe().field == Field::kBinary;
  work_ = {.rank = static_cast<std::uint32_t>(heard.sources.size() - heard.lost.size())};
  if (heard.lost.empty()) return work_;
  if (rows.suits_peeling()) {
    decode_sparse(rows.sparse());
  } else {
    decode_dense(rows);
  }
  return work_;
}

void Decoder::decode_dense(RepairRows& rows) {
  const std::span<const std::uint32_t> lost = heard_.lost;
  work_.inactive = lost.size();
  inverter_.reset(lost.size());
  for (const std::uint32_t row : heard_.repair_rows) {
    gather(rows.dense(row), lost, inverter_.equation());
    inverter_.add(row);
    if (inverter_.complete()) break;
  }
  finish_inverting();
  if (!inverter_.complete()) return;

  chosen_factors_.clear();
  chosen_repairs_.clear();
  for (const std::uint32_t row : inverter_.chosen()) {
    chosen_factors_.push_back(rows.dense(row));
    chosen_repairs_.push_back(heard_.repairs[row]);
  }
  known_.resize(heard_.sources.size());
  std::size_t known = 0;
  for (std::uint32_t column = 0; column < known_.size(); ++column) {
    known_[known] = column;
    known += heard_.sources[column] != nullptr;
  }
  const PacketIn* right_sides = chosen_repairs_.data();
  if (known > 0) {
    multiply({.outputs = scratch_.take(lost.size(), heard_.lines),
              .addends = chosen_repairs_.data(),
              .rows = chosen_factors_.data(),
              .columns = std::span(known_).first(known),
              .inputs = heard_.sources.data(),
              .lines = heard_.lines});
    right_sides = scratch_.packets().data();
  }
  multiply(
      inverter_.solution(recovered_.take(lost.size(), heard_.lines), right_sides, heard_.lines));
  for (std::size_t i = 0; i < lost.size(); ++i) heard_.sources[lost[i]] = recovered_[i];
}

void Decoder::decode_sparse(const SparseRows& matrix) {
  peeler_.peel(matrix, heard_.repair_rows, heard_.lost);
  const std::span<const Peeler::Step> steps = peeler_.steps();
  work_.rank += steps.size();
  work_.inactive = peeler_.inactive().size();
  terms_.resize(std::max(terms_.size(), matrix.columns() + 2));
  if (work_.inactive > 0) invert_inactive(matrix);
  if (work_.rank < heard_.sources.size()) return;

  const std::span<const PacketOut> recovered = recovered_.take(heard_.lost.size(), heard_.lines);
  for (std::size_t i = 0; i < steps.size(); ++i) {
    const auto [row, column] = steps[i];
    work_.multiply_adds += substitute(matrix.row(row), heard_.sources.data(), heard_.repairs[row],
                                      column, recovered[i], heard_.lines);
    heard_.sources[column] = recovered[i];
  }
  if (work_.inactive > 0) recover_inactive(matrix, recovered.subspan(steps.size()));
}

// Takes each inactive packet to be a unit vector, so that every share is a row of factors.
void Decoder::invert_inactive(const SparseRows& matrix) {
  inverter_.reset(work_.inactive);
  const std::span<const PacketOut> units = units_.take(work_.inactive, inverter_.lines());
  for (std::size_t i = 0; i < units.size(); ++i) {
    std::fill_n(units[i], inverter_.lines() * kCacheLine, 0);
    units[i][i] = 1;
  }
  propagate_inactive(matrix, units, inverter_.lines());
  for (const std::uint32_t row : heard_.repair_rows) {
    if (!peeler_.is_spare(row)) continue;
    substitute(matrix.row(row), shares_.data(), nullptr, kNoColumn, inverter_.equation(),
               inverter_.lines());
    inverter_.add(row);
    if (inverter_.complete()) break;
  }
  finish_inverting();
}

void Decoder::recover_inactive(const SparseRows& matrix, std::span<const PacketOut> inactive) {
  const std::span<const PacketOut> right_sides = scratch_.take(inactive.size(), heard_.lines);
  for (std::size_t i = 0; i < inactive.size(); ++i) {
    const std::uint32_t row = inverter_.chosen()[i];
    work_.multiply_adds += substitute(matrix.row(row), heard_.sources.data(), heard_.repairs[row],
                                      kNoColumn, right_sides[i], heard_.lines);
  }
  multiply(inverter_.solution(inactive, right_sides.data(), heard_.lines));
  for (std::size_t i = 0; i < inactive.size(); ++i) {
    heard_.sources[peeler_.inactive()[i]] = inactive[i];
  }

  work_.multiply_adds += propagate_inactive(matrix, inactive, heard_.lines);
  const std::span<const Peeler::Step> steps = peeler_.steps();
  for (std::size_t i = steps.size() - peeler_.late_steps().size(); i < steps.size(); ++i) {
    const std::array<Term, 2> parts{{{recovered_[i]}, {shares_[steps[i].column]}}};
    kernel_.add(recovered_[i], parts, heard_.lines);
  }
}

std::size_t Decoder::propagate_inactive(const SparseRows& matrix,
                                        std::span<const PacketOut> inactive, std::size_t lines) {
  shares_.assign(matrix.columns(), nullptr);
  for (std::size_t i = 0; i < inactive.size(); ++i) shares_[peeler_.inactive()[i]] = inactive[i];
  const std::span<const Peeler::Step> steps = peeler_.late_steps();
  scratch_.take(steps.size(), lines);
  std::size_t terms = 0;
  for (std::size_t i = 0; i < steps.size(); ++i) {
    const auto [row, column] = steps[i];
    terms += substitute(matrix.row(row), shares_.data(), nullptr, column, scratch_[i], lines);
    shares_[column] = scratch_[i];
  }
  return terms;
}

void Decoder::finish_inverting() {
  inverter_.flush();
  work_.rank += inverter_.rank();
  work_.dependent = inverter_.dependent();
}

void Decoder::multiply(const Product& product) {
  work_.multiply_adds += product.outputs.size() * product.columns.size();
  if (is_binary_) {
    binary_.multiply(product);
  } else {
    kernel_.multiply(product);
  }
}

std::size_t Decoder::substitute(std::span<const Coefficient> row, const PacketIn* packets,
                                PacketIn repair, std::uint32_t solve_for, PacketOut output,
                                std::size_t lines) {
  Term* const terms = terms_.data();
  terms[0] = {repair, 1};
  std::size_t count = repair != nullptr;
  std::uint8_t divisor = 1;
  for (const Coefficient entry : row) {  // Free of branches, since none could be predicted.
    const PacketIn packet = packets[entry.column];
    terms[count] = {packet, static_cast<std::uint8_t>(entry.factor)};
    count += packet != nullptr;
    divisor = entry.column == solve_for ? entry.factor : divisor;
  }
  if (is_binary_) {
    kernel_.add(output, {terms, count}, lines);
  } else {
    kernel_.combine(output, {terms, count}, gf256::inverse(divisor), lines);
  }
  return count;
}

}  // namespace layercast
