#include "mount/drafts/output_updates.h"

#include <cctype>
#include <ranges>

#include "mount/drafts/patience.h"
#include "mount/tree.h"

namespace wick::mount {
namespace {

constexpr size_t kMostTracked = 1 << 16;
constexpr size_t kCallsAtOnce = 16;
// No call makes this many lookups of one name, so they include a look.
constexpr size_t kManyLookups = 64;

bool is_called_a_lock(std::string name) {
  for (char& letter : name) letter = static_cast<char>(std::tolower(static_cast<unsigned char>(letter)));
  const auto is_other_word = [&](size_t at) {
    return at > 0 && (name[at - 1] == 'b' || name[at - 1] == 'c') &&
           (at == 1 || std::isalpha(static_cast<unsigned char>(name[at - 2])) == 0);
  };
  for (size_t at = name.find("lock"); at != std::string::npos; at = name.find("lock", at + 1)) {
    if (!is_other_word(at)) return true;
  }
  return name.ends_with(".lck") || name.contains("mutex");
}

// Whether it has the mode and the name that `mktemp` or Python's `tempfile` gives. No other task knows that
// name.
bool has_random_name(const Entry& made) {
  const std::string& name = made.name;
  const bool fits =
      name.starts_with("tmp.") ? name.size() == 14 : name.starts_with("tmp") && name.size() >= 11;
  return fits && (made.mode & 077) == 0;
}

}  // namespace

bool OutputUpdates::watch(const Inode& file, bool for_writing) {
  if (!file.parent) return false;
  const Place place = {file.parent, file.entry.name};
  if (!tree_.outputs.may_cover(place.name)) return false;
  if (!tree_.outputs.covers(place)) std::ignore = tree_.outputs.recognise(place);
  if (tree_.outputs.hides(*place.parent, place.name)) return false;
  if (file.unpublished()) {
    if (!file.writing->builds_on_name()) return false;
    if (file.entry.size == 0) {
      saw_draft(place.key(), file);
      return false;
    }
    watched_drafts_[file.id] = place.key();
    return true;
  }
  // Linux would not ask in these cases. A writer may map the file, so it cannot do without the page cache.
  // A mere namesake, which a later symlink or rename may make the output, keeps its cached pages.
  if ((for_writing && file.entry.size == 0) || !tree_.outputs.covers(place)) {
    saw(place.key(), file.entry.capability.object);
    return false;
  }
  watched_[file.id] = {place.key(), file.entry.capability.object};
  return true;
}

void OutputUpdates::note_read(const Inode& file) {
  if (const auto draft = watched_drafts_.extract(file.id)) saw_draft(draft.mapped(), file);
  const auto watched = watched_.extract(file.id);
  if (!watched || (file.writing && !file.writing->has_saved_bytes)) return;
  const auto& [output, opened] = watched.mapped();
  // A lock may have brought the open file up to date.
  const bool is_in_place = file.parent && Place{file.parent, file.entry.name}.key() == output;
  saw(output, is_in_place ? file.entry.capability.object : opened);
  outputs_[output].sights.back().is_certain = true;
}

void OutputUpdates::saw(const PlaceKey& output, uint64_t object) {
  std::vector<Sight>& sights = outputs_[output].sights;
  if (sights.empty() || sights.back().object != object) sights.push_back({.object = object});
  sights.back().last_at = ++clock_;
  if (const auto links = symlinks_.find(output.second); object != 0 && links != symlinks_.end()) {
    for (const PlaceKey& link : links->second) {
      if (link != output && outputs_[link].sights.empty()) bind(outputs_[link], 0);
    }
  }
}

// Tasks that share a log read their own lines too, so this binds an append only under a named lock.
void OutputUpdates::saw_draft(const PlaceKey& key, const Inode& draft) {
  if (!draft.writing || !draft.writing->builds_on_name()) return;
  Output& output = outputs_[key];
  const uint64_t object = draft.entry.capability.object;
  bind(output, object);
  if (!named_locks_.empty()) add_blank(output, {object, ++clock_});
}

void OutputUpdates::bind(Output& output, uint64_t object) {
  if (output.sights.empty() || output.sights.back().object != object)
    output.sights.push_back({.object = object});
  output.sights.back().binds_zero = true;
}

void OutputUpdates::note_symlink(const Place& place, const std::string& points_to) {
  if (tree_.outputs.covers(place)) symlinks_[points_to.substr(points_to.rfind('/') + 1)].insert(place.key());
}

void OutputUpdates::add_blank(Output& output, Blank blank) {
  if (output.blanks.size() == kManyLookups) output.blanks.erase(output.blanks.begin() + kManyLookups / 2);
  output.blanks.push_back(blank);
}

bool OutputUpdates::needs_lookups(const Place& place, const Inode* found) const {
  return is_blank(place, found) || (!named_locks_.empty() && tree_.outputs.covers(place));
}

bool OutputUpdates::is_blank(const Place& place, const Inode* found) const {
  if (found != nullptr &&
      (found->directory || found->entry.size > 0 || (found->unpublished() && found->writing->replaces())))
    return false;
  return tree_.outputs.covers(place) && !tree_.outputs.hides(*place.parent, place.name);
}

void OutputUpdates::looked_up(const Place& place, const Inode* found, pid_t thread) {
  if (named_locks_.empty() || !tree_.outputs.covers(place) || tree_.processes.is_named(thread, "rm")) return;
  Output& output = outputs_[place.key()];
  if (!is_blank(place, found)) return keep_blanks(output, thread);
  const Processes& processes = tree_.processes;
  add_blank(output, {found != nullptr ? found->entry.capability.object : 0, ++clock_, thread,
                     processes.copies_regardless(thread) || processes.moves_regardless(thread)});
}

// The thread has gone on to another call, so its earlier lookups were looks.
void OutputUpdates::keep_blanks(Output& output, pid_t thread) {
  for (Blank& blank : output.blanks) {
    if (blank.thread == thread && !blank.by_copier) blank.thread = 0;
  }
}

void OutputUpdates::overwrites(const Place& place, pid_t thread) {
  if (named_locks_.empty() || thread == 0 || !place.parent || !outputs_.contains(place.key())) return;
  Output& output = outputs_[place.key()];
  std::vector<Blank>& blanks = output.blanks;
  if (std::erase_if(blanks, [&](const Blank& blank) { return blank.thread == thread && blank.by_copier; }) ==
      0) {
    const auto own = std::ranges::find(blanks.rbegin(), blanks.rend(), thread, &Blank::thread);
    if (own != blanks.rend()) blanks.erase(std::prev(own.base()));
  }
  keep_blanks(output, thread);
}

void OutputUpdates::note_change(const Place& output) { outputs_[output.key()].changed_at = ++clock_; }

void OutputUpdates::forget(const Place& place) {
  outputs_.erase(place.key());
  if (const auto guard = guards_.find(place.key()); guard != guards_.end()) guard->second.is_own = true;
}

void OutputUpdates::made_exclusively(const Place& place, const Entry& made) {
  if (tree_.outputs.empty() || tree_.outputs.covers(place)) return;
  const bool is_temporary = has_random_name(made) || temporary_folders_.contains(place.key().first);
  if (is_temporary && !is_called_a_lock(place.name)) {
    if (made.kind == EntryKind::directory && temporary_folders_.size() < kMostTracked)
      temporary_folders_.insert(made.capability.object);
    return;
  }
  if (made_at_.size() < kMostTracked) {
    made_at_[place.key()] = ++clock_;
    if (is_called_a_lock(place.name)) took_named_lock(place);
  } else if (!full_at_) {
    full_at_ = ++clock_;
  }
}

void OutputUpdates::took_named_lock(const Place& place) {
  named_locks_.insert(place.key());
  tree_.index.bypass();
  // An empty file that is open already can be read without any request.
  for (const InodeRef& file : tree_.drafts.open_files()) {
    if (file->parent && file->writing->writers.is_mappable())
      looked_up({file->parent, file->entry.name}, file.get(), 0);
  }
}

void OutputUpdates::gave_up_named_lock(const Place& place, uint64_t since) {
  for (Output& output : outputs_ | std::views::values) {
    const auto first = std::ranges::upper_bound(output.blanks, since, {}, &Blank::at);
    if (first != output.blanks.end() && first->at < output.changed_at) {
      if (!output.blank_under_lock) output.blank_under_lock = first->object;
      guard_with(place, first->object);
    }
    if (named_locks_.empty()) output.blanks.clear();
  }
}

void OutputUpdates::guard_with(const Place& lock, uint64_t seen_object) {
  guards_.try_emplace(lock.key(), lock).first->second.is_needed |= seen_object != 0;
}

void OutputUpdates::removed(const Place& place) {
  if (const auto guard = guards_.find(place.key()); guard != guards_.end()) guard->second.is_own = false;
  const auto made = made_at_.extract(place.key());
  const std::optional<uint64_t> since = made ? made.mapped() : full_at_;
  if (!since) return;
  const bool is_named = named_locks_.erase(place.key()) > 0;
  if (is_named) gave_up_named_lock(place, *since);
  for (Output& output : outputs_ | std::views::values) {
    if (output.changed_at < *since) continue;
    const auto first = std::ranges::find_if(
        output.sights, [&](const Sight& sight) { return sight.last_at > *since && sight.object != 0; });
    if (first == output.sights.end()) continue;
    const size_t index = first - output.sights.begin();
    output.under_lock = std::min(output.under_lock.value_or(index), index);
    if (is_named) guard_with(place, first->object);
  }
}

// Only its name tells a lock file that becomes the output, as Git's do, from a temporary file.
void OutputUpdates::renamed(const Place& from, const Place& to) {
  if (tree_.outputs.covers(to) && !from.name.ends_with("lock")) {
    made_at_.erase(from.key());
    named_locks_.erase(from.key());
  } else {
    removed(from);
  }
}

std::optional<uint64_t> OutputUpdates::base_of(const Inode& draft) const {
  const auto found = outputs_.find(Place{draft.parent, draft.entry.name}.key());
  if (found == outputs_.end()) return std::nullopt;
  const Output& output = found->second;
  if (output.blank_under_lock || output.sights.empty()) return output.blank_under_lock;
  const Sight& sight = output.sights[output.under_lock.value_or(output.sights.size() - 1)];
  const Writing& writing = *draft.writing;
  const bool was_read_under_lock = output.under_lock && (sight.is_certain || writing.appended_from > 0);
  const bool is_merged = writing.can_follow_others() && !was_read_under_lock;
  return (sight.object != 0 || sight.binds_zero) && !is_merged ? std::optional(sight.object) : std::nullopt;
}

// The check is made here too, because a commit under a claim on the directory has no conditions.
Result<void> OutputUpdates::guard(Inode& draft) {
  Writing& writing = *draft.writing;
  // `flock` and `fcntl` bring open files up to date, so they know better what was read.
  const std::optional<uint64_t> base = writing.replaces_only ? std::nullopt : base_of(draft);
  if (!base && !(writing.replaces_only && writing.hides_entry)) return {};
  const auto look = [&] { return tree_.committer.current(draft.target()); };
  const Entry current = WICK_TRY(outlast_outage(tree_.loop, look)).value_or(Entry());
  if (base ? current.capability.object != *base : current.version != writing.replaces_only) {
    return fail(Code::version_conflict, "its output " + quoted_name(draft.entry.name) +
                                            " was changed elsewhere after this task had looked at it");
  }
  writing.replaces_only = current.version;
  return {};
}

// A reservation keeps others from making the name, and is not left behind if this machine dies.
Result<OutputUpdates::Guard*> OutputUpdates::try_named_locks() {
  for (Guard& guard : guards_ | std::views::values) {
    if (guard.is_own || guard.is_waived) continue;
    tree_.behind.queue().flush();
    auto taken = outlast_outage(tree_.loop, [&] { return tree_.committer.reserve(guard.place.target()); });
    if (!taken && taken.error().code == Code::exists) return &guard;
    // Its folder may have gone.
    if (!taken && (taken.error().code == Code::not_found || !guard.is_needed)) continue;
    guard.reservation = WICK_TRY(std::move(taken));
  }
  return nullptr;
}

Result<void> OutputUpdates::check_may_wait(const std::string& lock) const {
  if (may_wait_) return {};
  return fail(Code::io, "it was stopped while its outputs waited for the lock " + quoted_name(lock));
}

// Nothing queues for a lock file, so each new holder starts the patience afresh.
Result<void> OutputUpdates::wait_for(Guard& guard, Instant give_up) {
  const auto look = [&] { return tree_.committer.current(guard.place.target()); };
  for (Backoff backoff(tree_.loop, 5ms, 40ms);;) {
    tree_.loop.sleep_for(backoff.next());
    const auto found = outlast_outage(tree_.loop, look);
    WICK_TRY(check_may_wait(guard.place.name));
    const uint64_t holder = found && *found ? (*found)->version : 0;
    if (!guard.holder || (guard.is_needed && guard.holder != holder))
      guard.deadline = std::min(tree_.client.deadline(), give_up);
    guard.holder = holder;
    if (tree_.loop.now() > guard.deadline) break;
    if (holder == 0) return {};
  }
  // A frame that is rendered only if it is missing must not fail for the next one's sake.
  guard.is_waived = !guard.is_needed;
  if (guard.is_waived) return {};
  return fail(Code::version_conflict, "its outputs were written under the lock file " +
                                          quoted_name(guard.place.name) + ", which another has kept since");
}

// Programs take their locks in an order of their own, so none is kept while a lock file is awaited.
Result<void> OutputUpdates::take_locks() {
  for (const Instant give_up = tree_.loop.now() + kPatienceWithOutputs;;) {
    WICK_TRY(tree_.locks.guard_outputs());
    if (std::ranges::none_of(tree_.drafts.held_files(),
                             [](const InodeRef& draft) { return has_new_bytes(*draft); }))
      return {};
    Guard* busy = WICK_TRY(try_named_locks());
    if (busy == nullptr) return {};
    give_locks_back();
    WICK_TRY(wait_for(*busy, give_up));
  }
}

void OutputUpdates::give_locks_back() {
  tree_.locks.end_guard();
  for (Guard& guard : guards_ | std::views::values) guard.reservation = nullptr;
}

Result<void> OutputUpdates::guard() {
  WICK_TRY(take_locks());
  std::vector<InodeRef> drafts = tree_.drafts.held_files();
  std::erase_if(drafts, [](const InodeRef& draft) { return !draft->parent || !has_new_bytes(*draft); });
  return parallel_for(tree_.loop, drafts.size(), kCallsAtOnce,
                      [&](size_t index) { return guard(*drafts[index]); });
}

}  // namespace wick::mount
