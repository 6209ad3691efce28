// The replies that have given Linux names, until the threads that asked are known to have applied them.
//
// Linux enters a name, and starts its timeout, only when the asking thread runs again, and a reply cannot be
// called back. A thread that is starved, or waits behind another, may do so after the lease has ended. So
// while such a reply is overdue its names count as cached, and the leaders are asked to hold changes back.
// Before they stop doing so, a job is stalled until Linux is rid of those names.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <unordered_map>
#include <vector>

#include "client/leases/leases.h"
#include "mount/drafts/processes.h"
#include "mount/fuse/inodes.h"

namespace wick::mount {

class LateReplies {
 public:
  struct Hooks {
    // Linux may believe the name until then. Never blocks.
    std::function<void(const Place&, const Inode*, Instant)> prolong;
    // No lease covers names that it has been given in this directory. Blocks.
    std::function<void(const InodeRef&)> take_back;
  };
  // Picks names of one directory.
  using Choice = std::function<bool(const std::string&)>;

  LateReplies(Leases& leases, const Processes& processes, Hooks hooks);
  // See `MountOptions::set_stalled`.
  void stall_with(std::function<void(bool)> set_stalled) { set_stalled_ = std::move(set_stalled); }

  // Call it before the reply. The inode is null for an absence. An empty name stands for the directory's
  // attributes.
  void add(pid_t thread, const Place& place, const InodeRef& inode, Instant fresh_until);
  // Call it after the last `add` of a listing.
  void listed(pid_t thread);
  // A thread that sends another request has applied the reply to its last.
  void heard_from(pid_t thread);

  // Calls `prolong` for the names of late replies. Gives a mark, which stands for the replies so far.
  uint64_t catch_up();
  // Block until Linux has applied those replies, or until its timeouts from them have ended too. `outwait`
  // gives up after `kLongestHold`, as the leader does.
  bool wait_until_applied(uint64_t mark, const Inode& parent, const Choice& names, Instant deadline);
  void outwait(uint64_t mark, const Inode& parent, const Choice& names);
  // For names that Linux no longer has from those replies.
  void forget(uint64_t mark, const Inode& parent, const Choice& names);
  // For a name that this mount has changed. With no name, it is the whole directory.
  void changed(const Inode& parent, std::string_view name);
  // For a rename, after which a late timeout would go to the new name. That is covered until the given time.
  void will_move(const Place& from, const Place& to, Instant fresh_until);

  // Linux enters a listing's name only after a lookup of it has ended. That lookup may be waiting for a
  // change which waits for the listing. So while the result lives, the lookup may be given the listing's
  // inode, which is still the latest that anybody has been shown.
  auto add_lookup(Place place, std::function<void(const InodeRef&)> answer) {
    const auto lookup = lookups_.insert(lookups_.end(), {std::move(place), std::move(answer)});
    return Finally([this, lookup] { lookups_.erase(lookup); });
  }

 private:
  struct Name {
    Place place;
    InodeRef inode;
    bool is_latest = true;
  };
  struct Reply {
    // The latest time at which Linux can apply it, and still let its names go within their leases.
    Instant due() const;
    Instant covered_until() const;
    // Whether Linux may believe one of its names after a change to that name has been acknowledged.
    bool may_outlast_cover(Instant now) const;
    bool has(uint64_t mark, const Inode& parent, const Choice& chosen) const;

    uint64_t number = 0;
    Instant sent;
    Duration timeout{};            // The longest of its names'.
    Instant fresh_until = kNever;  // The earliest.
    std::vector<Name> names;
    Instant ends = kNever;  // When its timeouts have ended, which is known once it has been applied.
    std::map<GroupId, Leases::Hold> holds;
    bool is_listing = false;
    bool is_given_up = false;    // Changes wait for it no longer.
    bool was_seen_late = false;  // Its thread had not moved on when it was due.
    bool is_looked_at = false;
    bool was_taken_back = false;
  };
  using ReplyRef = std::shared_ptr<Reply>;
  struct Lookup {
    Place place;
    std::function<void(const InodeRef&)> answer;
  };

  std::vector<ReplyRef> all() const;
  void watch();
  void look_at_threads(const std::function<bool(const Reply&)>& is_wanted);
  void look_closely(pid_t thread, const ReplyRef& reply);
  void cover(Reply& reply);
  void stall_if_uncovered();
  void answer_lookups(const Reply& reply);

  Loop& loop_;
  Leases& leases_;
  const Processes& processes_;
  Hooks hooks_;
  std::function<void(bool)> set_stalled_;
  bool stalled_ = false;
  uint64_t replies_ = 0;
  std::unordered_map<pid_t, ReplyRef> unapplied_;  // By thread, so Linux's limit on those bounds it.
  std::vector<ReplyRef> applied_late_;             // Until they end.
  std::list<Lookup> lookups_;
  bool watching_ = false;
  Threads threads_;
};

}  // namespace wick::mount
