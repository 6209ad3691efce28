// What the last few runs of similar jobs read, and so what the next one is likely to.
#pragma once

#include <array>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "mount/prefetch/access_log.h"
#include "wick/bytes.h"
#include "wick/error.h"

namespace wick::mount {

class Profile {
 public:
  struct ChunkHistory {
    uint32_t turn = 0;
    std::array<files::Leaves, 4> leaves{};  // For each of the last runs that used the file, the latest first.
  };
  struct Use {
    std::string path;
    Need need = Need::name;
    uint8_t history = 0;  // A bit for each of the last runs, the latest lowest, set if it was used.
    std::map<uint64_t, ChunkHistory> chunks;
    uint64_t most_chunks = 0;
    bool operand = false;

    files::Leaves likely_leaves(const ChunkHistory& chunk) const;
    bool is_program() const { return most_chunks > 0; }
    bool is_read_whole(uint64_t size) const;  // By the latest run.
    // Whether runs have read here and there in most chunks of a file of that size.
    bool is_read_all_over(uint64_t size) const;
  };
  // The mount does not see the use of a name that it gave to Linux in advance. So only some runs count such a
  // name as unused.
  enum class UnseenNames : uint8_t { keep, age };

  static Result<Profile> parse(const Bytes& wire);
  Bytes wire() const;

  bool empty() const { return runs_ == 0; }
  // In the order of first use.
  std::vector<const Use*> likely() const;
  // Adds one run. False if that has changed nothing.
  bool learn(std::span<const PathUse* const> run, UnseenNames unseen);

  // From `NameCache::prefetch`, for its next call.
  std::string hints;

 private:
  bool is_likely(const Use& use) const;

  uint32_t runs_ = 0;  // The number of runs, up to as many as a history has bits.
  std::vector<Use> uses_;
};

}  // namespace wick::mount
