// Earlier versions of names, and bringing them back.
#include <algorithm>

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
  WICK_TRY(each_version(client, directory, name, [&](PastVersion past) {
    if (last && !hides(past, *last)) return Result<void>();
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

Result<std::vector<PastEntry>> Names::history(const Target& target) {
  const Capability directory = WICK_TRY(name_calls::resolve_parent(client_, target));
  std::vector<PastEntry> versions;
  WICK_TRY(each_version(client_, directory, target.names.back(), [&](PastEntry past) {
    versions.push_back(std::move(past));
    return Result<void>();
  }));
  return versions;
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
    return trees::restore(client_, target, std::nullopt);
  return trees::restore(client_, target, Duration(within));
}

}  // namespace wick
