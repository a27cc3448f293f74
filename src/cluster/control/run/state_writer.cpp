#include "cluster/control/run/state_writer.h"

#include <utility>

#include "cluster/control/run/event_log.h"

namespace layercast::inline control {

StateWriter::StateWriter(Loop& loop, RunDirectory& run, std::function<State()> state)
    : loop_(loop), run_(run), state_(std::move(state)) {}

void StateWriter::save_soon() {
  stale_ = std::exchange(writing_, true);
  if (stale_) return;
  worker_.submit([this, state = state_()] { write(state); },
                 [this] {
                   writing_ = false;
                   if (stale_) save_soon();
                 });
}

void StateWriter::save_now() {
  save_soon();
  while (writing_) loop_.run_until([this] { return !writing_; }, std::chrono::seconds(1));
}

void StateWriter::write(const State& state) {
  run_.refuse_if_gone();
  const std::string nodes = nodes_json(state.nodes);
  if (std::exchange(saved_nodes_, nodes) != nodes) write_file(run_.path() / kNodesFile, nodes);
  if (std::exchange(saved_log_, state.log) != state.log) run_.write_log(state.log);
}

}  // namespace layercast::inline control
