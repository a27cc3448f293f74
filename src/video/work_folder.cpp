#include "video/work_folder.h"

#include <semaphore.h>

#include <atomic>
#include <utility>

namespace layercast::inline real_video {
namespace {

constexpr std::array kRequestsToEnd{SIGINT, SIGTERM, SIGHUP};

sem_t is_over;
std::atomic<int> request = 0;

void note_request(int number) {
  request = number;
  sem_post(&is_over);
}

}  // namespace

WorkFolder::WorkFolder(Path path) : path_(std::move(path)) {
  sem_init(&is_over, 0, 0);
  remover_ = std::thread([this] { remove_in_the_end(); });
  struct sigaction action {};
  action.sa_handler = note_request;
  action.sa_flags = SA_RESTART;
  for (const int number : kRequestsToEnd) {
    sigaction(number, nullptr, &before_[number]);
    if (before_[number].sa_handler == SIG_DFL) sigaction(number, &action, nullptr);
  }
}

WorkFolder::~WorkFolder() {
  sem_post(&is_over);
  remover_.join();
  for (const int number : kRequestsToEnd) sigaction(number, &before_[number], nullptr);
  if (request != 0) raise(request);
}

void WorkFolder::finish(const std::function<void()>& move_files_out) {
  const std::scoped_lock lock(finishing_);
  move_files_out();
}

void WorkFolder::remove_in_the_end() {
  while (sem_wait(&is_over) != 0) {
  }
  const std::scoped_lock lock(finishing_);
  // Files may still be coming and going.
  std::error_code error;
  do {
    std::filesystem::remove_all(path_, error);
  } while (error == std::errc::directory_not_empty ||
           (error == std::errc::no_such_file_or_directory && exists(path_, error)));
  if (request == 0) return;
  std::signal(request, SIG_DFL);
  raise(request);
}

}  // namespace layercast::inline real_video
