#include "core/scenario/tables/heading.h"

#include <fmt/core.h>

#include <algorithm>
#include <cctype>
#include <utility>

#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

bool is_in(const std::string& word, std::string_view vocabulary) {
  return fmt::format(" {} ", vocabulary).find(fmt::format(" {} ", word)) != std::string::npos;
}

}  // namespace

std::vector<std::string> words_of(std::string_view heading) {
  std::vector<std::string> words;
  std::string word;
  unsigned char before = ' ';
  for (const unsigned char letter : std::string(heading) + ' ') {
    const bool inside = std::isalnum(letter) != 0 || letter > 0x7f;
    // A capital starts a word in packetsLost, but not in kB or KiB.
    const bool capital = std::isupper(letter) != 0 && std::islower(before) != 0 && word.size() > 2;
    if (!word.empty() && (!inside || capital || std::isdigit(letter) != std::isdigit(before))) {
      words.push_back(lower_case(std::exchange(word, "")));
    }
    if (inside) word += static_cast<char>(letter);
    if (letter == '%') words.emplace_back("percent");
    before = letter;
  }
  return words;
}

bool mentions(std::string_view heading, std::string_view vocabulary) {
  return std::ranges::any_of(words_of(heading),
                             [&](const std::string& word) { return is_in(word, vocabulary); });
}

bool means(std::string_view heading, std::string_view vocabulary, std::string_view fillers) {
  return mentions(heading, vocabulary) &&
         std::ranges::all_of(words_of(heading), [&](const std::string& word) {
           return is_in(word, vocabulary) || is_in(word, fillers);
         });
}

bool is_unit(std::string_view heading) {
  return heading == "-" ||
         means(heading, fmt::format("{} b byte bytes s ms us db dbm count", kOtherUnits), "in");
}

}  // namespace layercast::inline scenario
