#include "core/scenario/file/trace_spots.h"

#include <glob.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>

#include "core/base/error.h"
#include "core/scenario/limits.h"
#include "core/scenario/recordings/captured_datagrams.h"
#include "core/scenario/recordings/probe_record.h"
#include "core/scenario/recordings/recorded_spots.h"
#include "core/scenario/tables/intervals.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

// In the order of their numbers, so that walk2 comes before walk10.
bool comes_before(const std::string& one, const std::string& other) {
  return strverscmp(one.c_str(), other.c_str()) < 0;
}

std::vector<std::string> expand(const Path& directory, const std::string& pattern) {
  const Path path = directory / pattern;
  std::error_code unreadable;
  if (pattern.find_first_of("*?[") == std::string::npos ||
      std::filesystem::exists(path, unreadable))
    return {path};
  std::string escaped;
  for (const char letter : directory.string()) {
    if (std::strchr("*?[\\", letter) != nullptr) escaped += '\\';
    escaped += letter;
  }
  glob_t found{};
  glob((Path(escaped) / pattern).c_str(), GLOB_NOSORT, nullptr, &found);
  std::vector<std::string> files(found.gl_pathv, found.gl_pathv + found.gl_pathc);
  globfree(&found);
  if (files.empty()) throw BadInput("no file matches " + path.string());
  std::ranges::sort(files, comes_before);
  return files;
}

// A list has its own order, but a shell lists walk10 before walk2, and flags cannot show that.
void check_order_of_pieces(const std::vector<std::string>& paths) {
  const auto without_digits = [](std::string path) {
    std::erase_if(path, [](char letter) { return letter >= '0' && letter <= '9'; });
    return path;
  };
  const auto early = std::ranges::adjacent_find(paths, [&](const auto& path, const auto& next) {
    return next.size() < path.size() && comes_before(next, path) &&
           without_digits(next) == without_digits(path);
  });
  if (early == paths.end()) return;
  throw BadInput(fmt::format(
      "{} would be joined before {}. For the order of their numbers, give a pattern in quotes. "
      "For this order, rename them",
      *early, *std::next(early)));
}

double packets_per_interval(const TraceFile& file) {
  if (file.intervals == 0) return 0;
  return static_cast<double>(file.lost.size()) / file.intervals;
}

// Files may come at several rates, and a replay has one. A slower file's packets last longer.
std::vector<std::uint8_t> at_rate(const TraceFile& file, double rate) {
  if (file.intervals == 0) return file.lost;
  std::vector<std::uint8_t> lost(std::llround(rate * file.intervals));
  for (std::size_t packet = 0; packet < lost.size(); ++packet) {
    lost[packet] = file.lost[(2 * packet + 1) * file.lost.size() / (2 * lost.size())];
  }
  return lost;
}

// A later piece may show that the numbers began later or earlier than was presumed.
void move_presumed_losses(std::vector<TraceFile>& pieces) {
  TraceFile* beginning = nullptr;
  for (TraceFile& piece : pieces) {
    if (piece.begins_count) beginning = &piece;
    if (beginning == nullptr) continue;
    for (std::int64_t moved = 0; moved < piece.lost_at_start; ++moved) {
      TraceFile& previous = *std::prev(&piece);
      if (previous.lost.size() == 1 || previous.lost.back() != kLostPacket) break;
      previous.lost.pop_back();
      --previous.intervals;
      beginning->lost.insert(beginning->lost.begin(), 1);
      ++beginning->intervals;
    }
    piece.lost_before = std::min(piece.lost_before, std::ssize(beginning->lost) - 1);
    beginning->lost.erase(beginning->lost.begin(), beginning->lost.begin() + piece.lost_before);
    beginning->intervals -= piece.lost_before;
    piece.lost.insert(piece.lost.begin(), piece.lost_before, 1);
    piece.intervals += piece.lost_before;
  }
}

// Numbers without a gap are also those of frames, or a list of the packets that one outage lost.
void refuse_numbers_without_a_gap(const std::string& source, RowCounts walk,
                                  const TraceOptions& options) {
  if (options.format != TraceFormat::kReceivedSeq || walk.lost > 0) return;
  if (options.sent || options.first || options.restarts == true) return;
  throw BadInput(
      source +
      ": shows no loss at all, as the numbers of frames or of the lost packets would. If "
      "they are those of the packets that arrived, say what was sent, with `sent` "
      "(--sent) or `first` (--first)");
}

// A file's times, and its numbers. NaN if it has none.
struct Piece {
  Stretch times, numbers;
};

// A unit that a file measured for itself is a little off, and that adds up from the clock's 0. So
// files of about one unit all take the same.
void put_times_in_ms(std::vector<Piece>& pieces) {
  double unit_ms = NAN;
  for (Piece& piece : pieces) {
    Stretch& times = piece.times;
    if (std::isnan(times.first)) continue;
    if (!(std::abs(std::log2(times.unit_ms / unit_ms)) < 1)) unit_ms = times.unit_ms;
    times = {times.first * unit_ms, times.last * unit_ms};
  }
}

// As spots, pieces would lose the outages between them. Their names need not be in their order.
void refuse_pieces_of_a_walk(std::vector<Piece> pieces) {
  constexpr double kMostNumbers = 3000, kMostMs = 60'000;
  put_times_in_ms(pieces);
  const auto runs_on = [&](const Piece& one, const Piece& next) {
    const double ms = next.times.first - one.times.last;
    const double numbers = next.numbers.first - one.numbers.last;
    return (ms >= 0 && ms < kMostMs) || (numbers > 0 && numbers <= kMostNumbers);
  };
  const auto half_run_on = [&] {
    std::size_t joins = 0;
    for (std::size_t at = 1; at < pieces.size(); ++at)
      joins += runs_on(pieces[at - 1], pieces[at]) || runs_on(pieces[at], pieces[at - 1]);
    return joins > 0 && 2 * joins + 1 >= pieces.size();
  };
  const bool as_given = half_run_on();
  std::ranges::sort(pieces, {}, [](const Piece& piece) {
    return std::pair(std::fmax(piece.times.first, -INFINITY), std::fmax(piece.numbers.first, 0));
  });
  if (!as_given && !half_run_on()) return;
  throw BadInput(
      "the files' numbers or times run on from one to the next. If they are pieces of one walk, "
      "add joined = true (--joined), and if each is a spot, joined = false (--joined=false)");
}

TraceFile read_trace_file(const TableFile& file, const TraceOptions& options) {
  if (is_capture(file.text) || is_probe_record(file.text)) {
    throw BadInput(
        fmt::format("{}: is a {}, which says what it holds: give the file alone, with no "
                    "`format` (--format) or other key",
                    file.name, is_capture(file.text) ? "packet capture" : "probe's record"));
  }
  for (std::string_view rest = without_byte_order_mark(file.text); !rest.empty();) {
    const std::string_view line = take_line(rest);
    if (line.starts_with('#') || line.find("icmp_seq=") == line.npos) continue;
    throw BadInput(file.name +
                   ": is a log of ping; cut out the numbers of its prompt replies with " +
                   R"(grep -oP 'seq=\K\d+(?=.* (ttl|hlim)=\d+\b(?!\D*\d{3}))')");
  }
  return read_trace_table(file, options);
}

using Spots = std::vector<std::pair<std::shared_ptr<const LossTrace>, RowCounts>>;

void sort_best_first(Spots& spots) {
  std::ranges::stable_sort(spots, {}, [](const auto& spot) { return spot.first->rank(); });
}

TraceReplay replay_of(const Spots& spots, double interval_ms, std::vector<RowCounts>* logged) {
  TraceReplay replay{.interval_ms = interval_ms};
  for (const auto& [spot, its_counts] : spots) {
    replay.spots.push_back(spot);
    if (logged != nullptr) logged->push_back(its_counts);
  }
  return replay;
}

TraceReplay load_recordings(const std::vector<std::string>& paths, std::optional<bool> joined,
                            InputFiles& inputs, std::vector<std::string>& notes,
                            std::vector<RowCounts>* logged) {
  std::string key = joined == true ? "joined" : "apart";
  for (const std::string& path : paths) key.append(1, '\0').append(path);
  const RecordedSpots& recorded = inputs.recordings.at(key, [&] {
    return read_recordings(paths, joined == true, [](const std::string& path) {
      return read_file(path, kMaxTableFileBytes);
    });
  });
  std::ranges::copy(recorded.notes, std::back_inserter(notes));
  std::vector<Piece> pieces;
  pieces.reserve(recorded.captured.size());
  for (const auto& [from_ms, to_ms] : recorded.captured) pieces.push_back({{from_ms, to_ms}});
  if (!joined) refuse_pieces_of_a_walk(pieces);
  Spots spots;
  for (const auto& [name, fates] : recorded.spots) {
    spots.emplace_back(std::make_shared<const LossTrace>(fates, name),
                       RowCounts{std::ssize(fates), std::ranges::count(fates, kLostPacket)});
  }
  sort_best_first(spots);
  return replay_of(spots, recorded.interval_ms, logged);
}

}  // namespace

TraceOptions read_options(const Setting& trace, TraceFormat format) {
  const auto for_format = [&](std::string_view key, TraceFormat only) {
    const std::string name(kTraceFormatNames[static_cast<std::size_t>(only)]);
    if (trace[key] && format != only) trace[key].refuse("applies only to the format " + name);
    return trace[key];
  };
  TraceOptions options{format};
  if (const Setting column = trace["column"]; column.is_table() && format == TraceFormat::kCounts) {
    column.allow_only({"sent", "lost", "received"});
    for (const char* count : {"sent", "lost", "received"}) {
      if (column[count]) options.counts[count] = column_name(column[count]);
    }
  } else if (column) {
    options.column = column_name(column);
  }
  if (const Setting skips = trace["skips"]) options.skips = column_name(skips);
  if (const Setting empty = trace["empty"]) {
    constexpr std::array<std::string_view, 3> kMeanings{"lost", "received", "nothing"};
    if (format == TraceFormat::kReceivedSeq) empty.refuse("applies only to flags and counts");
    options.empty = static_cast<EmptyRow>(empty.choice(kMeanings));
  }
  options.where = trace["where"].words();
  if (trace["sent"]) options.sent = trace["sent"].whole(1, kMaxTracePackets);
  constexpr TraceFormat kNumbered = TraceFormat::kReceivedSeq;
  if (const Setting key = for_format("first", kNumbered)) options.first = key.whole(0, UINT32_MAX);
  if (const Setting key = for_format("wrap_bits", kNumbered)) options.wrap_bits = key.whole(2, 53);
  if (const Setting key = for_format("replies", kNumbered)) options.replies = key.flag();
  constexpr TraceFormat kCounts = TraceFormat::kCounts;
  if (const Setting key = for_format("totals", kCounts)) options.totals = key.flag();
  if (const Setting key = for_format("late_polls", kCounts)) options.late_polls = key.flag();
  if (const Setting key = for_format("even_rows", kCounts)) options.even_rows = key.flag();
  if (const Setting key = for_format("slowest_rate", kCounts)) {
    if (options.even_rows) key.refuse("cannot stand beside even_rows");
    options.slowest_rate = key.number({1000 / kMaxIntervalMs, 1000 / kMinIntervalMs});
  }
  if (const Setting key = for_format("surplus", kCounts)) {
    constexpr std::array<std::string_view, 2> kMeanings{"late", "duplicates"};
    options.surplus = static_cast<Surplus>(key.choice(kMeanings));
  }
  if (const Setting key = trace["short_outages"]) {
    if (!options.wrap_bits) key.refuse("applies only beside wrap_bits");
    options.short_outages = key.flag();
  }
  if (const Setting key = trace["restarts"]) {
    options.restarts = key.flag();
    const bool is_joined = trace["joined"] && trace["joined"].flag();
    if (!is_joined && (*options.restarts || format != kNumbered))
      key.refuse("applies only to joined files");
  }
  return options;
}

std::string column_name(const Setting& column) {
  return column.is_number() ? by_number(column.word()) : column.word();
}

TraceRequest read_trace_request(const Setting& trace, const Path& directory) {
  const std::vector<std::string_view> keys{
      "file",          "joined",    "format",       "interval_ms", "column",    "where", "sent",
      "first",         "wrap_bits", "replies",      "totals",      "skips",     "empty", "restarts",
      "short_outages", "even_rows", "slowest_rate", "surplus",     "late_polls"};
  trace.allow_only(keys);
  // All but the first two are a table's.
  TraceRequest request{
      .directory = directory,
      .are_recordings = std::none_of(keys.begin() + 2, keys.end(), [&](std::string_view key) {
        return static_cast<bool>(trace[key]);
      })};
  for (const Setting& file : trace["file"].list(kMaxTraceFiles))
    request.files.push_back(file.text());
  if (trace["joined"]) request.joined = trace["joined"].flag();
  if (request.are_recordings) return request;
  if (!trace["format"])
    trace["format"].refuse(
        "is missing. A table needs it, and a probe's record or a capture needs only its file");
  request.options =
      read_options(trace, static_cast<TraceFormat>(trace["format"].choice(kTraceFormatNames)));
  const Setting interval = trace["interval_ms"];
  if (!interval)
    interval.refuse("is missing; give the time between the trace's packets, or its rows of counts");
  request.interval_ms = interval.number({kMinIntervalMs, kMaxIntervalMs});
  return request;
}

TraceReplay load_spots(const TraceRequest& request, InputFiles& inputs,
                       std::vector<std::string>& notes, std::vector<RowCounts>* logged) {
  std::vector<std::string> paths;
  for (const std::string& pattern : request.files) {
    const auto matches = [&] { return expand(request.directory, pattern); };
    std::ranges::copy(inputs.globs.at(request.directory / pattern, matches),
                      std::back_inserter(paths));
    if (paths.size() > kMaxTraceFiles)
      throw BadInput("the traces pass the limit of " + counted(kMaxTraceFiles, "file"));
  }
  const bool is_joined = request.joined == true;
  if (is_joined) check_order_of_pieces(paths);
  if (request.are_recordings) return load_recordings(paths, request.joined, inputs, notes, logged);

  std::vector<TraceFile> files;
  std::vector<Piece> pieces;
  std::vector<std::string> sources;
  double rate = 0;
  double intervals = 0;
  double unrated = 0;  // The packets of empty files of counts, which take the others' rate.
  TraceOptions options = request.options;
  options.interval_ms = request.interval_ms;
  for (const std::string& path : paths) {
    options.may_keep_no_row =
        is_joined && (&path != &paths.back() || std::ranges::any_of(files, &TraceFile::has_rows));
    const TraceFile& file = files.emplace_back(
        read_trace_file({inputs.read(path, kMaxTableFileBytes), path, notes}, options));
    if (is_joined) options.after = file.join;
    pieces.push_back({file.times, file.numbers});
    sources.push_back(path + ", " + file.column);
    rate = std::max(rate, packets_per_interval(file));
    intervals += file.intervals;
    if (file.intervals == 0) unrated += static_cast<double>(file.lost.size());
    check_trace_length(std::floor(rate * intervals) + unrated);
  }
  if (!request.joined) refuse_pieces_of_a_walk(pieces);
  if (rate == 0) rate = 1;
  move_presumed_losses(files);

  const double interval_ms = request.interval_ms / rate;
  if (interval_ms < kMinIntervalMs || interval_ms > kMaxIntervalMs) {
    throw BadInput("the counts have a packet every " + to_text(interval_ms) +
                   " ms; interval_ms is the time that one row covers");
  }
  std::vector<std::uint8_t> walk;
  std::string source;
  RowCounts counts;
  Spots spots;
  for (std::size_t i = 0; i < files.size(); ++i) {
    const std::size_t join = walk.size();
    std::ranges::copy(at_rate(files[i], rate), std::back_inserter(walk));
    if (options.format == TraceFormat::kCounts && join > 0 && options.restarts != true &&
        !options.scatters_losses)
      join_losses(walk, join, std::llround(rate));
    source += (source.empty() ? "" : "; ") + sources[i];
    counts = {counts.sent + files[i].counts.sent, counts.lost + files[i].counts.lost};
    if (is_joined && i + 1 < files.size()) continue;
    refuse_numbers_without_a_gap(source, counts, options);
    if (counts.sent != std::ssize(walk) || counts.lost != std::ranges::count(walk, 1)) {
      notes.push_back(fmt::format(
          "{}: {} of its {} are lost. It is replayed by time, as {} at even steps.", source,
          with_commas(counts.lost), counted(counts.sent, "packet"), with_commas(walk.size())));
    }
    spots.emplace_back(
        std::make_shared<const LossTrace>(std::exchange(walk, {}), std::exchange(source, {})),
        std::exchange(counts, {}));
  }
  sort_best_first(spots);
  if (options.format == TraceFormat::kCounts && spots.back().second.lost > 0) {
    notes.push_back(fmt::format(
        "counts do not show when in a row's {} ms its packets were lost. The replay assumes one "
        "outage, which costs most. Shorter rows, or sequence numbers, may need a smaller budget.",
        to_text(request.interval_ms)));
  }
  return replay_of(spots, interval_ms, logged);
}

std::string describe_spot(const LossTrace& spot, const TraceReplay& replay) {
  return spot.source() + ": the trace lasts " +
         to_text(std::round(replay.duration_ms(spot)) / 1000) + " s, and loses " +
         with_commas(spot.losses()) + " of its " + counted(spot.packets(), "packet") + ".";
}

std::optional<std::string> shortfall(const TraceReplay& replay, double segment_ms, double promise) {
  const auto& shortest = *std::ranges::min_element(replay.spots, {}, &LossTrace::packets);
  const double held = std::floor(replay.duration_ms(*shortest) / segment_ms + 1e-9);
  const double needed = std::round(3 / (1 - promise));
  if (held >= needed) return std::nullopt;
  return std::string(replay.spots.size() > 1 ? "the shortest spot's" : "the") +
         " trace is too short: it cannot support a promise of " + to_text(100 * promise) +
         "%. That takes about " + to_text(needed) + " separate segments (" +
         to_text(needed * segment_ms / 1000) + " s), and it holds " + to_text(held) + ".";
}

}  // namespace layercast::inline scenario
