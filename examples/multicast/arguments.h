#pragma once

#include <map>
#include <string>
#include <vector>

namespace multicast {

// A command line of operands and `--name value` pairs.
class Arguments {
 public:
  // `options` has each name with its default. Throws the usage if the command line does not fit.
  Arguments(int argc, char** argv, const std::vector<std::string>& operands,
            const std::map<std::string, std::string>& options);

  const std::string& text(const std::string& name) const { return values_.at(name); }
  // Throws unless it is a number in this range.
  double number(const std::string& name, double least, double most) const;

 private:
  std::map<std::string, std::string> values_;
};

}  // namespace multicast
