// The inodes that Linux knows, and the names under which it found them.
//
// One version, one inode: nothing that another machine does ever changes a file's inode, so Linux may keep
// its pages and attributes for good. Several inodes can sit at one name, the versions that it has had.
#pragma once

#include <sys/types.h>

#include <map>
#include <memory>
#include <string>
#include <unordered_map>
#include <vector>

#include "mount/fuse.h"
#include "wick/entry.h"
#include "wick/threads.h"

namespace wick::mount {

struct Inode;
struct Writing;
using InodeRef = std::shared_ptr<Inode>;

// What Linux has been told about one name.
struct CachedName {
  Instant until;
  bool directory = false;
};

struct Directory {
  std::multimap<std::string, Inode*, std::less<>> children;  // At each name, the newest comes last.
  std::unordered_map<std::string, CachedName> cached_names;
  uint64_t records = 0;           // Counts additions to those.
  bool swept = false;             // It is on the list of those whose expired names get cleared away.
  uint64_t changes = 0;           // An answer from before the latest change must not be cached.
  Instant mode_fresh_until = {};  // Of its own mode, which its parent's entry holds.
  bool to_be_removed = false;     // The next lookup of it clears its names from Linux's cache first.
  uint32_t requests = 0;          // In hand. Linux may hold the directory's lock for them.
};

struct Inode : std::enable_shared_from_this<Inode> {
  bool is(EntryKind kind) const { return entry.kind == kind; }
  // It has contents that the servers lack, and stands in for its name on this mount.
  bool unpublished() const;
  Target target() const { return {parent->entry.capability, {entry.name}}; }
  Target child(std::string_view name) const { return {entry.capability, {std::string(name)}}; }

  uint64_t id = 0;
  uint64_t number = 0;  // st_ino
  Entry entry;          // Its version is 0 until it has been saved.
  InodeRef parent;      // Null for the root, and once this mount has removed its name.
  uint64_t lookups = 0;
  Instant uncached_until = {};

  std::unique_ptr<Directory> directory;

  uint32_t handles = 0;
  bool may_have_pages = false;  // In Linux's cache.
  bool pages_pushed = false;
  bool superseded = false;  // Lookups pass it over.
  std::shared_ptr<void> hold;
  std::shared_ptr<Writing> writing;
  std::unique_ptr<Semaphore> turn;  // Changes to one inode happen one at a time.
};

class Inodes {
 public:
  Inodes(const Capability& root, uint32_t uid, uint32_t gid);
  ~Inodes();

  // Linux only names inodes that it has not forgotten.
  const InodeRef& at(uint64_t id) const { return known_.at(id); }
  std::vector<InodeRef> at_name(const Inode& parent, std::string_view name) const;
  // A directory has an inode for each path by which it has been reached.
  std::vector<InodeRef> directories(const Port& port, uint64_t object) const;

  size_t size() const { return known_.size(); }
  // The oldest files and symlinks that nobody has open.
  std::vector<InodeRef> idle(size_t count) const;
  // The ids of the directories in which Linux knows no inode.
  std::vector<uint64_t> childless() const;

  bool any_open() const;
  InodeRef unpublished(const Inode& parent, std::string_view name) const;
  // The inode for this version of a name, made if need be.
  InodeRef find_or_add(const InodeRef& parent, const Entry& entry);
  InodeRef add(const InodeRef& parent, const Entry& entry);

  // Counts a reply that gives Linux the inode; `forget` undoes that.
  void remember(const InodeRef& inode);
  void forget(uint64_t id, uint64_t lookups);

  void move(Inode& inode, const InodeRef& parent, std::string name);
  static void unlink(Inode& inode);

  fuse_attr attributes(const Inode& inode) const;
  static uint64_t number_of(const Inode& parent, const Entry& entry);
  static uint32_t type_of(EntryKind kind);

  uint32_t uid() const { return uid_; }
  uint32_t gid() const { return gid_; }

 private:
  void destroy(Inode* inode);

  uint32_t uid_;
  uint32_t gid_;
  uint64_t next_id_ = FUSE_ROOT_ID;
  std::unordered_multimap<uint64_t, Inode*> directories_;
  std::unordered_map<uint64_t, InodeRef> known_;
};

// Blocks until the inode's other changes have ended.
Semaphore::Held take_turn(Loop& loop, Inode& inode);

}  // namespace wick::mount
