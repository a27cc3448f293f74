#pragma once

#include <string>
#include <vector>

namespace layercast::inline os {

// Starts this program anew in this process, with the words that it was given.
class Restart {
 public:
  Restart();
  Restart(const Restart&) = delete;
  Restart& operator=(const Restart&) = delete;

  // Only the standard streams stay open. It returns if it fails. Safe in a signal handler.
  void now() const;

 private:
  std::string words_;  // Each ends with a zero.
  std::vector<char*> pointers_;
};

}  // namespace layercast::inline os
