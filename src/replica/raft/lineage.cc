// Lineages. A group's only voter has nobody to ask whether its disk is old. On a copy from before the others
// joined it would start a second history, with terms and indexes that collide with those of the first.
//
// So a group takes a new lineage whenever it gains its second voter: a count of those times, and a random
// number. Every message names its sender's. A member whose lineage has committed listens to no earlier or
// rival one, and a member that hears of a later one that has committed drops all that it has.
#include "replica/raft/raft.h"

namespace wick::replica {
namespace {

constexpr int kRandomBits = 32;

// A group that was founded with several voters, or that got them under 0.1.0, has recorded none.
uint64_t lineage_of(const Members& members) {
  if (members.lineage() != 0 || members.voters().empty()) return members.lineage();
  return uint64_t{members.voters_size() > 1 ? 2U : 1U} << kRandomBits;
}

uint32_t rank_of(uint64_t lineage) { return lineage >> kRandomBits; }

}  // namespace

Lineage Raft::lineage() const {
  const uint64_t latest = lineage_of(log_.members());
  return {latest, !changing_members() || lineage_of(log_.earlier_members()) == latest};
}

uint32_t Raft::lineage_rank() const { return rank_of(lineage_of(log_.members())); }

uint64_t Raft::lineage_for(const Members& next) {
  const uint64_t present = lineage_of(log_.members());
  if (log_.members().voters_size() > 1 || next.voters_size() == 1) return present;
  return uint64_t{rank_of(present) + 1} << kRandomBits | random_();
}

bool Raft::is_outgrown(const Members& members) const {
  return members.voters_size() == 1 && members.voters(0) == self_ &&
         rank_of(lineage_of(members)) < witnessed_rank_;
}

bool Raft::reconcile(Lineage theirs, Instant now) {
  const Lineage own = lineage();
  if (own.id == theirs.id || own.id == 0 || theirs.id == 0) return true;
  if (own.committed && rank_of(own.id) >= rank_of(theirs.id)) {
    observe_("other_lineage_ignored");
    return false;
  }
  // No majority of the later lineage can have counted on this log, so dropping it is safe.
  if (theirs.committed && rank_of(theirs.id) >= rank_of(own.id)) {
    observe_("lineages_dropped");
    forget(now);
  }
  return true;
}

}  // namespace wick::replica
