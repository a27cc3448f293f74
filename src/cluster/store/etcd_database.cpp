// etcd's database is a bbolt file: copy-on-write B+ trees of pages. Pages 0 and 1 take turns to
// name the root tree, whose values are the other trees. The tree "key" holds every revision of
// every record, in order.
#include <endian.h>

#include <cstddef>
#include <cstring>
#include <optional>
#include <set>
#include <vector>

#include "cluster/store/etcd_files.h"
#include "cluster/store/etcd_files.pb.h"

namespace layercast::inline store {
namespace {

struct PageHeader {
  std::uint64_t id;
  std::uint16_t kind, elements;
  std::uint32_t overflow_pages;
};
constexpr std::uint16_t kBranchPage = 1;
constexpr std::uint16_t kLeafPage = 2;

struct BranchElement {
  std::uint32_t offset, key_bytes;
  std::uint64_t page;
};

struct LeafElement {
  std::uint32_t flags, offset, key_bytes, value_bytes;
};

// A small tree has root 0, and its one page follows.
struct Tree {
  std::uint64_t root, sequence;
};

struct Meta {
  std::uint32_t magic, version, page_bytes, flags;
  Tree tree;
  std::uint64_t free_list, pages, transaction, checksum;
};

// A revision's key has one more byte if it deletes the record.
constexpr std::size_t kRevisionBytes = 17;

void require(bool sound) {
  if (!sound) throw DamagedFile("etcd's database is damaged");
}

std::string_view slice(std::string_view bytes, std::uint64_t offset, std::uint64_t size) {
  require(offset <= bytes.size() && size <= bytes.size() - offset);
  return bytes.substr(offset, size);
}

template <typename T>
T load(std::string_view bytes, std::uint64_t offset = 0) {
  T value;
  std::memcpy(&value, slice(bytes, offset, sizeof value).data(), sizeof value);
  return value;
}

std::uint64_t fnv1a(std::string_view bytes) {
  std::uint64_t hash = 0xcbf29ce484222325;
  for (const unsigned char byte : bytes) hash = (hash ^ byte) * 0x100000001b3;
  return hash;
}

Meta newest_meta(std::string_view file) {
  std::optional<Meta> newest;
  for (const std::uint64_t page : {0U, load<Meta>(file, sizeof(PageHeader)).page_bytes}) {
    const std::string_view bytes = slice(file, page + sizeof(PageHeader), sizeof(Meta));
    const auto meta = load<Meta>(bytes);
    const bool whole = meta.checksum == fnv1a(bytes.substr(0, offsetof(Meta, checksum)));
    if (whole && (!newest || meta.transaction > newest->transaction)) newest = meta;
  }
  require(newest && newest->page_bytes > 0);
  return *newest;
}

class BoltFile {
 public:
  using Items = std::map<std::string_view, std::string_view>;

  explicit BoltFile(std::string_view file)
      : file_(file), meta_(newest_meta(file)), trees_(items_under(page(meta_.tree.root))) {}

  Items tree(std::string_view name) {
    const auto found = trees_.find(name);
    require(found != trees_.end());
    const std::uint64_t root = load<Tree>(found->second).root;
    return items_under(root == 0 ? found->second.substr(sizeof(Tree)) : page(root));
  }

 private:
  // With all that follows it, since a page may overflow.
  std::string_view page(std::uint64_t id) {
    require(id < file_.size() / meta_.page_bytes && visited_.insert(id).second);
    const std::string_view bytes = file_.substr(id * meta_.page_bytes);
    require(load<PageHeader>(bytes).id == id);
    return bytes;
  }

  Items items_under(std::string_view root) {
    static_assert(sizeof(BranchElement) == sizeof(LeafElement));
    Items items;
    for (std::vector pages{root}; !pages.empty();) {
      const std::string_view bytes = pages.back();
      pages.pop_back();
      const auto header = load<PageHeader>(bytes);
      require(header.kind == kBranchPage || header.kind == kLeafPage);
      for (std::size_t i = 0; i < header.elements; ++i) {
        const std::uint64_t place = sizeof header + i * sizeof(LeafElement);
        if (header.kind == kBranchPage) {
          pages.push_back(page(load<BranchElement>(bytes, place).page));
        } else {
          const auto leaf = load<LeafElement>(bytes, place);
          items[slice(bytes, place + leaf.offset, leaf.key_bytes)] =
              slice(bytes, place + leaf.offset + leaf.key_bytes, leaf.value_bytes);
        }
      }
    }
    return items;
  }

  std::string_view file_;
  Meta meta_;
  std::set<std::uint64_t> visited_;
  Items trees_;
};

}  // namespace

EtcdDatabase parse_database(std::string_view bytes) {
  BoltFile file(bytes);
  EtcdDatabase database;
  const std::string_view applied = file.tree("meta")["consistent_index"];
  if (!applied.empty()) database.applied_index = be64toh(load<std::uint64_t>(applied));
  for (const auto& [revision, value] : file.tree("key")) {
    wire::EtcdKeyValue record;
    require(record.ParseFromArray(value.data(), value.size()));
    if (revision.size() > kRevisionBytes) {
      database.records.erase(record.key());
    } else {
      database.records[record.key()] = record.value();
    }
  }
  return database;
}

}  // namespace layercast::inline store
