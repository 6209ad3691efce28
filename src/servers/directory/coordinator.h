// Carries out a plan atomically, by two-phase commit if its steps are in several groups.
//
// The group that took the call coordinates. It records the transaction, has the other groups hold their
// steps, and then decides in the same command that performs its own steps and stores the reply. Whoever leads
// it afterwards tells the others, and only then forgets: so a transaction with no record never committed, or
// is over.
#pragma once

#include <deque>
#include <optional>
#include <set>
#include <vector>

#include "protocol/record.h"
#include "servers/directory/ancestry.h"
#include "servers/directory/name_group.h"

namespace wick::directory {

struct Plan {
  // A directory that goes to a new parent.
  struct Move {
    uint64_t directory = 0;
    uint64_t into = 0;
  };

  stored::Step& add(uint64_t object) {
    steps.emplace_back().set_object(object);
    return steps.back();
  }

  std::vector<stored::Step> steps;
  std::optional<Move> move;
  std::optional<std::string> reply;  // If set, this is the reply instead of `Changed`.
  std::vector<uint64_t> releases;    // Claims that end with it.
  // It changes a name that is not in the request, so the caller's cache must be told as any other is.
  bool surprises_caller = false;
  stored::Links ended_links;  // By its parts. This is known once they have been prepared.
};

class Coordinator {
 public:
  explicit Coordinator(NameGroup& names);

  // `busy` means that nothing happened, and that the plan should be made again.
  template <typename Reply = proto::Changed>
  Result<Reply> carry_out(Plan plan, const Call& call, const proto::ChangeOrigin& origin) {
    return parse_record<Reply>(WICK_TRY(commit(std::move(plan), call, origin)));
  }

  // The leader's duty: ends the transactions that no call is working on any more.
  void settle_transactions();
  // The leader's duty: lets go of steps whose transactions ended before they were held.
  void release_strays();

 private:
  Result<std::string> commit(Plan plan, const Call& call, const proto::ChangeOrigin& origin);
  // See link_sets.h.
  Result<std::string> commit_relinking(const std::string& command, const CommitOptions& options,
                                       const stored::Links& changes);
  // Has the parts held, and then calls `decide`, which must commit `transaction`.
  Result<std::string> transact(Semaphore& room, Plan& plan, const std::vector<size_t>& parts,
                               stored::Transaction& transaction, const proto::ChangeOrigin& origin,
                               const std::function<Result<std::string>()>& decide);
  Result<void> prepare_all(Plan& plan, const std::vector<size_t>& parts, stored::Transaction& transaction,
                           const proto::ChangeOrigin& origin);
  // As `NameGroup::ask`, for the duties. Only one call at a time waits for a silent group, so that its
  // transactions do not crowd out the others.
  template <typename Operation, typename Request>
  auto ask_unless_silent(GroupId group, Operation operation, const Request& request);
  Result<void> settle(uint64_t id);

  NameGroup& names_;
  std::set<uint64_t> running_;
  std::deque<uint64_t> ended_;
  Signal one_ended_;
  Semaphore room_;
  Semaphore room_to_relink_;  // These transactions may run within the others.
  // While moves take the cluster's lock, a group's queue here, so that at most one of them contends for it.
  Semaphore moving_;
  Ancestry ancestry_;
  std::set<GroupId> probed_;
};

}  // namespace wick::directory
