// One mount's part in a shared index. What its job had to ask FUSE for is copied there from the node's name
// cache, and all of a directory's names once that would cost less than the requests made so far. So the first
// use of each directory reaches the mount, which is how profiles learn of it.
//
// A workstation's programs stand in for the job. Nothing is copied until one of them has asked for the index.
#pragma once

#include <memory>

#include "mount/files/inodes.h"
#include "mount/prefetch/index_writer.h"
#include "wick/session.h"

namespace wick {
class CachedDirectory;
}

namespace wick::mount {

class IndexFeeder {
 public:
  // With no index, it does nothing.
  IndexFeeder(const Client& client, std::shared_ptr<IndexWriter> index, bool for_job = true);
  IndexFeeder(const IndexFeeder&) = delete;
  IndexFeeder& operator=(const IndexFeeder&) = delete;
  ~IndexFeeder();

  // The index's file and the job's page in it, for a job that is about to start; empty if it must go without.
  // Blocks while notices that were missed are applied, since they may wipe what the job must not see.
  std::string file_for_job();

  // None of the rest blocks. These two are for requests that have been answered from the name cache.
  void looked_up(const Inode& parent, const std::string& name);
  void described(const Inode& directory);

  // The name under which the job may have been given this inode number without asking the mount.
  std::optional<IndexWriter::Name> name_of_file(uint64_t inode) {
    return index_ ? index_->name_of_file(inode) : std::nullopt;
  }

  // Call one before any change. The job may see it sooner than the servers do, so from now on only the mount
  // tells this job of that name, or of the time of the directory that it is in.
  void will_change(const Inode& parent, std::string_view name);
  void will_change(const Inode& inode);
  // From now on the job asks the mount about this name in every directory, unless it is a directory's.
  void withhold(std::string_view name);
  // From now on the job asks the mount about the file with this stored number, under whatever name.
  void renumbered(uint64_t serial) { mark_for_good(preload::number_mark_of(serial)); }

  // Nothing for a job.
  std::optional<preload::IndexOffer> offer();
  // It is a lookup that shows an open file what another machine has added, so those must reach the mount.
  void will_open(const Inode& file);
  // The marks would otherwise come to cover every name. Now and then, this keeps only the lasting ones and
  // those that the inodes still need. No request may be in progress, since its change may not show in an
  // inode yet.
  void clear_marks(const Inodes& inodes);

 private:
  using Directory = IndexWriter::Directory;

  const CachedDirectory* cached(const Directory& directory);
  Directory* find(const Inode& directory);
  Directory* copy_name(const Inode& inode, Directory& directory, const std::string& name);
  void copy_all_names(const Inode& inode, Directory& directory);
  void copy_time(const Directory& directory);
  preload::ChangedNames& marks();
  void mark(uint32_t mark);
  void mark_for_good(uint32_t mark);
  void mark_change(uint32_t change);

  Session& session_;
  std::shared_ptr<IndexWriter> index_;
  size_t job_page_;
  bool is_desk_;
  bool is_wanted_ = !is_desk_;
  bool has_marks_ = false;  // Other than the lasting ones.
  Instant next_clearing_ = {};
  preload::ChangedNames lasting_ = {};
};

}  // namespace wick::mount
