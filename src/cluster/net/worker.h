#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "cluster/net/loop.h"

namespace layercast::inline net {

// A thread for work that would hold up the loop, such as a sync or a search. Jobs run in order.
class Worker {
 public:
  explicit Worker(Loop& loop);
  // Waits for the running job, and drops the waiting ones and every `then`.
  ~Worker();

  // Runs `job` on the worker's thread, and `then` on the loop's. An exception from the job is
  // thrown on the loop's thread in place of `then`.
  void submit(std::function<void()> job, std::function<void()> then = {});

 private:
  struct Task {
    std::function<void()> job;
    std::function<void()> then;
  };

  // Waits for one. Nothing once the worker is stopping.
  std::optional<Task> next_task();
  void work();

  Loop& loop_;
  std::shared_ptr<void> alive_ = std::make_shared<bool>();
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Task> tasks_;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace layercast::inline net
