#include "cluster/control/status/machine_messages.h"

namespace layercast::inline control {

wire::NodeStatus::TrialResult::Speed message_of(const MachineSpeed& speed) {
  wire::NodeStatus::TrialResult::Speed message;
  message.set_cores(speed.cores);
  message.set_processor(speed.processor);
  const Costs& costs = speed.costs;
  message.set_phone_cores(costs.phone.cores);
  message.set_phone_cpu_ns(costs.phone.cpu.count());
  message.set_yardstick_ns(costs.phone.yardstick.count());
  message.set_dearest_phone_ns(costs.dearest_phone.count());
  message.set_dearest_lone_phone_ns(costs.dearest_lone_phone.count());
  message.set_receiver_block_ns(costs.receiver.block.count());
  message.set_start_set_up_ns(costs.receiver.start.set_up.count());
  message.set_start_fork_ns(costs.receiver.start.fork.count());
  message.set_start_own_ns(costs.receiver.start.own.count());
  message.set_planning_ns(costs.planning.count());
  message.set_encoding_ns(costs.encoding.count());
  message.set_settings_ns(costs.settings.count());
  return message;
}

MachineSpeed speed_in(const wire::NodeStatus::TrialResult::Speed& message) {
  Costs costs;
  costs.phone.cores = message.phone_cores();
  costs.phone.cpu = Duration(message.phone_cpu_ns());
  costs.phone.yardstick = Duration(message.yardstick_ns());
  costs.dearest_phone = Duration(message.dearest_phone_ns());
  costs.dearest_lone_phone = Duration(message.dearest_lone_phone_ns());
  costs.receiver.block = Duration(message.receiver_block_ns());
  costs.receiver.start.set_up = Duration(message.start_set_up_ns());
  costs.receiver.start.fork = Duration(message.start_fork_ns());
  costs.receiver.start.own = Duration(message.start_own_ns());
  costs.planning = Duration(message.planning_ns());
  costs.encoding = Duration(message.encoding_ns());
  costs.settings = Duration(message.settings_ns());
  return {message.cores(), costs, message.processor()};
}

wire::NodeStatus::Resources message_of(const Resources& resources) {
  wire::NodeStatus::Resources message;
  message.set_machine_name(resources.machine_name);
  message.set_cores_id(resources.cores_id);
  message.set_cores(resources.cores);
  message.set_held_memory(resources.held_memory);
  message.set_free_disk(resources.free_disk);
  for (const auto& [key, free] : resources.free_memory) {
    wire::NodeStatus::Resources::MemoryLimit& limit = *message.add_free_memory();
    limit.set_key(key);
    limit.set_free(free);
  }
  return message;
}

Resources resources_in(const wire::NodeStatus::Resources& message) {
  Resources resources{.machine_name = message.machine_name(),
                      .cores_id = message.cores_id(),
                      .cores = message.cores(),
                      .held_memory = message.held_memory(),
                      .free_disk = message.free_disk()};
  for (const auto& limit : message.free_memory()) resources.free_memory[limit.key()] = limit.free();
  return resources;
}

}  // namespace layercast::inline control
