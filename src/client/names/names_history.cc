// Earlier versions of names, and bringing them back.
#include <algorithm>

#include "client/names/name_calls.h"
#include "client/names/scaffold.h"
#include "client/names/tree_walk.h"
#include "client/names/trees.h"

namespace wick {
namespace {

struct Version : PastEntry {
  Instant asked;
  Duration age;  // As the server had it, some time after it was asked.
  bool moved = false;
};

// With no name, the history of all the directory's names.
Result<void> each_version(const Client& client, const Capability& directory, const std::string& name,
                          const std::function<Result<void>(Version)>& visit) {
  proto::HistoryRequest request;
  request.set_name(name);
  for (;;) {
    const Instant asked = client.session.loop().now();
    proto::HistoryReply reply = WICK_TRY(
        proto::DirectoryStub(client.session.kernel()).history(directory, request, {client.deadline()}));
    for (auto& version : *reply.mutable_versions()) {
      Entry entry = WICK_TRY(name_calls::entry_from(std::move(*version.mutable_entry())));
      request.set_after_name(entry.name);
      request.set_after_version(entry.version);
      WICK_TRY(visit({{std::move(entry), version.ended(), version.removed(), version.unfinished()},
                      asked,
                      std::max<Duration>(Duration(version.age()), 0s),
                      version.moved()}));
    }
    if (!reply.more() || reply.versions().empty()) return {};
  }
}

bool is_removed_tree(const Version& past) { return past.removed && !past.moved && past.entry.home; }

// A directory that has only passed through a name does not hide another that was removed there before.
bool hides(const Version& later, const Version& earlier) {
  return !later.moved || !later.entry.home || !is_removed_tree(earlier) ||
         later.entry.capability.same_object(earlier.entry.capability);
}

// The one that `restore` brings back by default.
Result<Version> latest_version(const Client& client, const Capability& directory, const std::string& name) {
  std::optional<Version> last;
  std::optional<Version> finished;
  WICK_TRY(each_version(client, directory, name, [&](Version past) {
    if (last && !hides(past, *last)) return Result<void>();
    if (!past.unfinished) finished = past;
    last = std::move(past);
    return Result<void>();
  }));
  if (!last) return fail(Code::not_found, quoted_name(name) + " has no earlier version");
  // An unfinished version is numbered above the one that it failed to replace, which may have ended later.
  return finished && finished->ended > last->ended ? *finished : *last;
}

class TreeRestorer {
 public:
  TreeRestorer(const Client& client, std::optional<Duration> within, TreeProgress& progress)
      : client_(client), walk_(client), within_(within), progress_(progress) {}

  Result<uint64_t> restore(const Target& target) {
    Result<Entry> top = names_.lookup(target);
    if (!top && top.error().code == Code::not_found && !target.names.empty()) {
      const Target near{WICK_TRY(name_calls::resolve_parent(client_, target)), {target.names.back()}};
      const Version past = WICK_TRY(latest_version(client_, near.start, near.names.back()));
      if (!is_recent(past)) return 0;
      top = progress_.note(names_.restore(near, past.entry.version));
      ++restored_;
    } else if (top && !target.names.empty()) {
      const Capability parent = WICK_TRY(name_calls::resolve_parent(client_, target));
      const Result<Version> past = latest_version(client_, parent, target.names.back());
      if (!past && past.error().code != Code::not_found) return fail(past.error());
      if (past && is_recent(*past)) WICK_TRY(report_if_displaced(Branch(parent), *past));
    }
    if (!top) return fail(top.error());
    if (top->kind == EntryKind::directory && !top->sealed) WICK_TRY(restore_within(Branch(top->capability)));
    return restored_;
  }

 private:
  Result<void> restore_within(const Branch& branch) {
    std::optional<Version> latest;
    WICK_TRY(each_version(client_, branch.directory(), {}, [&](Version past) -> Result<void> {
      if (past.unfinished) return {};
      const bool same_name = latest && latest->entry.name == past.entry.name;
      if (latest && !same_name) WICK_TRY(bring_back(branch, *latest));
      if (!same_name || hides(past, *latest)) latest = std::move(past);
      return {};
    }));
    if (latest) WICK_TRY(bring_back(branch, *latest));
    return walk_.each_subdirectory(branch, progress_,
                                   [&](const Branch& child) { return restore_within(child); });
  }

  // The time counts back from the start of the walk, however long that takes.
  bool is_recent(const Version& past) const {
    return !within_ || past.age - (past.asked - began_) <= *within_;
  }

  Result<void> bring_back(const Branch& branch, const Version& past) {
    // A directory has one home, so bringing back one that was moved would take it from its later name.
    if (!past.removed || (past.moved && past.entry.home) || !is_recent(past)) return {};
    if (past.entry.home && is_scaffold_name(past.entry.name)) return {};
    WICK_TRY(require_rights(branch.directory(), kWrite));
    const NameChange change{past.entry.name, NameChange::Restore{past.entry.version}, {.if_version = 0}};
    const auto result = progress_.note(names_.change(branch.directory(), {&change, 1}));
    if (result) ++restored_;
    if (result) return {};
    if (result.error().code == Code::exists) return report_if_displaced(branch, past);
    if (result.error().code == Code::not_found && WICK_TRY(has_left_history(branch, past.entry))) return {};
    return progress_.pass_over(branch.path(past.entry.name), result.error());
  }

  // Nothing is missed if a file's name is in use again, or if a directory is back or has another name by now.
  // But a directory whose name has been taken keeps all that was in it.
  Result<void> report_if_displaced(const Branch& branch, const Version& past) {
    if (!is_removed_tree(past)) return {};
    const std::string path = branch.path(past.entry.name);
    const Result<Entry> present = names_.lookup({branch.directory(), {past.entry.name}});
    if (!present)
      return present.error().code == Code::not_found ? Result<void>()
                                                     : progress_.pass_over(path, present.error());
    // Whoever has restored one of the name's directories has chosen among them.
    bool chosen = false;
    WICK_TRY(each_version(client_, branch.directory(), past.entry.name, [&](const Version& each) {
      chosen |= is_removed_tree(each) && each.entry.capability.same_object(present->capability);
      return Result<void>();
    }));
    if (chosen || names_.directory_time(past.entry.capability)) return {};
    return progress_.pass_over(
        path,
        Error{
            Code::exists,
            "it has taken the name of a removed directory; to restore that, first rename it with `wick mv`"});
  }

  // Each group sweeps at its own time, so a directory may go before the entry for it does.
  Result<bool> has_left_history(const Branch& branch, const Entry& entry) {
    if (entry.home) return true;
    bool listed = false;
    WICK_TRY(each_version(client_, branch.directory(), entry.name, [&](const Version& past) {
      listed |= past.entry.version == entry.version;
      return Result<void>();
    }));
    return !listed;
  }

  const Client& client_;
  Names names_{client_};
  TreeWalk walk_;
  const Instant began_ = client_.session.loop().now();
  std::optional<Duration> within_;
  TreeProgress& progress_;
  uint64_t restored_ = 0;
};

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

Result<uint64_t> trees::restore(const Client& client, const Target& target, std::optional<Duration> within,
                                TreeProgress::Report report) {
  TreeProgress progress(std::move(report));
  return progress.conclude(TreeRestorer(client, within, progress).restore(target),
                           "a part of the tree may have been restored");
}

Result<uint64_t> Names::restore_tree(const Target& target, int64_t since) {
  int64_t within = 0;
  if (since == 0 || __builtin_sub_overflow(client_.session.loop().wall_time(), since, &within))
    return trees::restore(client_, target, std::nullopt);
  return trees::restore(client_, target, Duration(within));
}

}  // namespace wick
