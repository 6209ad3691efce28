// Which names to give Linux before a job looks them up, and when.
//
// A lookup is a trip through FUSE, and one listing brings dozens of names. But Linux may keep a name only for
// a fraction of a second, so they are given a window at a time, just ahead of the file that the job last
// opened.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <unordered_map>
#include <vector>

#include "platform/linux/descriptor.h"
#include "wick/loop.h"

namespace wick::mount {

class PrefillQueue {
 public:
  struct Name {
    std::string name;
    bool will_be_read = false;
  };

  // `lister` is the socket of protocol/prefill.h.
  PrefillQueue(Loop& loop, Descriptor lister) : loop_(loop), lister_(std::move(lister)) {}

  bool is_lister(pid_t thread) const { return thread != 0 && thread == lister_thread_; }

  // For paths that exist, in the order in which the job is expected to use them. `start` ends a run of them.
  void expect(const std::string& path, bool will_be_read);
  void start();
  // The job has come as far as this path.
  void reached(std::string_view path);

  // What is waiting to be given for a folder, for the caller to take from the front.
  std::deque<Name>& waiting(const std::string& folder) { return waiting_[folder]; }

 private:
  struct Expected {
    std::string path;
    bool will_be_read = false;
    bool reached = false;
    Instant stale_at = {};
  };

  void order_from(size_t first, size_t least);

  Loop& loop_;
  Descriptor lister_;
  pid_t lister_thread_ = 0;
  std::deque<Expected> expected_;
  std::unordered_map<std::string_view, size_t> places_;
  size_t started_ = 0;
  std::map<std::string, std::deque<Name>> waiting_;
};

}  // namespace wick::mount
