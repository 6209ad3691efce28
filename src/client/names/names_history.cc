// Earlier versions of names, and bringing them back.
#include <algorithm>

#include "client/names/fence_check.h"
#include "client/names/name_calls.h"
#include "client/names/past_versions.h"
#include "client/names/tree_walk.h"
#include "client/names/trees.h"

namespace wick {
namespace {

bool is_removed_tree(const PastVersion& past) { return past.removed && !past.moved && past.entry.home; }

// A directory that has only passed through a name does not hide another that was removed there before.
bool hides(const PastVersion& later, const PastVersion& earlier) {
  return !later.moved || !later.entry.home || !is_removed_tree(earlier) ||
         later.entry.capability.same_object(earlier.entry.capability);
}

// The one that `restore` brings back by default.
Result<PastVersion> latest_version(const Client& client, const Capability& directory,
                                   const std::string& name) {
  std::optional<PastVersion> last;
  std::optional<PastVersion> finished;
  proto::HistoryRequest request;
  request.set_name(name);
  request.set_with_events(true);
  WICK_TRY(each_version(client, directory, std::move(request), [&](PastVersion past) {
    if (!past.is_version() || (last && !hides(past, *last))) return Result<void>();
    if (!past.unfinished) finished = past;
    last = std::move(past);
    return Result<void>();
  }));
  if (!last) return fail(Code::not_found, quoted_name(name) + " has no earlier version");
  // An unfinished version is numbered above the one that it failed to replace, which may have ended later.
  return finished && finished->ended > last->ended ? *finished : *last;
}

constexpr std::string_view kPartlyForgotten = "a part of the history may have been forgotten";

// With no name, the history of all the directory's names.
Result<void> forget_in(const Client& client, TreeProgress& progress, const Capability& directory,
                       const std::string& name) {
  const proto::DirectoryStub stub(client.session.kernel());
  proto::HistoryRequest request;
  request.set_name(name);
  proto::ForgetRequest rest = WICK_TRY(stub.mark_history(directory, request, {client.deadline()}));
  // A caller that is not fenced after the mark has had no successor whose versions could be below it.
  if (!rest.done()) WICK_TRY(check_fences(client, directory));
  while (!rest.done()) rest = WICK_TRY(progress.note(stub.forget(directory, rest, {client.deadline()})));
  return {};
}

Result<void> forget_name(const Client& client, TreeProgress& progress, const Target& target) {
  const Capability directory = WICK_TRY(name_calls::resolve_parent(client, target));
  WICK_TRY(check_name(target.names.back()));
  return progress.conclude_with(forget_in(client, progress, directory, target.names.back()),
                                kPartlyForgotten);
}

Result<void> forget_below(const Client& client, TreeWalk& walk, TreeProgress& progress,
                          const Branch& branch) {
  WICK_TRY(forget_in(client, progress, branch.directory(), {}));
  return walk.each_subdirectory(
      branch, progress, [&](const Branch& child) { return forget_below(client, walk, progress, child); });
}

}  // namespace

Result<std::vector<PastEntry>> Names::history(const Target& target, HistoryScope scope) {
  const Capability directory = WICK_TRY(name_calls::resolve_parent(client_, target));
  const bool wants_all = scope == HistoryScope::all;
  proto::HistoryRequest request;
  request.set_name(target.names.back());
  request.set_with_events(scope != HistoryScope::kept);
  request.set_with_authors(scope != HistoryScope::kept);
  request.set_with_revocation(wants_all);
  std::vector<PastVersion> found;
  proto::HistoryReply rest =
      WICK_TRY(each_version(client_, directory, std::move(request), [&](PastVersion past) {
        if (wants_all || past.is_version()) found.push_back(std::move(past));
        return Result<void>();
      }));
  if (wants_all) std::ranges::stable_sort(found, {}, &PastVersion::ended_at);
  std::vector<PastEntry> versions(found.begin(), found.end());
  if (!rest.has_revocation()) return versions;
  const proto::Revocation& revocation = rest.revocation();
  versions.push_back(
      {.entry = WICK_TRY(name_calls::entry_from(std::move(*rest.mutable_present()->mutable_entry()))),
       .ended = revocation.wall_time(),
       .event = revocation.destroyed() ? NameEvent::destroyed : NameEvent::revoked,
       .by = author_from(rest.present().by()),
       .ended_by = author_from(revocation.by())});
  return versions;
}

Result<Author> Names::author(const Target& target, uint64_t version) {
  if (target.names.empty() || version == 0) return Author();
  const Capability directory = WICK_TRY(name_calls::resolve_parent(client_, target));
  proto::HistoryRequest request;
  request.set_name(target.names.back());
  request.set_after_name(target.names.back());
  request.set_after_version(version - 1);
  request.set_with_events(true);
  request.set_with_authors(true);
  Author author;
  const proto::HistoryReply rest =
      WICK_TRY(each_version(client_, directory, std::move(request), [&](PastVersion past) {
        if (past.entry.version == version) author = std::move(past.by);
        return Result<void>();
      }));
  return rest.present().entry().version() == version ? author_from(rest.present().by()) : author;
}

Result<Entry> Names::restore(const Target& target, std::optional<uint64_t> version) {
  const Target near{WICK_TRY(name_calls::resolve_parent(client_, target)), {target.names.back()}};
  if (!version) version = WICK_TRY(latest_version(client_, near.start, near.names.back())).entry.version;
  return change_one(near, NameChange::Restore{*version}, {});
}

Result<void> trees::forget(const Client& client, const Target& target, TreeProgress::Report report) {
  TreeProgress progress(std::move(report));
  if (!target.names.empty()) WICK_TRY(forget_name(client, progress, target));
  const auto forget_tree = [&]() -> Result<void> {
    const Result<Entry> top = Names(client).lookup(target);
    if (!top) return top.error().code == Code::not_found ? Result<void>() : fail(top.error());
    if (top->kind != EntryKind::directory || top->sealed) return {};
    TreeWalk walk(client);
    return forget_below(client, walk, progress, Branch(top->capability));
  };
  return progress.conclude(forget_tree(), kPartlyForgotten);
}

Result<void> Names::forget(const Target& target, bool below) {
  if (below) return trees::forget(client_, target);
  TreeProgress progress;
  return forget_name(client_, progress, target);
}

Result<uint64_t> Names::restore_tree(const Target& target, int64_t since) {
  int64_t within = 0;
  if (since == 0 || __builtin_sub_overflow(client_.session.loop().wall_time(), since, &within))
    return WICK_TRY(trees::restore(client_, target, std::nullopt)).names;
  return WICK_TRY(trees::restore(client_, target, Duration(within))).names;
}

}  // namespace wick
