#include <numeric>
#include <regex>

#include "core/coding/plan.h"
#include "core/scenario/tables/clocks.h"
#include "core/scenario/tables/median.h"
#include "core/scenario/tables/sums.h"
#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {

// Sizes are each layer's own bytes. In a title, a unit after a number is some other quantity's.
static void refuse_other_units(const Table& table, std::size_t column) {
  constexpr auto kAnywhere = R"(\b(ki?|mi?|kilo|mega) ?b(ytes?|its?|ps)?\b|\b(bits|bps|bit/s)\b)";
  constexpr auto kInHeading =
      R"(ki?b(ytes?|its?)?\b|kilo|mega|bps|bitrate|bits\b|%|\b(bit|rate|packets|pkts?\s*$|cumul))";
  static const std::regex no_amount(R"(\b((layer|l)[ _]?\d+|(units?( of)?|in)\W+1\b))",
                                    std::regex::icase);
  static const std::regex quantity(R"((^|[^a-z\d])\d+([.,]\d+)* ?-?[a-z]+(/s)?)",
                                   std::regex::icase);
  bool is_other =
      mentions(table.label(column), kAnywhere) || mentions(table.label(column), kInHeading);
  for (std::string_view rest = table.remarks; !rest.empty() && !is_other;) {
    const std::string line(take_line(rest).substr(0, 1024));
    const std::string unnumbered = std::regex_replace(line, no_amount, "layer ");
    is_other = mentions(in_words(std::regex_replace(unnumbered, quantity, " ")), kAnywhere);
  }
  if (is_other)
    table.refuse("a title or heading gives kB or another unit; sizes are each layer's own bytes");
}

// As pandas writes them for a frame without names. No segment has layers of 0, 1 and 2 bytes.
static bool is_headed_by_numbers(const Table& table) {
  constexpr double kLeastBytes = 60;
  if (table.rows.size() < 2 || !table.headings.back().empty()) return false;
  const double first = value_of(table.cell(0, 0));
  double most = 0;
  for (std::size_t column = 0; column < table.headings.size(); ++column) {
    if (value_of(table.cell(0, column)) != first + column) return false;
    most = std::max(most, value_of(table.cell(1, column)));
  }
  return first <= 1 && most > kLeastBytes;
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

static std::vector<std::string> names_of_layers(const Table& table) {
  constexpr std::size_t kMostFrames = 60, kFewRows = 8, kReordering = 4;
  table.check_limit(table.unread.size(), kMaxTableColumns, "column");
  const bool is_doubtful = table.may_hide_headings() || has_column_of_sums(table);
  std::vector<std::string> names;
  for (const std::size_t column : table.unread) {
    double peak = 0;
    for (std::size_t row = 0; row < table.rows.size(); ++row)
      peak = std::max(peak, value_of(table.cell(row, column)));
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

// Without the segments' numbers, the rest must show that each row is one segment.
static void refuse_other_rows(const Table& table, const std::vector<LayerSizes>& sizes) {
  const std::string if_sound = R"(If each row is one segment, number them in a column "segment")";
  std::vector<std::vector<std::int64_t>> values;
  std::vector<double> bytes(sizes.size());
  for (const LayerSizes& row : sizes) {
    bytes[values.size()] = std::accumulate(row.begin(), row.end(), 0.0);
    values.emplace_back(row.begin(), row.end());
  }
  if (const auto sums = rows_of_sums(values, 0); !sums.empty())
    table.refuse("sums up the others; remove it. " + if_sound, sums.front());

  const double usual = std::max(median(bytes), 1.0);
  std::vector<RowSpan> spans(bytes.size());
  for (std::size_t row = 0; row < bytes.size(); ++row)
    spans[row] = {1.0 * row, bytes[row] / usual, bytes[row] == 0};
  table.check_limit(table.unread.size(), kMaxTableColumns, "column");
  bool has_own_times = false;
  std::optional<std::size_t> shared;
  for (const std::size_t column : table.unread) {
    for (std::size_t row = 0; row < sizes.size(); ++row) {
      for (const std::string_view label : {"total", "sum", "average", "mean"}) {
        if (lower_case(table.cell(row, column)) == label)
          table.refuse("is a summary; remove it. " + if_sound, row);
      }
    }
    const std::optional<Clock> clock = read_clock(table, column, spans);
    if (!clock) continue;
    if (clock->rows_a_tick > 1) {
      shared = column;
    } else if (clock->missteps.empty()) {
      has_own_times |= !clock->counts;
    } else {
      refuse_misstep(table, column, clock->missteps.front(),
                     "Give one row a segment, in order. " + if_sound);
    }
  }
  if (shared && !has_own_times) {
    table.refuse(
        table.describe(*shared) +
        " has several rows for each value. Give one row a segment, and a column to each layer. " +
        if_sound);
  }
}

std::vector<LayerSizes> read_sizes_table(const TableFile& file, std::vector<std::string> names) {
  Table table(file, names.empty() ? std::vector<std::string>{"layer1"} : names);
  if (is_headed_by_numbers(table)) table.raise_first_row();
  const std::size_t rows = table.rows.size();
  if (rows == 0) table.refuse("has no row of numbers");
  table.check_limit(rows, kMaxSizeRows, "row");
  // The segments' numbers are under that heading, or under none if they count from 0 or 1.
  const std::size_t index = table.find("segment").value_or(0);
  const double first = value_of(table.cell(0, index));
  const bool counts = first <= 1 && value_of(table.cell(1 % rows, 0)) == first + 1;
  const bool numbered = table.find("segment") ? first >= 0 : counts && table.headings[0].empty();
  if (numbered) std::erase(table.unread, index);
  if (numbered && (rows > 2 || table.find("segment"))) table.read_once(table.name_of(index));
  for (std::size_t row = 1; numbered && row < rows; ++row) {
    if (table.whole(row, index) != table.whole(row - 1, index) + 1)
      table.refuse("is not the next segment; give one row a segment, in order", row);
  }
  if (names.empty()) names = names_of_layers(table);
  table.check_limit(names.size(), kMaxLayers, "layer");

  std::vector<LayerSizes> sizes(rows);
  for (const std::string& name : names) {
    const std::size_t column = table.read_once(name);
    refuse_other_units(table, column);
    for (std::size_t row = 0; row < rows; ++row) {
      table.check_limit(table.whole(row, column), UINT32_MAX, "byte");
      sizes[row].emplace_back(table.whole(row, column));
    }
  }
  if (!numbered) refuse_other_rows(table, sizes);
  table.note(counted(rows, "segment") + " of " + counted(names.size(), "layer"));
  if (!table.unread.empty()) table.note("not reading" + table.survey());
  return sizes;
}

}  // namespace layercast::inline scenario
