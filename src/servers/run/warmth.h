// Where jobs have run lately, and so which processors probably have a new job's files in their caches.
#pragma once

#include <deque>
#include <unordered_map>
#include <vector>

#include "protocol/process.pb.h"

namespace wick::run {

// It is the same for one user's runs of one program in one directory. Its upper bits stand for the program
// alone.
uint64_t similarity_of(uint64_t account, const proto::Descriptor& process);

class Warmth {
 public:
  void note(uint64_t similarity, uint64_t processor);
  // A long task's processor has been forgotten by the time that it is free again, so an ending counts too.
  void note_ending(uint64_t similarity, uint64_t processor, const proto::Ending& ending);
  // Whether such jobs have lately waited long for bytes, so that a warm cache is worth a busier machine.
  bool is_hungry(uint64_t similarity) const;
  // For a processor that fetches the program, and has run no job of it yet.
  void note_understudy(uint64_t similarity, uint64_t processor);
  // Whether the program has run more than once, for anybody.
  bool recurs(uint64_t similarity) const;
  // The warmest first: those that ran similar jobs, and then those that ran the program for anybody.
  std::vector<uint64_t> processors_for(uint64_t similarity) const;
  // Only the former.
  std::vector<uint64_t> processors_that_ran(uint64_t similarity) const;

 private:
  struct Visit {
    uint64_t processor = 0;
    uint64_t turn = 0;  // Of the latest such job there.
  };

  struct History {
    // The earliest comer is first, so that work keeps to the few processors that have read most of its
    // inputs.
    std::vector<Visit> visits;
    bool recurs = false;
    uint32_t hunger = 0;  // Each ending that has not waited long takes one off.
  };

  void note_under(uint64_t key, uint64_t processor);

  std::unordered_map<uint64_t, History> histories_;
  std::deque<uint64_t> oldest_first_;
  uint64_t turns_ = 0;
};

}  // namespace wick::run
