#pragma once

#include <functional>
#include <string>

namespace layercast::inline live {

// A fault that a broadcast outlives, in words that name the cure.
struct Complaint {
  // The same for each time that the same fault shows, so that it need not be told each time.
  std::string topic;
  std::string text;
  // It will not pass by itself, so a broadcast that has not begun should not.
  bool is_lasting = false;
};

using Complain = std::function<void(const Complaint&)>;

}  // namespace layercast::inline live
