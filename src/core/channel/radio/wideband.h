// A delay profile makes parts of the band fade apart. At most four flat branches stand in for it.
//
// Their number and Rice factor give the band's power the same memory in time. Each mode's level is
// then set so that they lose as many packets as exponential effective SINR mapping (EESM) does. A
// code with little parity cannot bridge notches in the band, so that depends on the mode's rate.
// Notches come and go faster than the band's power, so it depends on the packet's span too.
#pragma once

#include <span>
#include <vector>

#include "core/channel/packet_span.h"
#include "core/channel/radio/fading_process.h"

namespace layercast::inline channel {

// For any profile. A flat one needs no stand-in, and gets the antennas themselves.
FadingProcess process_of(const Fading& fading, const Antennas& antennas);

// For each mode's code rate. The profile must not be flat.
BandQuantiles band_quantiles(const Fading& fading, const Antennas& antennas,
                             std::span<const double> code_rates, const PacketSpan& span);

}  // namespace layercast::inline channel
