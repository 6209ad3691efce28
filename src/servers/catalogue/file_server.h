// The file server: storage on this server's own port, and the catalogue in every name group.
#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <vector>

#include "protocol/monitor.pb.h"
#include "servers/common/catalogue.h"
#include "servers/common/context.h"
#include "servers/storage/disk_list.h"

namespace wick {

struct ShortFiles {
  uint64_t count = 0;
  uint64_t with_two = 0;         // Other files, which lack only a third copy.
  std::vector<GroupId> groups;   // Those whose files it has counted.
  std::set<ServerId> relied_on;  // The holders whose copies it has taken to be sound. Only they can tell.
  bool is_checking = false;      // It has yet to check its holdings since its start, so there may be more.
};

class FileServer : public Hosted {
 public:
  virtual Catalogue& catalogue() = 0;
  // Files with under two copies on present, staying servers, in the groups that this one leads, and files
  // whose copy here is missing or damaged, and uploads here whose writers have yet to replace a lost copy.
  // Summed over the servers, it covers the cluster.
  virtual ShortFiles files_short_of_copies() = 0;
  virtual Result<std::vector<proto::DiskState>> disks() = 0;
  // In the whole cluster. For a server that this one knows to be retiring, a count of 0 is final.
  virtual Result<uint64_t> files_placed_on(ServerId server, Instant deadline) = 0;
  // Files that are still being written, and have chunks here that their writers rely on.
  virtual uint64_t open_uploads() = 0;
};

// The disks, which it reads in the background, may be empty, old or damaged. The context must outlive the
// result.
Result<std::unique_ptr<FileServer>> host_files(ServerContext& context, DiskSource disks);

}  // namespace wick
