// The sealed trees that one isolated job has bound over their places in its own mount.
//
// Nothing is guessed. The first lookup in a tree is sent back with ESTALE, and Linux's second walk waits at
// the tree's name until the sandbox has covered that. Linux goes on asking the job's mount for the name, and
// removes the binding once it stands for anything else. Whatever is not bound is served by the job's mount.
//
// Whoever is inside a binding that Linux removes is cut off: `..` stops at the tree's top, and /proc gives
// paths from there. So a binding is given up first if nobody is inside, and any other removal loses the
// attempt.
#pragma once

#include <functional>
#include <set>

#include "mount/fuse/inodes.h"
#include "platform/linux/descriptor.h"
#include "protocol/sealed_trees.h"

namespace wick::mount {

class BoundLocks;
class SealedTrees;
struct Tree;

class Bindings {
 public:
  // Blocks until the sandbox has obeyed, and gives the mount that it has made, if any. Nothing if it failed.
  using Order = std::function<std::optional<Descriptor>(const TreeOrder&)>;

  Bindings(Tree& tree, SealedTrees* shared, Order order);
  ~Bindings();

  // For an isolated job, before it starts in that directory.
  void allow(const std::string& directory);

  // Call it before each lookup. True if that must be refused with ESTALE. It may block briefly.
  bool sends_back(pid_t thread, const InodeRef& parent, const std::string& name);
  // For the trees whose top has this number. Blocks.
  void unbind(uint64_t number);
  // For when the job's processes have gone. Blocks.
  void release_locks();

 private:
  class Binding;

  Result<void> bind(Binding& binding);
  void unbind_each(const std::function<bool(const Inode& place)>& is_wanted);
  void unbind_if_changed(const InodeRef& parent, const std::string& name);
  Result<void> confirm(Instant made, Instant deadline);
  void shed();

  Tree& tree_;
  SealedTrees* shared_;
  Order order_;
  bool allowed_ = false;
  std::string directory_;  // It ends with a slash.
  std::vector<std::unique_ptr<Binding>> bindings_;
  std::set<pid_t> sent_back_;
  std::unique_ptr<BoundLocks> locks_;
  Signal settled_;
  Threads threads_;
};

}  // namespace wick::mount
