#include "mount/files/drafts.h"

#include <fcntl.h>

#include <ranges>

#include "mount/files/footing.h"
#include "mount/files/patience.h"
#include "protocol/outage.h"

namespace wick::mount {
namespace {

constexpr size_t kSyncsAtOnce = 16;

std::vector<InodeRef> values_of(const std::map<uint64_t, InodeRef>& inodes) {
  const auto values = inodes | std::views::values;
  return {values.begin(), values.end()};
}

bool is_inside(const Inode& inode, const Inode& directory) {
  return inode.parent && inode.parent->entry.capability.same_object(directory.entry.capability);
}

}  // namespace

Drafts::Drafts(const Client& client, const Surroundings& around, Inodes& inodes, Publisher& publisher,
               Turns& turns)
    : client_(client),
      loop_(client.session.loop()),
      processes_(around.processes),
      inodes_(inodes),
      publisher_(publisher),
      pages_(around.pages),
      sink_(around.sink),
      releases_(loop_, around.requests),
      bare_releases_(loop_, around.requests),
      failures_(client, around.resorts, processes_.for_job()),
      released_(loop_),
      for_job_(processes_.for_job()),
      logs_(client, *this, publisher, turns) {
  // A lookup that waits for the save holds the directory's lock, which the rest of the release needs.
  publisher.on_saved = [this](Inode& inode) {
    released_.notify_all();
    failures_.note_saved(inode);
    logs_.show_others_lines_soon(inode.shared_from_this());
  };
}

void Drafts::wait_for_releases() {
  if (!sink_.is_behind()) return;
  wait_for_releases_in_hand();
  sink_.flush();
}

void Drafts::wait_for_releases_in_hand() {
  bare_releases_.wait();
  releases_.wait();
  publish_covered();
}

void Drafts::collect_closes() {
  if (!open_.empty()) releases_.collect();
  releases_.wait();
}

void Drafts::wait_for_closes() {
  collect_closes();
  wait_for_releases();
}

void Drafts::wait_to_open(const Inode* inode) {
  releases_.wait_for_room();
  if (sink_.is_behind()) sink_.wait_for_room();
  while (inode != nullptr && inode->writing &&
         (inode->writing->closing || inode->writing->is(DraftState::queued))) {
    inode->writing->closing ? static_cast<void>(released_.wait()) : sink_.flush();
  }
}

bool Drafts::may_be_overtaken(const Inode& inode) const {
  const Writing* writing = inode.writing.get();
  if (!may_publish(inode) || writing->handles == 0 || writing->closing || writing->reservation) return false;
  if (inode.entry.version == 0 && (writing->replaces() || writing->is_log)) return false;
  // It goes on from a version that the servers have yet to get.
  return std::ranges::none_of(inodes_.at_name(*inode.parent, inode.entry.name), [&](const InodeRef& other) {
    return other->unpublished() && other->writing->continued_by.lock().get() == &inode;
  });
}

bool Drafts::adds_name(const Inode& inode) const {
  return inode.unpublished() && (inode.entry.version == 0 || !may_be_overtaken(inode));
}

bool Drafts::adds_any_name(const Inode& directory) const {
  return std::ranges::any_of(directory.directory->children | std::views::values,
                             [&](const Inode* child) { return adds_name(*child); });
}

void Drafts::note_entry(Inode& inode, const std::optional<Entry>& current) const {
  if (inode.writing) inode.writing->overtaken = may_be_overtaken(inode) && !is_ahead_of(current, inode);
}

bool Drafts::may_change(const Inode& directory) const {
  constexpr size_t kMostSearched = 64;
  return open_.size() > kMostSearched ||
         std::ranges::any_of(open_ | std::views::values,
                             [&](const InodeRef& inode) { return is_inside(*inode, directory); });
}

Writing& Drafts::open(Inode& inode, pid_t thread, int flags, uint64_t handle) {
  if (!inode.writing) inode.writing = std::make_shared<Writing>(inode.entry.size);
  Writing& writing = *inode.writing;
  WICK_CHECK(!writing.closing && !writing.is(DraftState::queued));
  if (sink_.is_behind()) sink_.cancel_upload(inode);
  if (writing.handles++ == 0) writing.is_log = writing.is_mappable = writing.has_been_saved = false;
  if (held_.erase(inode.id) > 0 && !writing.spoiled()) writing.become(DraftState::changed);
  open_.emplace(inode.id, inode.shared_from_this());
  const bool appends = (flags & O_APPEND) != 0;
  writing.openers.add(processes_.process_of(thread), handle, appends);
  writing.is_log |= appends;
  writing.has_appender |= appends;
  writing.is_mappable |= (flags & O_ACCMODE) == O_RDWR;
  logs_.watch();
  if (appends || (inode.parent && inode.parent->id == kRootId)) pages_.prepare_turns();
  return writing;
}

void Drafts::create(Inode& inode) {
  inode.writing->draft = Files(client_).draft();
  inode.writing->has_saved_bytes = false;
  inode.writing->is_unseen = true;
  inode.writing->become(DraftState::changed);
}

void Drafts::note_lock_held(Inode& inode) {
  if (inode.writing) inode.writing->appender.reset();
}

InodeRef Drafts::edit_under_other_name(const Inode& parent, const Entry& entry) const {
  if (entry.kind != EntryKind::file || entry.serial == 0 || entry.links > 1) return nullptr;
  for (const InodeRef& inode : open_ | std::views::values) {
    const Writing& writing = *inode->writing;
    if (inode->entry.serial == entry.serial && inode->parent.get() == &parent &&
        inode->entry.name != entry.name && inode->entry.version != 0 &&
        inode->entry.version < entry.version && !writing.has_appender && !writing.replaces() &&
        !writing.closing && !writing.spoiled() && !is_declared(*inode) &&
        !sink_.covers({inode->parent, entry.name}))
      return inode;
  }
  return nullptr;
}

std::vector<InodeRef> Drafts::unsaved_logs(const Inode& parent, std::string_view name) const {
  if (open_.empty()) return {};
  std::vector<InodeRef> logs = inodes_.at_name(parent, name);
  std::erase_if(logs, [&](const InodeRef& inode) {
    const Writing* writing = inode->writing.get();
    return !may_publish(*inode) || !writing->is(DraftState::changed) || !writing->is_log ||
           !writing->only_appended() || writing->replaces() || writing->reservation;
  });
  return logs;
}

Result<void> Drafts::publish_so_far(const InodeRef& log) {
  WICK_TRY(logs_.publish_so_far(log));
  wait_to_open(log.get());
  return {};
}

// A call may have waited behind its log's own save for most of an outage, and must not start a second
// timeout.
Result<void> Drafts::check_servers_after_wait(const Inode& inode, Instant began) {
  constexpr Duration kLongWait = 1s;
  const Instant now = loop_.now();
  if (now < began + kLongWait || !may_publish(inode) || !is_lasting_log(*inode.writing)) return {};
  return publisher_.wait_for_servers(inode, std::max(began + client_.timeout, now + kLongWait));
}

Result<void> Drafts::sync(Inode& inode) {
  const Instant began = loop_.now();
  wait_for_releases();
  const auto turn = WICK_TRY(take_turn_to_save(inode));
  WICK_TRY(check_servers_after_wait(inode, began));
  return sync_in_turn(inode);
}

Result<void> Drafts::sync_under_lock(Inode& inode) {
  note_lock_held(inode);
  if (may_publish(inode)) publisher_.stamp_if_late(inode);
  if (inode.writing || !inode.parent) return sync(inode);
  // A reader may have an older version of the file that is being written.
  for (const InodeRef& other : inodes_.at_name(*inode.parent, inode.entry.name)) {
    if (other->unpublished() && other->serial == inode.serial) WICK_TRY(sync(*other));
  }
  return sync(inode);
}

Result<void> Drafts::sync_handle(Inode& inode, uint64_t handle) {
  const Result<void> saved = sync_under_lock(inode);
  const std::shared_ptr<Writing> writing = inode.writing;
  if (!writing) return saved;
  // A writer that is told that there is no room may write its lines again. Anybody else leaves a log as it
  // is.
  if (!saved && may_pass(saved.error()) && !is_outage(saved.error()) &&
      inode.write_handles.contains(handle)) {
    writing->was_refused(saved.error());
    const auto turn = take_turn(loop_, inode);
    if (inode.writing == writing && writing->is(DraftState::changed))
      failures_.spoil(inode, DraftState::failed, saved.error());
  }
  if (!saved && writing->spoiled()) writing->losses.note_told(handle);
  return saved ? writing->losses.check_sync(handle) : saved;
}

// Nothing runs between Linux's turn and the return, so the caller comes before the next write.
Result<void> Drafts::wait_for_append(Inode& inode, Instant deadline) {
  const std::shared_ptr<Writing> writing = inode.writing;
  if (!writing || !writing->appender || !may_publish(inode)) return {};
  WICK_TRY(pages_.in_turn(inode, deadline, [&] {
    writing->appender.reset();
    return false;
  }));
  return {};
}

Result<Semaphore::Held> Drafts::take_turn_to_save(Inode& inode) {
  for (const Instant deadline = client_.deadline();;) {
    WICK_TRY(wait_for_append(inode, deadline));
    Semaphore::Held turn = take_turn(loop_, inode);
    if (!inode.writing || !inode.writing->appender || !may_publish(inode)) return turn;
  }
}

Result<void> Drafts::sync_in_turn(Inode& inode) {
  if (inode.writing && inode.writing->is(DraftState::queued)) sink_.flush();
  if (!inode.writing) return {};
  if (inode.writing->handles > 0 && !inode.writing->closing && !is_declared(inode)) {
    inode.writing->forget_fate();
    inode.writing->is_unseen = false;
  }
  const bool is_lasting = is_lasting_log(*inode.writing);
  return finish(inode, [&](const Error&) { return is_lasting; });
}

Result<void> Drafts::publish_all(const Choice& chosen) {
  wait_for_closes();
  const std::vector<InodeRef> inodes = values_of(open_);
  return parallel_for(loop_, inodes.size(), kSyncsAtOnce, [&](size_t index) {
    Inode& inode = *inodes[index];
    return inode.unpublished() && chosen(inode) ? sync(inode) : Result<void>();
  });
}

void Drafts::fail_all(const Error& cause, const Choice& chosen) {
  failures_.note(cause);
  for (const InodeRef& inode : open_ | std::views::values) {
    Writing& writing = *inode->writing;
    if (writing.is(DraftState::changed) && chosen(*inode)) writing.lost_lock = cause;
  }
}

void Drafts::spoil_if_fenced(Inode& inode) {
  if (inode.unpublished() && inode.writing->lost_lock)
    failures_.spoil(inode, DraftState::unfinished, *inode.writing->lost_lock);
}

void Drafts::start_over(Inode& inode, std::optional<uint64_t> stored_size) {
  spoil_if_fenced(inode);
  Writing& writing = *inode.writing;
  // Its writers are told, and may write the same lines again.
  writing.may_be_named_late = false;
  failures_.keep(inode);
  // Nothing is lost where an empty file takes the place of an empty draft, as with most lock files.
  if (inode.entry.size > 0 || stored_size.value_or(0) > 0)
    writing.losses.hand_out(writing.failure(), writing.openers);
  writing.start_from(stored_size.value_or(0));
  writing.may_be_named_late = !inode.was_locked;
  inode.mode_set = inode.time_set = false;
  held_.erase(inode.id);
  if (stored_size) return;
  inode.keep_size_in_linux();
  inode.entry.size = 0;
  inode.has_stale_pages = true;
  inode.superseded = false;
  create(inode);
}

std::vector<InodeRef> Drafts::open_files() const { return values_of(open_); }

void Drafts::show_reserved(const Capability& directory, const std::string& name) {
  const auto is_due = [&](const InodeRef& inode) {
    return inode->unpublished() && inode->parent && inode->entry.name == name &&
           inode->parent->entry.capability.same_object(directory) && inode->writing->reservation &&
           inode->entry.version == 0 && !inode->writing->unheard && !is_declared(*inode);
  };
  const auto files = open_ | std::views::values;
  const auto found = std::ranges::find_if(files, is_due);
  if (found == files.end()) return;
  // Using the reservation ends it, and with it the thread that answers its recall.
  const auto done = std::make_shared<bool>();
  shows_.spawn([this, done, inode = *found] {
    commit_covered_closes();
    const auto turn = take_turn(loop_, *inode);
    const Writing* writing = inode->writing.get();
    if (writing != nullptr && writing->is(DraftState::changed) && writing->reservation && inode->parent &&
        inode->entry.version == 0 && !is_declared(*inode))
      std::ignore = publisher_.publish_empty(*inode);
    *done = true;
    released_.notify_all();
  });
  released_.wait_for([&] { return *done; });
}

// Those who still have it open read the draft, unless a saved file holds the same bytes. A writer may have
// opened it while it was being saved.
void Drafts::drop_if_saved(Inode& inode) {
  const Writing* writing = inode.writing.get();
  if (writing != nullptr && writing->handles == 0 && writing->is(DraftState::saved) && !writing->is_merged())
    inode.writing = nullptr;
}

void Drafts::end_queued(Inode& inode, Result<void> outcome) {
  if (!outcome) {
    failures_.lose_change(outcome.error());
    failures_.spoil(inode, DraftState::failed, std::move(outcome).error());
    failures_.keep(inode);
  }
  drop_if_saved(inode);
}

// A program may write a log for days, through other copies of the descriptor too. A job fails instead.
bool Drafts::is_lasting_log(const Writing& writing) const {
  return !for_job_ && writing.is_log && writing.may_be_named_late && !writing.closing;
}

bool Drafts::is_declared(const Inode& inode) const {
  return inode.parent && sink_.holds({inode.parent, inode.entry.name});
}

bool Drafts::may_publish(const Inode& inode) const {
  return inode.unpublished() && inode.parent && inode.writing->fate == Fate::none && !is_declared(inode) &&
         !awaits_first_line(inode);
}

bool Drafts::awaits_first_line(const Inode& inode) const {
  return inode.unpublished() && inode.parent && inode.entry.version == 0 && inode.entry.size == 0 &&
         !inode.writing->reservation && !inode.writing->is_wanted &&
         sink_.is_log({inode.parent, inode.entry.name});
}

Result<void> Drafts::finish(Inode& inode, const Outlasts& outlasts) {
  spoil_if_fenced(inode);
  if (inode.writing->spoiled()) return fail(inode.writing->failure());
  if (!may_publish(inode) || inode.writing->is(DraftState::held) || inode.writing->is(DraftState::queued))
    return {};
  Result<void> published = publisher_.publish(inode);
  if (published || (may_pass(published.error()) && outlasts && outlasts(published.error()))) return published;
  return fail(failures_.spoil(inode, DraftState::failed, std::move(published).error()));
}

void Drafts::hold(Inode& inode) {
  WICK_CHECK(for_job_);
  // It has a condition of its own instead.
  if (inode.writing->replaces() && !inode.writing->takes_name()) inode.writing->replace_any_version();
  inode.writing->become(DraftState::held);
  held_.emplace(inode.id, inode.shared_from_this());
  if (sink_.is_behind()) sink_.begin_upload(inode);
}

void Drafts::hold_empty(Inode& inode) {
  inode.writing = std::make_shared<Writing>(0);
  inode.writing->hides_entry = true;
  create(inode);
  hold(inode);
}

void Drafts::adopt(Inode& inode) {
  if (inode.unpublished()) return;
  if (!inode.writing || inode.writing->spoiled()) inode.writing = std::make_shared<Writing>(inode.entry.size);
  if (inode.is(EntryKind::file)) inode.writing->hold = Files(client_).hold(inode.entry.file());
  inode.writing->handles > 0 ? inode.writing->become(DraftState::changed) : hold(inode);
}

void Drafts::moved(Inode& inode) {
  if (!may_publish(inode) || inode.writing->closing || inode.writing->is(DraftState::queued)) return;
  if (Result<void> published = publisher_.publish(inode); !published) {
    failures_.lose_change(published.error());
    failures_.spoil(inode, DraftState::failed, std::move(published).error());
    return;
  }
  held_.erase(inode.id);
  drop_if_saved(inode);
}

void Drafts::stop_holding(Inode& inode) {
  if (!inode.unpublished() || is_declared(inode)) return;
  inode.writing->forget_fate();
  inode.writing->is_wanted = true;
  moved(inode);
}

void Drafts::connection_ended() {
  connected_ = false;
  released_.notify_all();
}

void Drafts::finish_open_files() {
  // Linux releases a dead process's files a moment later, but not if the connection ends first.
  released_.wait_for([&] { return open_.empty() || !connected_; }, local_deadline(client_));
  bare_releases_.wait();
  releases_.wait();
  for (const InodeRef& inode : held_files()) {
    if (awaits_first_line(*inode)) Inodes::unlink(*inode);
  }
  // The queued changes may share a commit with the outputs, unless they could fail independently of them.
  if (sink_.is_behind() && (!open_.empty() || !sink_.has_only_claimed_changes())) sink_.flush();
  for (const InodeRef& inode : values_of(open_)) {
    const auto turn = take_turn(loop_, *inode);
    const Writing* writing = inode->writing.get();
    if (writing == nullptr || writing->closing) continue;
    if (inode->unpublished() && (writing->is_private() || (inode->parent && !may_publish(*inode))))
      failures_.spoil(*inode, DraftState::unfinished, {Code::io, "it was still being written"});
    if (!finish(*inode)) failures_.keep(*inode);
  }
  std::erase_if(held_, [](const auto& item) { return !item.second->parent; });
  refuse_rivals();
}

// A name takes one version, and nothing says which of two the job has meant.
void Drafts::refuse_rivals() {
  std::set<PlaceKey> names;
  for (const InodeRef& inode : held_files()) {
    if (inode->unpublished() && inode->parent &&
        !names.insert(Place{inode->parent, inode->entry.name}.key()).second)
      failures_.spoil(*inode, DraftState::failed, {Code::io, "the job has changed two versions of it"});
  }
}

void Drafts::check_invariants() const {
  for (const auto& [id, inode] : open_) {
    const Writing* writing = inode->writing.get();
    WICK_CHECK(writing != nullptr && writing->handles > 0 && writing->handles <= inode->handles);
    // A follower has no writer, and a file that is open is held only by its release.
    WICK_CHECK(!inode->follows && !inode->emptied && (!held_.contains(id) || writing->closing));
    WICK_CHECK(writing->draft || writing->has_saved_bytes);
    for (const std::weak_ptr<Inode>& each : inode->split_off) WICK_CHECK(each.lock() != inode);
  }
  for (const uint64_t id : covered_ | std::views::keys) WICK_CHECK(open_.contains(id));
  WICK_CHECK(for_job_ || held_.empty());
}

std::vector<InodeRef> Drafts::held_files() const { return values_of(held_); }

}  // namespace wick::mount
