// A processor's one copy of large files' pages.
//
// Each job has a FUSE connection of its own, and Linux shares no pages between connections. So the node has
// one more, which is mounted nowhere and has an inode for each saved file. A job's open of a large file is
// passed through to that inode. Linux then keeps the pages from job to job, in whatever memory the jobs leave
// free, and asks the node only for those that it lacks.
//
// It checks no permission: a job's own mount does that at every open.
#pragma once

#include <memory>
#include <unordered_map>
#include <unordered_set>

#include "mount/drafts/processes.h"
#include "mount/fuse/connection.h"
#include "mount/pages/inode_opener.h"
#include "mount/pages/shared_file.h"
#include "wick/entry.h"

namespace wick::mount {

class SharedPages {
 public:
  // Fails unless the node has CAP_SYS_ADMIN, which passthrough needs too.
  static Result<std::unique_ptr<SharedPages>> mount(LinuxLoop& loop);
  SharedPages(LinuxLoop& loop, Descriptor root);

  // Smaller files are copied to each job faster than they could be shared.
  static bool takes(const File& file) { return file.size > files::kChunkSize; }

  // The file, with the client as one of its readers until the result is destroyed. May block briefly.
  Result<std::shared_ptr<SharedFile>> open(const Client& client, const File& file,
                                           std::shared_ptr<Reading> reading);

  // Makes an open file show `entry`'s version to a job that has just locked it. All its readers would see
  // that, so this waits for those that take no locks to close it, and fails if they do not. Blocks.
  Result<void> refresh(SharedFile& shared, const Entry& entry, uint64_t serial, Instant deadline);
  // Whether a file with this stored inode number has had to be refreshed. Jobs then read copies of their own.
  bool changes_under_locks(uint64_t serial) const { return refreshed_.contains(serial); }

 private:
  struct Known {
    std::shared_ptr<SharedFile> file;
    uint64_t references = 0;  // Linux's lookups, and the opens in progress.
  };

  static const fuse_lowlevel_ops& operations();
  void stop_sharing(const SharedFile& shared);
  void drop_references(uint64_t id, uint64_t count);
  struct stat attributes(uint64_t id) const;
  void on_lookup(fuse_req_t request, std::string_view name);
  void on_read(fuse_req_t request, uint64_t id, uint64_t offset, size_t size);

  LinuxLoop& loop_;
  InodeOpener opener_;
  Descriptor proc_;
  Processes processes_;
  std::unordered_map<uint64_t, Known> known_;  // By inode number, which is also the file's name.
  std::unordered_map<files::ChunkKey, uint64_t, files::ChunkKey::Hasher> ids_;
  std::unordered_set<uint64_t> refreshed_;
  uint64_t last_id_ = FUSE_ROOT_ID;
  std::unique_ptr<Connection> connection_;
  Threads threads_;
};

}  // namespace wick::mount
