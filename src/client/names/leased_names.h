// The name cache itself: name_cache.cc reads, name_cache_changes.cc keeps it true, and name_cache_paths.cc
// and name_cache_files.cc fetch ahead.
//
// What it holds from a group is true while that group's lease runs, except for this node's own changes, of
// which it gets no notice. So a name is never kept while such a change to it is on its way, nor from a fetch
// that overlapped one.
#pragma once

#include <array>
#include <list>
#include <set>

#include "client/leases/leases.h"
#include "client/names/cached_directories.h"
#include "client/names/link_counts.h"
#include "client/names/mirror.h"
#include "client/names/name_cache.h"
#include "protocol/directory_cache.pb.h"

namespace wick {

class LeasedNames final : public NameCache, public LeasedCache {
 public:
  explicit LeasedNames(Session& session);

  Result<Leased<std::optional<Entry>>> lookup(const Client& client, const Capability& directory,
                                              std::string_view name) override;
  Result<Leased<int64_t>> directory_time(const Client& client, const Capability& directory) override;
  Result<Leased<std::vector<Entry>>> list_page(const Client& client, const Capability& directory,
                                               std::string_view after, Instant began) override;
  Result<uint32_t> count_links(const Client& client, uint64_t set) override {
    return link_counts_.get(set, client.deadline());
  }
  std::optional<Leased<int64_t>> known_directory_time(const Capability& directory) override;
  Result<std::optional<std::optional<Entry>>> lookup_if_popular(const Client& client,
                                                                const Capability& directory,
                                                                std::string_view name, bool last) override;
  Result<PrefetchedPaths> prefetch(const Client& client, const PathPrefetch& wanted) override;
  const CachedDirectory* cached(const Capability& directory) override { return directories_.find(directory); }
  void note_read(const Client& client, const Capability& directory, const Capability& parent) override;
  Result<void> change(const Client& client, std::span<TouchedName> touched,
                      const std::function<Result<void>(const proto::LeaseRequest&)>& send) override;
  std::shared_ptr<void> watch(NameWatcher& watcher) override;

  void forget(uint64_t object, std::string_view name) override;
  void forget_group(GroupId group) override;
  void recall(const Port& port, const std::vector<proto::Notice>& notices) override;

 private:
  static constexpr Duration kLeastRoundTrip = 500us;

  using Name = std::pair<uint64_t, std::string>;

  struct Fetch {
    uint64_t object = 0;
    bool wants_whole = false;
    std::vector<Name> own_changes = {};  // This node's changes that ended while the fetch was on its way.
  };
  struct Fetched {
    std::optional<Entry> entry;
    int64_t modified = 0;
    Leased<std::vector<Entry>> page = {};  // Only for a listing.
    bool lacks_page = false;               // The mirror that was to supply it has gone meanwhile.
    bool passed_own_claims = false;
  };
  // A page that one thread is fetching, and that others may share.
  struct SharedPage {
    Capability directory;
    std::string after;
    Instant sent;
    std::optional<Leased<std::vector<Entry>>> page = std::nullopt;
  };
  struct OwnChange {
    bool covered = false;    // The server will tell us of the name's next change by another node.
    bool disturbed = false;  // Another change may have touched the name too.
  };
  struct Watcher {
    NameWatcher* watcher;
    std::shared_ptr<void> expectation;  // From `Leases::expect_use`.
    std::unique_ptr<Threads> drops;
  };

  // Has `read` look at the cached directory, if its lease is running. Never blocks.
  // An answer need only be as new as its question, which was `asked` then.
  template <typename Value, typename Read>
  std::optional<Leased<Value>> peek(const Capability& directory, Read read, Instant asked);
  // The same, after renewing a lease that has run out, or after another thread's fetch of the directory.
  template <typename Value, typename Read>
  Result<std::optional<Leased<Value>>> recover(const Client& client, const Capability& directory, Read read);

  const Mirror* mirror_of(const Capability& directory);
  void ask_to_mirror(const Capability& directory, proto::FetchRequest& request);
  proto::FetchRequest request_for(const Capability& directory, std::string_view name);
  Result<Fetched> fetch(const Client& client, const Capability& directory, proto::FetchRequest request);
  Result<Leased<std::vector<Entry>>> fetch_page(const Client& client, const Capability& directory,
                                                std::string_view after);
  Result<void> fetch_paths(const Client& client, const Port& port, GroupId group,
                           proto::PathsRequest& request);
  // The record lasts as long as the result.
  std::shared_ptr<Fetch> begin_fetch(Fetch fetch);
  // Caches the directories, as far as the grant allows. False if it allows none of that.
  Result<bool> keep_all(const Leases::Ticket& ticket, const proto::Grant& grant,
                        std::span<proto::FetchedDirectory> directories, const Fetch& fetch);
  Result<void> keep(const Capability& directory, proto::FetchedDirectory& fetched);
  Result<void> keep_in_mirror(const Capability& directory, proto::FetchedDirectory& fetched, Instant sent);
  // `later` is a fetch that is known to be answered after the change.
  Result<void> while_changing(const Client& client, std::span<TouchedName> touched, const Fetch* later,
                              const std::function<Result<void>()>& send);
  Result<void> keep_news(const Leases::Ticket& ticket, const std::string& news, const Fetch& fetch);
  void forget_own_changes(const Capability& directory, const Fetch& fetch);
  // For a reply whose grant has been accepted.
  void keep_outputs(GroupId group, proto::FetchReply& reply);
  void release_unused();
  void prefetch_neighbours(const Client& client, std::span<const Capability> parents, uint64_t budget);
  void drop_from_watchers(const Port& port, const std::vector<Name>& names, const NameWatcher* except);

  Session& session_;
  Leases& leases_;
  int64_t& hits_;
  int64_t& misses_;
  CachedDirectories directories_;
  LinkCounts link_counts_{session_};
  std::list<Fetch> fetches_;
  std::list<std::shared_ptr<SharedPage>> shared_pages_;
  std::set<std::pair<uint64_t, std::string_view>> prefetching_;  // Roots, with their hints.
  Signal fetched_;
  Duration round_trip_ = 0s;
  std::multimap<Name, OwnChange> own_changes_;
  std::map<uint64_t, Watcher> watchers_;
  uint64_t last_watcher_ = 0;
  std::vector<uint32_t> asked_lately_;  // Hashes of names.
  std::set<uint32_t> warming_;          // Those that are being fetched in the background.
  Threads releaser_;
  Threads warmers_{session_.loop()};
};

Result<std::vector<proto::FetchedDirectory>> directories_in(const proto::FetchReply& reply);

}  // namespace wick
