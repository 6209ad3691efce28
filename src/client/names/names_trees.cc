// Operations on whole paths and trees, made of the atomic changes to single directories.
#include <fmt/format.h>

#include <algorithm>

#include "client/names/name_calls.h"
#include "client/names/tree_progress.h"
#include "client/names/tree_walk.h"

namespace wick {
namespace {

bool is(const Error& error, Code code) { return error.code == code; }

bool has_tree_to_empty(const Entry& entry) { return entry.home && !entry.sealed; }

class TreeRemover {
 public:
  explicit TreeRemover(const Client& client) : names_(client), walk_(client) {}

  Result<void> empty(const Capability& directory, size_t depth) {
    const auto emptied = walk_.each_page(directory, [&](std::span<const Entry> page) -> Result<void> {
      WICK_TRY(walk_.descend(page, depth, has_tree_to_empty,
                             [&](const Entry& child) { return empty(child.capability, depth + 1); }));
      return remove_all(directory, page);
    });
    // A directory that was destroyed leaves an entry that can simply go.
    return emptied || is(emptied.error(), Code::not_found) ? Result<void>() : emptied;
  }

  TreeProgress progress;

 private:
  // Removes the entries in one batch or, if someone else is changing them too, one by one.
  Result<void> remove_all(const Capability& directory, std::span<const Entry> entries) {
    std::vector<NameChange> batch;
    for (const Entry& entry : entries) batch.push_back({entry.name, Removal::sealed_tree});
    const auto removed = progress.note(names_.change(directory, batch));
    if (removed) return {};
    if (!is(removed.error(), Code::not_found)) return fail(removed.error());
    for (const NameChange& change : batch) {
      const auto one = progress.note(names_.change(directory, {&change, 1}));
      if (!one && !is(one.error(), Code::not_found)) return fail(one.error());
    }
    return {};
  }

  Names names_;
  TreeWalk walk_;
};

NameChange copy_of(const Entry& entry) {
  NameChange change{entry.name, entry.capability, {.mode = entry.mode, .modified = entry.modified}};
  if (entry.kind == EntryKind::symlink) change.action = NameChange::Symlink{entry.content};
  if (entry.kind == EntryKind::directory) change.action = NameChange::MakeDirectory{.with_parent = true};
  return change;
}

// Copies a tree from the bottom up, sealing each directory once it is full.
class Sealer {
 public:
  Sealer(const Client& client, const Capability& copy) : names_(client), walk_(client), copy_(copy) {}

  struct Ancestors {
    Capability directory;
    const Ancestors* parent = nullptr;
    size_t depth = 0;
  };

  Result<void> fill_and_seal(const Ancestors& source, const Capability& parent, const Entry& copy) {
    for (const Ancestors* above = source.parent; above != nullptr; above = above->parent) {
      if (above->directory.same_object(source.directory)) {
        return fail(Code::invalid,
                    quoted_name(copy.name) + " is a link to a directory above it, so has no end");
      }
    }
    WICK_TRY(walk_.each_page(source.directory, [&](std::span<const Entry> page) {
      return copy_page(source, page, copy.capability);
    }));
    const int64_t time = WICK_TRY(names_.directory_time(source.directory));
    const NameChange keep_time{{}, NameChange::SetAttributes{}, {.modified = time}};
    WICK_TRY(names_.change(copy.capability, {&keep_time, 1}));
    const NameChange seal{copy.name, NameChange::Seal{}, {.if_version = copy.version}};
    WICK_TRY(names_.change(parent, {&seal, 1}));
    return {};
  }

 private:
  Result<void> copy_page(const Ancestors& source, std::span<const Entry> page, const Capability& into) {
    // The copy may be within the tree.
    const auto wanted = [&](const Entry& entry) { return !entry.capability.same_object(copy_); };
    std::vector<NameChange> batch;
    for (const Entry& entry : page) {
      if (wanted(entry)) batch.push_back(copy_of(entry));
    }
    const std::vector<Entry> copies = WICK_TRY(names_.change(into, batch));
    const auto is_directory = [](const Entry& entry) { return entry.kind == EntryKind::directory; };
    return walk_.descend(copies, source.depth, is_directory, [&](const Entry& copy) -> Result<void> {
      const auto original = std::ranges::lower_bound(page, copy.name, {}, &Entry::name);
      if (original == page.end() || original->name != copy.name)
        return fail(Code::corrupt, "the reply is malformed");
      return fill_and_seal({original->capability, &source, source.depth + 1}, into, copy);
    });
  }

  Names names_;
  TreeWalk walk_;
  Capability copy_;
};

}  // namespace

Result<Entry> Names::mkdir_with_parents(const Target& target) {
  Result<Entry> entry = lookup(target);
  TreeProgress progress;
  if (!entry && is(entry.error(), Code::not_found) && !target.names.empty()) {
    for (const std::string& name : target.names) WICK_TRY(check_name(name));
    Capability directory = target.start;
    for (const std::string& name : target.names) {
      const Target next{directory, {name}};
      entry = lookup(next);
      if (!entry && is(entry.error(), Code::not_found)) {
        entry = &name == &target.names.back() ? mkdir(next) : progress.note(mkdir(next));
      }
      if (!entry && is(entry.error(), Code::exists)) entry = lookup(next);
      if (!entry || entry->kind != EntryKind::directory) break;
      directory = entry->capability;
    }
  }
  if (entry && entry->kind != EntryKind::directory) {
    entry = fail(Code::exists, quoted_name(entry->name) + " exists already, and is not a directory");
  }
  return progress.conclude_with(std::move(entry), "some of the directories above it have been made");
}

Result<void> Names::remove_tree(const Target& target) {
  const Target near{WICK_TRY(name_calls::resolve_parent(client_, target)), {target.names.back()}};
  const Entry entry = WICK_TRY(lookup(near));
  WICK_TRY(require_rights(near.start, kWrite));
  constexpr std::string_view kState = "a part of the tree may have been removed, which `restore -r` undoes";
  TreeRemover remover(client_);
  if (has_tree_to_empty(entry))
    WICK_TRY(remover.progress.conclude(remover.empty(entry.capability, 0), kState));
  return remover.progress.conclude_with(unlink(near, std::nullopt, Removal::sealed_tree), kState);
}

// The copy is built under a name of its own and renamed, so that nobody sees half of it under the real one.
Result<Entry> Names::seal(const Target& tree, const Target& copy) {
  const Capability source = WICK_TRY(name_calls::resolve_directory(client_, tree.start, tree.names));
  const Capability parent = WICK_TRY(name_calls::resolve_parent(client_, copy));
  const Target final_name{parent, {copy.names.back()}};
  if (lookup(final_name)) return fail(Code::exists, quoted_name(copy.names.back()) + " exists already");
  const Target scaffold{parent,
                        {fmt::format(".sealing-{:016x}", client_.session.loop().random_below(UINT64_MAX))}};
  const Result<Entry> top = mkdir(scaffold);
  if (!top && !is(top.error(), Code::outcome_unknown)) return top;
  const Result<void> sealed =
      top ? Sealer(client_, top->capability).fill_and_seal({source}, parent, *top) : fail(top.error());
  Result<Entry> named = sealed ? rename(scaffold, final_name, {.if_version = 0}) : fail(sealed.error());
  if (named || remove_tree(scaffold) || (sealed && is(named.error(), Code::outcome_unknown))) return named;
  return fail(Code::incomplete, fmt::format("{}; remove the unfinished copy {}", named.error().message,
                                            quoted_name(scaffold.names.back())));
}

}  // namespace wick
