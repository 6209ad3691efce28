// One name group on one server: what the directory's machine, services and duties share.
#pragma once

#include <array>
#include <functional>
#include <set>
#include <utility>

#include "servers/common/callers.h"
#include "servers/common/catalogue.h"
#include "servers/common/context.h"
#include "servers/common/grants.h"
#include "servers/common/growth.h"
#include "servers/common/silence.h"
#include "servers/directory/claims/claim_watch.h"
#include "servers/directory/claims/recalls.h"
#include "servers/directory/courtesies.h"
#include "servers/directory/fresh_outputs.h"
#include "servers/directory/listings.h"
#include "servers/directory/peers.wick.h"
#include "servers/directory/recent_changes.h"
#include "servers/directory/records.pb.h"
#include "servers/directory/searches.h"
#include "servers/directory/snapshots/memory.h"
#include "servers/directory/totals/limits.h"
#include "servers/directory/totals/memory.h"

namespace wick::directory {

// The format of records and commands that this release writes, once `Gate::kinds_of_change` is open.
inline constexpr uint32_t kFormat = 6;
// How long a server waits for another group before it hands the wait back to its own caller.
inline constexpr Duration kPeerTimeout = 2s;

class NameGroup {
 public:
  NameGroup(ServerContext& context, Catalogue& catalogue, Grants& grants, GroupId id)
      : context_(context),
        catalogue_(catalogue),
        grants_(grants),
        group_(context.replicas.group(id)),
        released_(context.loop()) {}

  GroupId id() const { return group_.id(); }
  Group& group() const { return group_; }
  ServerContext& context() const { return context_; }
  const ClusterKeys& keys() const { return context_.keys; }
  Catalogue& catalogue() const { return catalogue_; }
  Grants& grants() const { return grants_; }
  Listings& listings() { return listings_; }
  RecentChanges& recent_changes() { return recent_changes_; }
  Loop& loop() const { return context_.loop(); }
  ClaimTable& claims() { return claims_; }
  Recalls& recalls() { return recalls_; }
  Courtesies& courtesies() { return courtesies_; }
  FreshOutputs& fresh_outputs() { return fresh_outputs_; }
  CutMemory& cuts() { return cuts_; }
  TotalsMemory& totals() { return totals_; }
  Limits& limits() { return limits_; }
  Searches& searches() { return searches_; }
  // The directories of this group that its leader is moving. See ancestry.h.
  std::multiset<uint64_t>& moving() { return moving_; }
  // For the machine: the hard links that the present command has moved or ended, in order.
  std::vector<stored::Link>& link_changes() { return link_changes_; }

  // For a file or directory of that generation. Its grant must not have ended.
  Result<void> verify(const Capability& capability, uint64_t generation) const {
    return verify_capability(context_, capability, generation);
  }

  // Repeats `attempt` while it gives `busy` because of a held name or a stale plan. After a second it gives
  // up, and the caller's kernel, which knows the deadline, tries again.
  template <typename Attempt>
  auto persist(Attempt attempt) -> decltype(attempt()) {
    auto result = attempt();
    if (result || result.error().code != Code::busy) return result;
    const Instant give_up = loop().now() + 1s;
    for (int tries = 0; !result && result.error().code == Code::busy && pause(tries, give_up); ++tries) {
      result = attempt();
    }
    return result;
  }

  // `Group::query` that waits for held names, and recalls others' claims on what the reader observes.
  template <typename Reader>
  auto read(Reader reader, uint64_t claimant = 0) -> decltype(reader(std::declval<View&>())) {
    return read(std::move(reader), Asker{claimant});
  }
  template <typename Reader>
  auto read(Reader reader, Asker asker) -> decltype(reader(std::declval<View&>())) {
    const auto watched = [&](View& view) {
      ClaimWatch watch(view, claims_, asker);
      return reader(watch);
    };
    for (;;) {
      auto result = persist([&] { return group_.query(watched); });
      // No holder can bring back a directory that is gone or revoked, and one may be waiting for this answer.
      if (asker.to_recall.empty() || (!result && asker.ended_at_whole_object)) return result;
      WICK_TRY(recalls_.recall_all(std::exchange(asker.to_recall, {})));
    }
  }

  // Visits the keys from `begin` up to `end` until `visit` returns false, a page in each turn of the loop,
  // since the visitor may pass over any number of them. `check` runs first in each page's read.
  Result<void> scan_in_turns(std::string begin, const std::string& end,
                             const std::function<Result<void>(View&)>& check,
                             const StoreReader::Visitor& visit);

  // Returns the serialised reply.
  Result<std::string> commit(stored::DirectoryCommand command, const CommitOptions& options = {});
  // The coordinator's way to commit a serialised command together with changes of other groups' link sets.
  std::function<Result<std::string>(const std::string&, const CommitOptions&, const stored::Links&)>
      commit_relinking;

  // For a command after which some changes are refused.
  Result<void> commit_fence(stored::DirectoryCommand command);

  // The machine calls this when a prepared step lets go.
  void released() { released_.notify_all(); }

  // The sweeper's work that is wanted at once.
  struct WantedSweep {
    bool is_whole = false;
    std::set<std::string> keys = {};  // Of the history.
  };
  void want_sweep() {
    wanted_sweep_ = {.is_whole = true};
    sweep_signal_.notify_all();
  }
  void want_sweep(const std::string& key);
  // It is a whole one at the deadline.
  WantedSweep wait_for_sweep(Instant deadline);

  // An object of any name group, and perhaps one of its entries, once neither is held.
  Result<proto::Inspection> inspect(const proto::InspectRequest& request);
  Result<proto::Inspection> inspect(uint64_t object, std::string_view name = {}, uint64_t claimant = 0);
  // The same, after verifying a capability for a file or directory and that it has the rights.
  Result<proto::Inspection> inspect(const Capability& capability, Rights needed, std::string_view name = {},
                                    uint64_t claimant = 0);

  // Calls a `DirectoryPeers` operation. Silence comes back as `busy`.
  template <typename Reply, typename Request>
  Result<Reply> ask(GroupId group,
                    Result<Reply> (proto::DirectoryPeersStub::*operation)(const Capability&, const Request&,
                                                                          const Via&) const,
                    const Request& request) {
    if (group >= kMostGroups) return fail(Code::invalid, "the object is in no group of this cluster");
    const Via via = context_.to_group(group, loop().now() + kPeerTimeout);
    auto reply =
        (proto::DirectoryPeersStub(context_.kernel()).*operation)(keys().server_pass(), request, via);
    silent_until_[group] = !reply && is_outage(reply.error()) ? loop().now() + 3 * kPeerTimeout : Instant();
    return busy_if_silent(std::move(reply));
  }

  // Whether the last call to the group, not long ago, went unanswered.
  bool seems_silent(GroupId group) const {
    return group < kMostGroups && loop().now() < silent_until_[group];
  }

  // Silence comes back as `busy`.
  Result<void> for_each_group(const std::function<Result<void>(GroupId)>& visit) {
    return busy_if_silent(for_each_name_group(context_, visit));
  }

  // Whether it is on a name group's port, and so must be a real file or directory.
  bool is_system(const Capability& capability) const;

 private:
  using EntryTest = std::function<bool(const stored::Entry&)>;

  // Puts the first entry that passes the test, if there is one, and its name in `found`.
  Result<void> search(uint64_t directory, const EntryTest& wanted, proto::Inspection& found);
  bool pause(int tries, Instant give_up);
  Result<proto::Inspection> inspect_here(View& view, const proto::InspectRequest& request);

  ServerContext& context_;
  Catalogue& catalogue_;
  Grants& grants_;
  Group& group_;
  Listings listings_;
  RecentChanges recent_changes_;
  Signal released_;
  WantedSweep wanted_sweep_;
  Signal sweep_signal_{loop()};
  ClaimTable claims_;
  Searches searches_;
  std::multiset<uint64_t> moving_;
  std::vector<stored::Link> link_changes_;
  Courtesies courtesies_{loop()};
  FreshOutputs fresh_outputs_{loop()};
  CutMemory cuts_{loop()};
  TotalsMemory totals_{loop()};
  Limits limits_{*this, loop()};
  std::array<Instant, kMostGroups> silent_until_{};
  bool has_told_retention_ = false;
  Recalls recalls_{*this};
};

inline Reference reference_of(const stored::Entry& entry) {
  return {group_of(entry.object()), entry.reference()};
}

}  // namespace wick::directory
