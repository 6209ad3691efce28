#include "mount/behind/commit_queue.h"

#include <ranges>

#include "client/leases/permits.h"
#include "mount/files/revoked_folders.h"
#include "mount/tree.h"
#include "protocol/claim_limits.h"
#include "protocol/outage.h"
#include "protocol/retry.h"
#include "protocol/safety_times.h"

namespace wick::mount {
namespace {

// A batch holds a server's loop for about 10 µs a change.
constexpr size_t kFullBatch = 512;
// A passing file also has a part of its own on the wire.
static_assert(2 * kFullBatch + 8 <= kMaxJobBatch);
constexpr Duration kPatienceWithClaim = 100ms;
constexpr Duration kUploadPause = 100ms;
constexpr size_t kMostBatches = 64;
constexpr size_t kMostChanges = 4 * kFullBatch;

std::vector<InodeRef> drafts_of(const Batch::Part& part) {
  std::vector<InodeRef> drafts;
  drafts.reserve(part.passing.size() + part.changes.size());
  const auto add = [&](const Batch::Named& each) {
    if (const auto* save = std::get_if<Batch::Save>(&each.second.what)) drafts.push_back(save->inode);
  };
  std::ranges::for_each(part.passing, add);
  std::ranges::for_each(part.changes, add);
  return drafts;
}

}  // namespace

CommitQueue::CommitQueue(Tree& tree)
    : tree_(tree), changed_(tree.loop), uploads_(tree.loop, tree.publisher), sender_(tree.loop) {}

Batch::Part& CommitQueue::part_for(const InodeRef& directory, const ClaimedRef& claimed) {
  const uint64_t object = directory->entry.capability.object;
  if (open_) {
    const auto part = open_->parts.find(object);
    const bool differs = part != open_->parts.end() &&
                         (part->second.claimed != claimed || part->second.directory != directory);
    if (differs || open_->group != group_of(object)) seal();
  }
  if (!open_) {
    open_ = std::make_unique<Batch>(++last_number_, group_of(object));
    if (sender_.size() == 0) sender_.spawn([this] { send_batches(); });
  }
  const auto [part, added] = open_->parts.try_emplace(object, directory, claimed);
  open_->size += added ? 2 : 1;
  if (claimed) {
    claimed->last_batch = open_->number;
    claimed->last_changed = tree_.loop.now();
    part->second.modified = claimed->modified;
  }
  return part->second;
}

Batch::Change* CommitQueue::open_change(const Place& place) {
  return open_ == nullptr ? nullptr : open_->find(*place.parent, place.name);
}

void CommitQueue::add(const Place& place, const ClaimedRef& claimed, Batch::Change change, Duration delay) {
  if (change.own_version != 0) change.changed = claimed->find(place.name)->changed;
  part_for(place.parent, claimed).changes.insert_or_assign(place.name, std::move(change));
  tree_.claimed_names.note_change(directory_of(place), place.name);
  send_within(delay);
  ++tree_.loop.counter("mount_changes_behind_total");
}

void CommitQueue::add_under_name(const Place& place, const ClaimedNameRef& name, Batch::Change change) {
  Batch::Part& part = part_for(place.parent, nullptr);
  if (std::holds_alternative<Batch::MakeDirectory>(change.what)) {
    part.changes.emplace(place.name, std::move(change));
  } else {
    part.passing.emplace_back(place.name, std::move(change));
  }
  rest_on(name);
  open_->is_indivisible = true;
  last_under_name_ = open_->number;
  send_within(kClaimedDelay);
  ++tree_.loop.counter("mount_changes_behind_total");
}

void CommitQueue::rest_on(const ClaimedNameRef& name) {
  if (std::exchange(name->last_batch, open_->number) != open_->number) open_->names.push_back(name);
}

void CommitQueue::seal() {
  if (!open_) return;
  sealed_.push_back(std::move(open_));
  changed_.notify_all();
}

void CommitQueue::send_within(Duration delay) {
  if (open_->size >= kFullBatch) return seal();
  if (tree_.loop.now() + delay >= open_->due) return;
  open_->due = tree_.loop.now() + delay;
  changed_.notify_all();
}

void CommitQueue::put_off() {
  if (open_->due > tree_.loop.now()) open_->due = std::max(open_->due, tree_.loop.now() + kPatienceWithClaim);
}

void CommitQueue::release_later(const std::string& name, std::unique_ptr<Reservation> reservation) {
  if (reservation && reservation->token() != 0 && !empty())
    (open_ ? open_ : sealed_.back())->reservations.emplace_back(name, std::move(reservation));
}

bool CommitQueue::keeps_reserved(const std::string& name) const {
  const auto keeps = [&](const std::unique_ptr<Batch>& batch) {
    return batch && std::ranges::any_of(batch->reservations,
                                        [&](const auto& each) { return name.empty() || each.first == name; });
  };
  return keeps(open_) || std::ranges::any_of(sealed_, keeps);
}

bool CommitQueue::touches(uint64_t directory) const {
  const auto has_it = [&](const std::unique_ptr<Batch>& batch) { return batch && batch->touches(directory); };
  return has_it(open_) || std::ranges::any_of(sealed_, has_it);
}

bool CommitQueue::has_only_claimed_changes() const {
  const auto is_claimed = [this](const std::unique_ptr<Batch>& batch) {
    return !batch || std::ranges::all_of(batch->parts | std::views::values, [&](const Batch::Part& part) {
      const auto has_name = [&](const Batch::Named& each) {
        return std::ranges::count(batch->names,
                                  tree_.claimed_names.find(part.directory->entry.capability, each.first)) > 0;
      };
      return part.claimed ||
             (std::ranges::all_of(part.changes, has_name) && std::ranges::all_of(part.passing, has_name));
    });
  };
  return is_claimed(open_) && std::ranges::all_of(sealed_, is_claimed);
}

bool CommitQueue::has_room() const {
  size_t changes = 0;
  for (const auto& batch : sealed_) changes += batch->size;
  return sealed_.size() < kMostBatches && changes < kMostChanges;
}

void CommitQueue::wait_for_room() {
  changed_.wait_for([this] { return has_room(); });
}

void CommitQueue::flush() {
  tree_.occupied.catch_up();
  if (done_ < last_number_) flush_through(last_number_);
}

void CommitQueue::flush_through(uint64_t number) {
  if (done_ >= number) return;
  // All uploads start now, or each batch would start on its files only when the one before it had been
  // committed.
  if (number > done_ + 1) uploads_.start_all();
  if (open_ && open_->number <= number) {
    // The batch stays open while an earlier one is on its way, so that frequent flushes still make large
    // batches.
    open_->due = {};
    changed_.notify_all();
  }
  changed_.wait_for([&] { return done_ >= number; });
}

void CommitQueue::wait_for_sent(const Inode& directory, const std::string& name) {
  if (sent_ <= done_) return;
  const auto& parts = sealed_.front()->parts;
  const auto part = parts.find(directory.entry.capability.object);
  if (part == parts.end() || tree_.claimed.find_open(directory.entry.capability)) return;
  if (!part->second.claimed && (name.empty() || part->second.changes.contains(name))) flush_through(sent_);
}

ClaimedNameRef CommitQueue::claim_on_removed(const Place& place) {
  const Capability& directory = directory_of(place);
  if (!open_ || tree_.claimed.includes(directory.object)) return nullptr;
  const ClaimedNameRef name = tree_.claimed_names.find_open(directory, place.name);
  return name && name->last_batch == open_->number && open_change(place) == nullptr &&
                 open_->has_passed(directory.object, place.name)
             ? name
             : nullptr;
}

void CommitQueue::wait_for_removal(const Inode& directory, const std::string& name) {
  const uint64_t object = directory.entry.capability.object;
  const auto removes = [&](const std::unique_ptr<Batch>& batch) {
    if (!batch || !batch->touches(object)) return false;
    const Batch::Part& part = batch->parts.at(object);
    return !part.claimed && batch->has_passed(object, name) && !part.changes.contains(name);
  };
  if (removes(open_) || std::ranges::any_of(sealed_, removes)) flush();
}

void CommitQueue::flush_for_good() {
  ending_ = true;
  flush();
}

void CommitQueue::send_batches() {
  while (!empty()) {
    if (sealed_.empty() && open_->due > tree_.loop.now()) {
      changed_.wait(open_->due);
      continue;
    }
    if (sealed_.empty()) seal();
    Batch& batch = *sealed_.front();
    if (!failure_) {
      tree_.occupied.catch_up();
      if (const Result<void> committed = commit(batch); !committed) failure_ = committed.error();
    }
    if (failure_) give_up(batch, *failure_);
    done_ = batch.number;
    sealed_.pop_front();
    changed_.notify_all();
  }
}

// The claims that can be released with this batch. One stays while a later batch or an open file needs it.
std::vector<ClaimedNameRef> CommitQueue::names_ending_with(const Batch& batch) const {
  const auto is_open = [&](const ClaimedName& name) {
    return std::ranges::any_of(
        tree_.inodes.directories(name.directory.port, name.directory.object), [&](const InodeRef& directory) {
          return std::ranges::any_of(tree_.inodes.at_name(*directory, name.name), [](const InodeRef& inode) {
            return inode->writing && inode->writing->handles > 0;
          });
        });
  };
  std::vector<ClaimedNameRef> ending;
  std::ranges::copy_if(batch.names, std::back_inserter(ending), [&](const ClaimedNameRef& name) {
    // Linux may have a new directory's name for as long as the claim is good.
    if (name->has_directory && !ending_) return false;
    return name->state != ClaimedName::State::ended && name->last_batch == batch.number && !is_open(*name);
  });
  return ending;
}

Result<void> CommitQueue::commit(Batch& batch) {
  std::erase_if(batch.parts, [](const auto& each) {
    return !each.second.claimed && each.second.changes.empty() && each.second.passing.empty();
  });
  if (batch.parts.empty()) return {};
  Result<void> committed = commit_together(batch);
  const auto is_claimed = [](const auto& each) { return each.second.claimed != nullptr; };
  if (committed || batch.has_outputs || batch.is_indivisible || may_pass(committed.error()) ||
      committed.error().code == Code::fenced || std::ranges::all_of(batch.parts, is_claimed)) {
    return committed;
  }
  // Another machine has changed one of the names. Nobody can see a claimed directory before it has had the
  // rest committed, so the order still holds.
  WICK_TRY(publish_unclaimed(batch));
  return commit(batch);
}

Result<void> CommitQueue::publish_unclaimed(Batch& batch) {
  // The passing files go first, or one would replace its successor. Their names stay hidden meanwhile.
  Batch first = {.group = batch.group, .parts = {}, .removed = {}, .names = batch.names, .reservations = {}};
  for (const auto& [object, part] : batch.parts) {
    if (!part.claimed && !part.passing.empty())
      first.parts.emplace(object,
                          Batch::Part{.directory = part.directory, .claimed = {}, .passing = part.passing});
  }
  if (!first.parts.empty()) WICK_TRY(commit_together(first));
  std::vector<InodeRef> drafts;
  for (Batch::Part& part : batch.parts | std::views::values) {
    if (part.claimed) continue;
    part.passing.clear();
    std::ranges::copy(drafts_of(part), std::back_inserter(drafts));
    part.changes.clear();
  }
  std::ranges::sort(drafts, {}, [](const InodeRef& inode) { return inode->writing->closed_as; });
  for (const InodeRef& inode : drafts)
    tree_.drafts.end_queued(*inode, tree_.publisher.publish_queued(*inode));
  return {};
}

Result<void> CommitQueue::commit_together(Batch& batch) {
  std::vector<InodeRef> drafts;
  std::vector<InodeRef> used;
  for (const Batch::Part& part : batch.parts | std::views::values) {
    std::ranges::copy(drafts_of(part), std::back_inserter(drafts));
    used.push_back(part.directory);
  }
  // Only a draft with saved bytes needs a capability of its own.
  std::ranges::copy_if(drafts, std::back_inserter(used),
                       [](const InodeRef& draft) { return draft->writing->has_saved_bytes; });
  return past_revocations(tree_.client, tree_.inodes, used, [&] { return send_once(batch, drafts); });
}

Result<void> CommitQueue::send_once(Batch& batch, const std::vector<InodeRef>& drafts) {
  WICK_TRY(retry({tree_.loop, kUploadPause}, [&] { return uploads_.finish(drafts); }));
  std::map<const Inode*, NameChange> changes;
  for (const InodeRef& inode : drafts)
    changes.emplace(inode.get(), WICK_TRY(tree_.publisher.change_for(*inode)));
  BatchCall call =
      write_batch(tree_.client, batch, [&](Inode& inode) { return std::move(changes.at(&inode)); });

  std::vector<ClaimedRef> released;
  if (ending_ && batch.number == last_number_) released = tree_.claimed.all();
  std::erase_if(released, [&](const ClaimedRef& each) { return group_of(each->object()) != batch.group; });
  for (const Batch::Part& part : batch.parts | std::views::values)
    std::ranges::copy(part.removed, std::back_inserter(released));
  for (const ClaimedRef& each : released) call.request.add_releases(each->claim->id());
  for (const Batch::Part& part : batch.parts | std::views::values) {
    if (part.made) part.claimed->claim->asked_of(batch.group);
  }

  const std::vector<ClaimedNameRef> released_names = names_ending_with(batch);
  for (const ClaimedNameRef& each : released_names) {
    call.request.add_releases(each->claim->id());
    tree_.claimed_names.give_back_soon(each->directory, each->name);
  }
  // Other jobs on this node would read a cached name without recalling its claim.
  const auto may_cache = [&](const TouchedName& touched) {
    const ClaimedNameRef name = tree_.claimed_names.find(touched.directory, std::string(touched.name));
    return !name || std::ranges::count(released_names, name) > 0;
  };

  const Semaphore::Held changing = call.cached.empty() ? Semaphore::Held() : tree_.committer.begin_change();
  sent_ = sealed_.front()->number;
  const Instant asked = tree_.loop.now();
  std::vector<Entry> entries = WICK_TRY(call.send(tree_.client, may_cache));
  ++tree_.loop.counter("mount_batches_total");
  for (Batch::Part& part : batch.parts | std::views::values) {
    if (part.made) tree_.claimed.made(part.claimed, asked);
  }
  // The job may well read what it has written, and would otherwise ask for each file's permission in turn.
  std::vector<Capability> files;
  for (const Entry& entry : entries) {
    if (!ending_ && entry.kind == EntryKind::file) files.push_back(entry.capability);
  }
  tree_.client.session.permits().prefetch(files);
  for (size_t index = 0; index < entries.size(); ++index)
    take_entry(call.places[index], std::move(entries[index]));
  for (const ClaimedRef& each : released) {
    each->claim->ended();
    tree_.claimed.end(each);
  }
  for (const ClaimedNameRef& each : released_names) {
    each->claim->ended();
    tree_.claimed_names.end(each);
  }
  return {};
}

void CommitQueue::take_entry(const BatchCall::Place& place, Entry entry) {
  const Batch::Part& part = *place.first;
  const auto& [name, change] = *place.second;
  if (const auto* save = std::get_if<Batch::Save>(&change.what)) {
    if (const bool stays = save->fate == Batch::Save::Fate::stays; stays || !part.claimed)
      tree_.claimed.changed(part.directory->entry.capability, name, stays ? &entry : nullptr);
    tree_.publisher.committed(*save->inode, std::move(entry));
    return tree_.drafts.end_queued(*save->inode, {});
  }
  // A later change to the name has a version of its own.
  const Capability& capability = part.directory->entry.capability;
  Entry* kept = nullptr;
  if (part.claimed && part.claimed->entries.contains(name)) kept = &part.claimed->entries.at(name);
  if (const ClaimedNameRef own = tree_.claimed_names.find(capability, name);
      !part.claimed && own && own->entry)
    kept = &*own->entry;
  if (kept == nullptr || kept->version != change.own_version) return;
  for (const InodeRef& directory : tree_.inodes.directories(capability.port, capability.object)) {
    for (const InodeRef& inode : tree_.inodes.at_name(*directory, name)) {
      if (inode->entry.version == change.own_version) inode->entry.version = entry.version;
    }
  }
  *kept = std::move(entry);
}

void CommitQueue::give_up(Batch& batch, const Error& cause) {
  const Error told = {cause.code, "the job's changes could not be saved: " + cause.message};
  tree_.drafts.fail_all(told, [](const Inode&) { return true; });
  tree_.drafts.failures().lose_change(cause);
  for (const Batch::Part& part : batch.parts | std::views::values) {
    // Only the batch knows where a passing file was.
    for (const auto& [name, change] : part.passing) {
      if (const auto* save = std::get_if<Batch::Save>(&change.what))
        save->inode->writing->spoil(DraftState::failed, told, {part.directory, name});
    }
    for (const InodeRef& inode : drafts_of(part)) tree_.drafts.end_queued(*inode, fail(cause));
  }
}

}  // namespace wick::mount
