// A receiver plays its phones on each segment of its host's ring, and writes their results on its
// result table. It plays a segment as soon as it is complete. If slots are missing it waits while
// it can afford to, plays with what there is, and plays again for the phones that ran short
// whenever more has come. It abandons a segment at its deadline.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>

#include "cluster/receiver/gap_watch.h"
#include "cluster/receiver/result_table.h"
#include "cluster/receiver/ring.h"
#include "core/phone/phone.h"
#include "core/scenario/run_settings.h"

namespace layercast::inline receiver {

// Which of a run's phones a receiver holds: see Deal.
struct PhoneShare {
  Deal deal;
  std::uint32_t host = 0;
  std::uint32_t receiver = 0;

  std::uint32_t phones() const {
    return (deal.seats(host) + deal.receivers_per_host - 1 - receiver) / deal.receivers_per_host;
  }
  // `place` counts the receiver's own phones from 0.
  std::uint32_t seat_at(std::uint32_t place) const {
    return place * deal.receivers_per_host + receiver;
  }
  std::uint32_t phone_at(std::uint32_t place) const { return deal.phone_at(host, seat_at(place)); }
};

class Receiver {
 public:
  // Keeps references to all but the share.
  Receiver(const RunSettings& settings, const PhoneShare& share, RingReader& ring,
           ResultTable& table);

  // Does what is due, or sleeps until something is. Returns false once the run is over.
  bool step();

  // Frees the memory that the phones keep from one segment to the next.
  void free_scratch() { phones_ = make_phones(); }

 private:
  // A segment that is not finished with.
  struct Task {
    std::uint32_t segment = 0;
    // When to play it although it is incomplete.
    Duration next_try{};
    // How many slots it was last played with.
    std::optional<std::uint32_t> slots_played;
    // The phone to play first.
    std::uint32_t place = 0;
  };

  std::unique_ptr<Phones> make_phones() const;
  Duration run_time() const;
  void update_tasks(const Schedule& schedule, Duration now);
  Duration first_try(std::uint32_t segment) const;
  bool may_write(std::uint32_t segment) const;
  bool is_due(const Task& task, Duration now) const;
  bool work_on(Task& task);
  bool play_all(Task& task, std::uint32_t arrived);
  bool play(std::uint32_t segment, std::span<const std::uint32_t> places);
  void note_result(std::uint32_t segment, std::uint32_t place, PhoneResult result);
  bool is_settled(std::uint32_t segment, std::uint32_t place) const;
  void sleep(std::uint32_t bell, Duration longest);
  void note_gap();

  const RunId run_;
  const Scenario& scenario_;
  const PhoneShare share_;
  RingReader& ring_;
  ResultTable& table_;
  std::unique_ptr<Phones> phones_ = make_phones();
  // Of the phones that are being played.
  std::vector<std::uint32_t> places_;
  std::vector<std::uint32_t> numbers_;
  GapWatch gaps_;
  std::deque<Task> tasks_;  // In the order of their deadlines.
  std::uint32_t next_segment_ = 0;
  // How long recent segments took to play, waiting for the CPU included.
  Duration playing_time_{};
};

}  // namespace layercast::inline receiver
