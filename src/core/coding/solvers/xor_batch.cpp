#include "core/coding/solvers/xor_batch.h"

#include <algorithm>

namespace layercast::inline coding {
namespace {

// A wide strip spreads the cost of reading a program, and a narrow one stays in the cache.
StripShape shape_for(std::size_t sources, Scratch allowed) {
  if (allowed == Scratch::kLean) return {};
  return {sources <= 60 ? 8U : sources <= 110 ? 4U : 2U};
}

}  // namespace

void XorBatch::start(RepairRows& rows, std::span<const PacketIn> sources,
                     std::span<const PacketIn> repairs, std::size_t packet_bytes) {
  rows_ = &rows;
  packet_bytes_ = packet_bytes;
  phones_ = scratch_ = 0;
  packets_.reset({std::min(shape_for(sources.size(), allowed_).lines, lines_of(packet_bytes))},
                 sources, repairs);
}

DecodeWork XorBatch::add(std::span<const std::uint32_t> lost, const HeardRows& heard,
                         RowChoice choice) {
  system_.solve(rows_->xor_matrix(), lost, heard, choice);
  std::span<const std::uint32_t> dense;
  if (system_.shortfall() > 0) {
    dense = heard.list(0, rows_->xor_matrix().first_row(), dense_heard_);
    dense = dense.first(std::min(dense.size(), system_.shortfall() + kSpareDenseRows));
  }
  if (programs_.size() == phones_) programs_.emplace_back(kernel_, allowed_);
  XorProgram& program = programs_[phones_];
  const DecodeWork work =
      program.write(system_, *rows_, dense, packets_, shares_,
                    phones_ > 0 ? programs_[phones_ - 1].scratch() : ScratchRange{});
  if (work.rank == rows_->xor_matrix().columns()) {
    ++phones_;
    scratch_ = std::max(scratch_, program.scratch().end);
  }
  return work;
}

void XorBatch::substitute(const OwnPacket& packet) {
  const Place shared = packets_.place_of(packet);
  if (shared != kZerosPlace) programs_[phones_ - 1].substitute(shared, packets_.take_own(packet));
}

}  // namespace layercast::inline coding
