#include "cluster/host/receivers/guest_book.h"

#include <gmock/gmock.h>

#include <map>

#include "cluster/host/simulated_guests.h"
#include "core/base/random.h"

namespace layercast {
namespace {

// A phone's outcome here has its number for a layer, so a report shows who was listed.
class GuestBookTest : public testing::Test {
 protected:
  void open(std::uint32_t most_guests) {
    const SeatingShape shape{.rows = 4, .guest_receivers = 1, .most_guests = most_guests};
    memory = AlignedBytes(shape.bytes());
    book.emplace(assignment, 0, seating.emplace(memory, shape));
  }

  std::vector<Guests> report(std::uint32_t segment) const {
    return book->report(segment, [&](std::uint32_t position) {
      EXPECT_LT(position, seating->guests(segment));
      return GuestBook::Try{named(seating->guest_at(segment, position))};
    });
  }

  std::vector<Guests> expected(const GuestSeats& seats) const {
    std::vector<Outcome> by_phone(assignment.phones);
    for (std::uint32_t phone = 0; phone < by_phone.size(); ++phone) by_phone[phone] = named(phone);
    return as_reported(assignment, seats, by_phone);
  }

  std::vector<std::uint32_t> list_of(std::uint32_t segment) const {
    std::vector<std::uint32_t> phones(seating->guests(segment));
    for (std::uint32_t i = 0; i < phones.size(); ++i) phones[i] = seating->guest_at(segment, i);
    return phones;
  }

  static Outcome named(std::uint32_t phone) {
    return {static_cast<std::uint8_t>(phone), Cause::kLoss};
  }

  const PhoneAssignment assignment{
      .phones = 250, .hosts = 4, .deal = std::make_shared<Deal>(std::vector{1U, 2U, 3U, 4U})};
  AlignedBytes memory;
  std::optional<Seating> seating;
  std::optional<GuestBook> book;
};

TEST_F(GuestBookTest, ChargesAHostOnlyWithWhatItHadEverSinceTheBlockWasPublished) {
  open(100);
  book->seat(5, seats_in({{1, {0, 10}}}), {});
  book->seat(20, seats_in({{1, {0, 30}}}), {.first_unpublished = 1});
  book->seat(15, seats_in({{1, {0, 25}}}), {.first_unpublished = 2});
  using Counts = std::pair<std::uint32_t, std::uint32_t>;
  std::vector<Counts> charges;
  for (std::uint32_t segment = 0; segment < 3; ++segment) {
    charges.emplace_back(book->charge_in(segment).own_places, book->charge_in(segment).guests);
  }
  EXPECT_THAT(charges, testing::ElementsAre(Counts(5, 0), Counts(15, 30), Counts(15, 25)));
}

TEST_F(GuestBookTest, ASegmentHasTheGuestsOfItsOpeningAndAllThatCameAfterEachInItsPlace) {
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    SCOPED_TRACE(seed);
    Random random(Stream::kPlayingOrder, {seed});
    open(assignment.phones);
    std::uint32_t unsealed = random.below(10);
    std::uint32_t unpublished = unsealed;
    book->begin_with(unsealed);
    GuestSeats wanted;
    std::map<std::uint32_t, GuestSeats> owed;
    for (int step = 0; step < 200; ++step) {
      const std::uint32_t kind = random.below(4);
      if (kind == 0 && unpublished < book->listed().end) {
        owed[unpublished++] = wanted;
      } else if (kind == 1 && unsealed < unpublished) {
        ASSERT_EQ(book->has_guests(unsealed), !owed[unsealed].empty());
        ASSERT_EQ(report(unsealed), expected(owed[unsealed]));
        book->begin_with(++unsealed);
      } else if (kind > 1) {
        const std::uint32_t home = 1 + random.below(3);
        const std::uint32_t begin = random.below(assignment.seats(home));
        const SeatStretch stretch{
            home, {begin, begin + 1 + random.below(assignment.seats(home) - begin)}};
        kind == 2 ? wanted.add(stretch) : wanted.remove(stretch);

        std::map<std::uint32_t, std::vector<std::uint32_t>> before;
        for (std::uint32_t open = unsealed; open < unpublished; ++open)
          before[open] = list_of(open);
        const std::uint32_t edition = seating->edition();
        book->seat(assignment.seats(0), wanted, {.first_unpublished = unpublished});
        ASSERT_NE(seating->edition(), edition);
        for (const auto& [segment, phones] : before) {
          owed[segment].add(wanted);
          const std::vector<std::uint32_t> after = list_of(segment);
          ASSERT_EQ(std::ranges::mismatch(phones, after).in1, phones.end());
        }
      }
    }
  }
}

TEST_F(GuestBookTest, AFullListTakesNoMoreAndTheNextHasTheNewGuests) {
  open(60);
  book->seat(25, seats_in({{1, {0, 50}}}), {});
  book->seat(25, seats_in({{2, {0, 50}}}), {.first_unpublished = 1});
  EXPECT_EQ(report(0), expected(seats_in({{1, {0, 50}}, {2, {0, 10}}})));
  EXPECT_EQ(report(1), expected(seats_in({{2, {0, 50}}})));
}

TEST_F(GuestBookTest, ASlowHostKeepsAllItsPlacesOnlyInSegmentsWhoseTurnIsOver) {
  open(60);
  book->seat(10, {}, {.first_in_turn = 1, .first_unpublished = 2});
  EXPECT_EQ(seating->own_places(0), 25);
  EXPECT_EQ(seating->own_places(1), 10);
  book->begin_with(1);
  EXPECT_EQ(seating->own_places(4), 10);
}

TEST(DropLateGuests, KeepsAllOthersInTheirPlaces) {
  constexpr Outcome kHit{2, Cause::kNone};
  constexpr Outcome kLate{1, Cause::kMissed};
  constexpr Outcome kCrash{0, Cause::kFailed};
  std::vector<Guests> guests{{1, RangeSet({4, 5}), {kLate}},
                             {3, RangeSet({7, 10}), {kHit, kLate, kCrash}, RangeSet({9, 10})}};
  drop_late_guests(guests);
  RangeSet left({7, 10});
  left.remove({8, 9});
  EXPECT_EQ(guests, (std::vector<Guests>{{3, left, {kHit, kCrash}, RangeSet({9, 10})}}));
}

}  // namespace
}  // namespace layercast
