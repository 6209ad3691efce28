// Follows the list of a server's disks while it runs. Each path in the list is a *bay*. The disk in it
// becomes a shelf if its label says that it is this server's, and stops being one when it fails or is taken
// away. The bay is then looked at again and again, so a disk that comes back is used again.
//
// Nothing is ever written in a bay whose disk is not recognised.
#pragma once

#include "protocol/monitor.pb.h"
#include "servers/common/context.h"
#include "servers/storage/disk_label.h"
#include "servers/storage/disk_list.h"
#include "servers/storage/shelves.h"

namespace wick::files {

class DiskBays {
 public:
  // `on_loss` is called just after a shelf, or any of its volumes, has gone. It must not block.
  DiskBays(ServerContext& context, Shelves& shelves, DiskSource source, std::function<void()> on_loss);

  // It waits for no disk but the server's own folder.
  Result<std::vector<proto::DiskState>> states();

 private:
  struct Bay {
    std::string path;
    bool listed = true;
    bool retiring = false;
    bool superseded = false;                     // Its disk hangs, and another has been mounted in its place.
    std::shared_ptr<void> first_look = nullptr;  // Until that has ended, or has taken too long.
    int waits_for_first_look = 0;
    std::optional<DiskId> id = std::nullopt;  // For as long as that index is in use.
    ShelfPointer shelf = nullptr;
    std::optional<Error> trouble = std::nullopt;  // Why it has no shelf.
    std::optional<DiskId> failed = std::nullopt;  // The disk that last failed here, which must rest.
    Instant failed_at{};
    Duration rest{};
  };

  void keep_following(std::shared_ptr<void> first_list);
  Result<void> follow_list();
  void note_trouble(Bay& bay, const Error& trouble);
  void count_absentees();
  Result<void> remove_unused_indexes();
  void attend(Bay& bay);
  void watch_for_another_disk(Bay& bay);
  Result<void> use_disk(Bay& bay);
  Result<void> use_shelf(Bay& bay, const std::shared_ptr<WatchedDisk>& disk, std::string index_name);

  ServerContext& context_;
  Loop& loop_ = context_.loop();
  Shelves& shelves_;
  DiskSource source_;
  std::function<void()> on_loss_;
  std::list<Bay> bays_;
  bool may_have_unused_indexes_ = true;
  Semaphore indexes_{loop_, 1};  // Held while one is being claimed or removed.
  Threads threads_{loop_};
};

}  // namespace wick::files
