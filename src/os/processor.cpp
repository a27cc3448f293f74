#include "os/processor.h"

#include <fstream>

namespace layercast::inline os {

std::string processor_model(const Path& root) {
  std::ifstream lines(root / "proc/cpuinfo");
  std::string model;
  for (std::string line; std::getline(lines, line) && !line.empty();) {
    for (const char* key : {"cpu family", "model", "CPU implementer", "CPU part"}) {
      if (line.starts_with(key)) model += line.substr(line.find(':') + 1);
    }
  }
  return model;
}

}  // namespace layercast::inline os
