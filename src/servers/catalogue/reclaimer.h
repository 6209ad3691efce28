// Destroys files that have no reference left, in the group that this server leads.
//
// A file is spared for a grace time after its last reference goes, and after each time that a node says it
// has the file open. The grace is counted in marks: the leader logs one for every few seconds that it has
// served. Marks and holds are in the group's state, so a new leader carries on the count, however often
// leaders change.
#pragma once

#include <map>

#include "replica/group.h"
#include "servers/catalogue/recount.h"
#include "servers/common/context.h"
#include "servers/storage/records.pb.h"

namespace wick::files {

// Applies the command's mark, and the holds that it begins and ends.
void record_grace(Transaction& transaction, const proto::Reclaim& command);

class Reclaimer {
 public:
  Reclaimer(ServerContext& context, Group& group) : context_(context), loop_(context.loop()), group_(group) {}

  // Runs for as long as this server leads the group.
  [[noreturn]] void run();
  // Blocks until the holds are committed.
  Result<void> hold(const std::vector<uint64_t>& orphans);
  struct Nameless {
    proto::FileRecord record;
    std::set<uint64_t> references;
  };
  // Those of the files that count references which no entry has, live or in history.
  Result<std::map<uint64_t, Nameless>> find_nameless(std::span<const uint64_t> files);

 private:
  // As `search_names`. It waits its turn, since a new search would end the last.
  Result<References> search(std::span<const uint64_t> files);
  Result<void> mark();
  Result<void> reclaim();
  Result<void> destroy(std::vector<uint64_t> files, uint64_t ripe);
  Result<void> recount(std::vector<uint64_t> files, uint64_t ripe);
  Result<void> end_lapsed_holds(uint64_t ripe);

  ServerContext& context_;
  Loop& loop_;
  Group& group_;
  Semaphore searching_{loop_, 1};
};

}  // namespace wick::files
