#include "cluster/store/member/dispute.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace layercast {
namespace {

// Expects the ruling whichever member makes which claim.
void expect_ruling(const std::vector<LedgerClaim>& claims, std::optional<std::uint64_t> ruling) {
  std::vector<std::uint32_t> members{0, 1, 2};
  do {
    Claims by_member;
    for (std::size_t i = 0; i < claims.size(); ++i) by_member[members[i]] = claims[i];
    EXPECT_EQ(settle(by_member), ruling);
  } while (std::ranges::next_permutation(members).found);
}

TEST(Dispute, TheLatestGenerationIsRight) { expect_ruling({{2, 7}, {1, 8}, {1, 8}}, 7); }

TEST(Dispute, WithinAGenerationTwoLedgersAreRight) {
  expect_ruling({{2, 7}, {2, 8}, {2, 8}}, 8);
  expect_ruling({{2, 7}, {2, 8}, {1, 8}}, 8);
}

TEST(Dispute, ATieIsNotSettled) {
  expect_ruling({{2, 7}, {2, 8}}, std::nullopt);
  expect_ruling({{2, 7}, {2, 8}, {1, 9}}, std::nullopt);
}

}  // namespace
}  // namespace layercast
