#include "cluster/receiver/seating.h"

#include <algorithm>
#include <cmath>

#include "cluster/receiver/result_table.h"

namespace layercast::inline receiver {
namespace {

// A fifth of what a phone of real video takes on the fastest core that we have.
constexpr Duration kQuickestPhone = std::chrono::microseconds(5);

enum HeadWord : std::size_t { kEdition, kHeadWords };
enum RowWord : std::size_t { kOwnPlaces, kGuests, kFirstGuest };

}  // namespace

std::uint32_t guest_receivers_for(double cores) {
  return static_cast<std::uint32_t>(std::ceil(cores));
}

std::uint32_t most_guests_for(const RunSettings& settings, std::uint32_t host, double cores) {
  const Scenario& scenario = settings.scenario;
  const double in_a_frame =
      cores * to_seconds(scenario.times().frame_length()) / to_seconds(kQuickestPhone);
  return static_cast<std::uint32_t>(
      std::min<double>(in_a_frame, scenario.phones() - settings.assignment().seats(host)));
}

SeatingShape SeatingShape::of(const RunSettings& settings, std::uint32_t host, double cores) {
  if (!settings.stand_ins) return {};
  const std::uint32_t most_guests = most_guests_for(settings, host, cores);
  return {.rows = ResultTable::rows_for(settings.scenario),
          .guest_receivers = std::min(guest_receivers_for(cores), most_guests),
          .most_guests = most_guests};
}

std::size_t SeatingShape::bytes() const {
  return rows == 0 ? 0 : (kHeadWords + rows * (kFirstGuest + most_guests)) * sizeof(std::uint32_t);
}

std::uint32_t SeatingShape::columns() const {
  return divide_up(most_guests, std::max(guest_receivers, 1U));
}

Seating::Seating(ByteSpan memory, const SeatingShape& shape)
    : words_(reinterpret_cast<std::atomic<std::uint32_t>*>(memory.data()),
             memory.size() / sizeof(std::uint32_t)),
      shape_(shape) {}

std::uint32_t Seating::edition() const { return words_[kEdition].load(std::memory_order_acquire); }

void Seating::next_edition() { words_[kEdition].fetch_add(1, std::memory_order_release); }

std::uint32_t Seating::own_places(std::uint32_t segment) const {
  return word(segment, kOwnPlaces).load(std::memory_order_relaxed);
}

void Seating::set_own_places(std::uint32_t segment, std::uint32_t places) {
  word(segment, kOwnPlaces).store(places, std::memory_order_relaxed);
}

std::uint32_t Seating::guests(std::uint32_t segment) const {
  return word(segment, kGuests).load(std::memory_order_acquire);
}

std::uint32_t Seating::guest_at(std::uint32_t segment, std::uint32_t position) const {
  return word(segment, kFirstGuest + position).load(std::memory_order_relaxed);
}

void Seating::set_guest_at(std::uint32_t segment, std::uint32_t position, std::uint32_t phone) {
  word(segment, kFirstGuest + position).store(phone, std::memory_order_relaxed);
}

void Seating::set_guests(std::uint32_t segment, std::uint32_t count) {
  // Release: whoever sees the count sees the guests.
  word(segment, kGuests).store(count, std::memory_order_release);
}

std::atomic<std::uint32_t>& Seating::word(std::uint32_t segment, std::size_t of_the_row) const {
  return words_[kHeadWords + segment % shape_.rows * (kFirstGuest + shape_.most_guests) +
                of_the_row];
}

}  // namespace layercast::inline receiver
