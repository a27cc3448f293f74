// layercast-receiver: a host's receivers. Thousands run on one machine, so it links no more than a
// phone needs. It begins as a starter, which reads the settings once, forks each receiver that the
// host wants as a child of the host, and ends.

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdio>
#include <cstring>
#include <functional>
#include <optional>
#include <vector>

#include "cluster/receiver/guest_receiver.h"
#include "cluster/receiver/invocation.h"
#include "cluster/receiver/lean_heap.h"
#include "cluster/receiver/moments.h"
#include "cluster/receiver/receiver.h"
#include "cluster/receiver/roster.h"
#include "cluster/receiver/shared_memory.h"
#include "core/base/error.h"
#include "core/field/kernel.h"
#include "core/phone/crowd_channel.h"
#include "os/process.h"

namespace layercast::inline receiver {
namespace {

// A host's receivers on one core together weigh less with the scheduler than the host does, as far
// as the lowest priority allows. Any lighter, and a busy neighbour would hold up a cohort for its
// whole margin. Each step of niceness divides a weight by 1.25: see sched(7).
int niceness_among(double receivers) {
  constexpr int kLowestPriority = 19;
  constexpr double kStep = 1.25;
  int niceness = getpriority(PRIO_PROCESS, 0);
  for (double weight = receivers; weight >= 1 && niceness < kLowestPriority; ++niceness)
    weight /= kStep;
  return niceness;
}

void lower_priority_to(int niceness) {
  if (setpriority(PRIO_PROCESS, 0, niceness) != 0) {
    throw_errno("cannot lower the priority");
  }
}

struct Forked {
  std::uint32_t number = 0;
  Descriptor turn;  // If it is open, the next receiver is forked only once it is closed.
};

// Returns in each receiver, and at last in the starter with nothing. Those of a trial start one by
// one: each that is awake has some weight with the scheduler, and many would outweigh a run on air.
std::optional<Forked> fork_receivers(int roster_descriptor) {
  const bool take_turns = keeps_to_idle_time();
  const Mapping memory(Descriptor(roster_descriptor), Mapping::Access::kReadWrite);
  const Roster roster(memory.bytes());
  roster.head.set_up = process_cpu_time();
  for (Roster::Entry& entry : roster.wanted()) {
    const std::uint32_t receiver = entry.receiver;
    std::array ends{-1, -1};
    if (take_turns && pipe(ends.data()) != 0) throw_errno("cannot make a pipe");
    const Descriptor end_of_turn(ends[0]);
    Descriptor turn(ends[1]);
    const pid_t pid = fork_sibling(entry.pid);
    if (pid == 0) return Forked{receiver, std::move(turn)};
    if (pid < 0) {
      entry.pid = -errno;
      break;
    }
    turn = Descriptor();
    if (char nothing = 0; take_turns) std::ignore = read(end_of_turn.get(), &nothing, 1);
  }
  return std::nullopt;
}

// So that `ps` shows the program, the host and the receiver. The words lie one after another.
void show_number(std::span<char*> words, std::uint32_t receiver) {
  const std::span<char> rest(words[2], words.back() + std::strlen(words.back()));
  std::ranges::fill(rest, '\0');
  std::ranges::copy(std::to_string(receiver), rest.begin());
}

// The kernel wakes a process where it last ran, and evens out only those that are awake. So forks
// that piled up on one CPU would wait there in their first segment. It stays free to move.
void move_to_cpu(std::uint32_t number) {
  const std::vector<int> cpus = own_cpus();
  if (cpus.empty()) return;
  keep_to({cpus[number % cpus.size()]});
  keep_to(cpus);
}

// The descriptor is closed after this, so no other receiver's result table is within reach.
Mapping map_own_table(int tables, std::uint32_t position, std::size_t size) {
  return {Descriptor(tables), Mapping::Access::kReadWrite, position * size, size};
}

// The host ends its receivers after its last batch, and counts any earlier end as a failure.
[[noreturn]] void await_the_end() {
  while (true) pause();
}

// It touches no memory ahead, since most never have a guest.
[[noreturn]] void play_guests(const Invocation& invocation, const RunSettings& settings,
                              const PhoneShare& share, RingReader& ring) {
  close(invocation.lanes);
  const std::uint32_t columns = ring.seating().shape().columns();
  const Mapping table_memory = map_own_table(invocation.guest_tables, share.number_among_guests(),
                                             ResultTable::bytes_for(settings.scenario, columns));
  ResultTable table(table_memory.bytes(), settings.scenario, columns);

  const Mapping homes_memory(Descriptor(invocation.tables), Mapping::Access::kReadOnly);
  const std::size_t size = ResultTable::bytes_for(settings);
  const std::size_t home_columns = share.assignment.most_phones_per_process();
  std::vector<ResultTable> homes;
  for (std::uint32_t home = 0; home < receivers_of(share.assignment, share.host); ++home) {
    homes.emplace_back(homes_memory.bytes().subspan(home * size, size), settings.scenario,
                       home_columns);
  }

  const LeanHeap heap(columns);
  GuestReceiver receiver(settings, share, ring, table, homes);
  table.set_ready_at(BootClock::now());
  lower_priority_to(niceness_among(1));
  while (receiver.step()) {
  }
  await_the_end();
}

void start(std::span<char*> words) {
  const Invocation invocation = Invocation::parse({words.begin() + 1, words.end()});
  const Mapping ring_memory(Descriptor(invocation.ring), Mapping::Access::kReadOnly);
  RingReader ring(ring_memory.bytes());
  const RunSettings settings = parse_run_settings(ring.settings());
  chosen_kernel();
  prepare_channels(settings.scenario);
  LeanHeap::trim();
  std::optional<Forked> forked = fork_receivers(invocation.roster);
  if (!forked) return;
  const std::uint32_t number = forked->number;

  show_number(words, number);
  const PhoneShare share{settings.assignment(), invocation.host, number};
  if (share.plays_guests()) {
    forked.reset();
    play_guests(invocation, settings, share, ring);
  }
  if (invocation.guest_tables >= 0) close(invocation.guest_tables);
  const Mapping table_memory =
      map_own_table(invocation.tables, number, ResultTable::bytes_for(settings));
  ResultTable table(table_memory.bytes(), settings);
  const LeanHeap heap(share.phones());
  std::optional<WaveLane> lane;
  if (Descriptor lanes(invocation.lanes); invocation.waves > 1) {
    lane.emplace(std::move(lanes), number / invocation.waves, settings.scenario.times(),
                 invocation.waves);
  }
  CoreBookings cores;
  const Clocks on_air{.book_core = std::bind_front(&CoreBookings::book, &cores),
                      .free_core = std::bind_front(&CoreBookings::cancel, &cores)};
  Receiver receiver(settings, share, ring, table, invocation.waves, lane ? &*lane : nullptr,
                    invocation.is_a_trial ? Clocks::for_a_trial() : on_air);

  // Page faults near the first deadline would cost outcomes. On air, resuming comes first.
  const auto touch_memory = [&] {
    ring_memory.make_present();
    LeanHeap::touch(settings.scenario, share.phones());
  };
  const bool resumes = ring.schedule().has_value();
  if (!resumes) touch_memory();
  // Starting at the host's priority lets a receiver resume promptly on a busy machine.
  table.set_ready_at(BootClock::now());
  forked.reset();
  const double on_a_core =
      divide_up(settings.receivers_per_host, std::max<std::size_t>(1, own_cpus().size()));
  // Only one of each lane is awake.
  lower_priority_to(niceness_among(std::max(1.0, on_a_core / invocation.waves)));
  if (resumes) {
    touch_memory();
  } else {
    // The first word of the run time wakes them all, and would pile them up again.
    while (!ring.schedule()) receiver.step();
    move_to_cpu(share.number_in_run() / invocation.waves);
  }
  while (receiver.step()) {
    if (!heap.is_overgrown()) continue;
    receiver.free_scratch();
    LeanHeap::trim();
  }
  await_the_end();
}

}  // namespace
}  // namespace layercast::inline receiver

int main(int argc, char** argv) {
  using namespace layercast;
  try {
    start({argv, argv + argc});
  } catch (const Error& error) {
    std::fprintf(stderr, "%s: %s\n", kReceiverProgram, error.what());
    return static_cast<int>(error.status());
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s: %s\n", kReceiverProgram, error.what());
    return static_cast<int>(ExitStatus::kMachineFailed);
  }
}
