// The node's side of one shared index: a tree of what has been copied from the caches, and the file in which
// jobs see it (preload/index_layout.h).
//
// Whatever leaves the tree is wiped from the file with all that hangs from it, so the file never shows a job
// something that its root no longer reaches.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <unordered_map>

#include "platform/linux/descriptor.h"
#include "preload/index_layout.h"
#include "protocol/cluster.h"
#include "wick/entry.h"

namespace wick::mount {

class IndexWriter {
 public:
  struct Directory;
  struct Name {
    preload::NameRecord* record = nullptr;
    Capability capability;  // What the entry has; all zeros if the name is absent.
    std::unique_ptr<Directory> directory;
  };
  struct Directory {
    Capability capability;
    preload::Offset offset = 0;
    preload::NameRecord* by_inode = nullptr;
    std::map<std::string, Name, std::less<>> names;
    bool complete = false;
    uint32_t lookups = 0;  // That had to go to FUSE.
  };

  // Makes the file in `folder`, and removes it when destroyed.
  static Result<std::unique_ptr<IndexWriter>> create(int folder, std::string file_name,
                                                     const Capability& root);
  ~IndexWriter();

  const std::string& file_name() const { return file_name_; }
  size_t size() const { return used_; }
  // Nearly full, or mostly wiped, since wiped room is never used again. It stays true for the jobs that have
  // it.
  bool worn_out() const;
  bool uses(GroupId group) const { return (groups_ >> group & 1) != 0; }

  // These give null once the file is full. They last until the next `forget`.
  Directory* root();
  Name* add(Directory& parent, const std::string& name, const Entry* entry);
  Directory* enter(Directory& parent, Name& name);
  // Says that the directory has no names but those added or forgotten.
  void complete(Directory& directory);
  void add_bytes(Name& file, std::string_view bytes);

  // As `LeasedCache`'s.
  void forget(uint64_t object, std::string_view name);
  void forget_group(GroupId group);
  void forget_name(Directory& directory, std::string_view name);
  void set_lease_end(GroupId group, Instant ends);

  // Counts the mounts that may have a draft whose name has this counter.
  void count_hidden(size_t counter, int change) { header().hidden[counter] += change; }

 private:
  IndexWriter(int folder, std::string file_name, Descriptor file, char* memory, const Capability& root)
      : folder_(folder),
        file_name_(std::move(file_name)),
        file_(std::move(file)),
        memory_(memory),
        root_capability_(root) {}

  template <typename Record>
  Record& at(preload::Offset offset) {
    return *reinterpret_cast<Record*>(memory_ + offset);
  }
  preload::Header& header() { return at<preload::Header>(0); }

  preload::Offset allocate(size_t size);
  preload::NameRecord* append(preload::Offset directory, std::string_view name, const Entry* entry,
                              preload::Kind kind);
  std::unique_ptr<Directory> make_directory(const Capability& capability, preload::Offset parent,
                                            uint64_t inode);
  template <typename Wipe>
  void wiping(Wipe wipe);
  void wipe_record(preload::NameRecord& record);
  void wipe_name(Name& name);
  void wipe_bytes(Name& file);
  void wipe_directory(Directory& directory);
  void empty(Directory& directory);

  int folder_;
  std::string file_name_;
  Descriptor file_;
  char* memory_;
  Capability root_capability_;
  size_t used_ = sizeof(preload::Header);
  size_t wiped_ = 0;
  size_t reserved_ = 0;
  uint32_t groups_ = 0;
  int wipes_ = 0;
  std::unique_ptr<Directory> root_;
  std::unordered_multimap<uint64_t, Directory*> directories_;  // By object, as are the files.
  std::unordered_multimap<uint64_t, Name*> files_with_bytes_;
};

}  // namespace wick::mount
