#include <array>
#include <regex>

#include "core/coding/plan.h"
#include "core/scenario/tables/clock.h"
#include "core/scenario/tables/left_out.h"
#include "core/scenario/tables/written_times.h"

namespace layercast::inline scenario {

// Sizes are each layer's own bytes. In a title, a unit after a number is some other quantity's.
static void refuse_other_units(const Table& table, std::size_t column) {
  constexpr auto kAnywhere =
      R"(\b(ki?|mi?|kilo|mega) ?b(ytes?|its?|ps)?\b|\b(bits|bps|bit/s|in (thousands|1,?000s))\b)";
  constexpr auto kInHeading =
      R"(ki?b(s|ytes?|its?)?\b|\b[km]i?o\b|(^|[^\d ] ?)x ?1[ ,.]?000|kilo|mega|bps|bitrate|bits\b|%)"
      R"(|\bb/s|\bk bs\b|[(\[][km][)\]]|\b(bit|(data|byte)?rate|n?packets|n?pkts?[\s\d]*$|cumul))";
  // In the heading as written, since `L1 K` has the same words as `base4K`.
  constexpr auto kThousands = R"([ _]k$|thousand|million|000'?s\b|'000\b|\bin 1[ ,.]?000\b)";
  static const std::regex no_amount(R"(\b((layer|l)[ _]?\d+|(units?( of)?|in)\W+1\b))",
                                    std::regex::icase);
  static const std::regex quantity(R"((^|[^a-z\d])\d+([.,]\d+)* ?-?[a-z]+(/s)?)",
                                   std::regex::icase);
  static const std::regex of_the_codec(R"(\b(8|10|12|16)[ -]?bit\b|\bmb-?tree)", std::regex::icase);
  static const std::regex before_a_number(R"(([a-z])(\d))", std::regex::icase);
  const std::string label =
      std::regex_replace(std::regex_replace(table.label(column).substr(0, 1024), of_the_codec, ""),
                         before_a_number, "$1 $2");
  // A low or high one names a layer.
  const bool is_bandwidth =
      mentions(label, "band ?width|(through|good)put") && !mentions(label, "byte|low|mid|high");
  bool is_other = mentions(label, kAnywhere) || mentions(label, kInHeading) ||
                  mentions(table.headings[column], kThousands) || is_bandwidth;
  for (std::string_view rest = table.remarks; !rest.empty() && !is_other;) {
    const std::string line =
        std::regex_replace(std::string(take_line(rest).substr(0, 1024)), of_the_codec, "");
    const std::string unnumbered = std::regex_replace(line, no_amount, "layer ");
    is_other = mentions(in_words(std::regex_replace(unnumbered, quantity, " ")), kAnywhere);
  }
  if (is_other)
    table.refuse("a title or heading gives kB or another unit; sizes are each layer's own bytes");
}

// No list of words finds every unit, but sizes in thousands make a video of a few kbit/s. Such a
// table must say "bytes", if it has any words of its own. Letters of a unit raise the bar.
static void refuse_tiny_sizes(const Table& table, const std::vector<std::size_t>& layers,
                              const std::vector<double>& bytes, double segment_ms) {
  constexpr double kLeastKbps = 4, kLeastKbpsBesideAUnit = 100;
  std::string words = in_words(table.remarks);
  for (const std::size_t column : layers) {
    if (!mentions(table.label(column), R"(^\W*(layer)?[\W\d]*$)"))
      words.append(table.label(column)) += '\n';
  }
  const auto is_name = [&](std::size_t column) { return is_word(table.cell(0, column)); };
  bool has_words = std::ranges::any_of(table.unread, is_name), has_unit = false;
  for (std::string_view rest = words; !rest.empty();) {
    const std::string_view line = take_line(rest).substr(0, 1024);
    if (mentions(line, R"((^|[^a-z])(bytes?|octets?)\b)")) return;
    has_words |= mentions(line, "[a-z]");
    has_unit |= mentions(line, "[km]i?b(?!ps)|kilo|mega");
  }
  const double kbps = 8 * sum_of(bytes) / (segment_ms * bytes.size());
  if (!has_words || kbps == 0 || kbps >= (has_unit ? kLeastKbpsBesideAUnit : kLeastKbps)) return;
  table.refuse(fmt::format(
      "makes a video of only {:.2g} kbit/s, as sizes in kB or another unit would; sizes are each "
      "layer's own bytes. If they are, put \"bytes\" in a heading or a comment",
      kbps));
}

// Whether the table gives a bitrate that the layers' sum is far above, as bytes are above kbit/s.
static bool has_own_bitrate(const Table& table, double bytes) {
  constexpr double kLeastBytesAKbps = 30;  // In a segment of a quarter of a second.
  return std::ranges::any_of(table.unread, [&](std::size_t column) {
    // A heading that says more may give a unit of its own, or be another stream's.
    if (!mentions(table.label(column), R"(^\W*((total|video) )?bit ?rate\W*$)")) return false;
    const double rates = sum_of(table.numbers(column));
    return rates > 0 && bytes > kLeastBytesAKbps * rates;
  });
}

// It may be another column's unit, if the layers' headings give their own, or that of a bitrate.
static void refuse_column_of_units(const Table& table, const std::vector<std::size_t>& layers,
                                   double bytes) {
  const auto is_in_bytes = [&](std::size_t at) { return mentions(table.label(at), "byte"); };
  if (std::ranges::all_of(layers, is_in_bytes)) return;
  for (const std::size_t column : table.unread) {
    const std::string_view unit = table.cell(0, column);
    if (!mentions(unit, R"(^(([km]i?|kilo|mega)b(ytes?|its?|ps)?|bits?|bps)(/s)?$)")) continue;
    if (mentions(unit, "[p/]s$") && has_own_bitrate(table, bytes)) continue;
    table.refuse(fmt::format("{} gives {} or another unit; sizes are each layer's own bytes. If "
                             "they are, put \"bytes\" in their headings",
                             table.describe(column), unit),
                 0);
  }
}

// R gives the rows' names no heading, so that each heading stands one column too far left.
static void refuse_row_numbers(const Table& table, std::size_t column) {
  constexpr int kLeastSteps = 3;
  const auto ones = std::ranges::count(table.steps(column), 1);
  if (ones < kLeastSteps || ones + 1 < std::ssize(table.rows) || table.whole(0, column) > 1) return;
  table.refuse(table.describe(column) +
               " numbers the rows, and is no layer. Give each column its heading");
}

// As pandas writes them for a frame without names. No segment has layers of 0, 1 and 2 bytes.
static bool is_headed_by_numbers(const Table& table) {
  constexpr double kLeastBytes = 60;
  if (table.rows.size() < 2 || !table.headings.back().empty()) return false;
  const double first = value_of(table.cell(0, 0));
  const auto counts = [&](std::size_t at) { return value_of(table.cell(0, at)) == first + at; };
  const auto is_size = [&](std::size_t at) { return value_of(table.cell(1, at)) > kLeastBytes; };
  return first <= 1 && std::ranges::all_of(table.unread, counts) &&
         std::ranges::any_of(table.unread, is_size);
}

static bool has_column_of_sums(const Table& table) {
  return table.unread.size() > 2 && std::ranges::any_of(table.unread, [&](std::size_t total) {
           for (std::size_t row = 0; row < table.rows.size(); ++row) {
             double sum = 0;
             for (const std::size_t column : table.unread) sum += value_of(table.cell(row, column));
             if (sum != 2 * value_of(table.cell(row, total))) return false;
           }
           return true;
         });
}

// However few the rows, times rise from 0, which no base layer does, or twice by the same step.
// Where all columns do that, they are a made-up ramp.
static bool begins_with_times(const Table& table) {
  constexpr double kJitter = 1.02;
  const auto rises = [](double step) { return step > 0; };
  const auto steps_evenly = [&](std::size_t column) {
    std::vector<double> steps = table.steps(column);
    if (!std::ranges::all_of(steps, rises)) return false;
    std::ranges::sort(steps);
    const auto are_alike = [](double less, double more) { return more <= kJitter * less; };
    return std::ranges::adjacent_find(steps, are_alike) != steps.end();
  };
  if (std::ranges::count(table.unread, 0) == 0 || table.rows.size() < 2 ||
      !std::ranges::all_of(table.steps(0), rises))
    return false;
  return value_of(table.cell(0, 0)) == 0 ||
         (steps_evenly(0) && !std::ranges::all_of(table.unread, steps_evenly));
}

static std::vector<std::string> names_of_layers(const Table& table) {
  constexpr std::size_t kMostFrames = 60, kFewRows = 8, kReordering = 4;
  table.check_limit(table.unread.size(), kMaxTableColumns, "column");
  const bool is_doubtful =
      table.may_hide_headings() || has_column_of_sums(table) || begins_with_times(table);
  std::vector<std::string> names;
  for (const std::size_t column : table.unread) {
    double peak = 0;
    for (const double number : table.numbers(column)) peak = std::max(peak, number);
    // Flags and frame rates stay small, and times rise.
    const bool is_other = (peak > 0 && peak <= kMostFrames) || table.rises(column, kReordering);
    const bool is_bare = table.headings[column].empty() && !is_doubtful &&
                         (table.rows.size() < kFewRows || !is_other);
    names.push_back(is_bare ? table.name_of(column) : "layer" + to_text(names.size() + 1));
  }
  if (!names.empty() && std::ranges::all_of(names, [&](auto& name) { return !!table.find(name); }))
    return names;
  table.ask("has columns that may be no layers",
            "Sizes need one row a segment, not one a frame or a file. Then name the layers' bytes\n"
            "in [video], base first, by heading or number: columns = [\"HEADING\", \"HEADING\"].");
}

// Whether they are all heights or widths of pictures, the smallest first.
static bool are_resolutions(const LayerSizes& row) {
  constexpr std::array<std::uint32_t, 25> kLines{144,  180,  216,  234,  240,  270,  288, 320, 360,
                                                 432,  480,  540,  576,  640,  720,  854, 960, 1080,
                                                 1280, 1440, 1920, 2160, 2560, 3840, 4320};
  return row.size() > 1 && std::ranges::adjacent_find(row, std::greater_equal()) == row.end() &&
         std::ranges::includes(kLines, row);
}

// Whether they are all in whole thousands, as bitrates are and an encoder's sizes are not.
static bool are_round(const LayerSizes& row) {
  return std::ranges::all_of(row, [](std::uint32_t size) { return size > 0 && size % 1000 == 0; });
}

// Without the segments' numbers, the rest must show that each row is one segment.
static void refuse_other_rows(const Table& table, const std::vector<LayerSizes>& sizes,
                              const std::vector<double>& bytes) {
  const auto values =
      each_of<Values>(sizes, [](auto row) { return Values(row.begin(), row.end()); });
  if (const auto sums = rows_of_sums(values, 0); !sums.empty())
    table.refuse("sums up the others; remove it. " + kIfSegments, sums.front());

  const double usual = std::max(median(bytes), 1.0);
  constexpr double kFarBelow = 20, kAbove = 1.5;
  const bool rises = std::ranges::is_sorted(sizes.front()) && sizes[0][0] > 0;
  const bool is_far_below =
      rises && bytes.size() > 2 &&
      kFarBelow * bytes.front() < *std::min_element(bytes.begin() + 1, bytes.end());
  const bool names_pictures =
      sizes.size() > 1 && are_resolutions(sizes[0]) && !are_resolutions(sizes[1]);
  const bool names_bitrates = sizes.size() > 1 && are_round(sizes[0]) && !are_round(sizes[1]) &&
                              bytes.front() > kAbove * usual;
  if (table.headings.back().empty() && (is_far_below || names_pictures || names_bitrates))
    table.refuse("may be headings; if so, name them in `columns`, in quotes. " + kIfSegments, 0);

  for (const std::size_t column : table.unread) {
    if (const std::optional<std::size_t> row = row_of_a_summary(table, column))
      table.refuse("is a summary; remove it. " + kIfSegments, row);
  }
}

// A frame's type shows in a column, and key frames tower over the rest at a fixed distance. Under
// the manual's own headings, those are peaks.
static void refuse_frames(const Table& table, std::size_t base, const std::vector<double>& bytes) {
  constexpr double kKeyFrame = 3;
  constexpr std::size_t kLeastApart = 8;
  std::vector<double> apart;
  const double usual = median(bytes);
  for (std::size_t row = 0, last = 0; row + 1 < bytes.size(); ++row) {
    if (bytes[row] > kKeyFrame * std::max(usual, bytes[row + 1]) && row > 0)
      apart.push_back(row - std::exchange(last, row));
  }
  const double distance = median(apart);
  const auto even = std::ranges::count(apart, distance);
  const auto tells_frames = [&](std::size_t column) {
    constexpr auto kFrame = R"(^(frame|pic(ture)?) ?(no|nr|num(ber)?|id|idx|index)?\W*$)";
    const auto cells = table.tally(column, kLeastApart);
    const auto is_type = [](auto cell) { return mentions(cell.first, "^([ipb]|idr|[k_]_+)$"); };
    return (cells.size() > 1 && std::ranges::all_of(cells, is_type)) ||
           (mentions(table.label(column), kFrame) && median(table.steps(column)) == 1);
  };
  const bool has_beat = distance >= kLeastApart && even > 2 && 2 * even > std::ssize(apart);
  if ((has_beat && table.find("layer1") != base) ||
      std::ranges::any_of(table.unread, tells_frames) ||
      mentions(table.label(base), "^(pkt|packet|frame) (size|bytes|len)"))
    table.refuse("looks like a list of frames. Sum them up, to one row a segment. " + kIfSegments);
}

// How long each row lasts, if the column says so by itself, or as the end to another's start.
static std::vector<double> durations_in(const Table& table, std::size_t column) {
  const auto is_headed = [&](const char* pattern) {
    return [&table, pattern](std::size_t at) { return mentions(table.label(at), pattern); };
  };
  constexpr auto kDuration =
      R"(^((pkt|frame|seg(ment)?|chunk) )?(dur(ation)?\b|len(gth)? \W*m?s)|extinf)";
  constexpr auto kUnitAlone = R"(^\W*((milli)?seconds?|m?secs?)\W*$)";
  constexpr auto kStart = R"(^(t |time )?(start|begin)( time)?\W*(m?s(ec\w*)?)?\W*$)";
  constexpr auto kEnd = R"(^(t |time )?(end|stop)( time)?\W*(m?s(ec\w*)?)?\W*$)";
  const auto start = std::ranges::find_if(table.unread, is_headed(kStart));
  const bool is_end = start != table.unread.end() && is_headed(kEnd)(column);
  const bool is_named = is_headed(kDuration)(column);
  if (has_own_unit(table, column) || !(is_end || is_named || is_headed(kUnitAlone)(column)))
    return {};
  std::vector<double> lengths;
  bool numbers_frames = is_end && !stated_unit_ms(table, column);
  for (std::size_t row = is_end ? 1 : 0; row < table.rows.size(); ++row) {
    const double last_end = is_end ? time_in(table.cell(row - 1, column)) : 0;
    lengths.push_back(time_in(table.cell(row, column)) - last_end);
    numbers_frames = numbers_frames && value_of(table.cell(row, *start)) == last_end + 1;
  }
  if (numbers_frames) return {};
  // Under a unit alone, what keeps rising is a clock.
  const bool is_clock = lengths.size() < 2 || !(lengths.back() < 1.1 * lengths.front()) ||
                        std::ranges::adjacent_find(lengths, std::greater_equal()) == lengths.end();
  if (!is_end && !is_named && is_clock) return {};
  std::erase_if(lengths, [](double length) { return !(length > 0); });
  // Those of a range of bytes differ from row to row.
  if (is_end && median(lengths, 0.75) > 1.02 * median(lengths, 0.25)) return {};
  return lengths;
}

static void refuse_other_durations(const Table& table, std::size_t column, double segment_ms) {
  constexpr double kSlack = 0.1;
  std::vector<double> lengths = durations_in(table, column);
  if (lengths.empty()) return;
  if (lengths.size() > 1) lengths.pop_back();  // The last segment may be short.
  std::vector<double> units = read_times(std::array{table.cell(0, column)}, false).units_ms;
  if (const auto unit_ms = stated_unit_ms(table, column); units.empty())
    units = unit_ms ? std::vector{*unit_ms} : std::vector<double>{1000, 1, 1e-3, 1e-6, 1.0 / 90};
  const double usual = median(lengths);
  if (std::ranges::none_of(units, [&](double unit_ms) {
        return std::abs(usual * unit_ms - segment_ms) <= kSlack * segment_ms;
      })) {
    table.refuse(fmt::format(
        "{} says that a row lasts {:.4g}, but `segment_ms` is {}. Give one row a segment, and "
        "its length as `segment_ms`. If the column has a unit of its own, put `ticks` in its "
        "heading",
        table.describe(column), usual, to_text(segment_ms)));
  }
}

static void refuse_other_times(const Table& table, const std::vector<double>& bytes,
                               double segment_ms) {
  std::vector<PlacedRow> rows;
  while (rows.size() < bytes.size()) rows.push_back({1.0 * rows.size(), bytes[rows.size()] == 0});
  const std::optional<RowClock> clock = read_clock(
      table, rows, rows.size(), {.format = TraceFormat::kSegments, .interval_ms = segment_ms});
  if (!clock || (clock->skipped.empty() && (clock->is_time || clock->pause < 2))) return;
  const std::string cure =
      ". Give one row a segment, in order, and a column to each layer. " + kIfSegments;
  for (const SkippedRows& skip : clock->skipped)
    table.refuse(describe_skip(table, *clock, skip) + cure, skip.row);
  table.refuse(table.describe(clock->column) + " has several rows for each value" + cure);
}

std::vector<LayerSizes> read_sizes_table(const TableFile& file, std::vector<std::string> names,
                                         double segment_ms) {
  Table table(file, names.empty() ? std::vector<std::string>{"layer1"} : names);
  if (is_headed_by_numbers(table)) table.raise_first_row();
  const std::size_t rows = table.rows.size();
  if (rows == 0) table.refuse("has no row of numbers");
  table.check_limit(rows, kMaxSizeRows, "row");
  // The segments' numbers are under that heading, or under none if they count from 0 or 1.
  const std::size_t index = table.find("segment").value_or(0);
  const double first = value_of(table.cell(0, index));
  const bool counts = first <= 1 && value_of(table.cell(1 % rows, 0)) == first + 1;
  const auto has_name = [&](const Table::Row& row) { return is_word(table.cell(row, index)); };
  const std::size_t named = std::ranges::count_if(table.rows, has_name);  // In place of a number.
  const bool numbered =
      table.find("segment") ? first >= 0 || 2 * named <= rows : counts && table.headings[0].empty();
  if (numbered) std::erase(table.unread, index);
  if (numbered && (rows > 2 || table.find("segment"))) table.read_once(table.name_of(index));
  for (std::size_t row = 0; numbered && row < rows; ++row) {
    if (table.whole(row, index) != first + row)
      table.refuse("is not the next segment; give one row a segment, in order", row);
  }
  // As `import` writes it.
  if (const std::optional<std::size_t> lengths = table.find("duration_ms");
      lengths && names.empty()) {
    refuse_other_durations(table, *lengths, segment_ms);
    std::erase(table.unread, *lengths);
  }
  if (names.empty()) names = names_of_layers(table);
  table.check_limit(names.size(), kMaxLayers, "layer");

  std::vector<LayerSizes> sizes(rows);
  std::vector<std::size_t> layers;
  std::vector<double> bytes(rows);
  for (const std::string& name : names) {
    const std::size_t column = layers.emplace_back(table.read_once(name));
    refuse_other_units(table, column);
    refuse_row_numbers(table, column);
    for (std::size_t row = 0; row < rows; ++row) {
      table.check_limit(table.whole(row, column), UINT32_MAX, "byte");
      bytes[row] += sizes[row].emplace_back(table.whole(row, column));
    }
  }
  table.check_last_line(layers);
  refuse_column_of_units(table, layers, sum_of(bytes));
  if (!numbered) refuse_other_rows(table, sizes, bytes);
  for (const std::size_t column : table.unread) refuse_other_durations(table, column, segment_ms);
  // A data frame numbers its rows whatever they are.
  if (!numbered || !table.find("segment")) refuse_other_times(table, bytes, segment_ms);
  constexpr double kLongestFrameMs = 100;
  if (!table.find("segment") && segment_ms > kLongestFrameMs)
    refuse_frames(table, layers[0], bytes);
  refuse_tiny_sizes(table, layers, bytes, segment_ms);
  table.note(counted(rows, "segment") + " of " + counted(names.size(), "layer"));
  if (!table.unread.empty()) table.note("not reading" + table.survey());
  return sizes;
}

}  // namespace layercast::inline scenario
