// Pushes the tiles that a job is expected to read through a mapping into Linux's pages. A fault then finds
// its page, where it would have crossed FUSE up to three times.
//
// Nothing shows a read of such a page, and guesses keep pace with the reads. So the tiles of one chunk in
// sixteen are left out, as *signposts*. A read of one is taken to show that the job has read those before it.
// See journal/pushing-guesses.md.
#pragma once

#include <deque>
#include <unordered_map>

#include "client/files/open_file.h"
#include "mount/files/inodes.h"
#include "mount/freshness/page_fills.h"
#include "mount/prefetch/linux_guesses.h"

namespace wick::mount {

class GuessedPages {
 public:
  // It is given each tile that the job is taken to have read, and must not block.
  using OnRead = std::function<void(const Inode& file, files::Extent read)>;

  GuessedPages(const Client& client, PageFills& fills, const LinuxGuesses& linux_guesses, OnRead on_read)
      : client_(client),
        fills_(fills),
        linux_guesses_(linux_guesses),
        on_read_(std::move(on_read)),
        has_work_(loop_),
        pusher_(loop_) {}

  // None of these blocks.
  void opened(Inode& file);
  // In the order in which the job should come to them. Only those that are cached or on their way are pushed.
  void note_guess(const files::OpenFile& file, uint64_t chunk, files::Leaves leaves);
  void note_read(const Inode& file, files::Extent read);

 private:
  struct Guess {
    std::weak_ptr<Inode> inode;
    files::ChunkKey key;
    files::Extent part;
  };

  bool can_push() const;
  void wake_pusher();
  void keep_pushing();
  // Those that Linux has no reason to read ahead, since a push would cut its window into several requests.
  // Nothing unless the file is mapped.
  std::optional<files::Leaves> quiet_leaves(const Inode& inode, uint64_t chunk) const;
  bool may_push(const Inode& inode, const Guess& guess) const;

  Client client_;
  Loop& loop_ = client_.session.loop();
  PageFills& fills_;
  const LinuxGuesses& linux_guesses_;
  OnRead on_read_;
  std::unordered_map<uint64_t, std::weak_ptr<Inode>> opened_;  // By object.
  std::deque<Guess> to_push_;
  std::deque<Guess> unread_;  // With the signposts, in the order of the guesses.
  Signal has_work_;
  Threads pusher_;
};

}  // namespace wick::mount
