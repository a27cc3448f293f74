#include "core/base/parallel.h"

#include <sched.h>

#include <algorithm>
#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <atomic>
#include <condition_variable>
#include <csignal>
#include <exception>
#include <memory>
#include <mutex>
#include <thread>
#include <utility>

namespace layercast::inline base {
namespace {

std::atomic<std::size_t>& allowed_threads() {
  static std::atomic<std::size_t> allowed = [] {
    cpu_set_t cores;
    return sched_getaffinity(0, sizeof cores, &cores) == 0
               ? static_cast<unsigned>(CPU_COUNT(&cores))
               : std::thread::hardware_concurrency();
  }();
  return allowed;
}

class ThreadPool {
 public:
  // It is never destroyed, so no exit waits for its threads, which a forked child does not have.
  static ThreadPool& instance() {
    static auto* const pool = new ThreadPool;
    return *pool;
  }

  // The job may run late or never.
  void offer(std::function<void()> job) {
    // While all threads are in long turns, the offers of loops that have long ended pile up.
    constexpr std::size_t kMostWaiting = 4096;
    if (waiting_ >= kMostWaiting) return;
    if (started_ < allowed_threads()) start_threads();
    ++waiting_;
    asio::post(pool_, [this, job = std::move(job)] {
      --waiting_;
      job();
    });
  }

 private:
  // They take no signals, since those belong to the program that links the library.
  void start_threads() {
    sigset_t all;
    sigset_t before;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    try {
      const std::size_t wanted = allowed_threads();
      for (std::size_t count = started_.exchange(wanted); count < wanted; ++count)
        std::thread([this] { pool_.attach(); }).detach();
    } catch (const std::exception&) {
      // The machine allows no more. Loops come to the same results with fewer.
    }
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
  }

  asio::thread_pool pool_{0};
  std::atomic<std::size_t> started_ = 0;
  std::atomic<std::size_t> waiting_ = 0;
};

// A helper that comes after the last turn has begun touches nothing but this.
class SharedLoop : public std::enable_shared_from_this<SharedLoop> {
 public:
  SharedLoop(std::size_t count, std::size_t threads, const std::function<void(std::size_t)>& work)
      : count_(count), threads_(threads), work_(work) {}

  void take_turns() {
    invite_helpers();
    std::size_t taken = 0;
    std::exception_ptr error;
    for (std::size_t index = next_++; index < count_; index = next_++, ++taken) {
      try {
        if (!has_failed_) work_(index);
      } catch (...) {
        has_failed_ = true;
        error = std::current_exception();
      }
    }
    if (taken == 0) return;
    const std::lock_guard lock(mutex_);
    if (error) std::swap(error_, error);
    if ((ended_ += taken) == count_) all_ended_.notify_one();
  }

  void finish() {
    std::unique_lock lock(mutex_);
    all_ended_.wait(lock, [&] { return ended_ == count_; });
    if (error_) std::rethrow_exception(std::exchange(error_, nullptr));
  }

 private:
  // Each helper wakes the next few, which is quicker than one thread waking them all.
  void invite_helpers() try {
    constexpr int kEach = 3;
    for (int more = 0; more < kEach && next_ + 1 < count_ && invited_++ < threads_; ++more)
      ThreadPool::instance().offer([loop = shared_from_this()] { loop->take_turns(); });
  } catch (const std::bad_alloc&) {
    // The loop goes on without them, since others may have begun its turns already.
  }

  const std::size_t count_;
  const std::size_t threads_;
  const std::function<void(std::size_t)>& work_;
  std::atomic<std::size_t> next_ = 0;
  std::atomic<std::size_t> invited_ = 1;
  std::atomic<bool> has_failed_ = false;
  std::mutex mutex_;
  std::condition_variable all_ended_;
  std::size_t ended_ = 0;
  std::exception_ptr error_;
};

}  // namespace

std::size_t use_threads(std::size_t threads) { return allowed_threads().exchange(threads); }

void in_parallel(std::size_t count, std::size_t most_at_once,
                 const std::function<void(std::size_t)>& work) {
  const std::size_t threads = std::min({count, most_at_once, allowed_threads().load()});
  if (threads <= 1) {
    for (std::size_t index = 0; index < count; ++index) work(index);
    return;
  }
  const auto loop = std::make_shared<SharedLoop>(count, threads, work);
  loop->take_turns();
  loop->finish();
}

}  // namespace layercast::inline base
