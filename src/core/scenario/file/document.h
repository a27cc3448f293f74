#pragma once

#include <nlohmann/json.hpp>

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "core/scenario/schema/setting.h"

namespace layercast::inline scenario {

// A scenario file's values with the command line's changes, and where each was written. Nothing
// here is checked against the schema yet.
class Document {
 public:
  // Throws BadInput unless the text is TOML. `file` is its name in messages.
  Document(std::string_view toml_text, const std::string& file);

  // Applies KEY=VALUE, or throws BadInput.
  // - KEY is a dotted path. An item of a list goes by its name, its number from 1, or * for all.
  // - VALUE is TOML, or else bare text. An empty one removes the key.
  // - A key replaces those that it would conflict with, as burst_ms does burst_packets.
  // - A sweep's value must leave something of each earlier change. Give those last.
  void set(std::string_view assignment, const std::string& origin, bool is_varied = false);

  // Whether a sweep varies a key with this last step.
  bool varies(std::string_view key) const;

  Setting root() const { return Setting(values_); }

  // The error's message, led by the file and line or by the option at fault.
  std::string locate(const BadSetting& error) const;

 private:
  using Json = nlohmann::json;
  using Pointer = Json::json_pointer;

  struct Change {
    std::string key;
    Json value;  // Null to remove.
    std::string origin;
    bool is_varied = false;
    std::vector<Pointer> places;  // Where it put its value.
  };

  void apply(Change& change, const Pointer& at, std::string_view rest);
  void apply_in_list(Change& change, const Pointer& list, std::string_view rest);
  void apply_in_table(Change& change, const Pointer& table, std::string_view rest);

  Json values_;
  std::vector<Change> changes_;                 // Those that have an effect.
  std::map<std::string, std::string> origins_;  // By JSON pointer.
};

}  // namespace layercast::inline scenario
