#include "core/scenario/tables/headings.h"

#include "core/base/files.h"
#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {

std::vector<std::string_view> cells_of(std::string_view line, char separator) {
  std::vector<std::string_view> cells;
  bool quoted = false;
  for (std::size_t at = 0, begin = 0; at <= line.size(); ++at) {
    if (at < line.size() && line[at] == '"') quoted = !quoted;
    if (at < line.size() && (quoted || line[at] != separator)) continue;
    std::string_view cell = trimmed(line.substr(begin, at - begin));
    if (cell.size() > 1 && cell.front() == '"') cell = trimmed(cell.substr(1, cell.size() - 2));
    if (separator != ' ' || !cell.empty()) cells.push_back(cell);
    begin = at + 1;
  }
  return cells;
}

std::string bare_number(std::string_view cell) {
  constexpr std::string_view kMinus = "\u2212";
  std::string number = lower_case(cell.substr(cell.starts_with('+') && !cell.starts_with("+-")));
  if (number.starts_with(kMinus)) number.replace(0, kMinus.size(), "-");
  if (number.ends_with("db")) number.resize(number.size() - 2);
  return std::string(trimmed(number));
}

bool is_value(std::string_view cell) {
  if (cell.empty() || cell.front() == ',' || cell.back() == ',') return false;
  return cell.find_first_not_of("0123456789.,") == cell.npos ||
         std::isfinite(value_of(bare_number(cell)));
}

bool is_broken_value(std::string_view cell) {
  constexpr std::size_t kLongest = 24;
  return cell.size() <= kLongest && !is_value(cell) &&
         mentions(cell, R"(^([-+<]?(nan|inf(inity)?|n[/.]?a\.?|null|none|nil|undefined)>?|-|--|\?+)"
                        R"(|#(n/a|n[/.]?[vd]|[a-z/0]+[!?])|missing|error|timeout)"
                        R"(|(０|１|２|３|４|５|６|７|８|９)+)"
                        R"(|[[:punct:]]*\d[\d.,]*[[:punct:]]*|\d+[ol]\d*)$)");
}

bool is_word(std::string_view cell) {
  return !cell.empty() && !is_value(cell) && !is_broken_value(cell);
}

bool is_unit(std::string_view cell) {
  return mentions(
      cell,
      R"(^([\[(].*[\])]|[[:punct:] ]*((([mun]|µ)?s(ec(ond)?s?)?|dbm?|count|packets)"
      R"(|pkts?|frames|percent|bool|flag|[km]?i?(b|bytes?|bits?|bps))\b[[:punct:] ]*){0,4})$)");
}

bool is_comment(std::string_view line) {
  return line.starts_with('#') && !mentions(line, "^#(n/a|n[/.]?[vd]\\b|[a-z/0]+[!?])");
}

bool is_same_name(std::string_view one, std::string_view other) {
  const auto fold = [](std::string_view name) {
    std::string folded = lower_case(name);
    std::erase_if(folded, [](char letter) { return letter == ' ' || letter == '_'; });
    return folded;
  };
  return fold(one) == fold(other);
}

std::string in_words(std::string_view name) {
  const auto is_in = [&](std::size_t at, char first, char last) {
    return at < name.size() && name[at] >= first && name[at] <= last;
  };
  std::string words;
  for (std::size_t at = 0; at < name.size(); ++at) {
    words += name[at] == '_' ? ' ' : name[at];
    // The B of kB and MiB begins no word, and ends one.
    const bool ends_a_unit = is_in(at + 1, 'B', 'B') && !is_in(at + 2, 'a', 'z');
    const bool is_hump = is_in(at, 'a', 'z') && is_in(at + 1, 'A', 'Z') && !ends_a_unit;
    const bool follows_a_unit =
        name[at] == 'B' && is_in(at + 1, 'A', 'Z') && !is_in(at + 2, 'A', 'Z');
    if (is_hump || follows_a_unit || (is_in(at, '0', '9') && is_in(at + 1, 'A', 'z'))) words += ' ';
  }
  return words;
}

std::string_view take_line(std::string_view& text) {
  const std::string_view line = text.substr(0, text.find_first_of("\r\n"));
  text.remove_prefix(line.size());
  text.remove_prefix(text.starts_with("\r\n") ? 2 : !text.empty());
  return without_byte_order_mark(line);
}

std::optional<HeadingLine> find_heading_line(std::string_view text,
                                             std::span<const std::string> names) {
  const auto is_named = [&](std::string_view cell) {
    return !cell.empty() && !is_value(cell) &&
           std::ranges::any_of(names, [&](const auto& name) { return is_same_name(cell, name); });
  };
  std::vector<std::pair<std::size_t, std::string_view>> candidates;
  std::string_view values;
  for (std::size_t number = 1; !text.empty() && values.empty(); ++number) {
    const std::string_view line = take_line(text);
    const bool is_remark = is_comment(line);
    bool has_name = false, has_value = false;
    for (const char separator : kSeparators) {
      const auto cells = cells_of(line.substr(is_remark), separator);
      const bool holds_value = std::ranges::any_of(cells, is_value);
      has_name |= !holds_value && std::ranges::any_of(cells, is_named);
      // A title may have a number too, but does not begin with it.
      has_value |= holds_value && (!candidates.empty() || is_value(cells.front()));
    }
    if (has_name) candidates.emplace_back(number, line);
    if (!has_name && has_value && !is_remark) values = line;
  }
  if (candidates.empty() || values.empty()) return std::nullopt;

  const auto as_headings = [&](std::size_t number,
                               std::string_view line) -> std::optional<HeadingLine> {
    // The mark of a comment may also be the heading of the rows' numbers.
    const bool is_own_cell = line.size() > 1 && kSeparators.find(line[1]) != line.npos;
    for (const std::size_t begin : {std::size_t{is_comment(line)}, std::size_t{0}}) {
      if (begin == 0 && is_comment(line) && !is_own_cell) break;
      HeadingLine found{number, begin, {}};
      for (const char separator : kSeparators) {
        const auto cells = cells_of(line.substr(begin), separator);
        const std::size_t width = cells_of(values, separator).size();
        const bool must_be_alike = separator == ' ' || is_comment(line);
        const bool fits = must_be_alike ? cells.size() == width : cells.size() == 1 || width > 1;
        const bool keeps_mark = begin == 1 && line[1] == separator && separator != ' ';
        if (fits && !keeps_mark && std::ranges::any_of(cells, is_named))
          found.separators += separator;
      }
      // A remark of one word is no heading of several columns.
      const auto is_parted = [&](char separator) { return cells_of(values, separator).size() > 1; };
      if (is_comment(line) && std::ranges::any_of(kSeparators, is_parted))
        std::erase_if(found.separators, std::not_fn(is_parted));
      if (!found.separators.empty()) return found;
    }
    return std::nullopt;
  };
  const std::string_view last = candidates.back().second;
  std::optional<HeadingLine> found = as_headings(candidates.back().first, last);
  if (!found) return std::nullopt;
  for (const auto& [number, line] : candidates) {
    const std::optional<HeadingLine> other = as_headings(number, line);
    if (!other || (is_comment(line) && !is_comment(last))) continue;
    for (const char separator : found->separators) {
      const auto ours = cells_of(last.substr(found->begin), separator);
      const auto theirs = cells_of(line.substr(other->begin), separator);
      for (std::size_t at = 0; at < ours.size() && ours.size() == theirs.size(); ++at) {
        if (is_named(theirs[at]) && !is_same_name(theirs[at], ours[at]) && !theirs.back().empty())
          found->rival = number;
      }
    }
  }
  return found;
}

}  // namespace layercast::inline scenario
