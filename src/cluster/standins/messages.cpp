#include "cluster/standins/messages.h"

#include <algorithm>
#include <utility>

#include "cluster/layout/layout.h"
#include "cluster/standins/standins.pb.h"
#include "core/base/bytes.h"
#include "core/base/error.h"
#include "core/scenario/limits.h"

namespace layercast::inline standins {
namespace {

using WireMessage = wire::StandInMessage;
using WireStretches = google::protobuf::RepeatedPtrField<WireMessage::Stretch>;

constexpr std::uint32_t kBitsInAByte = 8;

std::uint64_t write_time(Instant instant) { return instant.time_since_epoch().count(); }

// The limit is over a century, and leaves room for sums and differences.
Instant read_time(std::uint64_t nanoseconds) {
  if (nanoseconds >> 62 != 0) throw BadInput("a time is out of bounds");
  return Instant(Duration(nanoseconds));
}

void write_guests(const GuestSeats& guests, WireStretches& out) {
  for (const SeatStretch& stretch : guests.stretches()) {
    WireMessage::Stretch& one = *out.Add();
    one.set_home(stretch.home);
    one.set_begin(stretch.places.begin);
    one.set_end(stretch.places.end);
  }
}

// In any other order, a long list would take quadratic time.
GuestSeats read_guests(const WireStretches& in) {
  GuestSeats guests;
  std::pair<std::uint32_t, std::uint32_t> last_end;
  for (const WireMessage::Stretch& one : in) {
    if (one.home() >= kMaxHosts || one.begin() >= one.end() ||
        std::pair(one.home(), one.begin()) < last_end) {
      throw BadInput("a stretch of seats is empty, out of bounds or out of order");
    }
    last_end = {one.home(), one.end()};
    guests.add(SeatStretch{one.home(), {one.begin(), one.end()}});
  }
  return guests;
}

HostBeat read_beat(std::uint64_t run, const WireMessage::Beat& in) {
  if (in.carries() > in.plays()) throw BadInput("a host carries more seats than it plays");
  return {.run = run,
          .incarnation = in.incarnation(),
          .version = in.version(),
          .host_time = read_time(in.host_time()),
          .is_able = in.is_able(),
          .is_steady = in.is_steady(),
          .carries = in.carries(),
          .plays = in.plays(),
          .room = in.room(),
          .guests = read_guests(in.guests()),
          .reserve = in.reserve(),
          .lapsed_places = in.lapsed_places(),
          .lapsed_guests = read_guests(in.lapsed_guests())};
}

GuestOrder read_order(std::uint64_t run, const WireMessage::Order& in) {
  return {.run = run,
          .incarnation = in.incarnation(),
          .version = in.version(),
          .host_time = read_time(in.host_time()),
          .plays = in.plays(),
          .guests = read_guests(in.guests())};
}

Vouch read_vouch(std::uint64_t run, const WireMessage::Vouch& in) {
  if (in.collector() >= kCollectors || in.covered().size() > divide_up(kMaxHosts, kBitsInAByte)) {
    throw BadInput("a vouch names a collector or a host that no cluster has");
  }
  return {.run = run,
          .collector = in.collector(),
          .collector_time = read_time(in.collector_time()),
          .host_time = read_time(in.host_time()),
          .round_trip = read_time(in.round_trip_ns()).time_since_epoch(),
          .covered = std::vector<std::uint8_t>(in.covered().begin(), in.covered().end())};
}

BatchPreview read_preview(std::uint64_t run, const WireMessage::Preview& in) {
  if (in.segment() >= kMaxSegments) throw BadInput("a preview names a segment that no run has");
  return {run, in.incarnation(), in.segment(), {in.sealed().begin(), in.sealed().end()}};
}

struct StandInWriter {
  WireMessage& message;

  void operator()(const HostBeat& beat) const {
    message.set_run(beat.run);
    WireMessage::Beat& out = *message.mutable_beat();
    out.set_incarnation(beat.incarnation);
    out.set_version(beat.version);
    out.set_host_time(write_time(beat.host_time));
    out.set_is_able(beat.is_able);
    out.set_is_steady(beat.is_steady);
    out.set_carries(beat.carries);
    out.set_plays(beat.plays);
    out.set_room(beat.room);
    out.set_reserve(beat.reserve);
    write_guests(beat.guests, *out.mutable_guests());
    out.set_lapsed_places(beat.lapsed_places);
    write_guests(beat.lapsed_guests, *out.mutable_lapsed_guests());
  }

  void operator()(const GuestOrder& order) const {
    message.set_run(order.run);
    WireMessage::Order& out = *message.mutable_order();
    out.set_incarnation(order.incarnation);
    out.set_version(order.version);
    out.set_host_time(write_time(order.host_time));
    out.set_plays(order.plays);
    write_guests(order.guests, *out.mutable_guests());
  }

  void operator()(const Vouch& vouch) const {
    message.set_run(vouch.run);
    WireMessage::Vouch& out = *message.mutable_vouch();
    out.set_collector(vouch.collector);
    out.set_collector_time(write_time(vouch.collector_time));
    out.set_host_time(write_time(vouch.host_time));
    out.set_round_trip_ns(vouch.round_trip.count());
    out.set_covered(std::string(vouch.covered.begin(), vouch.covered.end()));
  }

  void operator()(const BatchPreview& preview) const {
    message.set_run(preview.run);
    WireMessage::Preview& out = *message.mutable_preview();
    out.set_incarnation(preview.incarnation);
    out.set_segment(preview.segment);
    out.set_sealed(preview.sealed.data(), preview.sealed.size());
  }
};

}  // namespace

void Vouch::add(std::uint32_t home) {
  const std::size_t byte = home / kBitsInAByte;
  if (byte >= covered.size()) covered.resize(byte + 1);
  covered[byte] |= 1U << home % kBitsInAByte;
}

bool Vouch::covers(std::uint32_t home) const {
  const std::size_t byte = home / kBitsInAByte;
  return byte < covered.size() && (covered[byte] >> home % kBitsInAByte & 1) != 0;
}

Vouch Vouch::received_at(Instant now) const {
  Vouch passed_on = *this;
  passed_on.round_trip = std::max(now - host_time, Duration::zero());
  return passed_on;
}

std::string serialize(const StandInMessage& message) {
  WireMessage out;
  std::visit(StandInWriter{out}, message);
  return out.SerializeAsString();
}

StandInMessage parse_stand_in_message(std::string_view bytes) {
  WireMessage in;
  if (!in.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    throw BadInput("a message is malformed");
  }
  if (in.has_beat()) return read_beat(in.run(), in.beat());
  if (in.has_order()) return read_order(in.run(), in.order());
  if (in.has_vouch()) return read_vouch(in.run(), in.vouch());
  if (in.has_preview()) return read_preview(in.run(), in.preview());
  throw BadInput("a message is of an unknown kind");
}

}  // namespace layercast::inline standins
