#include "session.h"

#include <fstream>
#include <stdexcept>

namespace multicast {
namespace {

constexpr std::string_view kFormat = "layercast-multicast-2";

}  // namespace

void write_session(const Session& session, const std::filesystem::path& path) {
  const std::filesystem::path draft = path.string() + ".part";
  std::ofstream out(draft);
  out << kFormat << '\n'
      << session.group << ' ' << session.port << '\n'
      << session.file_bytes << ' ' << session.announcement.window << ' '
      << session.announcement.seed << ' ' << session.announcement.signs_each_packet << '\n';
  for (const unsigned byte : session.announcement.public_key) out << std::hex << byte << ' ';
  if (!(out << std::endl)) throw std::runtime_error("cannot write " + path.string());
  std::filesystem::rename(draft, path);
}

Session read_session(const std::filesystem::path& path) {
  std::ifstream in(path);
  if (!in) throw std::runtime_error("cannot read " + path.string());
  Session session;
  std::string format;
  in >> format >> session.group >> session.port >> session.file_bytes >>
      session.announcement.window >> session.announcement.seed >>
      session.announcement.signs_each_packet;
  for (std::uint8_t& byte : session.announcement.public_key) {
    unsigned value = 0;
    in >> std::hex >> value;
    byte = value;
  }
  if (!in || format != kFormat) throw std::runtime_error(path.string() + " is not a session file");
  return session;
}

}  // namespace multicast
