#include "cluster/node/data_directory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <nlohmann/json.hpp>

#include "core/base/error.h"
#include "core/coding/checksum.h"
#include "results/format/versions.h"

namespace layercast::inline node {
namespace {

using Json = nlohmann::json;

constexpr unsigned kFormat = 8;
static_assert(kFormat >= kReportFormat,
              "the label must keep out releases that cannot read reports");
constexpr unsigned kFirstFormatWithChecksum = 4;
// The first is the one that earlier releases read.
constexpr std::array kLabelFiles{"node.json", "node-copy.json"};
// Stands in for labels that were refused, so that a directory is still a node's once they are
// deleted.
constexpr const char* kDamagedLabelFile = "node.json.damaged";

// What a role would replace or delete as its own, though it may be a user's or a stored run's.
constexpr std::array kContestedNames{"etcd",      "etcd.old", "generation",
                                     "saved-log", "run.json", "plans.db"};

void refuse_foreign_files(const Path& directory) {
  for (const char* name : kContestedNames) {
    if (!exists(directory / name)) continue;
    throw BadInput(
        fmt::format("{} is no node's directory, yet holds {}: give the node an empty one",
                    directory.string(), name));
  }
}

Json with_checksum(Json label) {
  label.erase("checksum");
  label["checksum"] = std::to_string(checksum(as_bytes(label.dump())).low);
  return label;
}

// Empty if its sector is bad.
std::string text_of_label(const Path& file) {
  const Descriptor label(open(file.c_str(), O_RDONLY | O_CLOEXEC));
  char first = 0;
  return label && read(label.get(), &first, 1) < 0 && errno == EIO ? "" : read_file(file);
}

// Nothing if it is damaged. Those of earlier formats have no checksum.
std::optional<Json> read_label(const Path& file) {
  const Json label = Json::parse(text_of_label(file), nullptr, /*allow_exceptions=*/false);
  if (!label.contains("format") || !label["format"].is_number()) return std::nullopt;
  const Json& format = label["format"];
  const bool sealed =
      (format >= kFirstFormatWithChecksum && format <= kFormat) || label.contains("checksum");
  if (sealed && label != with_checksum(label)) return std::nullopt;
  return label;
}

void check_owner(const std::string& directory, const Json& label, const Json& own) {
  refuse_newer_format(directory, label["format"], kFormat);
  if (label.value("cluster", Json()) != own["cluster"]) {
    throw BadInput(directory + " holds the data of another cluster");
  }
  if (const Json node = label.value("node", Json()); node != own["node"]) {
    throw BadInput(directory + " holds the data of " +
                   (node.is_string() ? node.get<std::string>() : "another node"));
  }
}

// A node with a full disk may hold the last copy of something, so it must start. A label fits into
// the sector that the old one has, and one that is lacking can wait if the other is there.
void write_label(const Path& file, const std::string& text, bool has_sound_label) {
  try {
    write_file(file, text);
  } catch (const MachineFailure& failure) {
    if (has_sound_label && !exists(file)) return spdlog::warn("{}", failure.what());
    const Descriptor old(open(file.c_str(), O_WRONLY | O_CLOEXEC));
    const auto size = std::ssize(text);
    if (!old || pwrite(old.get(), text.data(), text.size(), 0) != size ||
        ftruncate(old.get(), size) != 0 || fsync(old.get()) != 0) {
      throw;
    }
  }
}

// One sound label is enough to tell the owner. Without any, the data could be anybody's.
void check_and_mend_labels(const Path& directory, const Json& own) {
  std::vector<Path> outdated;
  std::optional<Path> damaged;
  bool checked = false;
  for (const char* name : kLabelFiles) {
    const Path file = directory / name;
    const std::optional<Json> label = exists(file) ? read_label(file) : std::nullopt;
    if (label) {
      check_owner(directory, *label, own);
      checked = true;
    } else if (!damaged && exists(file)) {
      damaged = file;
    }
    if (label != std::optional(own)) outdated.push_back(file);
  }
  if (damaged && !checked) {
    write_file(directory / kDamagedLabelFile, text_of_label(*damaged));
    throw BadInput(fmt::format(
        "{} is damaged, and has no sound copy. If the directory is this node's, delete {}",
        damaged->string(), fmt::join(kLabelFiles, " and ")));
  }
  if (!checked && !exists(directory / kDamagedLabelFile)) refuse_foreign_files(directory);
  if (damaged) spdlog::error("{} is damaged: writing it again from its copy", damaged->string());
  // The roles upgrade what they find, after which an older release must keep out.
  for (const Path& file : outdated) write_label(file, own.dump() + "\n", checked);
  if (!outdated.empty()) remove(directory / kDamagedLabelFile);
}

}  // namespace

Descriptor claim_data_directory(const Path& path, const Layout& layout, const Node& node) {
  make_directory(path);
  Descriptor lock(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock) throw_errno("cannot open " + path.string());
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    throw MachineFailure(path.string() + " is in use by another node");
  }

  check_and_mend_labels(path, with_checksum({{"format", kFormat},
                                             {"cluster", std::to_string(layout.cluster_id)},
                                             {"node", node.name()}}));
  return lock;
}

}  // namespace layercast::inline node
