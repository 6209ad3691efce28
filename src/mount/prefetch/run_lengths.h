// Guesses how far a thread will read on from a page, where Linux asks for one page at a time. A *run* is one
// thread's reads that follow each other, such as those of a tile. A few runs in each file are left to come
// page by page, which measures them, and the others are taken to be as long.
#pragma once

#include <sys/types.h>

#include <unordered_map>
#include <vector>

#include "client/files/extent.h"

namespace wick::mount {

class RunLengths {
 public:
  explicit RunLengths(size_t page_size) : page_size_(page_size) {}

  // For a read whose size is the program's own.
  void note_sized(pid_t thread, uint64_t object, files::Extent read);
  // For a read of one page. Gives that with the rest of its run, which is taken to be read up to `limit`.
  files::Extent widen(pid_t thread, uint64_t object, files::Extent page, uint64_t limit);

 private:
  // A guessed run that has gone one page too far is `overrun`. If it ends there, the guess was a page short.
  enum class Kind : uint8_t { sized, measured, guessed, overrun };
  struct Run {
    uint64_t object = 0;
    files::Extent extent;
    Kind kind = Kind::sized;
  };
  struct History {
    std::vector<uint64_t> lengths;  // The latest is last.
    uint64_t usual = 0;
    uint32_t runs = 0;
  };

  // The run that goes on at the offset. If there is none, the thread's last one ends, and an empty one
  // begins.
  Run& run_at(pid_t thread, uint64_t object, uint64_t offset);
  void learn(History& file, uint64_t length) const;

  size_t page_size_;
  std::unordered_map<pid_t, Run> runs_;
  std::unordered_map<uint64_t, History> files_;  // By object.
};

}  // namespace wick::mount
