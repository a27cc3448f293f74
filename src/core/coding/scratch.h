#pragma once

namespace layercast::inline coding {

// How much memory decoding may take.
// Either way the same packets are combined, and give the same bytes.
enum class Scratch {
  kAmple,  // As much memory as is fastest.
  kLean,   // Little beside the recovered packets. It costs time where many were lost.
};

}  // namespace layercast::inline coding
