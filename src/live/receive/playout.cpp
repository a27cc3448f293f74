#include "live/receive/playout.h"

#include <algorithm>
#include <utility>

#include "core/coding/header/packet_header.h"

namespace layercast::inline live {

Playout::Playout(const LiveSession& session, std::size_t stream, Instant now)
    : decoder_(session.announcement, stream),
      signs_each_packet_(session.announcement.signs_each_packet),
      timeline_(session.timeline()),
      window_(session.announcement.window),
      has_renditions_(session.announcement.streams[stream].renditions),
      listening_since_(now) {}

void Playout::hear(ByteView datagram, Instant arrived, const std::function<Instant()>& clock) {
  std::vector<DecodedLayer> layers = decoder_.receive(datagram);
  const std::optional<HeardPacket>& packet = decoder_.last_heard();
  if (!packet) return;
  if (packet->is_verified)
    newest_verified_ = std::max(newest_verified_, std::optional(packet->segment));
  if (packet->is_verified || !signs_each_packet_) ++signs_of_life_;
  const std::uint32_t slot = first_slot_in(packet->phase, timeline_.slots());
  if (slot >= timeline_.slots() || packet->segment <= last_closed_) return;
  const PacketHeader header = parse_header(datagram).value();
  if (!is_trusted(*packet) && !held_.contains(packet->segment)) {
    if (unvouched_.size() > window_) unvouched_.erase(unvouched_.begin());
    constexpr std::size_t kMostMissed = 10'000;
    if (missed_.size() > kMostMissed) missed_.erase(missed_.begin());
    PacketTally& tally = unvouched_[packet->segment];
    tally.add(header);
    missed_[packet->segment] = with_counts({.segment = packet->segment}, tally);
    return;
  }

  Held& held =
      held_.try_emplace(packet->segment, Held{arrived, {.segment = packet->segment}}).first->second;
  if (const auto earlier = unvouched_.extract(packet->segment)) held.tally = earlier.mapped();
  held.tally.add(header);
  if (signs_each_packet_ && !packet->is_verified) ++signs_of_life_;
  if (is_trusted(*packet))
    held.start =
        std::min(held.start, arrived - timeline_.start_of_slot(timeline_.run_slot({0, slot})));
  if (layers.empty() || held.is_played) return;
  const Instant now = clock();
  if (now > held.start + timeline_.deadline(0) + kGrace) return;
  held.report.rendition = layers.back().layer;
  held.report.decoded = now - held.start;
  held.is_best = layers.back().layer == layers.back().layers;
  for (DecodedLayer& layer : layers) {
    if (has_renditions_) held.layers.clear();
    held.layers.push_back(std::move(layer.bytes));
  }
}

// Where only layers are signed, nobody else sends. Yet one stray datagram must not end all play.
bool Playout::is_trusted(const HeardPacket& packet) const {
  return packet.is_verified || (!signs_each_packet_ && newest_verified_ &&
                                packet.segment <= std::uint64_t{*newest_verified_} + window_);
}

PlayoutNews Playout::advance(Instant now, Instant heard_until) {
  PlayoutNews news;
  while (!held_.empty() && is_over(held_.begin()->first, held_.begin()->second, heard_until))
    close_first(now, news);
  for (auto& [segment, held] : held_) {
    if (held.is_played) continue;
    if (!held.is_best || leads_in(segment)) break;
    play(held, now, news);
  }
  return news;
}

bool Playout::is_over(std::uint32_t segment, const Held& held, Instant now) const {
  if (held_.rbegin()->first - segment >= window_) return true;
  // A stale packet makes a segment seem to have begun late, and it must not hold up those after it.
  Instant start = held.start;
  for (const auto& later : held_) start = std::min(start, later.second.start);
  const bool starts_player = !held.is_played && leads_in(segment);
  return now >=
         start + timeline_.deadline(0) + kGrace + (starts_player ? kPlayerSlack : Duration());
}

void Playout::play(Held& held, Instant now, PlayoutNews& news) {
  held.is_played = true;
  held.report.played = now - held.start;
  const std::uint32_t segment = held.report.segment;
  news.played.push_back(
      {segment, held.report.rendition, std::move(held.layers), leads_in(segment)});
  if (!follows_played(segment)) after_gap_ = segment;
  last_played_ = segment;
}

ReceiveReport Playout::with_counts(ReceiveReport report, const PacketTally& tally) const {
  report.packets = std::min(tally.heard(), timeline_.slots());
  report.packets_lost = tally.lost(timeline_.slots());
  return report;
}

void Playout::close(ReceiveReport& report) {
  if (last_closed_) report.unheard_before = report.segment - *last_closed_ - 1;
  last_closed_ = report.segment;
}

void Playout::close_first(Instant now, PlayoutNews& news) {
  auto first = held_.extract(held_.begin());
  Held& held = first.mapped();
  if (held.report.rendition > 0 && !held.is_played) play(held, now, news);
  held.report = with_counts(held.report, held.tally);
  for (; !missed_.empty() && missed_.begin()->first <= first.key();
       missed_.erase(missed_.begin())) {
    ReceiveReport& missed = missed_.begin()->second;
    if (!last_closed_ || missed.segment == first.key()) continue;
    close(missed);
    news.reports.push_back(missed);
  }
  close(held.report);
  // It is no loss to miss what was on air before one listened.
  if (held.is_played || held.start >= listening_since_) news.reports.push_back(held.report);
}

}  // namespace layercast::inline live
