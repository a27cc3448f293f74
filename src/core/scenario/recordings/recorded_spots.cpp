#include "core/scenario/recordings/recorded_spots.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "core/base/error.h"
#include "core/channel/loss_trace.h"
#include "core/scenario/recordings/capture.h"
#include "core/scenario/recordings/probe_record.h"

namespace layercast::inline scenario {
namespace {

// A record, or the captures that follow each other in a walk.
struct Part {
  std::string name;
  std::vector<std::uint8_t> fates{kLostPacket};
  double ms = 0;
};

// The pieces of a walk that go with one start of the sender.
struct Capture {
  std::string pieces;  // Their names.
  CaptureReader reader;
};

class SpotReader {
 public:
  void add(const std::string& name, std::string_view bytes, bool is_joined) {
    // No piece of a capture shows an outage at its ends, but the whole does.
    if (!is_joined || !is_capture(bytes)) end_capture();
    in_file(name, [&](std::vector<std::string>& notes) {
      if (is_probe_record(bytes)) {
        return add_part(name, StreamName(), read_probe_record(bytes), notes);
      }
      if (!is_capture(bytes)) {
        throw BadInput(
            "is neither a probe's record nor a capture. A table needs `format` (--format) and "
            "`interval_ms` (--interval-ms)");
      }
      Capture& capture = capture_for(bytes, notes);
      capture.pieces += (capture.pieces.empty() ? "" : "; ") + name;
      capture.reader.add_piece(bytes, notes);
    });
  }

  RecordedSpots finish(bool are_joined) {
    end_capture();
    if (!first_) throw BadInput(parts_.front().name + ": " + why_nothing_);
    for (const Part& part : parts_) {
      if (!are_joined || read_.spots.empty()) read_.spots.emplace_back();
      RecordedSpot& spot = read_.spots.back();
      spot.name += (spot.name.empty() ? "" : "; ") + part.name;
      const std::size_t steps = std::max(std::llround(part.ms / read_.interval_ms), 1LL);
      for (std::size_t step = 0; step < steps; ++step)
        spot.fates.push_back(part.fates[(2 * step + 1) * part.fates.size() / (2 * steps)]);
    }
    return std::move(read_);
  }

 private:
  void in_file(const std::string& name, const auto& work) {
    std::vector<std::string> notes;
    try {
      work(notes);
    } catch (const BadInput& error) {
      throw BadInput(name + ": " + error.what());
    }
    for (const std::string& note : notes) read_.notes.push_back(fmt::format("{}: {}", name, note));
  }

  Capture& capture_for(std::string_view bytes, std::vector<std::string>& notes) {
    if (captures_.empty()) return captures_.emplace_back();
    CaptureReader piece;
    std::vector<std::string> said_later;
    piece.add_piece(bytes, said_later);
    for (std::size_t at = captures_.size(); at-- > 0;) {
      if (!captures_[at].reader.is_of_another_start(piece)) return captures_[at];
    }
    notes.emplace_back("its sender had started again, so the time between the two is left out.");
    return captures_.emplace_back();
  }

  void end_capture() {
    for (Capture& capture : std::exchange(captures_, {})) {
      if (parts_.empty())
        why_nothing_ = "holds neither a `layercast probe` nor an RTP stream over UDP";
      in_file(capture.pieces, [&](std::vector<std::string>& notes) {
        CapturedStream stream = std::exchange(capture.reader, {}).finish(notes);
        const Recording::Stretch listened = stream.recording.listened;
        if (const std::optional<double> origin = stream.recording.since_1970_ms)
          read_.captured.push_back({*origin + listened.from_ms, *origin + listened.to_ms});
        add_part(capture.pieces, stream.name.value_or(StreamName()), std::move(stream.recording),
                 notes);
      });
    }
  }

  void add_part(const std::string& name, const StreamName& stream, Recording recording,
                std::vector<std::string>& notes) {
    Part part{.name = name, .ms = recording.listened.to_ms - recording.listened.from_ms};
    if (recording.packets.empty()) {
      notes.emplace_back("it heard nothing, and counts as a spot with no signal.");
    } else {
      const double interval_ms = recording.interval_ms;
      read_.interval_ms = first_ ? std::min(read_.interval_ms, interval_ms) : interval_ms;
      if (!first_) first_ = {name, stream};
      refuse_another_stream(stream);
      part.fates = fates_of(std::move(recording), notes);
      part.ms = static_cast<double>(part.fates.size()) * interval_ms;
    }
    ms_ += parts_.emplace_back(std::move(part)).ms;
    if (first_) check_trace_length(ms_ / read_.interval_ms);
  }

  // A seat that heard nothing of the stream may have been on a call.
  void refuse_another_stream(const StreamName& stream) const {
    const auto& [file, first] = *first_;
    if (stream.is_like(first)) return;
    const auto in_words = [](const StreamName& one) {
      return one.ssrc ? one.in_words() : "a probe";
    };
    throw BadInput(fmt::format(
        "holds {}, but {} holds {}. If one of these seats heard nothing of the venue's stream, "
        "drop its other one with tcpdump -r FILE -w NONE.pcap 'not udp'. If both are the venue's, "
        "give each a group",
        in_words(stream), file, in_words(first)));
  }

  RecordedSpots read_;
  std::vector<Part> parts_;
  double ms_ = 0;
  std::optional<std::pair<std::string, StreamName>> first_;  // That heard anything.
  std::string why_nothing_ =
      "no packet of a probe was heard, so check its address and the interface";
  std::vector<Capture> captures_;
};

}  // namespace

RecordedSpots read_recordings(std::span<const std::string> files, bool are_joined,
                              const std::function<std::string(const std::string&)>& read) {
  SpotReader reader;
  for (const std::string& file : files) reader.add(file, read(file), are_joined);
  return reader.finish(are_joined);
}

}  // namespace layercast::inline scenario
