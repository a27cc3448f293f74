#include "cluster/layout/placement.h"

#include <fmt/core.h>

#include <algorithm>
#include <iterator>
#include <limits>
#include <regex>
#include <sstream>
#include <utility>

#include "cluster/layout/address.h"
#include "core/base/files.h"
#include "os/random_id.h"

namespace layercast::inline layout {
namespace {

// Each line's words, without its comment.
std::vector<std::vector<std::string>> words_by_line(std::string_view text) {
  std::vector<std::vector<std::string>> lines;
  for (text = without_byte_order_mark(text); !text.empty();) {
    std::string line(text.substr(0, text.find_first_of("\r\n")));
    text.remove_prefix(line.size());
    text.remove_prefix(text.starts_with("\r\n") ? 2 : !text.empty());
    std::ranges::replace(line, ',', ' ');
    std::istringstream words(line.substr(0, line.find('#')));
    lines.emplace_back(std::istream_iterator<std::string>(words),
                       std::istream_iterator<std::string>());
  }
  return lines;
}

// What tools print around a column would pass for the names of machines.
void refuse_heading_and_rules(const Path& file,
                              const std::vector<std::vector<std::string>>& lines) {
  static const std::regex heading(
      "((host|node|server|machine|private|public|internal|external)[-_]?)?"
      "(hosts?|nodes?|servers?|machines?|names?|fqdn|(ip(v[46])?[-_]?)?addr(ess(es)?)?|ip(s|v[46])?"
      ")",
      std::regex::icase);
  constexpr std::size_t kLongestHeading = 32;
  bool is_first = true;
  for (std::size_t line = 0; line < lines.size(); ++line) {
    if (lines[line].empty()) continue;
    const std::string& word = lines[line].front();
    const bool is_heading = std::exchange(is_first, false) && word.size() < kLongestHeading &&
                            std::regex_match(word, heading);
    if (!is_heading && word.find_first_not_of("-_") != word.npos) continue;
    throw BadInput(fmt::format("{}, line {}: \"{}\" {}", file.string(), line + 1, word,
                               is_heading ? "may be a heading; put a # before it. If it is a "
                                            "machine, move it down a line or use --hosts"
                                          : "is no address; put a # before it"));
  }
}

}  // namespace

std::vector<std::string> split_addresses(std::string_view list) {
  std::vector<std::string> addresses;
  for (const std::vector<std::string>& words : words_by_line(list)) {
    addresses.insert(addresses.end(), words.begin(), words.end());
  }
  return addresses;
}

std::vector<std::string> read_addresses(const Path& file) {
  constexpr std::size_t kMostBytes = std::size_t{8} << 20;
  const std::string text = read_file(file, kMostBytes);
  if (text.find('\0') != std::string::npos) {
    throw BadInput(file.string() + ": is UTF-16 or not text at all; save it as UTF-8");
  }
  const auto lines = words_by_line(text);
  const auto crowded =
      std::ranges::find_if(lines, [](const auto& words) { return words.size() > 1; });
  if (crowded != lines.end()) {
    throw BadInput(fmt::format(
        "{}, line {}: has {} words; give one address a line, and put a # before any remark",
        file.string(), crowded - lines.begin() + 1, crowded->size()));
  }
  refuse_heading_and_rules(file, lines);
  return split_addresses(text);
}

Layout place_nodes(const std::map<RoleKind, std::vector<std::string>>& addresses,
                   std::uint32_t first_port) {
  constexpr std::uint64_t kTooHigh = std::numeric_limits<std::uint16_t>::max();
  Layout layout{.cluster_id = random_id()};
  for (const auto& [role, list] : addresses) {
    std::uint32_t index = 0;
    for (const std::string& address : list) layout.nodes.push_back({role, index++, address});
  }
  // A node that is not on loopback listens there too, and may be on the same machine as those.
  std::map<std::string, std::uint64_t> placed;
  std::uint64_t unused = first_port;
  for (const bool on_loopback : {true, false}) {
    const std::uint64_t first = unused;
    for (Node& node : layout.nodes) {
      if (node.address.empty() || is_loopback(node.address) != on_loopback) continue;
      const std::uint64_t port = first + kPortsPerNode * placed[machine_at(node.address)]++;
      node.first_port = std::min(port, kTooHigh);
      unused = std::max(unused, port + kPortsPerNode);
    }
  }
  for (Node& node : layout.nodes) {
    if (node.address.empty()) node.first_port = std::min(unused, kTooHigh);
  }
  validate(layout);
  return layout;
}

}  // namespace layercast::inline layout
