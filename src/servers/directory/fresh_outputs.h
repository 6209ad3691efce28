// The files that jobs have just saved, which the leader keeps in memory for a moment. Whoever looks one up is
// probably about to read it, and the others that were saved with it.
//
// These are only hints. Bytes are given for an entry only if they have its hash, and its capability is valid.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "client/files/hash_tree.h"
#include "protocol/directory.pb.h"
#include "replica/group.h"

namespace wick::directory {

class NameGroup;

class FreshOutputs {
 public:
  struct Output {
    std::string name;
    std::string bytes;  // Empty unless they came with the commit.
    files::Hash hash;
  };
  // Those of one commit, in one directory.
  struct Set {
    uint64_t directory = 0;
    uint64_t claimant = 0;
    Instant saved;
    std::vector<Output> outputs = {};
    size_t cost = 0;
  };

  explicit FreshOutputs(Loop& loop) : loop_(loop) {}

  void note(uint64_t directory, const proto::ChangeRequest& changes, const Bytes& bulk, uint64_t claimant);
  void note(const proto::BatchRequest& batch, const Bytes& bulk);
  // The set that has this name, or null. It lasts until the caller blocks.
  const Set* find(uint64_t directory, const std::string& name) const;

 private:
  void drop_oldest();

  Loop& loop_;
  std::deque<Set> sets_;
  std::map<std::pair<uint64_t, std::string>, const Set*> by_name_;
  size_t cost_ = 0;
};

// All the bytes of the entry's file, or none. They last until the caller blocks.
std::string_view fresh_bytes(NameGroup& names, View& view, uint64_t directory, const proto::NameEntry& entry);

}  // namespace wick::directory
