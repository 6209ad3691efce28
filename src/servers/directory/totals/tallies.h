// The totals of directories, as one command reads and changes them. Each is stored once, at the end.
#pragma once

#include <map>

#include "servers/directory/name_group.h"

namespace wick::directory {

// Differences wrap round, so one type does for both.
void add_to(proto::Totals& sum, const proto::Totals& more, int sign = 1);
bool is_zero(const proto::Totals& totals);
proto::Totals whole_of(const proto::TreeTally& tally);
inline uint64_t all_bytes(const proto::Totals& totals) {
  return totals.bytes() + totals.kept_bytes() + totals.loose_bytes();
}
bool exceeds(const proto::Totals& totals, const proto::TreeQuota& quota);

class Tallies {
 public:
  Tallies(NameGroup& names, Transaction& transaction) : names_(names), transaction_(transaction) {}

  proto::TreeTally& at(uint64_t directory);
  // The same, for a change that must be passed up.
  proto::TreeTally& changing(uint64_t directory);
  void store();

 private:
  struct Loaded {
    proto::TreeTally tally;
    bool was_unsettled = false;
  };

  NameGroup& names_;
  Transaction& transaction_;
  std::map<uint64_t, Loaded> loaded_;
};

}  // namespace wick::directory
