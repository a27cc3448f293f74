#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <list>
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

void write_keys(const Path& cluster, const Layout& layout) {
  const Authority authority(layout.cluster_id);
  const auto issue = [&](const std::string& name, const std::string& address) {
    const Keys keys = keys_in(cluster, name);
    const Credentials credentials = authority.issue(name, address);
    make_private_folder(keys.private_key.parent_path());
    write_private_file(keys.certificate, credentials.certificate);
    write_private_file(keys.private_key, credentials.private_key);
  };
  make_private_folder(cluster / kKeysFolder);
  issue(kOperator, "");
  for (const Node& node : layout.nodes) issue(node.name(), node.address);
  write_file(keys_in(cluster, kOperator).authority, authority.certificate());
}

}  // namespace

struct Node::Whereabouts {
  std::mutex mutex;
  std::optional<Location> heard;
  std::list<std::function<void()>> watchers;
};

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
}

void ClusterDirectory::relocate(const Node& node, const Location& location) {
  Node& own = *std::ranges::find(layout_.nodes, node);
  own.address = location.address;
  own.first_port = location.first_port;
  validate_place(own);
}

ClusterDirectory ClusterDirectory::create(const Path& path, const Layout& layout) {
  validate(layout);
  const Descriptor lock = lock_directory(path);
  if (!lock) throw BadInput("another command is writing to " + path.string());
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
