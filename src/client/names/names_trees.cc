// Operations on whole paths and trees, made of the atomic changes to single directories.
#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "client/names/name_calls.h"
#include "client/names/scaffold.h"
#include "client/names/snapshot_calls.h"
#include "client/names/still_tree.h"
#include "client/names/tree_stamps.h"
#include "client/names/tree_walk.h"
#include "client/names/trees.h"

namespace wick {
namespace {

constexpr size_t kCopiedAtOnce = 32;

bool is(const Error& error, Code code) { return error.code == code; }

class TreeRemover {
 public:
  TreeRemover(const Client& client, TreeProgress& progress)
      : names_(client), walk_(client), progress_(progress) {}

  // False if a name in it was passed over.
  Result<bool> empty(const Branch& branch) {
    bool emptied = true;
    const auto listed = walk_.each_page(branch.directory(), [&](std::span<const Entry> page) -> Result<void> {
      WICK_TRY(require_rights(branch.directory(), kWrite));
      std::set<uint64_t> ready;
      WICK_TRY(walk_.descend(branch, page, is_own_tree, progress_, [&](const Branch& child) -> Result<void> {
        if (WICK_TRY(empty(child))) ready.insert(child.directory().object);
        return {};
      }));
      std::vector<NameChange> batch;
      for (const Entry& entry : page) {
        if (!is_own_tree(entry) || ready.contains(entry.capability.object))
          batch.push_back({entry.name, Removal::sealed_tree});
      }
      emptied &= WICK_TRY(remove_all(branch, batch)) == page.size();
      return {};
    });
    // A directory that was destroyed leaves an entry that can simply go.
    if (!listed && !is(listed.error(), Code::not_found)) return fail(listed.error());
    return emptied;
  }

 private:
  // Removes the names in one batch or, if someone else is changing them too, one by one. Counts those gone.
  Result<size_t> remove_all(const Branch& branch, std::span<const NameChange> batch) {
    if (batch.empty()) return 0;
    const auto removed = progress_.note(names_.change(branch.directory(), batch));
    if (removed) return batch.size();
    if (!is(removed.error(), Code::not_found) && !is(removed.error(), Code::not_empty))
      return fail(removed.error());
    size_t gone = 0;
    for (const NameChange& change : batch) {
      const auto one = progress_.note(names_.change(branch.directory(), {&change, 1}));
      if (one || is(one.error(), Code::not_found)) {
        ++gone;
      } else {
        WICK_TRY(progress_.pass_over(branch.path(change.name), one.error()));
      }
    }
    return gone;
  }

  Names names_;
  TreeWalk walk_;
  TreeProgress& progress_;
};

// Listens for a stop for as long as it exists, but acts on it only where it is asked to.
class StopWatcher {
 public:
  StopWatcher(Loop& loop, const std::function<void()>& wait_for_stop) : loop_(loop) {
    if (!wait_for_stop) return;
    watcher_.spawn([this, wait_for_stop] {
      changed_.notify_all();
      wait_for_stop();
      stopped_ = true;
      changed_.notify_all();
    });
    changed_.wait();
  }

  bool has_stopped() const { return stopped_; }

  Result<void> unless_stopped(const std::function<Result<void>()>& work) {
    std::optional<Result<void>> outcome;
    Threads worker(loop_);
    worker.spawn([&] {
      outcome = work();
      changed_.notify_all();
    });
    changed_.wait_for([&] { return outcome || stopped_; });
    return outcome ? *outcome : fail(Code::io, "it was interrupted");
  }

 private:
  Loop& loop_;
  bool stopped_ = false;
  Signal changed_{loop_};
  Threads watcher_{loop_};
};

NameChange copy_of(const Entry& entry) {
  NameChange change{entry.name, entry.capability, {.mode = entry.mode, .modified = entry.modified}};
  if (entry.kind == EntryKind::symlink) change.action = NameChange::Symlink{entry.content};
  if (entry.kind == EntryKind::directory) change.action = NameChange::MakeDirectory{.with_parent = true};
  return change;
}

// Copies a tree from the bottom up, sealing each directory once it is full. It passes over nothing.
class Sealer {
 public:
  Sealer(const Client& client, const Capability& copy)
      : client_(client), names_(client), walk_(client), stamps_(client), copy_(copy) {}

  Result<void> fill_and_seal(const Branch& source, const Capability& parent, const Entry& copy) {
    const int64_t time = WICK_TRY(stamps_.stamp(source.directory(), source.path()));
    WICK_TRY(walk_.each_page(source.directory(), [&](std::span<const Entry> page) {
      return copy_page(source, page, copy.capability);
    }));
    // Sealing the top changes the copy's parent, which may be in the tree.
    if (source.depth() == 0) WICK_TRY(require_unchanged());
    const NameChange keep_time{{}, NameChange::SetAttributes{}, {.modified = time}};
    WICK_TRY(names_.change(copy.capability, {&keep_time, 1}));
    const NameChange seal{copy.name, NameChange::Seal{}, {.if_version = copy.version}};
    WICK_TRY(names_.change(parent, {&seal, 1}));
    return {};
  }

 private:
  Result<void> require_unchanged() const {
    std::string first;
    TreeProgress faults([&](std::string_view line) { first = first.empty() ? line : first; });
    WICK_TRY(stamps_.check(faults));
    return first.empty() ? Result<void>() : fail(Code::version_conflict, first);
  }

  // A link to it would end with its grant, and so leave a hole in a tree that must never change.
  static bool needs_own_file(const Entry& entry, const Capability& into) {
    return entry.kind == EntryKind::file && entry.capability.allows(kRead) &&
           entry.capability.grant != GrantId::none && entry.capability.grant != into.grant;
  }

  Result<void> copy_file(const Entry& entry, const Capability& into) {
    const Semaphore::Held turn = copying_.acquire();
    const File original = entry.file();
    const std::unique_ptr<Draft> draft = Files(client_).draft(&original);
    WICK_TRY(names_.save({into, {entry.name}}, WICK_TRY(draft->upload()), copy_of(entry).options));
    return {};
  }

  Result<void> copy_page(const Branch& source, std::span<const Entry> page, const Capability& into) {
    // The copy may be within the tree, as may others.
    const auto wanted = [&](const Entry& entry) {
      return !is_scaffold(entry) && !entry.capability.same_object(copy_);
    };
    std::vector<NameChange> batch;
    std::vector<const Entry*> files;
    for (const Entry& entry : page | std::views::filter(wanted))
      needs_own_file(entry, into) ? files.push_back(&entry) : batch.push_back(copy_of(entry));
    WICK_TRY(parallel_for(client_.session.loop(), files.size(), kCopiedAtOnce,
                          [&](size_t index) { return copy_file(*files[index], into); }));
    const std::vector<Entry> copies = WICK_TRY(names_.change(into, batch));
    const auto is_directory = [](const Entry& entry) { return entry.kind == EntryKind::directory; };
    return walk_.side_by_side(copies, is_directory, [&](const Entry& copy) -> Result<void> {
      const auto original = std::ranges::lower_bound(page, copy.name, {}, &Entry::name);
      if (original == page.end() || original->name != copy.name)
        return fail(Code::corrupt, "the reply is malformed");
      const Result<Branch> child =
          source.below(WICK_TRY(past_removal(client_, source.directory(), *original)));
      Result<void> sealed = child ? fill_and_seal(*child, into, copy) : fail(child.error());
      if (sealed || !spoils_one_name(sealed.error())) return sealed;
      // A server knows a directory only by its capability, so it cannot say which one was refused.
      return fail(sealed.error().code,
                  fmt::format("in {}: {}", quoted_name(copy.name), sealed.error().message));
    });
  }

  Client client_;
  Names names_;
  TreeWalk walk_;
  TreeStamps stamps_;
  Capability copy_;
  Semaphore copying_{client_.session.loop(), kCopiedAtOnce};
};

}  // namespace

Result<Entry> Names::mkdir_with_parents(const Target& target) {
  Result<Entry> entry = lookup(target);
  TreeProgress progress;
  if (!entry && is(entry.error(), Code::not_found) && !target.names.empty()) {
    for (const std::string& name : target.names) WICK_TRY(check_name(name));
    Entry parent = {.capability = target.start};
    for (const std::string& name : target.names) {
      const Target next{parent.capability, {name}};
      entry = lookup(next);
      if (!entry && is(entry.error(), Code::not_found)) {
        entry = mkdir(next, name_calls::for_child_of(parent, {}));
        if (&name != &target.names.back()) entry = progress.note(std::move(entry));
      }
      if (!entry && is(entry.error(), Code::exists)) entry = lookup(next);
      if (!entry || entry->kind != EntryKind::directory) break;
      parent = *entry;
    }
  }
  if (entry && entry->kind != EntryKind::directory) {
    entry = fail(Code::exists, quoted_name(entry->name) + " exists already, and is not a directory");
  }
  return progress.conclude_with(std::move(entry), "some of the directories above it have been made");
}

Result<void> trees::remove(const Client& client, const Target& target, TreeProgress::Report report) {
  Names names(client);
  const Target near{WICK_TRY(name_calls::resolve_parent(client, target)), {target.names.back()}};
  const Entry entry = WICK_TRY(names.lookup(near));
  WICK_TRY(require_rights(near.start, kWrite));
  constexpr std::string_view kState = "a part of the tree may have been removed, which `restore -r` undoes";
  TreeProgress progress(std::move(report));
  if (is_own_tree(entry))
    WICK_TRY(progress.conclude(TreeRemover(client, progress).empty(Branch(entry.capability)), kState));
  return progress.conclude_with(names.unlink(near, std::nullopt, Removal::sealed_tree), kState);
}

Result<void> Names::remove_tree(const Target& target) { return trees::remove(client_, target); }

Result<Entry> trees::seal(const Client& client, const Target& tree, const Target& copy,
                          const std::function<void()>& wait_for_stop) {
  Names names(client);
  const Entry source = WICK_TRY(names.lookup(tree));
  if (source.kind != EntryKind::directory)
    return fail(Code::not_directory, quoted_name(source.name) + " is not a directory");
  const Capability parent = WICK_TRY(name_calls::resolve_parent(client, copy));
  if (names.lookup({parent, {copy.names.back()}}))
    return fail(Code::exists, quoted_name(copy.names.back()) + " exists already");
  Loop& loop = client.session.loop();
  StopWatcher watcher(loop, wait_for_stop);
  const auto build = [&](Scaffold& scaffold, StillTree& still) -> Result<Entry> {
    const Capability held = still.hold(tree, source).capability;
    WICK_TRY(scaffold.clear_ground());
    const Entry top = WICK_TRY(scaffold.make(source.mode));
    const auto fill = [&] {
      return Sealer(client, top.capability).fill_and_seal(Branch(held, "."), parent, top);
    };
    WICK_TRY(wait_for_stop ? watcher.unless_stopped(fill) : fill());
    return scaffold.finish();
  };
  // Another seal takes a builder that is paused or cut off for dead. That costs only the work so far.
  for (Instant give_up = kNever; loop.now() < give_up; give_up = std::min(give_up, client.deadline())) {
    Scaffold scaffold(client, parent, copy.names.back());
    StillTree still(client);
    Result<Entry> named = build(scaffold, still);
    if (!named) named = fail(scaffold.abandon(std::move(named).error()));
    still.let_go();
    if (!scaffold.was_swept() || watcher.has_stopped()) return named;
  }
  return fail(Code::timeout,
              "this machine kept falling silent, so other seals kept removing the unfinished copy");
}

Result<Entry> Names::seal(const Target& tree, const Target& copy) { return trees::seal(client_, tree, copy); }

}  // namespace wick
