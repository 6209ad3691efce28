// Stores once what a user's jobs' environments have in common, since that is most of what a job stores.
//
// One job's whole environment is a *base*, under that job's id. Later jobs of the same account store only
// which of its variables they have, and their others. Each user of a base has a key beside it, and the base
// goes with the last of those. Only a base that is in memory gains users.
#pragma once

#include <map>
#include <memory>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "servers/run/journal.h"

namespace wick::run {

class Environments {
 public:
  Environments(Loop& loop, Journal& journal) : loop_(loop), journal_(journal) {}

  // Takes the shared variables out of a new job's descriptor, and notes them in its record.
  void share(stored::Job& job, proto::Descriptor& descriptor);
  // Puts them back. This and the next block.
  Result<void> restore(const stored::Job& job, proto::Descriptor& descriptor);
  // For a job that has been forgotten. It may be repeated.
  Result<void> release(const stored::Job& job);

 private:
  struct Base {
    uint64_t id = 0;
    size_t bytes = 0;
    uint32_t users = 0;
    proto::Descriptor variables;
    std::unordered_map<std::string_view, uint32_t> places;
  };

  Base* nearest(uint64_t account, const proto::Descriptor& descriptor, size_t bytes);
  Base& add(const stored::Job& job, const proto::Descriptor& descriptor, size_t bytes);
  void drop(uint64_t account, uint64_t id);
  Result<bool> has_users(uint64_t base);

  Loop& loop_;
  Journal& journal_;
  std::map<uint64_t, std::vector<std::unique_ptr<Base>>> bases_;  // By account, the latest used last.
  size_t bytes_ = 0;
};

}  // namespace wick::run
