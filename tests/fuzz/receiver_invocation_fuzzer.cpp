#include <cstddef>
#include <cstdint>
#include <sstream>

#include "cluster/receiver/invocation.h"
#include "core/base/bytes.h"
#include "core/base/error.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  std::istringstream line{std::string(as_text({data, size}))};
  std::vector<std::string> words;
  for (std::string word; std::getline(line, word, ' ');) words.push_back(word);
  try {
    words = Invocation::parse(words).arguments();
  } catch (const Error&) {
    return 0;
  }
  ensure(Invocation::parse(words).arguments() == words);
  return 0;
}
