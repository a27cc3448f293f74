#include "core/coding/solvers/xor_system.h"

#include <algorithm>
#include <bit>
#include <type_traits>

// No branch on one row or column could be predicted, so these loops have hardly any.
namespace layercast::inline coding {
namespace {

// A row that is unheard or used counts so many unknowns that it never comes down to one.
constexpr XorEntry kOutOfPlay = 1 << 19;
static_assert(kMaxXorWeight < kOutOfPlay / 2);

void make_room(auto& memory, std::size_t count) {
  if (memory.size() < count) memory.resize(count);
}

}  // namespace

void XorSystem::solve(const XorMatrix& matrix, std::span<const std::uint32_t> lost,
                      const HeardRows& heard, RowChoice choice) {
  inactive_count_ = 0;
  touched_.clear();
  pivots_.clear();
  make_room(steps_, lost.size() + 1);
  unknowns_.assign(lost.begin(), lost.end());
  const bool is_stored = choice == RowChoice::kOfStoredPlans;
  std::span<const std::uint32_t> rest = unknowns_;
  // Bands soon stall where a row has several unknowns.
  const bool is_crowded = lost.size() * matrix.weight() > std::size_t{2} * matrix.columns();
  step_count_ = 0;
  if (!is_stored && is_crowded && solve_small(matrix, rest, heard)) return;
  rest = peel_bands(matrix, heard, unknowns_, steps_.data());
  step_count_ = lost.size() - rest.size();
  if (rest.empty() || (!is_stored && !is_crowded && solve_small(matrix, rest, heard))) return;
  solve_rest(matrix, rest, heard.list(matrix.first_row(), matrix.end_row(), heard_));
}

// Bands in which it heard nothing are passed over, so that a missing packet changes no choice.
bool XorSystem::solve_small(const XorMatrix& matrix, std::span<const std::uint32_t> lost,
                            const HeardRows& heard) {
  if (lost.size() > SmallSystem::kMostUnknowns || matrix.weight() > 255) return false;
  std::array<std::uint32_t, SmallSystem::kMostBands> first_rows{};
  std::size_t found = 0;
  std::uint32_t end = matrix.first_row();
  for (std::size_t i = 0; i < matrix.bands() && found < SmallSystem::kMostBands; ++i) {
    const XorMatrix::Band band = matrix.band(i);
    first_rows[found] = band.first_row - XorMatrix::kBandRows * found;
    small_.rows_with[found] = band.rows_with;
    small_.heard[found] = heard.band(band.first_row, end = band.end_row);
    found += small_.heard[found] != 0;
  }
  for (; end < matrix.end_row(); end += XorMatrix::kBandRows) {
    if (heard.band(end, std::min(end + XorMatrix::kBandRows, matrix.end_row())) != 0) return false;
  }
  if (found == 0) return false;
  small_.lost = lost;
  // It pays to leave the second band out if it has few rows, or if the first has plenty.
  const std::size_t rows = std::popcount(small_.heard[0]);
  const bool one_may_do = found == 1 || rows >= 2 * lost.size() ||
                          rows >= lost.size() + std::size_t{4} * std::popcount(small_.heard[1]);
  for (small_.bands = one_may_do ? 1 : 2;; ++small_.bands) {
    if (!kernel_.solve_small(small_)) return false;
    if (small_.pivot_count == small_.inactive_count || small_.bands == found) break;
  }
  take_small(matrix, first_rows);
  return true;
}

void XorSystem::take_small(const XorMatrix& matrix, std::span<const std::uint32_t> first_rows) {
  const auto row_of = [&](std::uint32_t row) { return first_rows[row / 64] + row; };
  const std::uint32_t* const lost = small_.lost.data();
  XorEntry* const steps = &steps_[step_count_];
  step_count_ += small_.step_count;
  inactive_count_ = small_.inactive_count;
  for (std::size_t i = 0; i < small_.step_count; ++i)
    steps[i] = xor_entry(row_of(small_.steps[i].row), lost[small_.steps[i].unknown]);
  if (inactive_count_ == 0) return;

  for (const SmallSystem::Pair pivot : std::span(small_.pivots).first(small_.pivot_count))
    pivots_.push_back({row_of(pivot.row), pivot.unknown});
  words_ = 1;
  make_room(holders_, matrix.columns());
  make_room(shares_, small_.lost.size());
  touched_.resize(small_.lost.size());
  std::size_t count = 0;
  const auto touch = [&](std::size_t unknown, std::uint32_t shares) {
    holders_[touched_[count] = lost[unknown]] = count;
    shares_[count] = shares;
  };
  for (; count < inactive_count_; ++count) touch(small_.inactive[count], small_.shares[count]);
  for (std::size_t i = small_.early_steps; i < small_.step_count; ++i) {
    const std::uint32_t shares = small_.shares[SmallSystem::kMostInactive + small_.steps[i].row];
    touch(small_.steps[i].unknown, shares);
    count += shares != 0;
  }
  touched_.resize(count);
}

void XorSystem::solve_rest(const XorMatrix& matrix, std::span<const std::uint32_t> lost,
                           std::span<const std::uint32_t> heard) {
  left_ = lost.size();
  struck_count_ = searched_ = 0;
  make_room(is_unknown_, matrix.columns() + 1);
  make_room(ripple_, heard.size() + 1);
  make_room(struck_, matrix.entries() + matrix.end_row());
  count_unknowns(matrix, lost, heard);
  peel(matrix);
  if (left_ == 0) return;

  const std::size_t early_steps = step_count_;
  struck_count_ = 0;
  while (const std::optional<std::uint32_t> column = column_to_inactivate(matrix, heard)) {
    inactivate(*column);
    const std::size_t first = struck_count_;
    struck_count_ += matrix.copy_column(*column, &struck_[first]);
    strike_from(first);
    peel(matrix);
  }
  for (std::size_t i = 0; left_ > 0; ++i) {  // No row has those that are left.
    if (is_unknown_[lost[i]] != 0) inactivate(lost[i]);
  }

  inactive_count_ = touched_.size();
  make_room(holders_, matrix.columns());
  for (std::size_t i = 0; i < inactive_count_; ++i) holders_[touched_[i]] = sums_.size() + i;
  for (const XorEntry step : steps().subspan(early_steps)) {
    holders_[touched_.emplace_back(entry_column(step))] = entry_row(step);
  }
  const auto finish = [&](auto words) {
    trace_shares(words);
    eliminate(words, heard);
  };
  words_ = divide_up(inactive_count_, 64);
  if (words_ == 1) finish(std::integral_constant<std::size_t, 1>());
  if (words_ > 1) finish(words_);
}

void XorSystem::count_unknowns(const XorMatrix& matrix, std::span<const std::uint32_t> lost,
                               std::span<const std::uint32_t> heard) {
  XorEntry* end = struck_.data();
  for (const std::uint32_t column : lost) end += matrix.copy_column(column, end);
  for (const std::uint32_t column : lost) is_unknown_[column] = 1;
  sums_.assign(matrix.end_row(), kOutOfPlay);
  for (const XorEntry entry : std::span(struck_.data(), end)) sums_[entry_row(entry)] += entry;
  std::size_t count = 0;
  for (const std::uint32_t row : heard) {
    ripple_[count] = row;
    count += entry_count(sums_[row] -= kOutOfPlay) == 1;
  }
  ripple_count_ = count;
}

// In waves: each row of the ripple takes its column, and then those are all struck from the rows.
void XorSystem::peel(const XorMatrix& matrix) {
  XorEntry* const sums = sums_.data();
  std::uint16_t* const is_unknown = is_unknown_.data();
  while (ripple_count_ > 0) {
    const std::size_t first = struck_count_;
    XorEntry* struck = &struck_[first];
    XorEntry* const steps = &steps_[step_count_];
    std::size_t taken = 0;
    for (const std::uint32_t row : std::span(ripple_).first(ripple_count_)) {
      const XorEntry entry = sums[row];
      const std::uint32_t column = entry_column(entry);
      const std::size_t takes = entry & is_unknown[column];
      is_unknown[column] -= takes;
      sums[row] = entry + takes * kOutOfPlay;
      steps[taken] = entry;
      taken += takes;
      struck += matrix.copy_column(column, struck) & -takes;
    }
    step_count_ += taken;
    left_ -= taken;
    struck_count_ = struck - struck_.data();
    if (left_ == 0 && touched_.empty()) return;
    strike_from(first);
  }
}

void XorSystem::strike_from(std::size_t first) {
  std::size_t count = 0;
  for (const XorEntry entry : std::span(struck_).subspan(first, struck_count_ - first)) {
    ripple_[count] = entry_row(entry);
    count += entry_count(sums_[entry_row(entry)] -= entry) == 1;
  }
  ripple_count_ = count;
}

void XorSystem::inactivate(std::uint32_t column) {
  is_unknown_[column] = 0;
  --left_;
  touched_.push_back(column);
}

// An unknown of a row that is nearest to being peeled.
std::optional<std::uint32_t> XorSystem::column_to_inactivate(const XorMatrix& matrix,
                                                             std::span<const std::uint32_t> heard) {
  if (left_ == 0) return std::nullopt;
  std::size_t at = searched_;
  std::uint32_t nearest = 0;
  std::uint32_t fewest = kOutOfPlay / 2;
  for (std::size_t tried = 0; tried < heard.size() && fewest > 1; ++tried) {
    if (++at == heard.size()) at = 0;
    const std::uint32_t others = entry_count(sums_[heard[at]]) - 1;  // None wraps around.
    nearest = others < fewest ? heard[at] : nearest;
    fewest = std::min(others, fewest);
  }
  searched_ = at;
  if (fewest == kOutOfPlay / 2) return std::nullopt;
  std::uint32_t last = 0;
  for (const std::uint32_t column : matrix.columns_of(nearest)) {
    last = std::max(last, column * is_unknown_[column]);
  }
  return last;
}

// A column's shares go to each of its rows as it was struck from them. Its own row keeps them.
void XorSystem::trace_shares(auto words) {
  shares_.assign((sums_.size() + inactive_count_) * words, 0);
  std::uint64_t* const shares = shares_.data();
  for (std::size_t i = 0; i < inactive_count_; ++i) {
    shares[(sums_.size() + i) * words + i / 64] = std::uint64_t{1} << (i % 64);
  }
  for (const XorEntry entry : std::span(struck_).first(struck_count_)) {
    const std::size_t from = holders_[entry_column(entry)];
    const std::size_t to = entry_row(entry);
    const std::uint64_t all = -std::uint64_t{from != to};
    for (std::size_t w = 0; w < words; ++w)
      shares[to * words + w] ^= shares[from * words + w] & all;
  }
}

// Gauss-Jordan elimination in place: a pivot's remainder takes over the bit of its unknown.
void XorSystem::eliminate(auto words, std::span<const std::uint32_t> heard) {
  equation_.assign(2 * words, 0);
  std::uint64_t* const others = equation_.data();
  std::uint64_t* const solved = others + words;
  for (const std::uint32_t row : heard) {
    const std::uint64_t* const own = &shares_[row * words];
    const std::uint64_t if_spare = -std::uint64_t{sums_[row] == 0};
    std::size_t word = 0;
    while (word < words && (own[word] & ~solved[word] & if_spare) == 0) ++word;
    if (word == words) continue;
    const int bit = std::countr_zero(own[word] & ~solved[word]);
    pivots_.push_back({row, static_cast<std::uint32_t>(word * 64 + bit)});
    std::copy_n(own, std::size_t{words}, others);
    others[word] ^= std::uint64_t{1} << bit;
    solved[word] ^= std::uint64_t{1} << bit;
    std::uint64_t* const end = shares_.data() + shares_.size();
    for (std::uint64_t* to = &shares_[heard.front() * words]; to != end; to += words) {
      const std::uint64_t all = -(to[word] >> bit & 1);
      for (std::size_t w = 0; w < words; ++w) to[w] ^= others[w] & all;
    }
    if (shortfall() == 0) break;
  }
}

}  // namespace layercast::inline coding
