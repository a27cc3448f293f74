// What reading and writing MPEG-TS (ISO/IEC 13818-1) have in common.
#pragma once

#include <isa-l/crc.h>

#include <array>
#include <cstdint>

#include "core/base/bytes.h"

namespace layercast::inline live::ts {

inline constexpr std::size_t kPacketBytes = 188;
// M2TS puts a time before each packet, and DVB its parity after.
inline constexpr std::array<std::size_t, 3> kStrides{kPacketBytes, 192, 204};
inline constexpr std::size_t kPayloadBytes = 184;
inline constexpr std::uint8_t kSyncByte = 0x47;
inline constexpr std::uint8_t kStuffing = 0xff;

// In a packet's second byte, its fourth, and the flags of its adaptation field.
inline constexpr std::uint8_t kIsDamaged = 0x80;
inline constexpr std::uint8_t kStartsUnit = 0x40;
inline constexpr std::uint8_t kIsScrambled = 0xc0;
inline constexpr std::uint8_t kHasAdaptation = 0x20;
inline constexpr std::uint8_t kHasPayload = 0x10;
inline constexpr std::uint8_t kIsDiscontinuous = 0x80;
inline constexpr std::uint8_t kIsRandomAccess = 0x40;
inline constexpr std::uint8_t kHasPcr = 0x10;

// The table of programs (PAT), and the table of one program's tracks (PMT).
inline constexpr std::uint16_t kPatPid = 0;
inline constexpr std::uint8_t kPatId = 0;
inline constexpr std::uint8_t kPmtId = 2;
inline constexpr std::size_t kCrcBytes = 4;

// The descriptor that says whose private stream types a program has, and the first such type.
inline constexpr std::uint8_t kRegistrationTag = 5;
inline constexpr std::size_t kRegistrationBytes = 6;
inline constexpr std::uint8_t kFirstPrivateType = 0x80;

// A PES header: the bytes up to its length, those up to its timestamps, and its flags for them.
inline constexpr std::size_t kPesStartBytes = 6;
inline constexpr std::size_t kPesFixedBytes = 9;
inline constexpr std::size_t kTimestampBytes = 5;
inline constexpr std::uint8_t kHasPts = 0x80;
inline constexpr std::uint8_t kHasDts = 0x40;

// It is 0 over a table together with its own CRC. ISA-L inverts its result, and MPEG does not.
inline std::uint32_t crc_of(ByteView bytes) { return ~crc32_ieee(0, bytes.data(), bytes.size()); }

}  // namespace layercast::inline live::ts
