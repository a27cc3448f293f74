#include "core/coding/solvers/sparse_decoder.h"

#include <algorithm>
#include <limits>

#include "core/field/gf256.h"

namespace layercast::inline coding {
namespace {

// A spare row has no column of its own. Solving it gives what is left of its right side.
Peeler::Step spare(std::uint32_t row) { return {row, std::numeric_limits<std::uint32_t>::max()}; }

}  // namespace

void SparseDecoder::decode(const SparseRows& matrix) {
  const HeardLayer& heard = context_.heard;
  matrix_ = &matrix;
  terms_.resize(std::max(terms_.size(), 1 + matrix.columns()));
  peeler_.peel(matrix, heard.repair_rows, heard.lost);
  context_.work.rank += peeler_.steps().size();
  if (!peeler_.inactive().empty()) invert_inactive();
  if (!context_.has_full_rank()) return;

  context_.recover([this](std::span<const PacketOut> recovered) {
    const std::span<const PacketOut> peeled = recovered.first(peeler_.steps().size());
    const std::span<const PacketOut> inactive = recovered.subspan(peeled.size());
    recover_peeled(peeled);
    if (inactive.empty()) return;
    recover_inactive(inactive);
    add_shares(peeled, inactive);
  });
}

// Takes each inactive packet to be a unit vector, so that every share is a row of factors.
void SparseDecoder::invert_inactive() {
  const std::size_t count = peeler_.inactive().size();
  const std::size_t lines = lines_of(count);
  const std::span<const PacketOut> units =
      context_.recovered->take(count, lines);  // Not yet in use.
  for (std::size_t i = 0; i < count; ++i) {
    std::fill_n(units[i], lines * kCacheLine, 0);
    units[i][i] = 1;
  }
  find_shares(units, lines);
  context_.invert(count, [&](std::uint32_t row, PacketOut equation) {
    if (!peeler_.is_spare(row)) return false;
    solve(spare(row), nullptr, shares_.data(), equation, lines);
    return true;
  });
}

void SparseDecoder::recover_peeled(std::span<const PacketOut> peeled) {
  const HeardLayer& heard = context_.heard;
  for (std::size_t i = 0; i < peeled.size(); ++i) {
    const Peeler::Step step = peeler_.steps()[i];
    context_.work.multiply_adds +=
        solve(step, heard.repairs[step.row], heard.sources.data(), peeled[i], heard.lines);
    heard.sources[step.column] = peeled[i];
  }
}

void SparseDecoder::recover_inactive(std::span<const PacketOut> inactive) {
  const HeardLayer& heard = context_.heard;
  const std::span<const PacketOut> remainders = context_.scratch.take(inactive.size(), heard.lines);
  for (std::size_t i = 0; i < inactive.size(); ++i) {
    const std::uint32_t row = context_.inverter.chosen()[i];
    context_.work.multiply_adds +=
        solve(spare(row), heard.repairs[row], heard.sources.data(), remainders[i], heard.lines);
  }
  context_.multiply(context_.inverter.solution(inactive, remainders.data(), heard.lines));
  for (std::size_t i = 0; i < inactive.size(); ++i) {
    heard.sources[peeler_.inactive()[i]] = inactive[i];
  }
}

void SparseDecoder::add_shares(std::span<const PacketOut> peeled,
                               std::span<const PacketOut> inactive) {
  const std::size_t lines = context_.heard.lines;
  context_.work.multiply_adds += find_shares(inactive, lines);
  const std::span<const Peeler::Step> steps = peeler_.late_steps();
  const std::span<const PacketOut> late = peeled.last(steps.size());
  for (std::size_t i = 0; i < late.size(); ++i) {
    const std::array<Term, 2> parts{{{late[i]}, {shares_[steps[i].column]}}};
    context_.kernel.add(late[i], parts, lines);
  }
}

std::size_t SparseDecoder::find_shares(std::span<const PacketOut> inactive, std::size_t lines) {
  shares_.assign(matrix_->columns(), nullptr);
  for (std::size_t i = 0; i < inactive.size(); ++i) shares_[peeler_.inactive()[i]] = inactive[i];
  const std::span<const Peeler::Step> steps = peeler_.late_steps();
  const std::span<const PacketOut> shares = context_.scratch.take(steps.size(), lines);
  std::size_t multiply_adds = 0;
  for (std::size_t i = 0; i < steps.size(); ++i) {
    multiply_adds += solve(steps[i], nullptr, shares_.data(), shares[i], lines);
    shares_[steps[i].column] = shares[i];
  }
  return multiply_adds;
}

std::size_t SparseDecoder::solve(Peeler::Step step, PacketIn right_side, const PacketIn* packets,
                                 PacketOut output, std::size_t lines) {
  Term* const terms = terms_.data();
  terms[0] = {right_side, 1};
  std::size_t count = right_side != nullptr;
  std::uint8_t divisor = 1;
  for (const Coefficient entry : matrix_->row(step.row)) {  // No branch here could be predicted.
    const PacketIn packet = packets[entry.column];
    terms[count] = {packet, static_cast<std::uint8_t>(entry.factor)};
    count += packet != nullptr;
    divisor = entry.column == step.column ? entry.factor : divisor;
  }
  if (context_.field == Field::kBinary) {
    context_.kernel.add(output, {terms, count}, lines);
  } else {
    context_.kernel.combine(output, {terms, count}, gf256::inverse(divisor), lines);
  }
  return count;
}

}  // namespace layercast::inline coding
