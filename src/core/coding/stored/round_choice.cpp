#include "core/coding/stored/round_choice.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <iterator>

namespace layercast::inline coding {
namespace {

// Rows go by their numbers here, and unknowns by their places among the lost packets.
using Unknowns = std::vector<std::uint32_t>;

class RoundPeeler {
 public:
  RoundPeeler(const std::vector<Unknowns>& rows, std::size_t unknowns)
      : left_in_(rows), rows_with_(unknowns), is_offered_(rows.size()) {
    for (std::uint32_t row = 0; row < rows.size(); ++row) {
      for (const std::uint32_t unknown : rows[row]) rows_with_[unknown].push_back(row);
    }
  }

  void offer(std::uint32_t row) {
    is_offered_[row] = true;
    ripple_.push_back(row);
    peel();
  }

  // The last unknown of the next row that is nearest to being peeled. False if no row has any.
  bool inactivate() {
    const Unknowns* nearest = nullptr;
    for (std::size_t tried = 0; tried < left_in_.size(); ++tried) {
      searched_ = (searched_ + 1) % left_in_.size();
      const Unknowns& row = left_in_[searched_];
      if (!row.empty() && (nearest == nullptr || row.size() < nearest->size())) nearest = &row;
      if (row.size() == 2) break;
    }
    if (nearest == nullptr) return false;
    resolve(nearest->back());
    peel();
    return true;
  }

  const std::vector<std::uint32_t>& peeled() const { return peeled_; }

 private:
  void peel() {
    for (; next_ < ripple_.size(); ++next_) {
      const std::uint32_t row = ripple_[next_];
      if (left_in_[row].size() != 1) continue;
      peeled_.push_back(row);
      resolve(left_in_[row].front());
    }
  }

  void resolve(std::uint32_t unknown) {
    for (const std::uint32_t row : rows_with_[unknown]) {
      std::erase(left_in_[row], unknown);
      if (is_offered_[row] && left_in_[row].size() == 1) ripple_.push_back(row);
    }
  }

  std::vector<Unknowns> left_in_;
  std::vector<std::vector<std::uint32_t>> rows_with_;
  std::vector<bool> is_offered_;
  std::vector<std::uint32_t> ripple_;
  std::size_t next_ = 0;
  std::size_t searched_ = 0;
  std::vector<std::uint32_t> peeled_;
};

class BinaryBasis {
 public:
  explicit BinaryBasis(std::size_t unknowns) : by_first_(unknowns) {}

  // Whether the row is independent of those before it.
  bool add(const Unknowns& row) {
    if (rank_ == by_first_.size()) return false;
    std::vector<std::uint64_t> bits(divide_up(by_first_.size(), 64));
    for (const std::uint32_t unknown : row) bits[unknown / 64] |= std::uint64_t{1} << unknown % 64;
    for (std::size_t word = 0; word < bits.size(); ++word) {
      while (bits[word] != 0) {
        std::vector<std::uint64_t>& earlier = by_first_[word * 64 + std::countr_zero(bits[word])];
        if (earlier.empty()) {
          earlier = std::move(bits);
          ++rank_;
          return true;
        }
        std::ranges::transform(bits, earlier, bits.begin(), std::bit_xor());
      }
    }
    return false;
  }

 private:
  std::vector<std::vector<std::uint64_t>> by_first_;
  std::size_t rank_ = 0;
};

}  // namespace

std::vector<std::uint32_t> choose_from_rounds(RepairRows& rows, const HeardLayer& heard) {
  const XorMatrix& matrix = rows.xor_matrix();
  const auto first_xor = std::ranges::lower_bound(heard.repair_rows, matrix.first_row());
  const std::span xor_rows(first_xor, heard.repair_rows.end());
  std::vector<Unknowns> by_number;
  for (const std::uint32_t row : xor_rows) {
    const std::size_t number = rows.role(row).index;
    by_number.resize(std::max(by_number.size(), number + 1));
    for (const std::uint32_t column : matrix.columns_of(row)) {
      if (column == matrix.columns() || heard.sources[column] != nullptr) continue;
      by_number[number].push_back(std::ranges::lower_bound(heard.lost, column) -
                                  heard.lost.begin());
    }
  }
  RoundPeeler peeler(by_number, heard.lost.size());
  for (const std::uint32_t row : xor_rows) peeler.offer(rows.role(row).index);
  while (peeler.inactivate()) {
  }

  BinaryBasis basis(heard.lost.size());
  std::vector<bool> is_taken(by_number.size());
  for (const std::uint32_t number : peeler.peeled())
    is_taken[number] = basis.add(by_number[number]);
  for (std::size_t number = 0; number < by_number.size(); ++number) {
    is_taken[number] = is_taken[number] || basis.add(by_number[number]);
  }
  std::vector<std::uint32_t> chosen(heard.repair_rows.begin(), first_xor);
  std::ranges::copy_if(xor_rows, std::back_inserter(chosen),
                       [&](std::uint32_t row) { return bool(is_taken[rows.role(row).index]); });
  return chosen;
}

}  // namespace layercast::inline coding
