#include "live/send/live_sender.h"

#include <fmt/core.h>

#include <algorithm>
#include <memory>
#include <utility>

namespace layercast::inline live {
namespace {

using namespace std::chrono_literals;

// The most that an encoder is taken to hold back.
constexpr Duration kLongestFlush = 5s;

std::int64_t unix_ms() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

// The wall clock may be wrong, which only changes how many numbers are left out.
std::optional<SegmentStart> start_of(const std::optional<UsedSegment>& last) {
  if (!last) return std::nullopt;
  constexpr std::int64_t kYearMs = std::chrono::years(1) / 1ms;
  const std::int64_t now = unix_ms();
  const std::chrono::milliseconds ago(now - std::clamp(last->unix_ms, now - kYearMs, now));
  return SegmentStart{last->segment, BootClock::now() - ago};
}

// All renditions have the same sound, so that is lost only with the last of them.
UnitCount left_out_of(const RenditionClips& clips, const std::vector<bool>& is_sent) {
  UnitCount left_out;
  for (std::size_t index = 0; index < clips.size(); ++index) {
    const std::optional<Clip>& clip = clips[index];
    if (!clip || is_sent[index]) continue;
    left_out.pictures += clip->count().pictures;
    if (std::count(is_sent.begin(), is_sent.end(), true) == 0) left_out.sound = clip->count().sound;
  }
  return left_out;
}

}  // namespace

LiveSender::LiveSender(Loop& loop, Parts parts)
    : loop_(loop),
      parts_(std::move(parts)),
      frame_(parts_.plan.start(1)),
      is_live_(!std::ranges::all_of(parts_.inputs, &OpenInput::is_file)),
      gatherer_(
          parts_.inputs.size(), std::chrono::round<MediaTime>(frame_),
          [this](const Complaint& complaint) { complain(complaint); }, is_live_),
      pacer_(frame_, is_live_, start_of(parts_.state.last)),
      air_(
          loop, pacer_.queue(),
          [this](ByteView packet) { return parts_.fitter.encoder().sign(packet); }, parts_.socket,
          parts_.complain),
      last_gathered_(BootClock::now()),
      worker_(loop) {
  for (const OpenInput& input : parts_.inputs) {
    const auto on_news = [this, rendition = inputs_.size()](InputNews news) {
      const Instant now = BootClock::now();
      if (!news.is_padding) gatherer_.hear(rendition, now);
      for (Clip& gop : news.gops) gatherer_.add(rendition, std::move(gop), now);
      if (news.breaks_off) gatherer_.break_off(rendition);
      if (news.has_stopped) gatherer_.end(rendition);
      step();
    };
    inputs_.emplace_back(
        loop, input, std::chrono::round<MediaTime>(frame_),
        [this](const Complaint& complaint) { complain(complaint); }, on_news);
  }
  beat_ = loop.every(10ms, [this] {
    for (EncoderInput& input : inputs_) input.look(BootClock::now());
    step();
  });
}

void LiveSender::count_what_is_held() {
  UnitCount held = gatherer_.held();
  for (EncoderInput& input : inputs_) {
    for (const Clip& gop : input.take_rest()) held += gop.count();
  }
  for (const Waiting& segment : waiting_)
    held += left_out_of(segment.clips, std::vector<bool>(segment.clips.size()));
  if (held != UnitCount())
    complain({"stopped", "`send` was stopped before all of its input had gone", false, held});
}

void LiveSender::complain(const Complaint& complaint) const {
  if (complaint.is_lasting && !has_begun_) throw BadInput(complaint.text);
  parts_.complain(complaint);
}

void LiveSender::step() {
  const Instant now = BootClock::now();
  while (!on_air_.empty() && !pacer_.queue().holds(on_air_.front().segment)) report_first();
  gather(now);
  if (!waiting_.empty() && !is_preparing_ && may_begin_first(now)) begin_first(now);
  for (std::size_t index = 0; index < inputs_.size(); ++index) {
    if (!parts_.inputs[index].is_file || gatherer_.wants(index)) inputs_[index].read_on();
  }

  if (!gatherer_.is_finished() || !std::ranges::all_of(inputs_, &EncoderInput::has_ended)) {
    if (now - last_gathered_ > 2 * frame_ + 3s)
      complain({"silence", fmt::format("no segment has come from the encoder for {} s",
                                       (now - last_gathered_) / 1s)});
  } else if (!has_begun_) {
    throw BadInput(
        "the input ended before its first key frame: it must be video in MPEG-TS, as from ffmpeg "
        "-f mpegts");
  } else if (waiting_.empty() && !is_preparing_ && !pacer_.queue().next_due()) {
    loop_.stop();
  }
}

void LiveSender::gather(Instant now) {
  while (is_live_ || (waiting_.empty() && !is_preparing_ && pacer_.has_begun_all(now))) {
    const std::size_t leader = gatherer_.last_leader();
    std::optional<RenditionClips> clips = gatherer_.take(now);
    if (!clips) return;
    if (std::ssize(waiting_) > kLongestFlush / frame_ + 1) skip_first();
    waiting_.push_back({*std::move(clips), is_live_ ? gatherer_.last_whole() : now,
                        has_begun_ && gatherer_.last_leader() != leader});
    last_gathered_ = now;
    has_begun_ = true;
  }
}

// An encoder that ends gives all that it still holds at once. Those segments delay no others, so
// one that comes too late is kept until a later one goes in its place.
bool LiveSender::may_begin_first(Instant now) {
  if (!is_live_ || gatherer_.is_finished()) return pacer_.has_begun_all(now);
  for (std::size_t index = 0; index < waiting_.size(); ++index) {
    Waiting& segment = waiting_[index];
    if (std::exchange(segment.was_offered, true)) continue;
    if (segment.has_new_leader) pacer_.change_encoder();
    segment.is_admitted = pacer_.admits(segment.since);
    if (!segment.is_admitted) continue;
    for (; index > 0; --index) skip_first();
    return true;
  }
  return false;
}

void LiveSender::skip_first() {
  const RenditionClips clips = std::move(waiting_.front().clips);
  waiting_.pop_front();
  ++skipped_;
  complain({"skipped",
            "segments came faster than the air takes them, so the older ones are skipped. That "
            "follows a stall, or an encoder that starts before the plan is made. If it goes on, "
            "the input is not live: give ffmpeg -re, or name the "
            "file itself with --in",
            false, left_out_of(clips, std::vector<bool>(clips.size()))});
}

void LiveSender::begin_first(Instant now) {
  Waiting segment = std::move(waiting_.front());
  waiting_.pop_front();
  if (!segment.is_admitted) pacer_.admit(segment.since);
  is_preparing_ = true;
  const auto prepared = std::make_shared<Prepared>();
  worker_.submit(
      [this, prepared, number = pacer_.next_number(now), clips = std::move(segment.clips)] {
        *prepared = prepare(number, clips);
      },
      [this, prepared, now, since = segment.since] {
        if (const Duration taken = BootClock::now() - now; is_live_ && taken > frame_) {
          complain({"slow", fmt::format("a segment took {} ms to plan and to sync, which is longer "
                                        "than it lasts: put --state on a faster disk",
                                        taken / 1ms)});
        }
        SendReport& report = prepared->report;
        report.wait =
            pacer_.schedule(report.segment, std::move(prepared->packets), BootClock::now()) - since;
        report.skipped = std::exchange(skipped_, 0);
        on_air_.push_back(std::move(report));
        air_.wake();
        is_preparing_ = false;
        step();
      });
}

void LiveSender::report_first() {
  SendReport& report = on_air_.front();
  report.packets_sent = pacer_.queue().take_sent(report.segment);
  parts_.report(report);
  on_air_.pop_front();
}

void LiveSender::report_the_rest() {
  while (!on_air_.empty()) report_first();
}

LiveSender::Prepared LiveSender::prepare(std::uint32_t segment, const RenditionClips& clips) {
  SendReport report{.segment = segment};
  std::vector<Bytes> renditions;
  for (const std::optional<Clip>& clip : clips) {
    renditions.push_back(clip ? packed_clip(*clip) : Bytes());
    report.renditions.push_back({static_cast<std::uint32_t>(renditions.back().size()),
                                 static_cast<std::uint32_t>(clip ? clip->picture_bytes() : 0)});
  }
  FittedSegment fitted = parts_.fitter.fit(segment, std::move(renditions));
  for (std::size_t index = 0; index < clips.size(); ++index) {
    report.renditions[index].is_sent = fitted.sent.is_sent[index];
    report.renditions[index].is_dropped = clips[index] && !fitted.sent.is_sent[index];
  }
  report.left_out = left_out_of(clips, fitted.sent.is_sent);
  report.plan = fitted.sent.plan;
  report.keeps_promises = fitted.keeps_promises;
  report.packets = fitted.sent.packets.size();
  for (TimedPacket& packet : fitted.sent.packets) packet.air_time -= parts_.plan.start(segment);

  // No packet leaves here before its number is safe from being used again.
  parts_.state.last = UsedSegment{segment, report.plan, unix_ms()};
  parts_.state_file.save(parts_.state);
  return {std::move(report), std::move(fitted.sent.packets)};
}

}  // namespace layercast::inline live
