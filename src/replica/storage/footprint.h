// What a reader's answer depends on, as hashes that a writer can work out too.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "platform/encoding.h"
#include "replica/storage/changes.h"

namespace wick::replica {

struct Footprint {
  // A key's stem is its first bytes. Those of a directory's entries have the same, so a listing depends on
  // one.
  static constexpr size_t kStemSize = 6;

  static uint64_t hash_of_stem(std::string_view key) { return HashedKey(key.substr(0, kStemSize)).hash; }
  static uint64_t hash_of_object(uint64_t object) { return HashedKey(big_endian(object)).hash; }

  void add_range(std::string_view begin, std::string_view end) {
    const bool has_stem = begin.size() >= kStemSize && begin.front() != '\xff';
    complete &= has_stem && end <= prefix_end(begin.substr(0, kStemSize));
    hashes.push_back(hash_of_stem(begin));
  }

  std::vector<uint64_t> hashes;
  bool complete = true;  // False if the answer depends on something else as well.
};

}  // namespace wick::replica
