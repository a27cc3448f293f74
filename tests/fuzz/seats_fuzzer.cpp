#include <algorithm>

#include "core/base/bytes.h"
#include "core/base/error.h"
#include "core/scenario/tables/table.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  for (const TraceOptions& keys :
       {TraceOptions{}, TraceOptions{.column = "SINR"},
        TraceOptions{.column = "3", .empty = EmptyRow::kLost, .where = {{"2", "a"}}},
        TraceOptions{.column = "2", .skips = "1"}}) {
    try {
      std::vector<std::string> notes;
      const SeatMap map =
          read_seats_table({as_text({data, size}), "fuzz.csv", notes}, keys.column, keys);
      ensure(!map.sinr_db.empty() && map.lines.size() == map.sinr_db.size());
      ensure(std::ranges::is_sorted(map.sinr_db, std::greater()));
      ensure(map.at(0) <= kMaxSinrDb && map.at(1) >= -kMaxSinrDb);
    } catch (const BadInput&) {
    }
  }
  return 0;
}
