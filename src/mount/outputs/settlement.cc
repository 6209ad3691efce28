#include "mount/outputs/settlement.h"

#include <algorithm>

#include "mount/files/patience.h"
#include "mount/outputs/idle_databases.h"
#include "protocol/claim_limits.h"
#include "protocol/descriptor.h"

namespace wick::mount {

SettledFiles Settlement::run(bool command_succeeded, const Verdict& verdict) {
  tree_.occupied.end();
  tree_.behind.habits().end(command_succeeded);
  Result<void> saved = publish(command_succeeded, verdict);
  if (Result<void> rest = finish_behind(); saved) saved = std::move(rest);
  tree_.output_times.end();
  if (!published_ || !saved) tree_.dropped_outputs.after_failure();
  if (command_succeeded) tree_.inputs.finish();
  for (const InodeRef& inode : tree_.drafts.held_files()) {
    if (inode->unpublished())
      failures_.spoil(*inode, DraftState::unfinished, {Code::io, "the task did not succeed"});
    if (inode->writing && inode->writing->spoiled()) failures_.keep(*inode);
  }
  tree_.drafts.forget_held();
  // No fence will stop the changes that a spawned process has sent, so its end waits for them.
  const bool in_doubt =
      tree_.processes.for_job() && !tree_.client.login.fence &&
      (!tree_.open_changes.settle() || (!saved && saved.error().code == Code::outcome_unknown));
  return {std::move(saved), failures_.report(), tree_.waits.report(), in_doubt, failures_.met_outage()};
}

Result<void> Settlement::publish(bool command_succeeded, const Verdict& verdict) {
  // A killed process's change goes on unheard, and may yet move or remove a held file.
  const Result<void> changed = command_succeeded ? tree_.open_changes.settle() : Result<void>();
  tree_.drafts.finish_open_files();
  if (failures_.first()) return fail(*failures_.first());
  if (!command_succeeded) return {};
  WICK_TRY(changed);
  const HeldOutputs held = WICK_TRY(outlast_outage(tree_.loop, [this] { return held_outputs(); }));
  // The processor asks the servers about logs.
  if (tree_.outputs.has_logs()) tree_.drafts.wait_for_releases();
  const auto has_looked_at = [this](const std::string& path) {
    return outlast_outage(tree_.loop, [&] { return tree_.first_looks.has_looked_at(path); });
  };
  if (!verdict(held, has_looked_at)) return {};
  WICK_TRY(tree_.dropped_outputs.check_afresh(tree_.drafts.held_files()));
  if (Result<void> published = publish_held(); !published) {
    // The folder's old outputs cannot be removed in the step that replaces it.
    return replaces_folder_ ? fail(Code::outcome_unknown, published.error().message) : published;
  }
  published_ = true;
  return {};
}

Result<HeldOutputs> Settlement::held_outputs() const {
  HeldOutputs held;
  // The job may have moved their folders since it changed them.
  std::vector<Place> places = tree_.first_looks.places();
  for (const InodeRef& inode : tree_.drafts.held_files())
    places.push_back({inode->parent, inode->entry.name});
  WICK_TRY(tree_.outputs.recognise_all(std::move(places)));
  for (const std::string& path : tree_.outputs.hidden_paths()) held[path] = std::nullopt;
  for (const InodeRef& inode : tree_.drafts.held_files()) {
    const Place place = {inode->parent, inode->entry.name};
    WICK_TRY(tree_.outputs.check_not_moved(place));
    Entry entry = inode->entry;
    if (has_new_bytes(*inode)) entry.version = 0;
    for (const std::string& path : tree_.outputs.paths_to(place)) held[path] = entry;
  }
  return held;
}

// A removal cannot be part of the outputs' step, and an old database must not be left without its journal. So
// that step empties the journal, which SQLite takes for none, and it is removed afterwards.
std::vector<InodeRef> Settlement::empty_removed_journals() {
  std::vector<InodeRef> journals;
  for (const Place& place : tree_.outputs.hidden_journals()) {
    const auto is_there = [&](const InodeRef& held) {
      return held->entry.name == place.name &&
             held->parent->entry.capability.same_object(place.parent->entry.capability);
    };
    if (std::ranges::any_of(tree_.drafts.held_files(), is_there)) continue;
    Entry entry = {.name = place.name, .kind = EntryKind::file, .mode = 0644};
    entry.modified = entry.changed = tree_.committer.wall_time();
    entry.serial = Inodes::new_serial(tree_.loop);
    tree_.drafts.hold_empty(*journals.emplace_back(tree_.inodes.add(place.parent, entry)));
  }
  return journals;
}

// The task has succeeded by now, and an empty journal that stays does no harm.
void Settlement::remove_emptied(const Inode& journal) {
  const Result<std::optional<Entry>> current = tree_.committer.current(journal.target());
  if (current && *current && (*current)->serial == journal.serial && (*current)->size == 0)
    std::ignore = tree_.committer.change(journal.target(), Removal::not_directory,
                                         {.if_version = (*current)->version, .tidies = true});
}

Result<void> Settlement::publish_held() {
  const std::vector<InodeRef> journals = empty_removed_journals();
  const std::vector<InodeRef> inodes = tree_.drafts.held_files();
  const DatabaseLocks locks = WICK_TRY(keep_databases_idle(tree_, inodes));
  WICK_TRY(tree_.first_looks.bind(inodes));
  for (const InodeRef& inode : inodes) {
    const Place place = {inode->parent, inode->entry.name};
    if (tree_.outputs.hides_directory(place)) {
      replaces_folder_ = true;
    } else {
      tree_.outputs.show(place);
    }
  }
  // What is still hidden has left its declared path along with its directory.
  WICK_TRY(tree_.outputs.remove_hidden(""));
  tree_.output_times.stamp(inodes);
  tree_.moved_inputs.settle_with(inodes);
  if (tree_.behind.enabled() && tree_.behind.queued().save_outputs(inodes)) tree_.drafts.forget_held();
  WICK_TRY(finish_behind());
  if (Result<void> published = publish_in_steps(tree_.drafts.held_files()); !published) {
    for (const InodeRef& inode : inodes) {
      if (inode->unpublished()) failures_.spoil(*inode, DraftState::failed, published.error());
    }
    return published;
  }
  for (const InodeRef& journal : journals) remove_emptied(*journal);
  return {};
}

// The declared outputs are one step, or are refused. That comes last, so that no failure can follow it.
Result<void> Settlement::publish_in_steps(std::vector<InodeRef> inodes) {
  static_assert(size_t{3} * kMaxOutputs <= kMostNamedTogether, "each may have two journals");
  const std::span<const InodeRef> outputs = std::ranges::partition(inodes, [&](const InodeRef& inode) {
    return !tree_.outputs.covers({inode->parent, inode->entry.name});
  });
  for (auto left = std::span(inodes).first(inodes.size() - outputs.size()); !left.empty();) {
    const size_t count = std::min(left.size(), kMaxBatchSize);
    WICK_TRY(tree_.publisher.publish_together(left.first(count)));
    left = left.subspan(count);
  }
  return outputs.empty() ? Result<void>() : tree_.publisher.publish_together(outputs);
}

Result<void> Settlement::finish_behind() {
  if (tree_.behind.enabled()) tree_.behind.finish();
  if (failures_.first()) return fail(*failures_.first());
  return {};
}

}  // namespace wick::mount
