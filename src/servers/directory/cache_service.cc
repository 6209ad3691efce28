#include "servers/directory/cache_service.h"

#include <algorithm>
#include <deque>
#include <map>

#include "client/claims/claimant.h"
#include "protocol/claim_limits.h"
#include "protocol/request_limits.h"
#include "replica/leases/lease_table.h"
#include "servers/directory/claims/intents.h"
#include "servers/directory/leased_read.h"
#include "servers/directory/link_sets.h"

namespace wick::directory {
namespace {

// Even an empty directory costs the server a read and a record.
constexpr uint64_t kEntriesForEachDirectory = 8;
// A directory on a list of paths is sent whole up to this size, which is cheaper to lease than single names.
constexpr size_t kEntriesSentAnyway = 128;
constexpr size_t kEntriesForEachName = 16;
constexpr size_t kPathsInAVisit = 1024;
constexpr size_t kMostReplyBytes = 32 << 20;
constexpr int kMostDigestsSent = 1 << 15;
constexpr Duration kIntentDoubtedAfter = 10min;

// Breadth first, since a job's next lookup is most likely near the top.
Result<void> add_subtree(LeasedRead& read, std::vector<Capability> subdirectories, uint64_t budget) {
  for (size_t next = 0; next < subdirectories.size() && budget > kEntriesForEachDirectory; ++next) {
    budget -= kEntriesForEachDirectory;
    const auto child = read.open(subdirectories[next]);
    const Listing* listing = child ? WICK_TRY(read.add_whole(*child, budget)) : nullptr;
    if (listing == nullptr) continue;
    budget -= listing->count;
    std::ranges::copy(listing->subdirectories, std::back_inserter(subdirectories));
  }
  return {};
}

LeasedRead::MirrorRequest mirror_of(const proto::FetchRequest& request) {
  return {.mirrored_at = request.mirrored_at(),
          .suffices = request.mirror_suffices(),
          .whole_limit = request.name().empty() ? 0 : request.whole_limit(),
          .lists_after = request.lists() ? std::optional(request.page_after()) : std::nullopt,
          .claimant = request.claimant(),
          .wants_outputs = request.wants_outputs()};
}

Result<void> add_asked(LeasedRead& read, const LeasedRead::Opened& directory,
                       const proto::FetchRequest& request) {
  if (const Listing* listing = WICK_TRY(read.add_whole(directory, request.whole_limit()))) {
    if (request.subtree_limit() == 0) return {};
    return add_subtree(read, listing->subdirectories,
                       std::min<uint64_t>(request.subtree_limit(), kMostEntries));
  }
  const std::string_view name = request.name();
  const std::span names(&name, name.empty() ? 0 : 1);
  if (request.has_mirrored_at() && WICK_TRY(read.add_for_mirror(directory, names, mirror_of(request))))
    return {};
  if (request.lists()) return read.add_part(directory, names, request.page_after(), request.page_limit());
  // A prefetch is not worth waiting for a held name, or recalling a claim.
  if (!directory.record.held().empty() || read.is_claimed(directory)) return read.add_part(directory, names);
  if (!read.is_hot(directory))
    return read.add_part(directory, names, request.page_after(), request.page_limit());
  // A reader that goes through the directory in order gains from the entries that follow. Writers gain
  // nothing.
  const bool reads = request.page_limit() > 0 && !name.empty() && WICK_TRY(read.has(directory, name));
  return read.add_part(directory, names, request.name(), reads ? request.page_limit() : 0);
}

void add_passed_claims(NameGroup& names, const View& view, uint64_t directory,
                       const proto::FetchRequest& request, proto::FetchReply& reply) {
  if (request.name().empty() && !request.lists()) return;
  int digests = 0;
  for (const stored::Claim* claim : names.claims().in_directory(directory, request.name())) {
    if (hides_names(*claim) && claim->claimant() == request.claimant()) reply.set_passed_own_claims(true);
    if (!is_intent(*claim)) continue;
    // Nothing else would end a dead processor's intent, which keeps the name out of the caches.
    if (Duration(claim->granted()) + kIntentDoubtedAfter < view.time()) names.recalls().contest(claim->id());
    if (claim->locks().empty() || (request.lists() && !request.wants_coming())) continue;
    proto::FetchReply::Coming& coming = *reply.add_coming();
    coming.set_name(claim->name());
    coming.set_claimant_mark(mark_of(claim->claimant()));
    if (claim->has_preview()) *coming.mutable_preview() = claim->preview();
    digests += claim->locks_size();
    digests <= kMostDigestsSent ? coming.mutable_locks()->CopyFrom(claim->locks())
                                : coming.add_locks(kAnyLock);
  }
}

// Paths that are still to be followed from one directory.
struct Visit {
  Capability directory;
  std::vector<std::string_view> paths;
  uint64_t mirrored_at = 0;
};

Result<std::deque<Visit>> visits_of(const proto::PathsRequest& request) {
  std::deque<Visit> visits;
  for (const proto::PathsRequest::Start& start : request.starts()) {
    const Capability directory = WICK_TRY(Capability::from_wire(start.capability()));
    visits.push_back({directory, {}, start.mirrored_at()});
    for (std::string_view rest = start.paths(); rest.contains('\0');
         rest.remove_prefix(rest.find('\0') + 1)) {
      if (visits.back().paths.size() == kPathsInAVisit) visits.push_back({directory, {}});
      visits.back().paths.push_back(rest.substr(0, rest.find('\0')));
    }
  }
  return visits;
}

Result<void> add_visited(LeasedRead& read, const LeasedRead::Opened& directory,
                         std::span<const std::string_view> names, bool lists, uint64_t mirrored_at) {
  const size_t limit = lists ? kMostEntries : kEntriesSentAnyway + kEntriesForEachName * names.size();
  if (WICK_TRY(read.add_whole(directory, limit)) != nullptr) return {};
  if (lists && WICK_TRY(read.add_for_mirror(directory, names, {mirrored_at, true, limit}))) return {};
  const bool is_claimed = read.is_claimed(directory);
  if (is_claimed && names.empty()) return {};
  return read.add_part(directory, names, {},
                       lists && !is_claimed && !read.is_hot(directory) ? kMostEntries : 0);
}

Result<void> pay_visit(LeasedRead& read, const Visit& visit, std::deque<Visit>& later) {
  const LeasedRead::Opened directory = WICK_TRY(read.open(visit.directory));
  std::map<std::string_view, std::vector<std::string_view>> below;
  std::vector<std::string_view> names;
  bool lists = false;
  for (const std::string_view path : visit.paths) {
    const std::string_view name = path.substr(0, path.find('/'));
    lists |= name.empty();
    if (name.empty() || !read.is_settled(directory, name)) continue;
    if (names.empty() || names.back() != name) names.push_back(name);
    if (name.size() < path.size()) below[name].push_back(path.substr(name.size() + 1));
  }
  WICK_TRY(add_visited(read, directory, names, lists, visit.mirrored_at));
  for (auto& [name, paths] : below) {
    if (const auto child = WICK_TRY(read.subdirectory(directory, name)))
      later.push_back({*child, std::move(paths)});
  }
  return {};
}

}  // namespace

Result<void> CacheService::verify(Call& call) {
  return check_request_size(call.message.body, kPathsRequestLimits);
}

Result<proto::FetchReply> CacheService::fetch(Call& call, const proto::FetchRequest& request) {
  ++fetches_;
  if (request.has_mirrored_at()) names_.group().leases().wait_for_foretold_change(request.lease());
  return names_.read(
      [&](View& view) -> Result<proto::FetchReply> {
        LeasedRead read(names_, view, call);
        const LeasedRead::Opened directory = WICK_TRY(read.open(call.capability));
        WICK_TRY(add_asked(read, directory, request));
        if (!request.unless_hot())
          WICK_TRY(read.add_fresh_outputs(directory, request.name(), request.claimant()));
        proto::FetchReply reply = read.finish(
            request.unless_hot() && read.is_hot(directory) ? proto::LeaseRequest() : request.lease());
        add_passed_claims(names_, view, call.object(), request, reply);
        return reply;
      },
      Asker{.claimant = request.claimant(),
            .wants_only_time = request.name().empty() && !request.lists(),
            .wants_only_names = request.has_mirrored_at() && !request.name().empty() && !request.lists()});
}

Result<proto::PathsReply> CacheService::fetch_paths(Call& call, const proto::PathsRequest& request) {
  ++fetches_;
  std::deque<Visit> visits = WICK_TRY(visits_of(request));
  proto::PathsReply reply;
  for (size_t bytes = 0; !visits.empty() && bytes < kMostReplyBytes;) {
    if (!reply.parts().empty()) names_.loop().yield();
    proto::FetchReply& part = *reply.add_parts();
    part = WICK_TRY(names_.group().query([&](View& view) -> Result<proto::FetchReply> {
      LeasedRead read(names_, view, call);
      for (; !visits.empty() && read.cost() < kMostEntries; visits.pop_front()) {
        // An error can be ignored: the cache meets it again when it needs the name.
        std::ignore = pay_visit(read, visits.front(), visits);
      }
      return read.finish(request.lease());
    }));
    bytes += part.ByteSizeLong();
  }
  return reply;
}

Result<proto::LinkCount> CacheService::count_links(Call& /*call*/, const proto::LinkCountRequest& request) {
  WICK_TRY(look_at_doubted_links(names_, request.set()));
  return names_.read([&](View& view) -> Result<proto::LinkCount> {
    const stored::LinkSet set = WICK_TRY(read_link_set(view, request.set()));
    proto::LinkCount reply;
    reply.set_names(set.names());
    if (set.names() == 0 || set.doubted() > 0) return reply;
    LeaseTable& leases = names_.group().leases();
    if (LeaseHolder* holder = leases.grant(request.lease(), *reply.mutable_grant()))
      leases.cover_names(*holder, topic_of_link_set(request.set()));
    return reply;
  });
}

Result<proto::AwaitReply> CacheService::await_output(Call& call, const proto::AwaitRequest& request) {
  if (std::cmp_greater(request.waiter().locks_size(), kMostLockDigests))
    return fail(Code::too_large, "the waiter has too many locks");
  WICK_TRY(check_name(request.name()));
  proto::AwaitReply reply;
  std::vector<uint64_t> intents;
  WICK_TRY(names_.group().read([&](View& view) -> Result<void> {
    WICK_TRY(LeasedRead(names_, view, call).open(call.capability));
    for (const stored::Claim* claim : names_.claims().in_directory(call.object(), request.name())) {
      if (was_written_under(*claim, request.waiter().locks())) intents.push_back(claim->id());
    }
    return {};
  }));
  proto::RecallRequest recall;
  *recall.mutable_waiter() = request.waiter();
  WICK_TRY(names_.recalls().recall_all(intents, recall));
  reply.set_is_coming(!intents.empty());
  return reply;
}

}  // namespace wick::directory
