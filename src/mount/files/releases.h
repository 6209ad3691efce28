// The barrier for what must come after a release: an isolated job's later changes, and the end of a lock.
//
// `close` does not wait for the file's RELEASE, but Linux has queued that by the time it returns, unless it
// is still reading the file ahead. So whoever waits for those reads, reads the queue to its end, and then
// waits for the releases in hand, comes after every close that has returned.
#pragma once

#include <set>

#include "mount/files/reads_in_hand.h"
#include "wick/threads.h"

namespace wick::mount {

// Linux's queue of requests.
class RequestQueue {
 public:
  virtual ~RequestQueue() = default;

  // Dispatches the requests that are in it. Never blocks.
  virtual void drain() = 0;
  virtual ReadsInHand& reads() = 0;
};

class Releases {
 public:
  // Marks one release as in progress for as long as it lives.
  class Ticket {
   public:
    explicit Ticket(Releases& releases) : releases_(releases), number_(releases.next_++) {
      releases_.in_hand_.insert(number_);
    }
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket() {
      releases_.in_hand_.erase(number_);
      releases_.ended_.notify_all();
    }

    bool is_first() const { return releases_.none_before(number_); }
    void wait_until_first() const { releases_.wait_for_those_before(number_); }

   private:
    Releases& releases_;
    uint64_t number_;
  };

  // `files` picks those whose releases matter.
  Releases(Loop& loop, RequestQueue& requests, ReadsInHand::Choice files = &Inode::unpublished)
      : loop_(loop), requests_(requests), files_(std::move(files)), ended_(loop) {}

  // Starts the release of every file that has been closed or unmapped. Blocks.
  void collect() {
    drain();
    if (requests_.reads().wait(files_)) drain();
  }
  // Blocks until the releases that are in progress now have ended. A FUSE request need not `collect` first,
  // since it came through the same queue, and a FLUSH waits for its file's reads.
  void wait() { wait_for_those_before(next_); }
  // Blocks while many releases are in progress, so that a program cannot close files faster than they are
  // saved.
  void wait_for_room() {
    ended_.wait_for([this] { return in_hand_.size() < kMostInHand; });
  }

 private:
  static constexpr size_t kMostInHand = 64;

  // A release gets its ticket only once its thread runs, and somebody else may just have read it.
  void drain() {
    requests_.drain();
    loop_.yield();
  }
  bool none_before(uint64_t number) const { return in_hand_.empty() || *in_hand_.begin() >= number; }
  void wait_for_those_before(uint64_t number) {
    ended_.wait_for([&] { return none_before(number); });
  }

  Loop& loop_;
  RequestQueue& requests_;
  ReadsInHand::Choice files_;
  uint64_t next_ = 0;
  std::set<uint64_t> in_hand_;
  Signal ended_;
};

}  // namespace wick::mount
