#include "cluster/net/worker.h"

namespace layercast::inline net {

Worker::Worker(Loop& loop) : loop_(loop), thread_([this] { work(); }) {}

Worker::~Worker() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_one();
  thread_.join();
}

void Worker::submit(std::function<void()> job, std::function<void()> then) {
  {
    const std::lock_guard lock(mutex_);
    tasks_.push_back({std::move(job), std::move(then)});
  }
  changed_.notify_one();
}

std::optional<Worker::Task> Worker::next_task() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return stopping_ || !tasks_.empty(); });
  if (stopping_) return std::nullopt;
  Task task = std::move(tasks_.front());
  tasks_.pop_front();
  return task;
}

void Worker::work() {
  while (std::optional<Task> task = next_task()) {
    try {
      task->job();
    } catch (...) {
      task->then = [error = std::current_exception()] { std::rethrow_exception(error); };
    }
    task->job = nullptr;
    if (!task->then) continue;
    loop_.post([alive = std::weak_ptr(alive_), then = std::move(task->then)] {
      if (!alive.expired()) then();
    });
  }
}

}  // namespace layercast::inline net
