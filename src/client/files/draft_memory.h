// The memory that all of a session's drafts share. When it is full they are all told to send what they hold
// to the servers, so that a thousand idle drafts cannot starve a busy one.
#pragma once

#include <functional>
#include <list>
#include <memory>

#include "wick/threads.h"

namespace wick::files {

class DraftMemory {
 public:
  // Counts as used until it is destroyed.
  class Charge {
   public:
    explicit Charge(DraftMemory& memory) : memory_(memory) {}
    Charge(const Charge&) = delete;
    Charge& operator=(const Charge&) = delete;
    ~Charge() { set(0); }

    void set(size_t bytes) {
      memory_.used_ += static_cast<int64_t>(bytes) - static_cast<int64_t>(bytes_);
      if (bytes < std::exchange(bytes_, bytes)) memory_.wake();
    }

   private:
    DraftMemory& memory_;
    size_t bytes_ = 0;
  };

  DraftMemory(Loop& loop, size_t limit) : limit_(static_cast<int64_t>(limit)), changed_(loop) {}

  // `shed` must not block. It is called until the result is destroyed.
  std::shared_ptr<void> enrol(std::function<void()> shed) {
    const auto entry = drafts_.insert(drafts_.end(), std::move(shed));
    return {&*entry, [this, entry](void*) { drafts_.erase(entry); }};
  }

  bool full() const { return used_ > limit_; }
  // Blocks until something has been freed or has failed to be, or until the deadline.
  void shed_and_wait(Instant deadline) {
    for (const auto& shed : drafts_) shed();
    changed_.wait(deadline);
  }
  void wake() { changed_.notify_all(); }

  uint64_t chunks_taken = 0;  // By the servers, from any draft.

 private:
  int64_t limit_;
  int64_t used_ = 0;
  std::list<std::function<void()>> drafts_;
  Signal changed_;
};

}  // namespace wick::files
