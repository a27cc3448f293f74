#include "core/coding/solvers/xor_decoder.h"

#include <algorithm>

namespace layercast::inline coding {

void XorDecoder::decode(RepairRows& rows) {
  const HeardLayer& heard = context_.heard;
  place_packets(rows);
  const auto hears_all = [](std::uint32_t /*i*/) { return true; };
  if (!solver_.peel(rows.xor_rows(), heard.lost, xor_heard_, xor_rows_.size(), hears_all))
    solver_.eliminate();
  program_.start(sources_);
  program_.add_xor_rows(solver_, xor_rows_);
  if (solver_.shortfall() > 0) program_.add_dense_rows(solver_, rows, dense_heard_, repairs_);
  context_.work = program_.work();
  if (!context_.has_full_rank()) return;

  const std::span<const PacketOut> outputs =
      context_.recovered->take(heard.lost.size(), heard.lines);
  strips_.for_each(packets_, heard.lines * kCacheLine, program_.scratch(),
                   [&](PacketOut base, std::size_t at, std::size_t lines) {
                     program_.run(base);
                     for (std::size_t i = 0; i < outputs.size(); ++i) {
                       std::copy_n(base + program_.sources()[heard.lost[i]], lines * kCacheLine,
                                   outputs[i] + at);
                     }
                   });
  for (std::size_t i = 0; i < outputs.size(); ++i) heard.sources[heard.lost[i]] = outputs[i];
}

void XorDecoder::place_packets(const RepairRows& rows) {
  const HeardLayer& heard = context_.heard;
  packets_.clear();
  const auto place = [&](PacketIn packet) {
    if (packet == nullptr) return Strips::kZeros;
    packets_.push_back(packet);
    return Strips::of_packet(packets_.size() - 1);
  };
  sources_.resize(heard.sources.size());
  std::ranges::transform(heard.sources, sources_.begin(), place);
  repairs_.resize(heard.repairs.size());
  xor_rows_.clear();
  xor_heard_.clear();
  dense_heard_.clear();
  for (const std::uint32_t row : heard.repair_rows) {
    repairs_[row] = place(heard.repairs[row]);
    const PacketRole role = rows.role(row);
    if (role.kind == PacketKind::kXor) {
      if (xor_rows_.size() <= role.index) xor_rows_.resize(role.index + 1, Strips::kZeros);
      xor_rows_[role.index] = repairs_[row];
      xor_heard_.push_back(role.index);
    } else {
      dense_heard_.push_back(row);
    }
  }
}

}  // namespace layercast::inline coding
