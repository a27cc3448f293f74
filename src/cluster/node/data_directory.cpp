#include "cluster/node/data_directory.h"

#include <fcntl.h>
#include <sys/file.h>

#include <nlohmann/json.hpp>

#include "core/base/error.h"

namespace layercast::inline node {
namespace {

constexpr unsigned kFormat = 3;

// Returns whether the label is in today's format.
bool check_owner(const Path& label_file, const nlohmann::json& own) {
  const std::string directory = label_file.parent_path();
  try {
    const nlohmann::json label = nlohmann::json::parse(read_file(label_file));
    refuse_newer_format(directory, label.at("format"), kFormat);
    if (label.at("cluster") != own.at("cluster")) {
      throw BadInput(directory + " holds the data of another cluster");
    }
    if (label.at("node") != own.at("node")) {
      throw BadInput(directory + " holds the data of " + label.at("node").get<std::string>());
    }
    return label.at("format") == kFormat;
  } catch (const nlohmann::json::exception& error) {
    throw BadInput(label_file.string() + " is damaged: " + error.what());
  }
}

}  // namespace

Descriptor claim_data_directory(const Path& path, const Layout& layout, const Node& node) {
  make_directory(path);
  Descriptor lock(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock) throw_errno("cannot open " + path.string());
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    throw MachineFailure(path.string() + " is in use by another node");
  }

  const nlohmann::json own{
      {"format", kFormat}, {"cluster", std::to_string(layout.cluster_id)}, {"node", node.name()}};
  const Path label_file = path / "node.json";
  // The roles upgrade what they find, after which an older release must keep out.
  if (!std::filesystem::exists(label_file) || !check_owner(label_file, own)) {
    write_file(label_file, own.dump() + "\n");
  }
  return lock;
}

}  // namespace layercast::inline node
