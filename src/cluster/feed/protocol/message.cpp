#include "cluster/feed/protocol/message.h"

#include <limits>

#include "cluster/feed/protocol/feed.pb.h"
#include "core/base/error.h"

namespace layercast::inline feed {
namespace {

using WireRanges = google::protobuf::RepeatedPtrField<wire::FeedRange>;

// Far beyond any real value, and far below any overflow.
constexpr Duration kLongestTime = std::chrono::years(30);
constexpr SlotNumber kHighestSlot = std::numeric_limits<SlotNumber>::max() / 2;

void require(bool condition, const char* fault) {
  if (!condition) throw BadInput(std::string("a feed message ") + fault);
}

void write(const RangeSet& set, WireRanges& out) {
  for (const Range range : set.ranges()) {
    wire::FeedRange& added = *out.Add();
    added.set_begin(range.begin);
    added.set_end(range.end);
  }
}

RangeSet read(const WireRanges& ranges) {
  RangeSet set;
  for (const wire::FeedRange& range : ranges) {
    require(front_of(set) <= range.begin() && range.begin() < range.end(),
            "has ranges out of order");
    set.add(Range{range.begin(), range.end()});
  }
  return set;
}

Duration read_time(std::int64_t nanoseconds) {
  const Duration time(nanoseconds);
  require(-kLongestTime < time && time < kLongestTime, "has an impossible time");
  return time;
}

struct Writer {
  wire::FeedMessage& out;

  void operator()(const Hello& hello) const {
    out.mutable_hello()->set_serial(hello.serial);
    out.mutable_hello()->set_knows_time(hello.knows_time);
    out.mutable_hello()->set_stopped_run(hello.stopped.id);
    out.mutable_hello()->set_stopped_serial(hello.stopped.serial);
    out.mutable_hello()->set_serial_on_disk(hello.serial_on_disk);
  }
  void operator()(const SettingsQuestion& /*question*/) const { out.mutable_settings_question(); }
  void operator()(SettingsAnswer& answer) const { out.set_settings(std::move(answer.text)); }
  void operator()(const TimeQuestion& question) const {
    out.mutable_time_question()->set_asked_ns(question.asked.time_since_epoch().count());
  }
  void operator()(const TimeAnswer& answer) const {
    wire::FeedTimeAnswer& body = *out.mutable_time_answer();
    body.set_asked_ns(answer.asked.time_since_epoch().count());
    body.set_at_least_ns(answer.at_least.count());
    body.set_at_most_ns(answer.at_most.count());
    for (const auto& [run, ahead] : answer.earlier) {
      wire::FeedTimeAnswer::Earlier& earlier = *body.add_earlier();
      earlier.set_run(run);
      earlier.set_ahead_ns(ahead.count());
    }
    if (answer.lapse) {
      body.mutable_lapse()->set_from_ns(answer.lapse->from.count());
      body.mutable_lapse()->set_to_ns(answer.lapse->to.count());
    }
    if (answer.kept_since) body.set_kept_since_ns(answer.kept_since->count());
    if (!answer.reading) return;
    body.mutable_reading()->set_age_ns((answer.asked - answer.reading->at).count());
    body.mutable_reading()->set_at_most_ns(answer.reading->at_most.count());
    body.mutable_reading()->set_alone_for_ns(answer.reading->alone_for.count());
    body.mutable_reading()->set_tower(answer.reading->tower);
  }
  void operator()(const ClockReading& reading) const {
    out.mutable_reading()->set_asked_ns(reading.at.time_since_epoch().count());
    out.mutable_reading()->set_at_most_ns(reading.at_most.count());
  }
  void operator()(const Heartbeat& heartbeat) const {
    wire::FeedHeartbeat& body = *out.mutable_heartbeat();
    body.set_supply(static_cast<std::uint32_t>(heartbeat.supply));
    write(heartbeat.held, *body.mutable_held());
    body.set_answered(heartbeat.answered);
    body.set_detour(heartbeat.detour);
    body.set_progress(heartbeat.progress);
    body.set_wants_stripes(heartbeat.wants_stripes);
    body.set_towers_down(heartbeat.towers_down);
  }
  void operator()(const HostProgress& progress) const {
    out.mutable_progress()->set_next_segment(progress.next_segment);
    out.mutable_progress()->set_unsaved(progress.unsaved);
  }
  void operator()(const FeedRequest& request) const {
    wire::FeedRequest& body = *out.mutable_request();
    body.set_number(request.number);
    body.set_stream(request.stream);
    write(request.fetch, *body.mutable_fetch());
  }
  void operator()(Bundle& bundle) const {
    wire::FeedBundle& body = *out.mutable_bundle();
    body.set_first_slot(bundle.first_slot);
    for (std::string& packet : bundle.packets) body.add_packets(std::move(packet));
  }
};

Hello read(const wire::FeedHello& body) {
  return {body.serial(),
          body.knows_time(),
          {body.stopped_run(), body.stopped_serial()},
          body.serial_on_disk()};
}

TimeAnswer read(const wire::FeedTimeAnswer& body) {
  require(body.at_least_ns() <= body.at_most_ns(), "has crossed bounds");
  TimeAnswer answer{Instant(read_time(body.asked_ns())), read_time(body.at_least_ns()),
                    read_time(body.at_most_ns())};
  for (const wire::FeedTimeAnswer::Earlier& earlier : body.earlier())
    answer.earlier[earlier.run()] = read_time(earlier.ahead_ns());
  require(answer.earlier.size() <= kEarlierRunsKept, "names too many runs");
  if (body.has_lapse()) {
    answer.lapse = {read_time(body.lapse().from_ns()), read_time(body.lapse().to_ns())};
  }
  if (body.has_kept_since_ns()) answer.kept_since = read_time(body.kept_since_ns());
  if (body.has_reading()) {
    require(body.reading().age_ns() >= 0, "has a reading from the future");
    answer.reading = {
        answer.asked - read_time(body.reading().age_ns()), read_time(body.reading().at_most_ns()),
        read_time(body.reading().alone_for_ns()), body.reading().tower() & kBothTowers};
  }
  return answer;
}

Heartbeat read(const wire::FeedHeartbeat& body) {
  require(body.supply() <= static_cast<std::uint32_t>(Supply::kDirect), "has an unknown supply");
  return {static_cast<Supply>(body.supply()),
          read(body.held()),
          body.answered(),
          body.detour(),
          body.progress(),
          body.wants_stripes(),
          body.towers_down()};
}

Bundle take(wire::FeedBundle& body) {
  require(body.first_slot() <= kHighestSlot, "has an impossible slot");
  auto& packets = *body.mutable_packets();
  return {body.first_slot(),
          {std::make_move_iterator(packets.begin()), std::make_move_iterator(packets.end())}};
}

}  // namespace

std::string serialize(FeedMessage message) {
  wire::FeedMessage out;
  out.set_run(message.run);
  std::visit(Writer{out}, message.body);
  return out.SerializeAsString();
}

FeedMessage parse_feed_message(std::string_view bytes) {
  wire::FeedMessage in;
  require(in.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())), "is damaged");
  switch (in.body_case()) {
    case wire::FeedMessage::kHello:
      return {in.run(), read(in.hello())};
    case wire::FeedMessage::kSettingsQuestion:
      return {in.run(), SettingsQuestion{}};
    case wire::FeedMessage::kSettings:
      return {in.run(), SettingsAnswer{std::move(*in.mutable_settings())}};
    case wire::FeedMessage::kTimeQuestion:
      return {in.run(), TimeQuestion{Instant(read_time(in.time_question().asked_ns()))}};
    case wire::FeedMessage::kTimeAnswer:
      return {in.run(), read(in.time_answer())};
    case wire::FeedMessage::kReading:
      return {in.run(), ClockReading{Instant(read_time(in.reading().asked_ns())),
                                     read_time(in.reading().at_most_ns())}};
    case wire::FeedMessage::kHeartbeat:
      return {in.run(), read(in.heartbeat())};
    case wire::FeedMessage::kRequest:
      return {in.run(), FeedRequest{in.request().number(), in.request().stream(),
                                    read(in.request().fetch())}};
    case wire::FeedMessage::kBundle:
      return {in.run(), take(*in.mutable_bundle())};
    case wire::FeedMessage::kProgress:
      return {in.run(), HostProgress{in.progress().next_segment(), in.progress().unsaved()}};
    case wire::FeedMessage::BODY_NOT_SET:
      break;
  }
  throw BadInput("a feed message is of an unknown kind");
}

}  // namespace layercast::inline feed
