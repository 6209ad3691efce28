// Moves copies, for the files of a group that this server leads: off servers that are lost or retiring, apart
// when both are on one machine, and from full servers to empty ones.
//
// A copy is only ever replaced, never dropped. The new holder fetches the bytes and gives a receipt, one
// commit swaps the two, and the old holder's audit then erases its copy.
#pragma once

#include <map>

#include "servers/storage/signer.h"
#include "servers/storage/usage_survey.h"

namespace wick::files {

class Placer {
 public:
  Placer(ServerContext& context, Group& group, UsageSurvey& survey)
      : context_(context), loop_(context.loop()), group_(group), survey_(survey) {}

  // Runs for as long as this server leads the group.
  void run();

 private:
  struct Target {
    proto::ServerRecord server;
    proto::DiskUsage disk;
    uint64_t bytes = 0;  // The bytes of this group's files, counting the moves in progress.

    double fill(int64_t more = 0) const;
  };
  // Which of a file's places to give up; 0 for neither.
  using Judge = std::function<ServerId(const Places&, uint64_t size)>;

  Result<bool> round();
  bool must_leave(ServerId server) const;
  bool share_machine(ServerId one, ServerId other) const;
  ServerId misplaced(const Places& places);
  Target* target_for(const Places& places, ServerId from, uint64_t size);

  Result<size_t> even_out();
  Result<size_t> move_page(ServerId server, std::string& cursor, const Judge& judge);
  Result<void> move(uint64_t file, const Judge& judge);

  ServerContext& context_;
  Loop& loop_;
  Group& group_;
  UsageSurvey& survey_;
  std::shared_ptr<const proto::ClusterMap> map_;
  std::map<ServerId, Target> targets_;
  bool evening_ = false;
};

}  // namespace wick::files
