#include "cluster/store/keys.h"

#include <fmt/core.h>

#include <sstream>

#include "core/base/error.h"

namespace layercast::inline store {
namespace {

constexpr const char* kUnsettled = "unsettled/";

}  // namespace

std::string run_key(std::uint64_t serial) {
  return fmt::format("{}{:020}", run_keys().begin, serial);
}

std::string settings_prefix(std::uint64_t serial) {
  return fmt::format("{}{:020}/", settings_keys().begin, serial);
}

std::string saved_prefix(std::uint64_t serial) { return fmt::format("saved/{:020}/", serial); }

std::string plans_prefix(RunId run) { return fmt::format("plans/{:016x}/", run); }

std::uint64_t serial_in(const std::string& key) {
  return std::stoull(key.substr(key.find('/') + 1));
}

std::string unsettled_key(const std::string& key, const std::string& value) {
  return fmt::format("{}{}/{:016x}", kUnsettled, key, digest_of(value));
}

std::string deletion_key(const Deletion& deletion) {
  return fmt::format("{}{:020}/{:016x}", deletion_keys().begin, deletion.serial, deletion.id);
}

Deletion parse_deletion_key(const std::string& key) {
  Deletion deletion;
  std::istringstream numbers(key.substr(key.find('/') + 1));
  (numbers >> deletion.serial).ignore() >> std::hex >> deletion.id;
  if (deletion_key(deletion) != key) throw DamagedFile("a record of deletion is damaged");
  return deletion;
}

std::vector<KeyRange> covered_by(const Deletion& deletion) {
  std::vector<KeyRange> ranges;
  for (const std::string& prefix :
       {plans_prefix(deletion.id), run_key(deletion.serial), saved_prefix(deletion.serial),
        settings_prefix(deletion.serial)}) {
    ranges.push_back(with_prefix(prefix));
    ranges.push_back(with_prefix(kUnsettled + prefix));
  }
  return ranges;
}

void add_deletion(const Deletion& deletion, Transaction& transaction) {
  transaction.puts[deletion_key(deletion)] = "deleted";
  for (KeyRange& range : covered_by(deletion)) transaction.deletes.push_back(std::move(range));
}

}  // namespace layercast::inline store
