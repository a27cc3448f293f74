#include "cluster/layout/layout_file.h"

#include <fmt/core.h>
#include <toml++/toml.h>

#include <algorithm>
#include <charconv>

#include "core/base/error.h"
#include "core/base/toml_depth.h"

namespace layercast::inline layout {
namespace {

constexpr unsigned kFormat = 1;
constexpr int kHexadecimal = 16;

constexpr std::string_view kPreamble =
    R"(# A Layercast cluster. Every machine needs a copy of this file.
# A node is named after its place in its list, and listens on {} ports from `port` on.
# You may move a tower, or any other node: it tells the rest where it is. A host with no
# address may run anywhere. `layercast add-hosts` adds more of those.
format = {}
id = "{:016x}"
)";

std::string list_key(RoleKind role) { return fmt::format("{}s", name_of(role)); }

BadInput complaint(const toml::source_region& where, std::string_view cause) {
  return BadInput(fmt::format("line {}: {}", where.begin.line, cause));
}

void refuse_unknown_keys(const toml::table& table, const std::vector<std::string>& known) {
  for (const auto& [key, value] : table) {
    if (std::ranges::find(known, key.str()) == known.end()) {
      throw complaint(key.source(), fmt::format("unknown key `{}`", key.str()));
    }
  }
}

template <typename T>
T field(const toml::table& table, std::string_view key, std::string_view expected) {
  const toml::node* found = table.get(key);
  // No field is a fraction, and toml++ would cast a huge one to an integer before checking it.
  if (found != nullptr && !found->is_floating_point()) {
    if (const std::optional<T> value = found->value<T>()) return *value;
  }
  throw complaint(found != nullptr ? found->source() : table.source(),
                  fmt::format("`{}` must be {}", key, expected));
}

std::uint64_t read_id(const toml::table& root) {
  const auto text = field<std::string>(root, "id", "hexadecimal digits in quotes");
  std::uint64_t id = 0;
  const char* end = text.data() + text.size();
  const std::from_chars_result result = std::from_chars(text.data(), end, id, kHexadecimal);
  if (result.ec != std::errc() || result.ptr != end) {
    throw complaint(root.get("id")->source(), "`id` must be up to 16 hexadecimal digits");
  }
  return id;
}

void read_nodes(const toml::table& root, RoleKind role, std::vector<Node>& nodes) {
  const toml::array* list = root[list_key(role)].as_array();
  if (list == nullptr) throw BadInput(fmt::format("the list `{}` is missing", list_key(role)));
  std::uint32_t index = 0;
  for (const toml::node& entry : *list) {
    const toml::table* table = entry.as_table();
    if (table == nullptr) throw complaint(entry.source(), "a node needs an `address` and a `port`");
    refuse_unknown_keys(*table, {"address", "port"});
    const auto port = field<std::uint16_t>(*table, "port", "a port number");
    const bool in_pool = role == RoleKind::kHost && !table->contains("address");
    nodes.push_back(
        {role, index++, in_pool ? "" : field<std::string>(*table, "address", "text"), port});
  }
}

toml::table parse_toml(std::string_view text) {
  refuse_deep_keys(text, "the layout");
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw complaint(error.source(), error.description());
  }
}

}  // namespace

std::string to_toml(const Layout& layout) {
  std::string text = fmt::format(kPreamble, kPortsPerNode, kFormat, layout.cluster_id);
  for (const RoleKind role : kRoleKinds) {
    text += fmt::format("\n{} = [\n", list_key(role));
    for (const Node& node : layout.with_role(role)) {
      const std::string address =
          node.address.empty() ? "" : fmt::format("address = \"{}\", ", node.address);
      text += fmt::format("  {{ {}port = {} }},  # {}\n", address, node.first_port, node.name());
    }
    text += "]\n";
  }
  return text;
}

Layout parse_layout(std::string_view text) {
  const toml::table root = parse_toml(text);
  refuse_newer_format("the layout", field<unsigned>(root, "format", "a whole number"), kFormat);
  refuse_unknown_keys(root, {"format", "id", "stores", "towers", "hosts", "collectors"});
  Layout layout{.cluster_id = read_id(root)};
  for (const RoleKind role : kRoleKinds) read_nodes(root, role, layout.nodes);
  validate(layout);
  return layout;
}

}  // namespace layercast::inline layout
