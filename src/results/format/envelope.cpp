#include "results/format/envelope.h"

#include <xxhash.h>

#include <array>
#include <bit>

#include "core/base/error.h"
#include "results/format/compression.h"

namespace layercast::inline results {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr char kPlain = 0;
constexpr char kZstd = 1;
constexpr std::size_t kChecksumBytes = sizeof(XXH64_hash_t);
constexpr std::size_t kEnvelopeBytes = kChecksumBytes + 2;

std::string checksum_of(const ReportKey& key, std::string_view content) {
  const std::array<std::uint64_t, 4> words{key.run, key.host, key.incarnation, key.segment};
  const XXH64_hash_t seed = XXH3_64bits(words.data(), sizeof(words));
  const auto bytes = std::bit_cast<std::array<char, kChecksumBytes>>(
      XXH3_64bits_withSeed(content.data(), content.size(), seed));
  return {bytes.begin(), bytes.end()};
}

}  // namespace

Report wrap(const ReportKey& key, std::string_view message, int format) {
  const std::string frame = compress(message);
  const bool shrank = frame.size() < message.size();
  std::string content{static_cast<char>(format), shrank ? kZstd : kPlain};
  content += shrank ? std::string_view(frame) : message;
  return {key, checksum_of(key, content) + content};
}

int format_of(const Report& report) {
  return static_cast<std::uint8_t>(report.bytes.at(kChecksumBytes));
}

bool is_whole(const Report& report) {
  const std::string_view bytes = report.bytes;
  return bytes.size() >= kEnvelopeBytes &&
         bytes.starts_with(checksum_of(report.key, bytes.substr(kChecksumBytes)));
}

void refuse_if_newer(const Report& report) {
  if (report.bytes.size() < kEnvelopeBytes || format_of(report) <= kReportFormat) return;
  if (is_whole(report)) refuse_newer_format("a report", format_of(report), kReportFormat);
}

std::string unwrap(const Report& report) {
  if (!is_whole(report)) throw BadInput("a report fails its checksum");
  const std::string_view bytes = report.bytes;
  refuse_if_newer(report);
  const std::string_view message = bytes.substr(kEnvelopeBytes);
  return bytes[kChecksumBytes + 1] == kZstd ? decompress(message, "a report")
                                            : std::string(message);
}

}  // namespace layercast::inline results
