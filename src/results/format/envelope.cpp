#include "results/format/envelope.h"

#include <xxhash.h>
#include <zstd.h>

#include <array>
#include <bit>
#include <memory>

#include "core/base/error.h"

namespace layercast::inline results {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr char kFormat = 1;
constexpr char kPlain = 0;
constexpr char kZstd = 1;
constexpr std::size_t kChecksumBytes = sizeof(XXH64_hash_t);
constexpr std::size_t kEnvelopeBytes = kChecksumBytes + 2;
constexpr std::size_t kMaxMessageBytes = std::size_t{1} << 28;
constexpr int kZstdLevel = 1;

std::string checksum_of(const ReportKey& key, std::string_view content) {
  const std::array<std::uint64_t, 4> words{key.run, key.host, key.incarnation, key.segment};
  const XXH64_hash_t seed = XXH3_64bits(words.data(), sizeof(words));
  const auto bytes = std::bit_cast<std::array<char, kChecksumBytes>>(
      XXH3_64bits_withSeed(content.data(), content.size(), seed));
  return {bytes.begin(), bytes.end()};
}

std::string compress(std::string_view message) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  std::string frame(ZSTD_compressBound(message.size()), '\0');
  const std::size_t size = ZSTD_compressCCtx(context.get(), frame.data(), frame.size(),
                                             message.data(), message.size(), kZstdLevel);
  if (ZSTD_isError(size) != 0) throw MachineFailure(ZSTD_getErrorName(size));
  frame.resize(size);
  return frame;
}

std::string decompress(std::string_view frame) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  const std::uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > kMaxMessageBytes) throw BadInput("a report does not state a sensible size");
  std::string message(size, '\0');
  if (ZSTD_decompressDCtx(context.get(), message.data(), size, frame.data(), frame.size()) !=
      size) {
    throw BadInput("a report cannot be decompressed");
  }
  return message;
}

}  // namespace

Report wrap(const ReportKey& key, std::string_view message) {
  const std::string frame = compress(message);
  const bool shrank = frame.size() < message.size();
  std::string content{kFormat, shrank ? kZstd : kPlain};
  content += shrank ? std::string_view(frame) : message;
  return {key, checksum_of(key, content) + content};
}

std::string unwrap(const Report& report) {
  const std::string_view bytes = report.bytes;
  if (bytes.size() < kEnvelopeBytes ||
      !bytes.starts_with(checksum_of(report.key, bytes.substr(kChecksumBytes)))) {
    throw BadInput("a report fails its checksum");
  }
  refuse_newer_format("a report", static_cast<std::uint8_t>(bytes[kChecksumBytes]), kFormat);
  const std::string_view message = bytes.substr(kEnvelopeBytes);
  return bytes[kChecksumBytes + 1] == kZstd ? decompress(message) : std::string(message);
}

}  // namespace layercast::inline results
