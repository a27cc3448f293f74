#pragma once

#include <gtest/gtest.h>

#include <fstream>

#include "core/base/error.h"
#include "core/scenario/load.h"
#include "support/temporary_directory.h"

namespace layercast {

// Eight lines, so that whatever a test adds to the group starts on line 9.
inline const std::string kStart = R"(budget = 500
[video]
layer_kbps = [300, 1000]

[[group]]
name = "tribüne.nord"
phones = 1000
target_layer = 2
)";

class Load : public testing::Test {
 protected:
  void save(const std::string& name, const std::string& content) const {
    std::ofstream(directory_ / name) << content;
  }

  LoadedScenario load(const std::string& text,
                      const std::vector<std::string>& settings = {}) const {
    save("venue.toml", text);
    return load_scenario({.file = directory_ / "venue.toml", .settings = settings});
  }

  Scenario with(const std::vector<std::string>& settings) const {
    return load(kStart + "loss = 0.2\n", settings).scenario;
  }

  std::string refusal(const std::string& text,
                      const std::vector<std::string>& settings = {}) const {
    try {
      load(text, settings);
    } catch (const BadInput& error) {
      return error.what();
    }
    return "accepted";
  }

  std::string refusal_of(const std::vector<std::string>& settings) const {
    return refusal(kStart + "loss = 0.2\n", settings);
  }

  TemporaryDirectory directory_;
};

}  // namespace layercast
