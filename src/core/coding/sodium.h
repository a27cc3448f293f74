#pragma once

namespace layercast::inline coding {

// Comes before any use of libsodium, which picks its loops for the CPU then.
void start_sodium();

}  // namespace layercast::inline coding
