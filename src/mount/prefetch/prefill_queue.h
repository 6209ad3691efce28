// Which files to give Linux before a job opens them, and when.
//
// Linux takes pages only for an inode that it has, and one listing brings dozens of those. They are given a
// window at a time, just ahead of the file that the job last opened.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <unordered_map>
#include <vector>

#include "platform/linux/descriptor.h"

namespace wick::mount {

class PrefillQueue {
 public:
  // `lister` is the socket of protocol/prefill.h.
  explicit PrefillQueue(Descriptor lister) : lister_(std::move(lister)) {}

  bool is_lister(pid_t thread) const { return thread != 0 && thread == lister_thread_; }

  // For paths that exist, in the order in which the job is expected to use them. `start` ends a run of them.
  void expect(const std::string& path);
  void start();
  // The job has come as far as this path.
  void reached(std::string_view path);

  // What is waiting to be given for a folder, for the caller to take from the front.
  std::deque<std::string>& waiting(const std::string& folder) { return waiting_[folder]; }

 private:
  struct Expected {
    std::string path;
    bool reached = false;
    bool ordered = false;
  };

  void order_from(size_t first, size_t least);

  Descriptor lister_;
  pid_t lister_thread_ = 0;
  std::deque<Expected> expected_;
  std::unordered_map<std::string_view, size_t> places_;
  size_t started_ = 0;
  std::map<std::string, std::deque<std::string>> waiting_;
};

}  // namespace wick::mount
