// References that this group owes to the files of other groups.
//
// A link commits its name together with a debt, which the leader pays soon after, many at a time. So a link
// is one commit, and there is no moment at which a crash could leave a reference without a name.
//
// No file goes while a reference to it is owed. Before its group reclaims anything it *calls in* its debts:
// every group commits that links planned before then must be planned again, and pays what it owes.
//
// Keys, numbers big-endian:
//   w INDEX FILE NUMBER    a debt from the command at that log index
//   x GROUP                the log index at which that group last called in its debts (8)
#pragma once

#include "replica/group.h"
#include "servers/common/context.h"
#include "servers/storage/records.pb.h"

namespace wick::files {

// Call these within a command.
void note_calling_in(Transaction& transaction, GroupId creditor);
void erase_debts(Transaction& transaction, const proto::Debts& paid);

// Blocks until every debt from before now has been paid. With a creditor, that group calls its own in.
// Returns how many numbers the name groups have skipped between them.
Result<uint64_t> collect_debts(ServerContext& context, std::optional<GroupId> creditor);

class Debts {
 public:
  Debts(ServerContext& context, Group& group)
      : context_(context), group_(group), paying_(context.loop(), 1), incurred_(context.loop()) {}

  // Within a command. `busy` if the file was seen to exist only before its group called in its debts.
  Result<void> incur(Transaction& transaction, uint64_t file, uint64_t number, uint64_t planned_at);
  // On the leader: pays all that is owed by now.
  Result<void> pay();
  // Runs for as long as this server leads the group.
  void run();

 private:
  Result<void> pay_page();

  ServerContext& context_;
  Group& group_;
  // A log index. Scans start after it, so that they need not step over erased keys.
  uint64_t paid_through_ = 0;
  bool owing_ = false;
  Semaphore paying_;
  Signal incurred_;
};

}  // namespace wick::files
