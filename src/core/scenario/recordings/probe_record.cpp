#include "core/scenario/recordings/probe_record.h"

#include <fmt/core.h>

#include <utility>

#include "core/base/error.h"
#include "core/base/files.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kFirstWord = "layercast-probe";
constexpr unsigned kRecordFormat = 1;

struct RecordLine {
  std::string_view word;
  std::vector<std::uint64_t> numbers;

  bool is(std::string_view kind, std::size_t count) const {
    return word == kind && numbers.size() == count;
  }
  double ms(std::size_t index) const { return static_cast<double>(numbers[index]) / 1000; }
};

// It has no word unless the rest are all numbers.
RecordLine split(std::string_view text) {
  if (text.ends_with('\r')) text.remove_suffix(1);
  RecordLine line{text.substr(0, text.find(' '))};
  for (text.remove_prefix(line.word.size()); !text.empty();) {
    const std::string_view digits = text.substr(1, text.find(' ', 1) - 1);
    const std::optional<std::uint64_t> number = to_number<std::uint64_t>(digits);
    if (!number) return {};
    line.numbers.push_back(*number);
    text.remove_prefix(1 + digits.size());
  }
  return line;
}

}  // namespace

RecordWriter::RecordWriter() : text_(fmt::format("{} {}\n", kFirstWord, kRecordFormat)) {}

void RecordWriter::heard(Duration at, const ProbePacket& packet) {
  const ProbeSchedule& schedule = packet.schedule;
  if (std::exchange(schedule_, schedule) != schedule)
    text_ += fmt::format("probe {} {} {}\n", schedule.id, schedule.interval_ns, schedule.turns);
  text_ += fmt::format("heard {} {} {}\n", at / 1us, packet.turn, packet.sent_before);
}

void RecordWriter::away(Duration from, Duration to) {
  text_ += fmt::format("away {} {}\n", from / 1us, to / 1us);
}

std::string RecordWriter::take(Duration until) {
  return std::exchange(text_, {}) + fmt::format("until {}\n", until / 1us);
}

bool is_probe_record(std::string_view text) {
  return without_byte_order_mark(text).starts_with(kFirstWord);
}

Recording read_probe_record(std::string_view text) {
  text = without_byte_order_mark(text);
  Recording recording;
  ProbePacket packet;
  for (std::size_t number = 1, end = 0; (end = text.find('\n')) != text.npos; ++number) {
    const RecordLine line = split(text.substr(0, end));
    text.remove_prefix(end + 1);
    const auto damage = [number] { return BadInput(fmt::format("is damaged in line {}", number)); };
    if (number == 1 && line.is(kFirstWord, 1)) {
      refuse_newer_format("it", static_cast<double>(line.numbers[0]), kRecordFormat);
    } else if (line.is("probe", 3)) {
      packet.schedule = {line.numbers[0], line.numbers[1], line.numbers[2]};
    } else if (line.is("heard", 3)) {
      packet.turn = line.numbers[1];
      packet.sent_before = line.numbers[2];
      if (!packet.is_sound()) throw damage();
      recording.add(line.ms(0), packet);
    } else if (line.is("away", 2)) {
      recording.away.push_back({line.ms(0), line.ms(1)});
    } else if (line.is("until", 1)) {
      recording.listened.to_ms = line.ms(0);
    } else {
      throw damage();
    }
  }
  return recording;
}

}  // namespace layercast::inline scenario
