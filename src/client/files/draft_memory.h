// The memory that all of a session's drafts share.
//
// Chunks on their way to the servers and chunks that are still being filled are counted apart. A fast writer
// waits for the former, and must not push out the latter: a chunk that is sent unfinished is sent again.
#pragma once

#include <array>
#include <functional>
#include <list>
#include <memory>
#include <optional>

#include "client/files/hash_tree.h"
#include "wick/threads.h"

namespace wick::files {

class DraftMemory {
 public:
  enum class Use : uint8_t { filling, sending, patching };

  // Counts as used until it is destroyed.
  class Charge {
   public:
    explicit Charge(DraftMemory& memory) : memory_(memory) {}
    Charge(const Charge&) = delete;
    Charge& operator=(const Charge&) = delete;
    ~Charge() { set(0); }

    void set(size_t bytes, Use use = Use::filling) {
      const bool frees = bytes < bytes_ || use != use_;
      memory_.used(use_) -= bytes_;
      memory_.used(use_ = use) += bytes_ = bytes;
      if (frees) memory_.wake();
    }
    void set_use(Use use) { set(bytes_, use); }

   private:
    DraftMemory& memory_;
    size_t bytes_ = 0;
    Use use_ = Use::filling;
  };

  // Each use gets half of `limit`. Each draft adds room for the one chunk that it is appending to, up to
  // `allowance` in all.
  DraftMemory(Loop& loop, size_t limit, size_t allowance)
      : half_(limit / 2), allowance_(allowance), changed_(loop) {}

  // `shed` starts sending the draft's unfinished chunks, and must not block. It is called until the result is
  // destroyed.
  std::shared_ptr<void> enrol(std::function<void()> shed) {
    const auto entry = drafts_.insert(drafts_.end(), std::move(shed));
    return {&*entry, [this, entry](void*) { drafts_.erase(entry); }};
  }

  bool full() const { return overfilled() || used_[std::to_underlying(Use::sending)] > half_; }
  // Patches are never shed. A write that finds no room for one takes its chunk's patches into a piece.
  bool has_room_for_patch(size_t bytes) const {
    return used_[std::to_underlying(Use::patching)] + bytes <= half_;
  }
  // Blocks until something has been freed or has failed to be, or until the deadline.
  void shed_and_wait(Instant deadline) {
    // The oldest first, since those may have been idle for long. No more is shed than must be.
    for (auto draft = drafts_.begin(); draft != drafts_.end() && overfilled(); ++draft) (*draft)();
    if (full()) changed_.wait(deadline);
  }
  void wake() { changed_.notify_all(); }
  template <typename Value>
  Result<Value> note(Result<Value> sent) {
    refusal = sent ? std::nullopt : std::optional(sent.error());
    return sent;
  }

  uint64_t chunks_taken = 0;     // How many chunks the servers have taken, from all drafts.
  std::optional<Error> refusal;  // Why the last thing that was sent did not reach two.

 private:
  size_t& used(Use use) { return used_[std::to_underlying(use)]; }
  bool overfilled() const {
    return used_[std::to_underlying(Use::filling)] >
           half_ + std::min(drafts_.size() * kChunkSize, allowance_);
  }

  size_t half_;
  size_t allowance_;
  std::array<size_t, 3> used_ = {};
  std::list<std::function<void()>> drafts_;
  Signal changed_;
};

}  // namespace wick::files
