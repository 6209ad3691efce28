// Counts each account's bare files and logs in the tree of its root, as if one group's share of them were a
// folder there. The sums are few, so a new leader simply reports them all again.
#pragma once

#include <map>

#include "servers/directory/name_group.h"

namespace wick::directory {

class Accounts {
 public:
  explicit Accounts(NameGroup& names);

  // The leader's duty.
  void keep_reporting();

 private:
  // 0 if it has none. It may ask the locate group.
  Result<uint64_t> root_of(uint64_t account, Duration patience);
  // `reported` has what the roots have been told, by account.
  Result<void> report_changes(std::map<uint64_t, std::string>& reported);

  NameGroup& names_;
  Tally changes_;
  std::map<uint64_t, uint64_t> roots_;
  Instant ask_after_{};
};

}  // namespace wick::directory
