#include "live/send/gatherer.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "live/send/cutter.h"

namespace layercast::inline live {
namespace {

using namespace std::chrono_literals;

// How far a rendition may be ahead of the leader, or behind it, and still be known as that.
constexpr MediaTime kMostApart = 10s;

MediaTime picture_time_of(const Clip& gop) {
  return gop.length /
         std::max<std::int64_t>(std::ranges::count_if(gop.units, &MediaUnit::is_picture), 1);
}

MediaTime distance_between(MediaTime one, MediaTime other) {
  return std::chrono::abs(time_between(one, other));
}

// Encoders of one picture agree on when it is shown, or, as FFmpeg's do, on when it is decoded.
MediaTime distance_between(const Clip& one, const Clip& other) {
  const auto decoded = [](const Clip& gop) {
    return gop.start + std::ranges::find_if(gop.units, &MediaUnit::is_picture)->dts;
  };
  return std::min(distance_between(one.start, other.start),
                  distance_between(decoded(one), decoded(other)));
}

}  // namespace

MediaTime Gatherer::Feed::length() const {
  MediaTime sum{};
  for (const Clip& gop : gops) sum += gop.length;
  return sum;
}

std::size_t Gatherer::Feed::memory() const {
  std::size_t bytes = 0;
  for (const Clip& gop : gops) {
    for (const MediaUnit& unit : gop.units) bytes += sizeof unit + unit.bytes.size();
  }
  return bytes;
}

Gatherer::Gatherer(std::size_t renditions, MediaTime segment, Complain complain, bool is_live)
    : segment_(segment),
      most_shift_(std::min<MediaTime>(segment * 9 / 20, 100ms)),
      most_credit_(std::min<MediaTime>(segment / 3, 100ms)),
      credit_(most_credit_),
      complain_(std::move(complain)),
      is_live_(is_live),
      feeds_(renditions) {}

void Gatherer::hear(std::size_t rendition, Instant now) {
  feeds_[rendition].last_heard = now;
  feeds_[rendition].has_ended = false;
}

void Gatherer::add(std::size_t rendition, Clip gop, Instant now) {
  hear(rendition, now);
  Feed& feed = feeds_[rendition];
  feed.last_gop = now;
  feed.reached = gop.end();
  feed.has_broken_off = false;
  const Duration lag =
      now - last_whole_ + std::chrono::round<Duration>(time_between(gop.end(), last_end_));
  if (rendition < last_leader_ || lag <= kMostLagToReturn) feed.is_stopped = false;
  const MediaTime behind = time_between(gop.start, last_end_);
  const bool went_without_it = feed.misses > 0 && behind > most_shift_ && behind < kMostApart;
  if (went_without_it) return drop(rendition, gop);
  feed.gops.push_back({std::move(gop), now});
  const Instant stale = now - std::chrono::ceil<Duration>(4 * segment_ + kMostApart);
  while (is_live_ && !feed.gops.empty() &&
         (feed.gops.front().came < stale || feed.memory() > 2 * Cutter::kMaxGopBytes)) {
    drop(rendition, feed.gops.front());
    feed.gops.pop_front();
  }
}

void Gatherer::drop(std::size_t rendition, const Clip& gop) const {
  complain_({fmt::format("rendition {}, out of step", rendition + 1),
             fmt::format("rendition {} has pictures that came too late for their segment, or that "
                         "begin or end elsewhere than the others",
                         rendition + 1),
             false, gop.count()});
}

void Gatherer::break_off(std::size_t rendition) { feeds_[rendition].has_broken_off = true; }

void Gatherer::end(std::size_t rendition) {
  break_off(rendition);
  feeds_[rendition].has_ended = true;
}

bool Gatherer::wants(std::size_t rendition) const {
  return feeds_[rendition].length() < 3 * segment_;
}

bool Gatherer::is_finished() const {
  return std::ranges::all_of(feeds_,
                             [](const Feed& feed) { return feed.has_ended && feed.gops.empty(); });
}

UnitCount Gatherer::held() const {
  UnitCount all;
  for (const Feed& feed : feeds_) {
    for (const Clip& gop : feed.gops) all += gop.count();
  }
  return all;
}

// The lowest with a whole segment, unless it has a gap that a higher one fills.
std::optional<std::size_t> Gatherer::next_leader() const {
  std::optional<std::size_t> leader;
  for (std::size_t rendition = 0; rendition < feeds_.size(); ++rendition) {
    const std::optional<Span> span = whole_segment_in(feeds_[rendition]);
    if (!span) continue;
    const std::deque<Gop>& gops = feeds_[rendition].gops;
    const bool goes_on = distance_between(gops.front().start, last_end_) <= most_shift_;
    if (!leader || (goes_on && has_passed(feeds_[*leader], gops[span->end - 1].end())))
      leader = rendition;
  }
  return leader;
}

bool Gatherer::has_passed(const Feed& feed, MediaTime end) const {
  if (feed.gops.empty()) return false;
  const MediaTime ahead = time_between(end, feed.gops.front().start);
  return ahead >= -most_shift_ && ahead < kMostApart;
}

std::optional<RenditionClips> Gatherer::take(Instant now) {
  const std::optional<std::size_t> found = next_leader();
  if (!found) return std::nullopt;
  const std::size_t leader = *found;

  const Span led = whole_segment_in(feeds_[leader]).value();
  const Instant since = feeds_[leader].gops[led.end - 1].came;
  const MediaTrack pictures = feeds_[leader].gops[led.first].tracks.front();
  const MediaTime start = feeds_[leader].gops[led.first].start;
  const MediaTime end = feeds_[leader].gops[led.end - 1].end();
  std::vector<std::optional<Span>> spans;
  for (const Feed& feed : feeds_) {
    const std::size_t rendition = spans.size();
    if (spans.emplace_back(rendition == leader ? led
                                               : match(feed, feeds_[leader].gops[led.first], end)))
      continue;
    if (!is_running(feed, feeds_[leader], since) || has_passed(feed, end)) continue;
    const bool is_patient = now < since + kPatience;
    if (rendition < leader ? is_patient || may_yet_lead(feed, now)
                           : is_patient && may_yet_join(feed, start, end)) {
      return std::nullopt;
    }
  }

  RenditionClips clips(feeds_.size());
  for (std::size_t rendition = 0; rendition < feeds_.size(); ++rendition) {
    if (const std::optional<Span> span = spans[rendition]) {
      clips[rendition] = cut_out(rendition, *span);
    } else {
      leave_out(rendition, end, pictures);
    }
  }
  last_leader_ = leader;
  last_whole_ = since;
  last_end_ = end;
  const bool is_last = feeds_[leader].has_broken_off && feeds_[leader].gops.empty();
  if (!is_last) count_length(time_between(start, end), pictures);
  make_alike(clips, leader);
  return clips;
}

std::optional<Gatherer::Span> Gatherer::whole_segment_in(const Feed& feed) const {
  if (feed.gops.empty()) return std::nullopt;
  // A key frame that is early by more than a picture is a change of scene. An encoder's clock may
  // also run a little fast.
  MediaTime length = std::min(credit_, picture_time_of(feed.gops.front())) + segment_ / 100;
  for (std::size_t end = 1; end <= feed.gops.size(); ++end) {
    length += feed.gops[end - 1].length;
    const bool breaks_off =
        end < feed.gops.size() ? !feed.gops[end - 1].leads_to(feed.gops[end]) : feed.has_broken_off;
    if (length >= segment_ || breaks_off) return Span{0, end};
  }
  return std::nullopt;
}

std::optional<Gatherer::Span> Gatherer::match(const Feed& feed, const Clip& first_led,
                                              MediaTime end) const {
  const auto first = std::ranges::min_element(
      feed.gops, {}, [&](const Clip& gop) { return distance_between(gop, first_led); });
  if (first == feed.gops.end() || distance_between(*first, first_led) > most_shift_)
    return std::nullopt;
  std::optional<Span> best;
  // Its end is shifted as its start is. A key frame over a picture from there is a change of scene.
  const MediaTime own_end = end + time_between(first_led.start, first->start);
  MediaTime nearest = std::max(picture_time_of(first_led), picture_time_of(*first));
  const auto from = static_cast<std::size_t>(first - feed.gops.begin());
  for (std::size_t last = from; last < feed.gops.size(); ++last) {
    if (last > from && !feed.gops[last - 1].leads_to(feed.gops[last])) break;
    const MediaTime distance = distance_between(feed.gops[last].end(), own_end);
    if (distance > nearest) continue;
    nearest = distance;
    best = Span{from, last + 1};
  }
  return best;
}

// One that has given nothing yet may be filling its lookahead.
bool Gatherer::is_running(const Feed& feed, const Feed& leader, Instant since) {
  if (feed.has_ended || feed.is_stopped) return false;
  const Duration silence = std::max(
      kLongestSilence, std::chrono::ceil<Duration>(2 * picture_time_of(leader.gops.front())));
  return !feed.last_heard || leader.last_heard < std::max(since, *feed.last_heard) + silence;
}

// However far behind it is, as long as its GOPs keep coming.
bool Gatherer::may_yet_lead(const Feed& feed, Instant now) const {
  return feed.last_gop &&
         now < *feed.last_gop + std::chrono::ceil<Duration>(2 * segment_) + kLongestSilence;
}

bool Gatherer::may_yet_join(const Feed& feed, MediaTime start, MediaTime end) const {
  if (!feed.gops.empty() && time_between(end, feed.gops.back().end()) >= most_shift_) return false;
  const bool is_within_it = feed.reached && time_between(start, *feed.reached) > most_shift_ &&
                            time_between(*feed.reached, end) > 0s;
  return !is_within_it || std::ranges::any_of(feed.gops, [&](const Clip& gop) {
    return distance_between(gop.start, start) <= most_shift_;
  });
}

Clip Gatherer::cut_out(std::size_t rendition, Span span) {
  Feed& feed = feeds_[rendition];
  for (std::size_t index = 0; index < span.first; ++index) drop(rendition, feed.gops[index]);
  Clip clip = std::move(feed.gops[span.first]);
  for (std::size_t index = span.first + 1; index < span.end; ++index)
    clip.append(std::move(feed.gops[index]));
  for (std::size_t index = 0; index < span.end; ++index) feed.gops.pop_front();
  feed.misses = 0;
  return clip;
}

void Gatherer::leave_out(std::size_t rendition, MediaTime end, const MediaTrack& pictures) {
  Feed& feed = feeds_[rendition];
  const auto is_past = [&](const Clip& gop) { return time_between(gop.start, end) > most_shift_; };
  for (const Clip& gop : feed.gops) {
    if (is_past(gop)) drop(rendition, gop);
  }
  std::erase_if(feed.gops, is_past);
  feed.is_stopped = true;
  // One miss is usual where inputs are joined at different times.
  if (++feed.misses < 2) return;
  complain_(
      {fmt::format("rendition {} missing", rendition + 1),
       fmt::format("rendition {} is left out: it has stopped, it is over {} ms behind a lower "
                   "one, or its key frames are at other times. Make all renditions with one "
                   "ffmpeg, and give each -tune zerolatency {}",
                   rendition + 1, kMostLagToReturn / 1ms, key_frame_options(segment_, pictures))});
}

void Gatherer::make_alike(RenditionClips& clips, std::size_t leader) {
  const Clip& leading = clips[leader].value();
  const auto with_sound = std::ranges::find_if(
      clips, [](const std::optional<Clip>& clip) { return clip && clip->tracks.size() > 1; });
  for (std::size_t rendition = 0; rendition < clips.size(); ++rendition) {
    std::optional<Clip>& clip = clips[rendition];
    if (!clip) continue;
    clip->start = leading.start;
    clip->length = leading.length;
    if (with_sound != clips.end()) clip->take_sound_of(with_sound->value());
  }
  for (std::size_t rendition = 0; rendition < clips.size(); ++rendition) {
    std::optional<Clip>& clip = clips[rendition];
    if (!clip || clip->tracks.front().type == leading.tracks.front().type) continue;
    complain_({fmt::format("rendition {} codec", rendition + 1),
               fmt::format("rendition {} has another codec than rendition {}, and players cannot "
                           "change between codecs: give each the same -c:v",
                           rendition + 1, leader + 1),
               true,
               {.pictures = clip->count().pictures}});
    clip.reset();
  }
}

void Gatherer::count_length(MediaTime length, const MediaTrack& pictures) {
  const bool is_too_long = length > segment_ + std::max(most_credit_, segment_ / 8);
  credit_ = std::clamp(credit_ + length - segment_ + segment_ / 100, MediaTime(), most_credit_);
  if (!is_too_long) return;
  complain_({"segment length",
             fmt::format("a segment of {} ms got {} ms of video, since no key frame was where it "
                         "should end: give ffmpeg {}",
                         segment_ / 1ms, length / 1ms, key_frame_options(segment_, pictures))});
}

}  // namespace layercast::inline live
