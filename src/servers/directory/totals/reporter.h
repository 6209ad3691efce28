// A leader's duty to pass totals up. While anything changes it commits one round every quarter of a second,
// which also takes in the other groups' reports. An idle group does nothing.
#pragma once

#include <map>

#include "servers/directory/name_group.h"

namespace wick::directory {

class Reporter {
 public:
  explicit Reporter(NameGroup& names) : names_(names), round_ended_(names.loop()) {}

  void run();
  // Blocks until a round has committed them.
  Result<void> take(const proto::Reports& reports);

 private:
  // What one round takes in.
  struct Inbox {
    proto::TotalsCommand::Round round;
    std::optional<bool> was_committed;
  };
  // For one other group.
  struct Outbox {
    std::map<std::pair<uint64_t, uint64_t>, proto::Report> reports;  // By child and parent.
    bool is_being_sent = false;
  };

  void run_in(uint64_t era);
  Result<void> count(uint64_t era);
  Result<void> find_unsettled();
  // Gives whether more is waiting than one round can take.
  Result<bool> commit_round(uint64_t era, Threads& senders);
  void send(GroupId group, uint64_t era);

  NameGroup& names_;
  std::optional<uint64_t> era_;  // Set while rounds are being run.
  std::shared_ptr<Inbox> inbox_;
  std::map<GroupId, Outbox> outboxes_;
  std::string search_from_;
  uint64_t last_passed_ = 0;
  Signal round_ended_;
};

}  // namespace wick::directory
