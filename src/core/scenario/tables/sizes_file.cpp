#include "core/scenario/tables/sizes_file.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>
#include <map>

#include "core/coding/plan.h"
#include "core/scenario/limits.h"
#include "core/scenario/tables/heading.h"
#include "core/scenario/tables/trace_columns.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

constexpr std::string_view kNoSizes =
    "time timestamp ts pts dts date start end duration sec secs second seconds ms msec us "
    "total sum cumulative cum frames psnr ssim vmaf qp crf width height";
constexpr std::string_view kRemedy = "; head each layer's own bytes layer1, layer2 and on";

bool is_bytes(std::string_view heading) {
  return !mentions(heading, kOtherUnits) && !mentions(heading, kNoSizes);
}

// The 2 of "layer2", "Layer 2 (bytes)" or "size_l2".
std::optional<std::size_t> layer_number(std::string_view heading, std::string_view layer_words) {
  const std::vector<std::string> words = words_of(heading);
  for (std::size_t i = 1; i < words.size(); ++i) {
    const auto number = to_number<std::size_t>(words[i]);
    if (number && mentions(words[i - 1], layer_words)) return number;
  }
  return std::nullopt;
}

// Empty unless headings number the layers. A column headed "base" comes below them.
Columns numbered_layers(const Table& table) {
  const auto has_bytes = [&](std::size_t column) { return is_bytes(table.heading(column)); };
  Columns layers = table.columns_where([&](std::size_t column) {
    return means(table.heading(column), "base bl", "layer size b bytes");
  });
  std::map<std::size_t, Columns> by_number;
  for (std::size_t column = 0; column < table.width(); ++column) {
    const auto number =
        layer_number(table.heading(column), layers.empty() ? "layer l" : "layer l el enh");
    if (number) by_number[*number].push_back(column);
  }
  if (by_number.empty()) return {};
  std::size_t due = std::min(by_number.begin()->first, 1 + layers.size());
  for (const auto& [number, columns] : by_number) {
    const std::string layer = "layer " + std::to_string(due);
    if (number != due++) table.refuse("has " + table.describe(columns) + ", but none for " + layer);
    if (std::ranges::count_if(columns, has_bytes) != 1) {
      table.refuse("has " + table.describe(columns) + " for " + layer +
                   ", and needs just one, of its own bytes");
    }
    layers.push_back(*std::ranges::find_if(columns, has_bytes));
  }
  return layers;
}

// By its heading, or else the first column if it starts at 0 or 1 and goes up by one.
Columns segment_column(const Table& table, const Columns& layers) {
  if (table.width() == 1) return {};
  Columns headed = table.columns_where([&](std::size_t column) {
    return means(table.heading(column), "segment segments seg", "no nr num number id idx index");
  });
  if (!headed.empty() || !layers.empty() || !is_bytes(table.heading(0))) return headed;
  const std::uint64_t first = to_whole(table.cell(0, 0)).value_or(2);
  const bool counts = first <= 1 && (table.rows() == 1 || to_whole(table.cell(1, 0)) == first + 1);
  return counts ? Columns{0} : Columns{};
}

// Whether it goes on rising as a clock does, if out of order by a few frames.
bool rises_like_time(const Table& table, std::size_t column) {
  constexpr std::size_t kRowsToTell = 5;
  const std::size_t lag = std::clamp<std::size_t>(table.rows() / 4, 1, 16);
  if (table.rows() < (table.whole(0, column) == 0 && column == 0 ? 2 : kRowsToTell)) return false;
  for (std::size_t row = lag; row < table.rows(); ++row) {
    if (table.whole(row, column) <= table.whole(row - lag, column)) return false;
  }
  return true;
}

Columns unnumbered_layers(const Table& table, const Columns& segments) {
  const auto refuse = [&](const Columns& columns, std::string_view cause) {
    table.refuse(fmt::format("the numbers in {} {}{}", table.describe(columns), cause, kRemedy));
  };
  const auto has_digit = [](std::string_view cell) {
    return cell.find_first_of("0123456789") != std::string_view::npos;
  };
  Columns layers = table.columns_where([&](std::size_t column) {
    const std::string_view heading = table.heading(column);
    if (std::ranges::count(segments, column) > 0 || table.count(column, has_digit) == 0)
      return false;
    if (means(heading, kNoSizes, "t s db b byte bytes size segment") || means(heading, "t s"))
      return false;
    if (!is_bytes(heading)) refuse({column}, "are not a layer's bytes");
    return true;
  });
  if (layers.empty())
    refuse(table.columns_where([](auto) { return true; }), "are not a layer's bytes");
  if (!table.has_headings() && table.cell(0, 0) == "0" && table.cell(0, 1) == "1") {
    table.refuse(0, fmt::format("numbers the columns, it seems{}", kRemedy));
  }
  Columns clocks = layers;
  std::erase_if(clocks, [&](std::size_t column) { return !rises_like_time(table, column); });
  if (!clocks.empty() && (clocks.size() < layers.size() || table.whole(0, clocks.front()) == 0)) {
    refuse(clocks, "keep rising, as times do");
  }
  return layers;
}

}  // namespace

std::vector<LayerSizes> read_sizes_table(const Table& table, const std::vector<std::string>& names,
                                         std::vector<std::string>& notes) {
  if (table.rows() == 0) table.refuse("is empty");
  table.check_limit(table.rows(), kMaxSizeRows, "row");
  Columns layers = names.empty() ? numbered_layers(table) : Columns{};
  for (const std::string& name : names) layers.push_back(sequence_column(table, name));
  const Columns segments = segment_column(table, layers);
  if (layers.empty()) layers = unnumbered_layers(table, segments);
  table.check_limit(layers.size(), kMaxLayers, "layer");

  std::vector<LayerSizes> sizes(table.rows());
  for (std::size_t row = 0; row < table.rows(); ++row) {
    for (const std::size_t column : segments) {
      const std::uint64_t due = table.whole(0, column) + row;
      if (table.whole(row, column) == due) continue;
      table.refuse(row, "has segment " + std::to_string(table.whole(row, column)) + " where " +
                            std::to_string(due) +
                            " is due; the rows must be in order, with none missing");
    }
    for (const std::size_t column : layers) {
      const std::uint64_t bytes = table.whole(row, column);
      if (bytes > std::numeric_limits<std::uint32_t>::max()) {
        table.refuse(row, counted(bytes, "byte") + " are too many for one layer");
      }
      sizes[row].push_back(static_cast<std::uint32_t>(bytes));
    }
  }
  const Columns others = table.columns_where([&](std::size_t column) {
    return std::ranges::count(layers, column) + std::ranges::count(segments, column) == 0;
  });
  notes.push_back(table.file() + ": " + counted(table.rows(), "segment") +
                  ", with the layers' bytes from " + table.describe(layers) +
                  (others.empty() ? "" : ", and not " + table.describe(others)) + ".");
  return sizes;
}

}  // namespace layercast::inline scenario
