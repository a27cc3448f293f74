// How the readings of a column of times or numbers follow each other.
#pragma once

namespace layercast::inline scenario {

struct Notation {
  // From one reading to the next, through a wrap, midnight, noon or the full hour.
  double step(double from, double to) const;

  int parts = 1;    // Of a time: 3 with hours, minutes and seconds, and 2 with two of them.
  double turn = 0;  // After which the column itself is seen to come round.
  bool starts_again = false;    // It falls to 0 where no counter would.
  bool may_be_minutes = false;  // As 14:58 and 1458 may.
  bool is_backwards = false;    // The newest row is first.
};

}  // namespace layercast::inline scenario
