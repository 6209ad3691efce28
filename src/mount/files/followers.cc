#include "mount/files/followers.h"

#include "mount/files/handles.h"
#include "mount/files/others_lines.h"

namespace wick::mount {
namespace {

bool is_follower(const InodeRef& inode, const Inode& log) { return inode && inode->split_from.get() == &log; }

bool may_follow(const Inode& older, const Entry& newer) {
  return older.handles > 0 && !older.writing && !older.follows && older.entry.serial == newer.serial &&
         older.entry.version < newer.version && older.entry.size < newer.size;
}

void extend_merged_log(Core& core, const InodeRef& log, const Entry& newer) {
  const auto is_behind = [&] {
    const Writing* writing = log->writing.get();
    return writing != nullptr && writing->is_merged() && writing->is(DraftState::saved) &&
           writing->same_lines && log->entry.serial == newer.serial &&
           writing->same_lines->file.size < newer.size;
  };
  if (!is_behind()) return;
  const auto turn = take_turn(core.loop, *log);
  if (is_behind() && note_others_lines(core.client, *log, newer.file(), newer.file()))
    core.drafts.logs().show_others_lines_soon(log);
}

// Has Linux follow a change from this offset on. Nobody writes the inode, so that needs no turn in Linux,
// whose lock a seek to the end may be holding. The caller has the inode's own turn.
void show_change(Core& core, Inode& follower, uint64_t from, const Bytes& last_byte,
                 const std::function<void()>& change) {
  const uint64_t size_before = follower.entry.size;
  change();
  follower.superseded = true;
  follower.shown_size = size_before;
  from = std::min(from, size_before);
  if (!core.pages.drop(follower, from, 0, core.client.deadline())) return;
  if (follower.entry.size > size_before) core.pages.outwait_reads(follower, size_before);
  follower.shown_size.reset();
  if (last_byte.empty()) return;
  core.pages.lengthen(follower, follower.entry.size, last_byte.view().back(), core.client.deadline());
}

void take_version(Core& core, Inode& follower, const Entry& newer, uint64_t from) {
  const Capability had = follower.entry.capability;
  const Result<Bytes> last =
      newer.size > 0 ? Files(core.client).read(newer.file(), newer.size - 1, 1) : Bytes();
  if (!last || follower.handles == 0 || follower.writing || follower.entry.capability != had ||
      follower.entry.name != newer.name)
    return;
  show_change(core, follower, from, *last, [&] {
    follower.follows = nullptr;
    follower.entry = newer;
    follower.hold = Files(core.client).hold(newer.file());
  });
}

void extend_saved_file(Core& core, Inode& older, const Entry& newer) {
  if (!may_follow(older, newer)) return;
  const auto turn = take_turn(core.loop, older);
  const File had = older.entry.file();
  if (!may_follow(older, newer)) return;
  const Result<bool> has_grown = starts_with(core.client, newer.file(), had);
  if (has_grown && !*has_grown) older.follows_log = false;
  if (has_grown.value_or(false) && may_follow(older, newer)) take_version(core, older, newer, had.size);
}

// The log's saved version, once that has all the lines of this mount. Nothing if it cannot have them.
std::optional<Entry> saved_with_own_lines(Core& core, const Inode& log) {
  const Place place = {log.parent, log.entry.name};
  if (!place.parent || core.sink.covers(place)) return std::nullopt;
  core.drafts.wait_for_closes();
  for (const InodeRef& other : core.inodes.at_name(*place.parent, place.name)) {
    if (other->unpublished() && other->writing->is_log && !core.drafts.publish_so_far(other))
      return std::nullopt;
  }
  const auto found = core.read([&](const Client& client) {
    return core.committer.lookup(client, place.parent->entry.capability, place.name);
  });
  std::optional<Entry> entry = found ? found->value : std::nullopt;
  if (!entry || entry->kind != EntryKind::file || Inodes::serial_of(*place.parent, *entry) != log.serial)
    return std::nullopt;
  entry->name = place.name;
  return entry;
}

// From now on the follower reads the log's draft, and its pages go at each change of that.
void mirror(Core& core, Inode& follower, const InodeRef& log, uint64_t size, const Bytes& last_byte = {}) {
  show_change(core, follower, 0, last_byte, [&] {
    follower.follows = log;
    follower.entry.size = size;
  });
}

// A log that has no name, or a declared one, is not saved or merged, so its draft has the only order.
bool has_one_order(Core& core, const Inode& log) {
  return !log.superseded && (!log.parent || core.sink.covers({log.parent, log.entry.name}));
}

void mirror_whole(Core& core, Inode& follower, const InodeRef& log) {
  const auto turn = take_turn(core.loop, follower);
  const std::shared_ptr<Draft> draft = log->writing ? log->writing->draft : nullptr;
  const File file = log->entry.file();
  if ((follower.follows && follower.entry.size == file.size) || file.size == 0) return;
  const Result<Bytes> last =
      draft ? draft->read(file.size - 1, 1) : Files(core.client).read(file, file.size - 1, 1);
  if (last && !last->empty() && !(log->writing && log->writing->is_merged()))
    mirror(core, follower, log, file.size, *last);
}

// If the draft is what has been saved, Linux's pages are right. A notice would make it discard the size.
void stop_mirroring(Core& core, Inode& follower, const Inode& log, const Entry& saved) {
  const auto turn = take_turn(core.loop, follower);
  if (!follower.follows || follower.emptied || log.unpublished() || log.entry.version > saved.version) return;
  if (log.writing && (log.writing->is_merged() || log.writing->spoiled()))
    return take_version(core, follower, saved, 0);
  follower.follows = nullptr;
  std::string name = follower.entry.name;
  follower.entry = log.entry;
  follower.entry.name = std::move(name);
  follower.hold = Files(core.client).hold(log.entry.file());
}

void follow_log(Core& core, Inode& follower) {
  if (!follower.follows_log || follower.handles == 0 || follower.writing || follower.emptied) return;
  const InodeRef log = follower.split_from;
  if (log && has_one_order(core, *log)) {
    mirror_whole(core, follower, log);
    follower.entry.mode = log->entry.mode;
    follower.entry.modified = log->entry.modified;
    return;
  }
  const std::optional<Entry> newer = saved_with_own_lines(core, follower);
  if (newer && log && follower.follows) stop_mirroring(core, follower, *log, *newer);
  const bool lacks_lines =
      !newer && log && log->unpublished() && follower.entry.version <= log->entry.version;
  if (log && (follower.follows || lacks_lines)) mirror_whole(core, follower, log);
  if (!newer) return;
  extend_saved_file(core, follower, *newer);
  if (follower.follows || newer->version <= follower.entry.version) return;
  if (newer->capability.same_object(follower.entry.capability)) {
    if (newer->name == follower.entry.name) follower.entry = *newer;
  } else if (newer->size <= follower.entry.size) {
    // It has been started afresh, through another draft than the one that the reader opened.
    follower.follows_log = false;
  }
}

// A file that is locked keeps its number, by which its programs know that they have locked the right one.
bool is_left_behind(Core& core, pid_t thread, const Inode& opened) {
  if (!opened.parent || opened.superseded || thread == 0) return false;
  const std::vector<InodeRef> versions = core.inodes.at_name(*opened.parent, opened.entry.name);
  const auto is_stuck = [&](const InodeRef& older) {
    const Writing* writing = older->writing.get();
    const bool is_merged = writing != nullptr && writing->is_merged();
    const bool differs =
        opened.unpublished() ||
        (is_merged ? !writing->same_lines ||
                         !writing->same_lines->file.capability.same_object(opened.entry.capability)
                   : !older->entry.capability.same_object(opened.entry.capability));
    return older->id < opened.id && older->number == opened.number && differs && !older->follows_log &&
           std::ranges::count(older->readers, thread, opener_in) > 0;
  };
  return std::ranges::any_of(versions, is_stuck) && std::ranges::none_of(versions, &Inode::was_locked);
}

// Whether a new reader must keep off this inode, because its lines may yet be merged. Blocks.
bool is_kept_for_appenders(Core& core, const Inode& opened) {
  if (!opened.parent) return false;
  // An appender that has been sent here cannot be sent on.
  if (!opened.being_written())
    return opened.handles == 0 && core.retries.awaits_writer(opened) &&
           std::ranges::any_of(core.inodes.at_name(*opened.parent, opened.entry.name), &Inode::follows_log);
  const Writing& writing = *opened.writing;
  if (writing.handles == 0 || !writing.has_appender || writing.mapped || writing.spoiled() ||
      writing.lost_lock)
    return false;
  if (core.sink.covers({opened.parent, opened.entry.name})) return false;
  if (!writing.is_mappable) return true;
  // Processes that share memory must share pages.
  const auto has_mapped = [&](pid_t process) { return core.processes.has_mapped(process, opened.number); };
  return std::ranges::none_of(writing.openers.processes(), has_mapped);
}

void add_follower(Inode& log, const InodeRef& follower) {
  follower->split_from = log.shared_from_this();
  std::erase_if(log.split_off, [&](const auto& each) { return !is_follower(each.lock(), log); });
  log.split_off.push_back(follower);
}

// Those that mirror the draft already are shown it in any case.
void show_draft(Core& core, Inode& log, bool to_all) {
  for (const std::weak_ptr<Inode>& each : std::vector(log.split_off)) {
    const InodeRef follower = each.lock();
    if (!is_follower(follower, log) || follower->emptied || !(to_all || follower->follows)) continue;
    const auto turn = take_turn(core.loop, *follower);
    follower->follows_log = true;
    // It grows only when it asks, so that no writer waits for a reader.
    mirror(core, *follower, log.shared_from_this(), std::min(follower->entry.size, log.entry.size));
  }
}

}  // namespace

void catch_up(Core& core, Inode& log) {
  core.drafts.logs().wait_for_others_lines(log);
  follow_log(core, log);
  // A thread that brings Linux a new size then clears the rest of that page, however much has come meanwhile.
  // So none is answered while the file is growing.
  if (!log.writing && (log.superseded || log.shown_size)) std::ignore = take_turn(core.loop, log);
}

InodeRef inode_for_follower(Core& core, pid_t thread, Inode& opened) {
  if (thread == 0 || !is_kept_for_appenders(core, opened)) return nullptr;
  const std::optional<Entry> saved = saved_with_own_lines(core, opened);
  let_follow(core, thread, opened);
  const bool has_all_lines = opened.unpublished() && !opened.writing->is_merged();
  if (!opened.parent || (saved ? opened.entry.name != saved->name : !has_all_lines)) return nullptr;
  InodeRef own = core.inodes.add(opened.parent, saved.value_or(opened.entry));
  own->number = opened.number;
  add_follower(opened, own);
  own->superseded = own->follows_log = true;
  // It may have been changed in place since that save.
  if (!saved || (opened.unpublished() && !opened.writing->only_appended())) own->follows = own->split_from;
  return own;
}

void adopt_followers(Core& core, Inode& log) {
  for (const InodeRef& other : core.inodes.at_name(*log.parent, log.entry.name)) {
    if (other->handles == 0 || other->writing || other->serial != log.serial || other->emptied ||
        (other->follows && other->follows->being_written()) || is_follower(other, log))
      continue;
    add_follower(log, other);
    other->follows_log = other->superseded = true;
    core.pages.drop_attributes(*other);
  }
}

void give_new_lines(Core& core, const InodeRef& older, const Entry& newer) {
  extend_merged_log(core, older, newer);
  extend_saved_file(core, *older, newer);
}

void tell_followers(Core& core, Inode& log) {
  show_draft(core, log, !log.writing->only_appended() || has_one_order(core, log));
}

void tell_mirrors(Core& core, Inode& log) { show_draft(core, log, log.unpublished()); }

InodeRef owner_of_attributes(const InodeRef& inode) {
  const InodeRef& log = inode->split_from;
  return log && !log->superseded && log->being_written() ? log : inode;
}

void let_follow(Core& core, pid_t thread, Inode& opened) {
  if (opened.parent && !opened.unpublished()) {
    const Entry newer = opened.entry;
    for (const InodeRef& older : core.inodes.at_name(*opened.parent, newer.name))
      give_new_lines(core, older, newer);
  }
  // The lookup has given Linux attributes that would last for good.
  if (opened.follows_log) core.pages.drop_attributes(opened);
  if (!is_left_behind(core, thread, opened)) return;
  core.sink.will_change(opened);
  opened.number = Inodes::new_serial(core.loop);
  core.inodes.give_serial(opened, opened.serial);
  core.pages.drop_attributes(opened);
}

}  // namespace wick::mount
