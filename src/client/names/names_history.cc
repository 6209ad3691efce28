// Earlier versions of names, and bringing them back.
#include <algorithm>

#include "client/names/name_calls.h"
#include "client/names/tree_progress.h"
#include "client/names/tree_walk.h"
#include "protocol/outage.h"

namespace wick {
namespace {

// With no name, the history of all the directory's names.
Result<void> each_version(const Client& client, const Capability& directory, const std::string& name,
                          const std::function<Result<void>(PastEntry)>& visit) {
  proto::HistoryRequest request;
  request.set_name(name);
  for (;;) {
    proto::HistoryReply reply = WICK_TRY(
        proto::DirectoryStub(client.session.kernel()).history(directory, request, {client.deadline()}));
    for (auto& version : *reply.mutable_versions()) {
      Entry entry = WICK_TRY(name_calls::entry_from(std::move(*version.mutable_entry())));
      request.set_after_name(entry.name);
      request.set_after_version(entry.version);
      WICK_TRY(visit({std::move(entry), version.ended(), version.removed(), version.unfinished()}));
    }
    if (!reply.more() || reply.versions().empty()) return {};
  }
}

class TreeRestorer {
 public:
  TreeRestorer(const Client& client, int64_t since) : client_(client), walk_(client), since_(since) {}

  Result<void> restore_within(const Capability& directory, size_t depth) {
    std::optional<PastEntry> latest;
    WICK_TRY(each_version(client_, directory, {}, [&](PastEntry past) -> Result<void> {
      if (past.unfinished) return {};
      if (latest && latest->entry.name != past.entry.name) WICK_TRY(bring_back(directory, *latest));
      latest = std::move(past);
      return {};
    }));
    if (latest) WICK_TRY(bring_back(directory, *latest));
    return walk_.each_subdirectory(
        directory, depth, [&](const Entry& child) { return restore_within(child.capability, depth + 1); });
  }

  uint64_t restored = 0;
  TreeProgress progress;

 private:
  Result<void> bring_back(const Capability& directory, const PastEntry& past) {
    if (!past.removed || past.ended < since_) return {};
    const NameChange change{past.entry.name, NameChange::Restore{past.entry.version}, {.if_version = 0}};
    const auto result = progress.note(Names(client_).change(directory, {&change, 1}));
    if (result) ++restored;
    // The name is in use again, or its file has been destroyed.
    if (result || result.error().code == Code::exists || result.error().code == Code::not_found) return {};
    return fail(result.error());
  }

  const Client& client_;
  TreeWalk walk_;
  int64_t since_;
};

Result<void> forget_in(const Client& client, const Capability& directory, const std::string& name) {
  proto::HistoryRequest request;
  request.set_name(name);
  const auto done =
      proto::DirectoryStub(client.session.kernel()).forget(directory, request, {client.deadline()});
  if (done) return {};
  // The server works a page at a time, so its silence is no proof that it did nothing.
  return is_silence(done.error()) ? fail(Code::outcome_unknown, done.error().message) : fail(done.error());
}

Result<void> forget_below(const Client& client, TreeWalk& walk, TreeProgress& progress,
                          const Capability& directory, size_t depth) {
  WICK_TRY(progress.note(forget_in(client, directory, {})));
  return walk.each_subdirectory(directory, depth, [&](const Entry& child) {
    return forget_below(client, walk, progress, child.capability, depth + 1);
  });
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
  if (!version) {
    const std::vector<PastEntry> versions = WICK_TRY(history(near));
    if (versions.empty())
      return fail(Code::not_found, quoted_name(near.names[0]) + " has no earlier version");
    // An unfinished version is numbered above the one that it failed to replace, which may have ended later.
    const auto finished =
        std::ranges::find(versions.rbegin(), versions.rend(), false, &PastEntry::unfinished);
    const bool ended_later = finished != versions.rend() && finished->ended > versions.back().ended;
    version = (ended_later ? *finished : versions.back()).entry.version;
  }
  return change_one(near, NameChange::Restore{*version}, {});
}

Result<void> Names::forget(const Target& target, bool below) {
  TreeProgress progress;
  if (!below || !target.names.empty()) {
    const Capability directory = WICK_TRY(name_calls::resolve_parent(client_, target));
    WICK_TRY(check_name(target.names.back()));
    WICK_TRY(progress.note(forget_in(client_, directory, target.names.back())));
  }
  if (!below) return {};
  const auto forget_tree = [&]() -> Result<void> {
    const Result<Entry> top = lookup(target);
    if (!top) return top.error().code == Code::not_found ? Result<void>() : fail(top.error());
    if (top->kind != EntryKind::directory || top->sealed) return {};
    TreeWalk walk(client_);
    return forget_below(client_, walk, progress, top->capability, 0);
  };
  return progress.conclude(forget_tree(), "a part of the history may have been forgotten");
}

Result<uint64_t> Names::restore_tree(const Target& target, int64_t since) {
  TreeRestorer restorer(client_, since);
  const auto restore_all = [&]() -> Result<uint64_t> {
    Result<Entry> top = lookup(target);
    if (!top && top.error().code == Code::not_found) {
      top = restorer.progress.note(restore(target));
      ++restorer.restored;
    }
    if (!top) return fail(top.error());
    if (top->kind == EntryKind::directory && !top->sealed)
      WICK_TRY(restorer.restore_within(top->capability, 0));
    return restorer.restored;
  };
  return restorer.progress.conclude(restore_all(), "a part of the tree may have been restored");
}

}  // namespace wick
