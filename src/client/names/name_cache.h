// The node's cache of names. It keeps whole directories where it can, which answers absence too.
//
// Its answers say how long they stay true, for those who keep copies of their own on top of it, as Linux does
// for a mount.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "wick/entry.h"
#include "wick/session.h"

namespace wick {

namespace proto {
class LeaseRequest;
}

class CachedDirectory;

// An answer, which its user may reuse until `fresh_until` unless a `NameWatcher` is told otherwise first.
// That time has already passed if the answer could not be leased.
template <typename T>
struct Leased {
  T value;
  Instant fresh_until;
};

class NameWatcher {
 public:
  virtual ~NameWatcher() = default;

  // The name has changed or is about to, and with it the directory's time. With no name, anything about
  // the object may have: all of a directory's names, or a file's permission. Blocks until the watcher's copy
  // is gone or has expired, which holds up the change. It also covers answers that the watcher has been
  // given but has not used yet.
  virtual void drop(const Port& port, uint64_t object, std::string_view name) = 0;

  uint64_t claimant_mark = 0;  // It is not told that a directory has been claimed under this.
};

// A name that a change may touch. An empty one stands for the directory itself.
struct TouchedName {
  Capability directory;
  std::string_view name;
  // The sender of a change that succeeds sets this if it knows what the name now stands for.
  std::optional<std::optional<Entry>> afterwards = std::nullopt;
  // A sender that can pass on `Changed.afterwards` gives its first name an empty string here, and fills it
  // in.
  std::optional<std::string> news = std::nullopt;
  bool is_guess = false;  // The change only takes a claim that leaves the directory's time alone.
};

// Answers for a directory that the caller has claimed, which no cache may hold, and gives nothing for any
// other. A null entry is an absence.
using ClaimedLookup =
    std::function<std::optional<const Entry*>(const Capability& directory, std::string_view name)>;

struct PathPrefetch {
  Capability root;
  // Relative to the root. One that ends with "/" is also listed.
  std::span<const std::string> paths;
  // From an earlier prefetch of much the same paths, on any node and for any user. Wrong ones cost only time.
  std::string_view hints = {};
  // The absolute paths that stand for the root in symlinks, such as "/wick".
  std::span<const std::string> mounted_at = {};
  ClaimedLookup claimed = nullptr;
};

struct PrefetchedPaths {
  // For each path, after following symlinks. None if it is absent, is the root, or could not be cached.
  std::vector<std::optional<Entry>> entries;
  // The hints reveal nothing to anyone who lacks the capabilities of the directories that they describe.
  std::string hints;
};

class NameCache {
 public:
  static std::shared_ptr<NameCache> create(Session& session);
  virtual ~NameCache() = default;

  // No entry means that the name does not exist. These block only on a miss.
  virtual Result<Leased<std::optional<Entry>>> lookup(const Client& client, const Capability& directory,
                                                      std::string_view name) = 0;
  virtual Result<Leased<int64_t>> directory_time(const Client& client, const Capability& directory) = 0;
  // As `Names::list_page`. A later page need only be as new as the time at which its listing `began`.
  virtual Result<Leased<std::vector<Entry>>> list_page(const Client& client, const Capability& directory,
                                                       std::string_view after, Instant began) = 0;
  Result<Leased<std::vector<Entry>>> list_page(const Client& client, const Capability& directory,
                                               std::string_view after) {
    return list_page(client, directory, after, kNever);
  }
  // How many names there are with this `Entry::link_set`.
  virtual Result<uint32_t> count_links(const Client& client, uint64_t set) = 0;
  // Never blocks.
  virtual std::optional<Leased<int64_t>> known_directory_time(const Capability& directory) = 0;

  // Caches every name on the paths, and renews the leases on those that are cached already. It asks all
  // groups at once: one round trip with good hints, and otherwise one more for each symlink or change of
  // group.
  virtual Result<PrefetchedPaths> prefetch(const Client& client, const PathPrefetch& wanted) = 0;

  // What is known of the directory, true as of the last notice applied; null if nothing is. For a cache that
  // copies it, and is kept true by the same leases. It lasts until the caller blocks.
  virtual const CachedDirectory* cached(const Capability& directory) = 0;

  // For a caller that can also walk a path without the cache: as `lookup`, but it gives nothing unless the
  // name is asked for often enough that a lease pays. `last` says that the name ends a path.
  virtual Result<std::optional<std::optional<Entry>>> lookup_if_popular(const Client& client,
                                                                        const Capability& directory,
                                                                        std::string_view name, bool last) = 0;

  // Says that a small file in the directory has been read. Once fetching all of them would cost less than
  // the round trips spent so far, it starts that. `parent` leads to its neighbours. Never blocks.
  virtual void note_read(const Client& client, const Capability& directory, const Capability& parent) = 0;

  // Drops the names, here and from every watcher but the client's own, and runs `send` with a request for a
  // lease, whose holder the change must carry as its `changer`. So a node's own changes cost it no notices.
  virtual Result<void> change(const Client& client, std::span<TouchedName> touched,
                              const std::function<Result<void>(const proto::LeaseRequest&)>& send) = 0;

  // Until the result is destroyed, which cancels any `drop` in progress.
  virtual std::shared_ptr<void> watch(NameWatcher& watcher) = 0;
};

}  // namespace wick
