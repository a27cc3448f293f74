#include "core/scenario/tables/sizes_file.h"

#include <algorithm>
#include <charconv>
#include <limits>
#include <map>
#include <optional>

#include "core/coding/plan.h"
#include "core/scenario/limits.h"
#include "core/scenario/tables/table_reader.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

// The 2 of "layer2", "layer 2 (bytes)" or "l_2".
std::optional<std::size_t> layer_in_title(std::string_view title) {
  const std::size_t digits = title.find_first_of("0123456789");
  if (digits == std::string_view::npos) return std::nullopt;
  const std::string_view word = title.substr(0, std::min(digits, title.find_first_of(" _-")));
  if (word != "layer" && word != "l") return std::nullopt;
  std::size_t layer = 0;
  std::from_chars(title.data() + digits, title.data() + title.size(), layer);
  return layer;
}

// Empty unless the titles number all the layers, from 0 or from 1.
std::vector<std::size_t> titled_layers(const TableReader& table) {
  std::map<std::size_t, std::size_t> by_layer;
  for (std::size_t column = 0; column < table.header().size(); ++column) {
    const std::optional<std::size_t> layer = layer_in_title(table.header()[column]);
    if (layer && !by_layer.emplace(*layer, column).second) {
      table.refuse("two columns above are headed as layer " + std::to_string(*layer));
    }
  }
  std::vector<std::size_t> columns;
  std::size_t expected = by_layer.contains(0) ? 0 : 1;
  for (const auto& [layer, column] : by_layer) {
    if (layer != expected) {
      table.refuse("a column above is headed as layer " + std::to_string(layer) +
                   ", but none as layer " + std::to_string(expected));
    }
    columns.push_back(column);
    ++expected;
  }
  return columns;
}

// By its title, or else the first column if it starts at 0 or 1 and goes up by one.
std::optional<std::size_t> segment_column(TableReader table) {
  const std::vector<std::string>& header = table.header();
  const auto titled = std::ranges::find_if(
      header, [](const std::string& title) { return title.starts_with("seg"); });
  if (table.cells().size() == 1) return std::nullopt;
  if (titled != header.end()) return titled - header.begin();
  if (!titled_layers(table).empty()) return std::nullopt;
  const std::uint64_t first = table.whole(0);
  table.next();
  if (first <= 1 && (table.done() || table.whole(0) == first + 1)) return 0;
  return std::nullopt;
}

std::vector<std::size_t> layer_columns(const TableReader& table,
                                       std::optional<std::size_t> segments) {
  std::vector<std::size_t> columns = titled_layers(table);
  if (columns.empty()) {
    for (std::size_t column = 0; column < table.cells().size(); ++column) {
      if (column != segments) columns.push_back(column);
    }
  }
  if (columns.size() > kMaxLayers) {
    table.refuse("has " + counted(columns.size(), "layer") + ", and the limit is " +
                 std::to_string(kMaxLayers));
  }
  return columns;
}

}  // namespace

SizesTable parse_sizes(std::string_view text, const std::string& file) {
  TableReader table(text, file);
  if (table.done()) table.refuse("is empty");
  const std::optional<std::size_t> segments = segment_column(table);
  const std::uint64_t first_segment = segments ? table.whole(*segments) : 0;
  SizesTable sizes{.columns = layer_columns(table, segments)};
  for (; !table.done(); table.next()) {
    if (sizes.rows.size() == kMaxSizeRows) {
      table.refuse("passes the limit of " + counted(kMaxSizeRows, "row"));
    }
    const std::uint64_t due = first_segment + sizes.rows.size();
    if (segments && table.whole(*segments) != due) {
      table.refuse("has segment " + std::to_string(table.whole(*segments)) + " where " +
                   std::to_string(due) + " is due; the rows must be in order, with none missing");
    }
    LayerSizes& row = sizes.rows.emplace_back();
    for (const std::size_t column : sizes.columns) {
      const std::uint64_t bytes = table.whole(column);
      if (bytes > std::numeric_limits<std::uint32_t>::max()) {
        table.refuse(counted(bytes, "byte") + " are too many for one layer");
      }
      row.push_back(static_cast<std::uint32_t>(bytes));
    }
  }
  return sizes;
}

}  // namespace layercast::inline scenario
