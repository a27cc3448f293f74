// Phones that recover the same layer with XOR rows. Each solves its own rows into a program of its
// own. They then take turns at each strip of the packets, while it is in the cache.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/coding/solvers/xor_program.h"

namespace layercast::inline coding {

class XorBatch {
 public:
  XorBatch(const Kernel& kernel, Scratch allowed)
      : kernel_(kernel), allowed_(allowed), system_(kernel), strips_(kernel) {}

  // Starts with no phone. The packets are by column and by row, and one that no phone heard may be
  // null. Keeps views of the rows and the repair packets.
  void start(RepairRows& rows, std::span<const PacketIn> sources, std::span<const PacketIn> repairs,
             std::size_t packet_bytes);

  // The phone joins the batch if its rank is full.
  DecodeWork add(std::span<const std::uint32_t> lost, const HeardRows& heard,
                 RowChoice choice = RowChoice::kOfToday);

  // The phone that joined last reads this in place of the shared packet. Keeps a view of it.
  void substitute(const OwnPacket& packet);

  // Calls `use(phone, strip, places, next)` once a phone has recovered a strip, with the places of
  // its source packets. They count from 0 as they joined. `use` must do the sums `next`, with which
  // the next phone begins, and may do so at any time. The last phone is given none.
  void run(const auto& use) {
    if (phones_ == 0) return;
    strips_.for_each(packets_.shape(), packets_.all(), packet_bytes_, scratch_,
                     [&](const Strip& strip) {
                       kernel_.add_strips(strip.base, programs_[0].first_sums(), strip.lines);
                       const std::size_t share = divide_up(packets_.count(), phones_);
                       for (std::size_t phone = 0; phone < phones_; ++phone) {
                         if (phones_ >= kFewestToFetchAhead) strips_.fetch_ahead(share);
                         programs_[phone].run_rest(strip.base, strip.lines);
                         use(phone, strip, programs_[phone].sources(),
                             phone + 1 < phones_ ? programs_[phone + 1].first_sums() : Sums{});
                       }
                     });
  }

 private:
  static constexpr std::size_t kFewestToFetchAhead = 8;

  const Kernel& kernel_;
  Scratch allowed_;
  RepairRows* rows_ = nullptr;
  std::size_t packet_bytes_ = 0;
  StripPackets packets_;
  XorSystem system_;
  std::vector<std::uint32_t> dense_heard_;
  PacketBuffer shares_;
  std::vector<XorProgram> programs_;
  std::size_t phones_ = 0;
  std::size_t scratch_ = 0;  // The most that a program takes.
  Strips strips_;
};

}  // namespace layercast::inline coding
