// Has Linux take a file's lock on the mount's behalf, which is called the mount's turn in Linux.
//
// A helper thread sets the file's access time, by a name in a hidden folder. Linux holds the lock from before
// it asks the mount until it has taken in the answer. So no write call is half done meanwhile. And the file
// gets the answer's size for certain, whereas Linux discards a size that a notice or a write has overtaken.
#pragma once

#include <array>
#include <memory>

#include "mount/files/inodes.h"
#include "mount/fuse/fuse.h"
#include "platform/linux/descriptor.h"
#include "wick/linux_loop.h"

namespace wick::mount {

class KernelTurns {
 public:
  // `helper` is the socket of platform/linux/turn_helper.h.
  KernelTurns(LinuxLoop& loop, Inodes& inodes, Descriptor helper);

  // As `Pages::in_turn`.
  Result<bool> run(Inode& inode, Instant deadline, const std::function<bool()>& work);
  // Has Linux learn the hidden folder. That takes the root's lock, which a later turn's waiter may hold.
  void prepare();

  // Each is false if the request is not the helper's, and otherwise deals with it. They never block.
  bool takes_lookup(fuse_req_t request, fuse_ino_t parent, std::string_view name);
  bool takes_change(fuse_req_t request, fuse_ino_t id, const struct stat& values, int which);
  // No call can go on from now on.
  void connection_ended();

 private:
  enum class Stage : uint8_t {
    wanted,     // The helper has been told.
    abandoned,  // Its waiter has given up. The next for the same file takes it over.
    held,       // Linux holds the lock, and waits for the answer.
    answered,
    ended,   // The helper's call has returned.
    missed,  // It has returned without reaching the file.
  };
  struct Order {
    InodeRef inode;  // Null if the call is only to pass the hidden folder.
    Stage stage = Stage::wanted;
    fuse_req_t request = nullptr;  // While it is held.
  };
  using OrderRef = std::shared_ptr<Order>;

  // Each has a thread in the helper and a name in the folder, which keeps its last file in Linux's cache.
  static constexpr size_t kSlots = 64;

  Result<OrderRef> take(Inode& inode, Instant deadline, const std::function<void()>& work);
  OrderRef place(const InodeRef& inode);
  void answer(Order& order);
  void receive();

  LinuxLoop& loop_;
  Inodes& inodes_;
  Descriptor helper_;
  std::string folder_name_;
  int64_t first_token_;
  InodeRef folder_;
  std::array<OrderRef, kSlots> slots_;
  bool ended_ = false;
  Signal changed_;
  std::unique_ptr<LinuxLoop::Watch> watch_;
};

}  // namespace wick::mount
