#include "core/coding/codes/shuffled_rule.h"

#include <algorithm>
#include <cmath>

#include "core/base/chance.h"
#include "core/base/portable_math.h"

namespace layercast::inline coding {
namespace {

constexpr std::uint32_t kFewestSources = 20;
constexpr std::uint32_t kMostSources = 10'000;
constexpr std::uint32_t kMostPackets = 200'000;
constexpr std::uint32_t kLeastWeight = 3;
// Dense rows must find a source that is in no XOR row heard, at K terms each. So each source is in
// over this many, and in more where they are light and a term more costs little. That is unless
// the rows are few and already hold this share of all.
constexpr std::uint64_t kRowsOfSource = 4;
constexpr std::uint64_t kHeavyShare = 6;

bool is_in_range(LayerSize size) {
  return size.source_packets >= kFewestSources && size.source_packets <= kMostSources &&
         size.packets > size.source_packets && size.packets <= kMostPackets;
}

// A phone that heard next to no source could not tell them from their complements by even rows.
bool must_be_odd(LayerSize size) { return size.packets > 16 * size.source_packets; }

// The estimates are for a phone that heard K packets and a few more. Their constants were chosen to
// keep the law just above the bound: see journal/decisions/dealt-rows.md.
class Rule {
 public:
  Rule(LayerSize size, std::uint32_t weight)
      : size_(size),
        weight_(weight),
        deck_rows_(rows_in_deck(size.source_packets, weight)),
        k_(size.source_packets),
        n_(size.packets) {}

  // More dense rows leave fewer XOR rows, which may call for more again.
  std::optional<ShuffledCode> code() const {
    constexpr double kFarTooMany = 30;
    const std::uint32_t repairs = size_.packets - size_.source_packets;
    for (std::uint32_t dense = 0; dense < repairs;) {
      const double dependent = dependent_rows(repairs - dense);
      if (dependent > kFarTooMany) break;
      const double waste = 1.1 * (portable_exp(dependent) - 1) + 0.0005;
      const double needed = dense_rows(repairs - dense + dense / 2, dependent, waste);
      if (needed <= dense) {
        const std::uint64_t terms = std::uint64_t{repairs - dense} * (weight_ - 1);
        if (waste > kMostWaste || (terms < kRowsOfSource * size_.source_packets && !is_heavy()))
          break;
        return ShuffledCode{{weight_, dense}, waste};
      }
      dense = static_cast<std::uint32_t>(std::ceil(std::min(needed, n_)));
    }
    return std::nullopt;
  }

  bool is_heavy() const { return kHeavyShare * weight_ >= size_.source_packets; }

 private:
  double heard(double spare) const { return std::min((k_ + spare) / n_, 1.0); }

  // Those with no lost source, pairs with the same ones, and pairs of whole decks. The factor for
  // pairs stands for longer chains.
  double dependent_rows(std::uint32_t rows) const {
    const double w = weight_;
    const double share = heard(0);
    const double empty = whole_power((k_ + 1 - w / 2) / (n_ - w / 2), weight_ + 1);
    const double square = share * share;
    const double twins = square * (whole_power(square + w / k_ * (1 - square), weight_) -
                                   whole_power(square, weight_));
    const std::uint32_t decks = rows / deck_rows_;
    const double same_sum =
        whole_power(square, size_.source_packets - deck_rows_ * weight_ + deck_rows_);
    const double pairs = (twins * rows * rows + same_sum * decks * decks) / 2;
    return rows * empty + (1.15 + 0.55 / ((w - 2) * (w - 2))) * pairs;
  }

  // Lost sources that are in none of the XOR rows heard.
  double bare_sources(std::uint32_t rows, double share) const {
    const double each = share * weight_ / k_;
    return k_ * (1 - share) * whole_power(1 - each * deck_rows_, rows / deck_rows_) *
           (1 - each * (rows % deck_rows_));
  }

  // The most of what three things ask for: the XOR rows' own chance dependencies, and bare sources
  // with few and with many packets to spare. Each dense row heard cuts such a term by a share.
  double dense_rows(std::uint32_t rows, double dependent, double waste) const {
    const auto to_cut = [](double logarithm, double each) {
      return logarithm / -portable_log(1 - each);
    };
    const double tail = tail_for(waste);
    const double near = bare_sources(rows, heard(4));
    const double far = bare_sources(rows, heard(52)) + 4e-6 * k_;
    const double for_far =
        portable_log(3e9 * far / tail + 1) + dependent / 2 + 1.5 * far + 8.5 * std::sqrt(far);
    // Where next to all dense rows are heard, the first term stays level up to their number.
    const double at_high_rate = 8 * (n_ - k_) < k_ ? 1 : 0;
    return std::max({to_cut(portable_log(10 / tail + 18), heard(8) / 3) + at_high_rate,
                     to_cut(portable_log(near * (90 / waste + 50) + 1) + 0.8 * near, heard(4) / 2),
                     to_cut(for_far, 0.8 * heard(52))});
  }

  LayerSize size_;
  std::uint32_t weight_;
  std::uint32_t deck_rows_;
  double k_;
  double n_;
};

}  // namespace

std::optional<ShuffledCode> code_of_weight(LayerSize size, std::uint32_t weight) {
  if (!is_in_range(size) || weight < kLeastWeight || weight > size.source_packets / 2 ||
      (weight % 2 == 0 && must_be_odd(size))) {
    return std::nullopt;
  }
  return Rule(size, weight).code();
}

// By doubling and then halving. Heavy rows that have no code lack the room for its dense rows.
std::optional<ShuffledCode> lightest_code(LayerSize size, double most_waste) {
  if (!is_in_range(size)) return std::nullopt;
  std::optional<ShuffledCode> lightest;
  std::uint32_t low = kLeastWeight;
  for (std::uint32_t high = size.source_packets / 2 + 1; low < high;) {
    const std::uint32_t tried = std::min(2 * low - kLeastWeight, low + (high - low) / 2);
    const std::uint32_t weight = tried | (must_be_odd(size) ? 1 : 0);
    const std::optional<ShuffledCode> code = code_of_weight(size, weight);
    if (code ? code->waste > most_waste : !Rule(size, weight).is_heavy()) {
      low = tried + 1;
    } else {
      high = tried;
      if (code) lightest = code;
    }
  }
  return lightest;
}

}  // namespace layercast::inline coding
