#include "arguments.h"

#include <sstream>
#include <stdexcept>

namespace multicast {

Arguments::Arguments(int argc, char** argv, const std::vector<std::string>& operands,
                     const std::map<std::string, std::string>& options)
    : values_(options) {
  std::ostringstream usage;
  usage << "usage: " << argv[0];
  for (const std::string& name : operands) usage << ' ' << name;
  for (const auto& [name, value] : options) usage << " [" << name << ' ' << value << ']';

  auto operand = operands.begin();
  for (int i = 1; i < argc; ++i) {
    const std::string word = argv[i];
    if (options.contains(word) && i + 1 < argc) {
      values_[word] = argv[++i];
    } else if (!word.starts_with('-') && operand != operands.end()) {
      values_[*operand++] = word;
    } else {
      throw std::invalid_argument(usage.str());
    }
  }
  if (operand != operands.end()) throw std::invalid_argument(usage.str());
}

double Arguments::number(const std::string& name, double least, double most) const {
  std::istringstream word(text(name));
  if (double value = 0; word >> value && word.eof() && value >= least && value <= most) {
    return value;
  }
  std::ostringstream message;
  message << name << " must be a number from " << least << " to " << most;
  throw std::invalid_argument(message.str());
}

}  // namespace multicast
