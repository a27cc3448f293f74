#include "cluster/store/keys.h"

#include <fmt/core.h>

#include <sstream>

#include "core/base/error.h"

namespace layercast::inline store {
namespace {

constexpr const char* kUnsettled = "unsettled/";
constexpr const char* kOnlyPlans = "/plans";

}  // namespace

std::string run_key(std::uint64_t serial) {
  return fmt::format("{}{:020}", run_keys().begin, serial);
}

std::string settings_prefix(std::uint64_t serial) {
  return fmt::format("{}{:020}/", settings_keys().begin, serial);
}

std::string saved_prefix(std::uint64_t serial) { return fmt::format("saved/{:020}/", serial); }

std::string plans_prefix(RunId run) { return fmt::format("plans/{:016x}/", run); }

std::string plan_key(RunId run, std::uint64_t segment) {
  return fmt::format("{}{:010}", plans_prefix(run), segment);
}

std::uint64_t serial_in(const std::string& key) {
  return std::stoull(key.substr(key.find('/') + 1));
}

KeyRange plans_beside(const std::string& plan_key) {
  return with_prefix(plan_key.substr(0, plan_key.rfind('/') + 1));
}

KeyRange marks_over(const std::string& plan_key) {
  return {key_after(unfilled_key(plan_key)), unfilled_key(plans_beside(plan_key).end)};
}

std::vector<KeyRange> unfilled_ranges(const Records& records) {
  std::vector<KeyRange> ranges;
  for (const auto& [key, value] : records) {
    if (!unfilled_keys().contains(key)) continue;
    const std::string end = key.substr(unfilled_keys().begin.size());
    const std::string begin = plans_beside(end).begin;
    if (!ranges.empty() && ranges.back().begin == begin) ranges.pop_back();
    ranges.push_back({begin, end});
  }
  return ranges;
}

KeyRange unsettled_keys() { return with_prefix(kUnsettled); }

KeyRange unsettled_keys_of(const std::string& key) { return with_prefix(kUnsettled + key + "/"); }

std::string unsettled_key(const std::string& key, const std::string& value) {
  return fmt::format("{}{}/{:016x}", kUnsettled, key, digest_of(value));
}

std::string deletion_key(const Deletion& deletion) {
  return fmt::format("{}{:020}/{:016x}{}", deletion_keys().begin, deletion.serial, deletion.id,
                     deletion.only_plans ? kOnlyPlans : "");
}

Deletion parse_deletion_key(const std::string& key) {
  Deletion deletion{.only_plans = key.ends_with(kOnlyPlans)};
  std::istringstream numbers(key.substr(key.find('/') + 1));
  (numbers >> deletion.serial).ignore() >> std::hex >> deletion.id;
  if (deletion_key(deletion) != key) throw DamagedFile("a record of deletion is damaged");
  return deletion;
}

std::vector<KeyRange> covered_by(const Deletion& deletion) {
  std::vector prefixes{plans_prefix(deletion.id)};
  if (!deletion.only_plans) {
    prefixes.insert(prefixes.end(), {run_key(deletion.serial), saved_prefix(deletion.serial),
                                     settings_prefix(deletion.serial)});
  }
  std::vector<KeyRange> ranges;
  for (const std::string& prefix : prefixes) {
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
