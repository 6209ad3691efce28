// The disks that a server is using now, and the choice among them.
#pragma once

#include "servers/storage/shelf.h"

namespace wick::files {

class Shelves {
 public:
  explicit Shelves(Loop& loop) : loop_(loop) {}

  void add(ShelfPointer shelf);
  void remove(const ShelfPointer& shelf);
  // While the result lives, a disk is being looked at that may have any blob.
  std::shared_ptr<void> expect_more();
  // Whether some disk is out of use, and may yet come back with its copies.
  bool has_absentees() const { return has_absentees_; }
  void set_absentees(bool any) { has_absentees_ = any; }

  std::vector<ShelfPointer> all() const { return all_; }
  size_t size() const { return all_.size(); }
  // Those that are open. If there is none it waits a little, and is then `unavailable`.
  Result<std::vector<ShelfPointer>> open();
  // Whether all are open, so that what none of them has is not here.
  bool is_settled() const;
  // `unavailable` if that is not so soon.
  Result<void> settle();
  // Rises each time that a shelf is opened, is rebuilt or goes.
  uint64_t changes() const;
  // Runs `body` in a thread for each shelf, present or future. It should return once the shelf is closed.
  [[noreturn]] void attend_each(const std::function<void(Shelf&)>& body);

  // One that takes the bytes, by its room and its load. Null if there is none.
  ShelfPointer choose(uint64_t bytes, Need need);
  // The same, or else the one that is likeliest to after all.
  Result<ShelfPointer> choose_any(uint64_t bytes, Need need);

  // A file lies whole on one disk, so this is the size of the largest that fits.
  uint64_t most_room(Need need) const;
  // The same, were the disks empty.
  uint64_t largest_capacity() const;

  // The rest are as in `ChunkStore`, for all together. A disk that is retiring or refuses writes has no room,
  // and those on one file system have theirs only once.
  Result<DiskSpace> space();
  uint64_t stored() const;
  uint64_t excess() const;
  bool owes_copies() const;
  bool stalled() const;
  bool has_queue() const;

 private:
  std::vector<ShelfPointer> one_of_each_device() const;

  Loop& loop_;
  std::vector<ShelfPointer> all_;
  size_t expected_ = 0;
  uint64_t added_ = 0;
  bool has_absentees_ = false;
  uint64_t past_changes_ = 0;  // Those of the shelves that have gone.
  Signal changed_{loop_};
};

}  // namespace wick::files
