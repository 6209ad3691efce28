// What each user has used in each show, by the hour. It is kept apart from the jobs, and never erased.
//
// An attempt is added in the commit that records its ending, so it counts exactly once. Each reign writes
// rows of its own, and so never has to read one first.
#pragma once

#include <map>
#include <string>

#include "servers/run/backlog.h"
#include "servers/run/placement.h"

namespace wick::run {

class Ledger {
 public:
  Ledger(Journal& journal, const Backlog& backlog) : journal_(journal), backlog_(backlog) {}

  // Never blocks.
  void add(const Placement& ended);

 private:
  struct Row {
    std::string key;
    proto::Usage usage;
  };

  Journal& journal_;
  const Backlog& backlog_;
  int64_t hour_ = 0;
  uint64_t rows_made_ = 0;
  std::map<uint64_t, std::map<std::string, Row>> rows_;  // That hour's, by account and show.
};

// Of one account, or `kEveryone`. `now` is the wall clock. May block.
Result<proto::UsagePage> usage_page(Journal& journal, uint64_t account, const proto::UsageQuery& query,
                                    int64_t now);

}  // namespace wick::run
