// Saves a draft under its name, without silently undoing what another machine has done to that name.
//
// Every call blocks, and its caller has the inode's turn.
#pragma once

#include "mount/files/append_queues.h"
#include "mount/files/pages.h"
#include "mount/files/race.h"
#include "mount/files/sink.h"
#include "mount/files/writing.h"
#include "mount/names/committer.h"

namespace wick::mount {

class Publisher {
 public:
  Publisher(const Client& client, Committer& committer, Inodes& inodes, Pages& pages, Sink& sink,
            bool for_job)
      : client_(client),
        committer_(committer),
        inodes_(inodes),
        pages_(pages),
        sink_(sink),
        for_job_(for_job) {}

  // It comes after any version of its name that is queued.
  Result<void> publish(Inode& inode);
  // The same for the commit queue, which owns a queued draft without having its turn.
  Result<void> publish_queued(Inode& inode);
  // As `publish` for an empty file, but `exists` if another machine has made the name meanwhile.
  // A private file stays so.
  Result<void> publish_as_new(Inode& inode);
  // Uses a new file's reservation to name an empty version. The draft stays unpublished.
  Result<void> publish_empty(Inode& inode);
  // Fails only in an outage. The caller need not have the turn.
  Result<void> wait_for_servers(const Inode& inode, Instant deadline);
  // Does now the part of `publish` that nobody else can see.
  void upload_ahead(Inode& inode);
  void keep_upload(Inode& inode, Upload upload);
  bool has_upload(const Inode& inode) const;
  // The halves of `publish`, for a draft that is named in a batch. Nothing else may touch it in between.
  Result<NameChange> change_for(Inode& inode);
  void committed(Inode& inode, Entry saved);
  // Uploads them all, and then names them in one step.
  Result<void> publish_together(std::span<const InodeRef> inodes);

  // Gives a draft that is about to take an older version's place this time, unless its program chose one.
  // Otherwise what was built from the older version since the last write would look up to date.
  void stamp(Inode& inode, int64_t now);
  // The same for a new file, as its close or `fsync` begins, if that is long after its last write.
  void stamp_if_late(Inode& inode);
  int64_t wall_time() const { return committer_.wall_time(); }

  // Gives the inode's saved file a new mode or time, unless that has been replaced or removed.
  Result<void> set_saved_attributes(Inode& inode, NameOptions options);

  // Called once a draft has been saved, before Linux is made to drop its name. It must not block.
  std::function<void(Inode&)> on_saved = [](Inode&) {};
  // Only a processor has these, which all its jobs share.
  std::shared_ptr<AppendQueues> append_queues;

 private:
  Result<std::vector<Entry>> name_in_one_directory(std::span<const InodeRef> inodes);
  Result<std::vector<Entry>> name_in_several_directories(std::span<const InodeRef> inodes);
  Result<void> resolve_unheard(Inode& inode);
  Result<NameChange::Action> action_for(Inode& inode);
  Result<Entry> name(Inode& inode, NameOptions& options);
  Result<void> save(Inode& inode);
  Result<Entry> save_once(Inode& inode, NameOptions& options, const std::function<Result<Entry>()>& send);
  Result<void> save_whole(Inode& inode, const Race& race);
  Result<void> save_replayed(Inode& inode, const std::optional<Entry>& current, const Race& race);
  Result<std::optional<Entry>> find_renamed(const Inode& parent, const Entry& ours);
  Result<std::optional<Entry>> follow_rename(Inode& inode);
  Result<void> set_attributes_if_renamed(const Inode& inode, const InodeRef& parent, NameOptions options);
  void take_entry(Inode& inode, Entry saved);
  void mark_saved(Inode& inode);
  void published(Inode& inode);

  Client client_;
  Committer& committer_;
  Inodes& inodes_;
  Pages& pages_;
  Sink& sink_;
  bool for_job_;
  Savers savers_{client_.session.loop()};
};

}  // namespace wick::mount
