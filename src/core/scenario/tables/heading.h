// What the heading of a column says. Its words are its runs of letters or of digits, in lower
// case: "Layer2_kB" has layer, 2 and kb. A vocabulary is a list of words with blanks between.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace layercast::inline scenario {

// Of sizes and rates that are not bytes.
inline constexpr std::string_view kOtherUnits =
    "kb kib kbyte kbytes kilobytes mb mib mbyte mbytes megabytes gb bit bits kbit kbits kilobits "
    "mbit mbits bps kbps mbps rate bitrate packets pkts percent pct";

std::vector<std::string> words_of(std::string_view heading);

// Whether any of its words is in the vocabulary.
bool mentions(std::string_view heading, std::string_view vocabulary);

// Whether all of them are, but for `fillers`: "Packets lost" means lost, and "lost (%)" does not.
bool means(std::string_view heading, std::string_view vocabulary,
           std::string_view fillers =
               "packet packets pkt pkts datagrams frame frames crc is was flag count n num");

bool is_unit(std::string_view heading);

}  // namespace layercast::inline scenario
