// The video that goes on air: a pure function of the scenario and the segment.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/files.h"
#include "core/scenario/scenario.h"

namespace layercast::inline scenario {

// Makes every {name} in the pattern count as from `first`, such as "0", "1" or "00001", and with as
// many digits.
std::string counting_from(std::string pattern, const std::string& name, const std::string& first);

// Fills in the {segment} and {layer} of its files. Here, both count from 0.
Path layer_file(const VideoStream& stream, std::uint32_t segment, std::uint32_t layer);

// Before any cap, and as they go on air.
LayerSizes uncut_sizes(const Scenario& scenario, std::uint32_t segment);
LayerSizes layer_sizes(const Scenario& scenario, std::uint32_t segment);

// The bitrate of all streams at their best, as a mean over the run's segments.
double video_kbps(const Scenario& scenario);

// Reads every file of the video that the run needs. From then on, only those bytes pass for it.
Scenario with_video_pinned(Scenario scenario);

// What stands for a layer that has no file. Here, layers count from 1.
Bytes made_up_layer(const Scenario& scenario, std::uint32_t segment, std::uint32_t layer,
                    std::size_t size);

// Each layer's bytes. Throws BadInput if a file of the video is unreadable, has changed size, or is
// not the one that was pinned.
std::vector<Bytes> read_layers(const Scenario& scenario, std::uint32_t segment);

}  // namespace layercast::inline scenario
