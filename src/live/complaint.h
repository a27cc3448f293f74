#pragma once

#include <cstdint>
#include <functional>
#include <string>

namespace layercast::inline live {

// Of what came from an encoder.
struct UnitCount {
  std::uint64_t pictures = 0;
  std::uint64_t sound = 0;  // PES packets of the other tracks.

  UnitCount& operator+=(const UnitCount& more) {
    pictures += more.pictures;
    sound += more.sound;
    return *this;
  }
  bool operator==(const UnitCount&) const = default;
};

// A fault that a broadcast outlives, in words that name the cure.
struct Complaint {
  // The same for each time that the same fault shows, so that it need not be told each time.
  std::string topic;
  std::string text;
  // It will not pass by itself, so a broadcast that has not begun should not.
  bool is_lasting = false;
  // What it cost this time. Nothing is left out without a complaint that counts it.
  UnitCount left_out;
};

using Complain = std::function<void(const Complaint&)>;

}  // namespace layercast::inline live
