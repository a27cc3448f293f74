#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <list>
#include <map>
#include <mutex>
#include <optional>

#include "cluster/layout/authority.h"
#include "cluster/layout/layout.h"
#include "cluster/layout/layout_file.h"
#include "core/base/error.h"

namespace layercast::inline layout {
namespace {

constexpr const char* kLayoutFile = "cluster.toml";
// The layout until all keys are there. An attempt that was interrupted may be repeated.
constexpr const char* kDraftFile = "cluster.toml.unfinished";
constexpr const char* kKeysFolder = "keys";
constexpr const char* kAuthority = "authority";  // Its folder among those.
constexpr std::size_t kMaxLayoutBytes = std::size_t{8} << 20;

Keys keys_in(const Path& cluster, const std::string& name) {
  const Path folder = cluster / kKeysFolder / name;
  return {cluster / "authority.pem", folder / "certificate.pem", folder / "private-key.pem"};
}

void refuse_if_taken(const Path& cluster) {
  const auto is_there = [](const Path& path) { return access(path.c_str(), F_OK) == 0; };
  if (is_there(cluster / kLayoutFile)) {
    throw BadInput(cluster.string() + " already holds a cluster");
  }
  if (is_there(cluster / kDraftFile)) return;
  for (const Path& path : {keys_in(cluster, kOperator).authority, cluster / kKeysFolder}) {
    if (!is_there(path) || std::filesystem::is_empty(path)) continue;
    throw BadInput(path.string() + " would be replaced; move it away, or choose another directory");
  }
}

void make_private_folder(const Path& path) {
  if (mkdir(path.c_str(), S_IRWXU) != 0 && (errno != EEXIST || chmod(path.c_str(), S_IRWXU) != 0)) {
    throw_errno("cannot create " + path.string());
  }
}

// Unlike write_file, it does not wait for the disk, which thousands of files could not afford.
void write_private_file(const Path& path, std::string_view content) {
  unlink(path.c_str());
  const Descriptor file(
      open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file || write(file.get(), content.data(), content.size()) != std::ssize(content)) {
    throw_errno("cannot write " + path.string());
  }
}

void write_credentials(const Path& cluster, const std::string& name,
                       const Credentials& credentials) {
  const Keys keys = keys_in(cluster, name);
  make_private_folder(keys.private_key.parent_path());
  write_private_file(keys.certificate, credentials.certificate);
  write_private_file(keys.private_key, credentials.private_key);
}

void issue(const Path& cluster, const Authority& authority, std::span<const Node> nodes) {
  for (const Node& node : nodes) {
    write_credentials(cluster, node.name(), authority.issue(node.name(), node.address));
  }
}

void write_keys(const Path& cluster, const Layout& layout) {
  const Authority authority(layout.cluster_id);
  make_private_folder(cluster / kKeysFolder);
  write_credentials(cluster, kAuthority, authority.credentials());
  write_credentials(cluster, kOperator, authority.issue(kOperator, ""));
  issue(cluster, authority, layout.nodes);
  write_file(keys_in(cluster, kOperator).authority, authority.credentials().certificate);
}

Descriptor lock_for_writing(const Path& cluster) {
  Descriptor lock = lock_directory(cluster);
  if (!lock) throw BadInput("another command is writing to " + cluster.string());
  return lock;
}

// The same for all, so that each takes the first ports that are free on its machine.
std::uint16_t port_of_the_pool(const Layout& layout) {
  std::uint32_t unused = 0;
  for (const Node& node : layout.nodes) {
    if (node.address.empty()) return node.first_port;
    unused = std::max<std::uint32_t>(unused, node.first_port + kPortsPerNode);
  }
  return std::min<std::uint32_t>(unused, UINT16_MAX);
}

}  // namespace

struct Node::Whereabouts {
  std::mutex mutex;
  std::optional<Location> heard;
  std::list<std::function<void()>> watchers;
};

struct Layout::LaterHosts {
  std::mutex mutex;
  std::map<std::uint32_t, Node> by_index;
};

const Node* Layout::host(std::uint32_t index) const {
  const auto key = [](const Node& node) { return std::pair(node.role, node.index); };
  const std::pair wanted(RoleKind::kHost, index);
  const auto listed = std::ranges::lower_bound(nodes, wanted, {}, key);
  if (listed != nodes.end() && key(*listed) == wanted) return &*listed;
  if (!later_hosts || index >= kMaxHosts) return nullptr;
  const std::lock_guard lock(later_hosts->mutex);
  const auto [place, is_new] =
      later_hosts->by_index.try_emplace(index, Node{RoleKind::kHost, index});
  if (is_new) place->second.whereabouts = std::make_shared<Node::Whereabouts>();
  return &place->second;
}

std::uint32_t Layout::hosts_heard_of() const {
  if (later_hosts) {
    const std::lock_guard lock(later_hosts->mutex);
    const auto& later = later_hosts->by_index;
    const auto last = std::find_if(later.rbegin(), later.rend(), [](const auto& entry) {
      return !entry.second.latest().address.empty();
    });
    if (last != later.rend()) return last->first + 1;
  }
  return std::ranges::count(nodes, RoleKind::kHost, &Node::role);
}

Node Node::latest() const {
  Node node = *this;
  if (!whereabouts) return node;
  const std::lock_guard lock(whereabouts->mutex);
  if (whereabouts->heard) {
    node.address = whereabouts->heard->address;
    node.first_port = whereabouts->heard->first_port;
  }
  return node;
}

void Node::note_location(const Location& heard) const {
  const std::lock_guard lock(whereabouts->mutex);
  if (std::exchange(whereabouts->heard, heard).value_or(location()) == heard) return;
  for (const auto& moved : whereabouts->watchers) moved();
}

std::shared_ptr<void> Node::on_move(std::function<void()> moved) const {
  if (!whereabouts) return nullptr;
  const std::lock_guard lock(whereabouts->mutex);
  const auto place = whereabouts->watchers.insert(whereabouts->watchers.end(), std::move(moved));
  return {nullptr, [shared = whereabouts, place](void* /*nothing*/) {
            const std::lock_guard leaving(shared->mutex);
            shared->watchers.erase(place);
          }};
}

ClusterDirectory::ClusterDirectory(const Path& path, Layout layout)
    : path_(std::filesystem::absolute(path)), layout_(std::move(layout)) {
  for (Node& node : layout_.nodes) node.whereabouts = std::make_shared<Node::Whereabouts>();
  layout_.later_hosts = std::make_shared<Layout::LaterHosts>();
}

void ClusterDirectory::relocate(const Node& node, const Location& location) {
  Node& own = *std::ranges::find(layout_.nodes, node);
  own.address = location.address;
  own.first_port = location.first_port;
  validate_place(own);
}

ClusterDirectory ClusterDirectory::create(const Path& path, const Layout& layout) {
  validate(layout);
  const Descriptor lock = lock_for_writing(path);
  refuse_if_taken(path);
  write_file(path / kDraftFile, to_toml(layout));
  write_keys(path, layout);
  std::filesystem::rename(path / kDraftFile, path / kLayoutFile);
  sync_directory(path);
  return {path, layout};
}

ClusterDirectory ClusterDirectory::open(const Path& path) {
  const Path file = path / kLayoutFile;
  const std::string text = read_file(file, kMaxLayoutBytes);
  try {
    return {path, parse_layout(text)};
  } catch (const BadInput& error) {
    throw BadInput(fmt::format("{}: {}", file.string(), error.what()));
  }
}

std::vector<Node> ClusterDirectory::add_hosts(const Path& path, std::uint32_t count) {
  open(path);  // Taking the lock would make the directory.
  const Descriptor lock = lock_for_writing(path);
  Layout layout = open(path).layout();
  const std::uint32_t hosts = layout.with_role(RoleKind::kHost).size();
  if (count == 0 || count > kMaxHosts - hosts) {
    throw BadInput(
        fmt::format("--count must be at least 1, and this cluster has room for {} more hosts",
                    kMaxHosts - hosts));
  }
  const Keys own = keys_in(path, kAuthority);
  if (access(own.private_key.c_str(), R_OK) != 0) {
    throw BadInput(fmt::format(
        "cannot read {}: {}. Only the directory that `init` wrote has that key, and none that was "
        "written by 0.7.0 or earlier. Such a cluster needs new keys once",
        own.private_key.string(), std::generic_category().message(errno)));
  }
  std::vector<Node> added(count, {.role = RoleKind::kHost, .first_port = port_of_the_pool(layout)});
  for (std::uint32_t i = 0; i < count; ++i) added[i].index = hosts + i;
  layout.nodes.insert(std::ranges::upper_bound(layout.nodes, RoleKind::kHost, {}, &Node::role),
                      added.begin(), added.end());
  validate(layout);
  issue(path, Authority(own.authority, own.private_key), added);
  sync_file_system(path);
  write_file(path / kLayoutFile, to_toml(layout));
  return added;
}

Keys ClusterDirectory::keys_of(const std::string& name) const {
  Keys keys = keys_in(path_, name);
  for (const Path& file : {keys.authority, keys.certificate, keys.private_key}) {
    if (access(file.c_str(), R_OK) != 0) {
      throw BadInput(fmt::format("cannot read the keys of {}: {}: {}", name, file.string(),
                                 std::generic_category().message(errno)));
    }
  }
  return keys;
}

}  // namespace layercast::inline layout
