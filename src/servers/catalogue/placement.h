// Where copies should be, by one look at the roster, the servers' disks and one group's totals.
#pragma once

#include <map>

#include "servers/storage/chunk_store.h"
#include "servers/storage/usage_survey.h"

namespace wick::files {

// Whether the server's copy is one of three, and is not the only one that is apart from the others' machine.
bool is_surplus(const proto::ClusterMap& map, const Places& places, ServerId server);

class Placement {
 public:
  struct Target {
    proto::ServerRecord server;
    proto::DiskUsage disk;
    uint64_t bytes = 0;  // The bytes of this group's files, counting the moves in progress.

    double fill(int64_t more = 0) const;
    // Third copies give way to any other, so for those the sum of the disks' room will do.
    uint64_t room(Need need) const { return need == Need::third_copy ? disk.free_for_thirds() : disk.free(); }
  };

  // May block.
  Placement(ServerContext& context, UsageSurvey& survey, const proto::HolderTotals& totals);

  const proto::ClusterMap& map() const { return *map_; }
  std::map<ServerId, Target>& targets() { return targets_; }
  bool is_absent(ServerId server) const { return files::is_absent(context_, *map_, server); }
  bool is_departing(ServerId server) const;
  // How many of these are on the server's machine.
  size_t neighbours(ServerId server, const Places& others) const;

  // Whether the loss of one more server could lose the file.
  bool is_near_loss(const Places& places) const;
  // Which of a file's places to give up; 0 for none.
  ServerId misplaced(const Places& places, uint64_t size);
  // What a copy in place of the one at `from` would be for.
  Need need_without(const Places& places, ServerId from) const;
  // Null if no server can take the copy.
  Target* target_for(const Places& places, ServerId from, uint64_t size);
  // The same for a pair's third copy. `lenders` may have most of the file already.
  const Target* third_for(const Places& pair, uint64_t size, const Places& lenders = {}) const;
  // Has the target fetch the file, as `request_copy` does, and remembers if it has no room after all.
  Result<proto::CopyMove> copy_to(const Target& target, uint64_t file, const proto::FileRecord& record,
                                  Need need, std::string_view lender = {}) const;

 private:
  bool must_leave(ServerId server) const;
  bool would_refuse(const Target& target, uint64_t size, Need need) const;
  bool can_take(const Target& target, const Places& places, uint64_t size, Need need) const;

  ServerContext& context_;
  Refusals& refusals_;
  std::shared_ptr<const proto::ClusterMap> map_;
  std::map<ServerId, Target> targets_;
};

}  // namespace wick::files
