#include "study/sweep/sweep_csv.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <map>
#include <nlohmann/json.hpp>
#include <vector>

#include "results/export/csv.h"

namespace layercast::inline sweep {
namespace {

using Json = nlohmann::ordered_json;

class Sheet {
 public:
  void add_row(const Json& point) {
    rows_.emplace_back();
    add_cells("", point["values"]);
    for (const auto& field : point.items()) {
      if (field.value().is_primitive()) set(field.key(), field.value());
    }
    for (const auto& field : point.items()) {
      if (field.value().is_array()) add_list(field.key(), field.value());
    }
  }

  std::string text() {
    std::string text = fmt::format("{}\n", fmt::join(headings_, ","));
    for (std::vector<std::string>& row : rows_) {
      row.resize(headings_.size());
      text += fmt::format("{}\n", fmt::join(row, ","));
    }
    return text;
  }

 private:
  void add_list(const std::string& key, Json items) {
    for (std::size_t i = 0; i < items.size(); ++i) {
      const std::string name = items[i].value("name", std::to_string(i + 1));
      items[i].erase("name");
      add_cells(fmt::format("{}.{}.", key, name), items[i]);
    }
  }

  void add_cells(const std::string& prefix, const Json& fields) {
    for (const auto& field : fields.items()) set(prefix + field.key(), field.value());
  }

  void set(const std::string& heading, const Json& value) {
    const std::size_t column = columns_.try_emplace(heading, headings_.size()).first->second;
    if (column == headings_.size()) headings_.push_back(csv_text(heading));
    std::vector<std::string>& row = rows_.back();
    row.resize(headings_.size());
    if (!value.is_null())
      row[column] = value.is_string() ? csv_text(value.get<std::string>()) : value.dump();
  }

  std::map<std::string, std::size_t> columns_;
  std::vector<std::string> headings_;
  std::vector<std::vector<std::string>> rows_;
};

}  // namespace

std::string to_csv(const Json& points) {
  Sheet sheet;
  for (const Json& point : points) sheet.add_row(point);
  return sheet.text();
}

}  // namespace layercast::inline sweep
