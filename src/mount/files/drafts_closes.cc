// What a close or a release does with a draft.
#include <ranges>

#include "mount/files/drafts.h"

namespace wick::mount {

void Drafts::note_close(Inode& inode, pid_t thread) {
  Writing& writing = *inode.writing;
  const bool is_output = is_declared(inode);
  if (writing.is_private() && stopped_ && !is_output && inode.unpublished())
    writing.meet(Fate::held, inode.entry);
  if (writing.is_private() || is_output) privacy_.note_close(inode, thread, is_output);
}

Result<void> Drafts::flush(Inode& inode, pid_t thread, uint64_t handle) {
  const std::shared_ptr<Writing> writing = inode.writing;
  if (!writing) return {};
  const auto is_heard_by_opener = [&] {
    const Closer closer = processes_.closer(thread);
    return closer.stage == Closer::Stage::running && writing->openers.includes(closer.process);
  };
  if (Result<void> closed = close_copy(inode, thread); !closed) {
    if (writing->spoiled() && is_heard_by_opener()) writing->losses.note_told(handle);
    return closed;
  }
  return writing->losses.check_close(handle, is_heard_by_opener);
}

Result<void> Drafts::close_copy(Inode& inode, pid_t thread) {
  const std::shared_ptr<Writing> writing = inode.writing;
  if (writing->spoiled()) return fail(writing->failure());
  if (!inode.parent || !(inode.unpublished() || writing->is_private())) return {};
  if (thread != 0 && writing->appender == thread) writing->appender.reset();
  const bool is_opener = writing->openers.includes(processes_.process_of(thread));
  note_close(inode, thread);
  if (writing->fate == Fate::dropped) {
    const auto turn = take_turn(loop_, inode);
    if (inode.writing == writing && writing->fate == Fate::dropped)
      return fail(failures_.spoil(inode, DraftState::unfinished, {Code::io, "its writer was killed"}));
  }
  if (writing->is_private() || (is_opener && privacy_.puts_log_in_place(inode, thread))) return {};
  const auto tells_a_writer = [&] {
    const Closer closer = processes_.closer(thread);
    const auto is_closers = [&](pid_t each) { return processes_.process_of(each) == closer.process; };
    // A log that is not appended to could never go on again, so only its opener's last close ends it.
    if (writing->is_log && !writing->openers.any_appends() &&
        (!is_opener || processes_.any_descriptor_writes_to(thread, inode.number)))
      return false;
    return closer.stage == Closer::Stage::running &&
           (is_opener || std::ranges::any_of(writing->losses.writing_threads(), is_closers));
  };
  // A child's close must not cost its parent the file. But a writer that is refused may write its bytes
  // again.
  Result<void> saved = save_at_close(inode, [&](const Error& error) {
    return !for_job_ && (!is_opener || is_lasting_log(*writing)) && (is_outage(error) || !tells_a_writer());
  });
  if (!saved) writing->failed_close = saved.error();
  if (!saved && tells_a_writer()) writing->was_refused(saved.error());
  return saved;
}

Result<void> Drafts::publish_as_closed(Inode& inode) {
  if (inode.writing->fate == Fate::none) inode.writing->is_unseen = false;
  return save_at_close(
      inode, [&](const Error& error) { return is_outage(error) && is_lasting_log(*inode.writing); });
}

Result<void> Drafts::save_at_close(Inode& inode, const Outlasts& outlasts) {
  const Instant began = loop_.now();
  const std::shared_ptr<Writing> writing = inode.writing;
  if (!may_publish(inode) && !writing->lost_lock) return {};
  publisher_.stamp_if_late(inode);
  WICK_TRY(wait_for_append(inode, client_.deadline()));
  if (sink_.is_behind() && !writing->close_covered) wait_for_releases_in_hand();
  if (sink_.is_behind() && !writing->lost_lock && may_publish(inode) &&
      (writing->close_covered || sink_.covers_close(inode)) && !writing->appender && !writing->is_private() &&
      may_publish(inode)) {
    writing->close_covered = true;
    covered_.emplace(inode.id, inode.shared_from_this());
    publisher_.stamp(inode, publisher_.wall_time());
    return {};
  }
  wait_for_releases();
  const auto turn = WICK_TRY(take_turn_to_save(inode));
  // A killed process is answered early, so the release may have come first, and the draft be gone.
  if (inode.writing != writing) return writing->spoiled() ? fail(writing->failure()) : Result<void>();
  // Another process may have emptied it meanwhile.
  if (writing->is_private() && !writing->spoiled()) return {};
  WICK_TRY(check_servers_after_wait(inode, began));
  return finish(inode, outlasts);
}

bool Drafts::is_covered(const Inode& inode) const {
  return may_publish(inode) && inode.writing->close_covered && inode.writing->is(DraftState::changed);
}

// A covered close is usually the last, and its release queues the draft. Here are the others, whose files
// somebody still has open.
void Drafts::publish_covered() {
  if (covered_.empty()) return;
  collect_closes();
  for (const auto& [id, inode] : std::map(covered_)) {
    if (is_covered(*inode)) sink_.flush();
    const Result<Semaphore::Held> turn = take_turn_to_save(*inode);
    Result<void> published;
    if (is_covered(*inode) && !inode->writing->closing)
      published = turn ? finish(*inode) : fail(failures_.spoil(*inode, DraftState::failed, turn.error()));
    if (!published) failures_.lose_change(published.error());
    if (!is_covered(*inode)) covered_.erase(id);
  }
  releases_.wait();
}

void Drafts::commit_covered_closes() {
  if (!sink_.is_behind()) return;
  releases_.wait();
  publish_covered();
  sink_.flush();
}

void Drafts::uncover_closes(const Capability& directory, std::string_view name) {
  const auto relies_on_it = [&](const InodeRef& inode) {
    return is_covered(*inode) && inode->parent->entry.capability.same_object(directory) &&
           (name.empty() || inode->entry.name == name);
  };
  if (std::ranges::any_of(open_ | std::views::values, relies_on_it)) commit_covered_closes();
}

Result<void> Drafts::release(Inode& inode, uint64_t handle) {
  const std::shared_ptr<Writing> writing = inode.writing;
  WICK_CHECK(writing && writing->handles > 0 && !writing->closing);
  writing->openers.released(handle);
  writing->losses.released(handle);
  if (writing->handles > 1) {
    --writing->handles;
    return {};
  }
  writing->closing = true;
  // It is about to take the name or be refused, and lookups must wait for that.
  writing->overtaken = false;
  if (stopped_ && writing->is_private() && may_publish(inode)) writing->meet(Fate::held, inode.entry);
  writing->appender.reset();
  const bool is_bare = sink_.is_behind() && may_publish(inode) && !writing->close_covered;
  const Releases::Ticket ticket(is_bare ? bare_releases_ : releases_);
  if (is_bare) commit_covered_closes();
  auto turn = take_turn(loop_, inode);
  if (sink_.is_behind() && !is_bare && !ticket.is_first() && may_publish(inode)) {
    // The turn is given up during the wait, because an earlier release may be waiting for a rename that needs
    // it.
    turn = {};
    ticket.wait_until_first();
    turn = take_turn(loop_, inode);
  }
  // Its last close has waited out the timeout already, and others must not wait as long again.
  if (writing->failed_close && writing->is(DraftState::changed) && may_publish(inode))
    failures_.spoil(inode, DraftState::failed, *writing->failed_close);
  // Until now, its last close has stood as a success.
  const bool acknowledged = may_publish(inode);
  // After an outage has failed the attempt, later drafts are not tried, since each would wait out its own
  // timeout in turn.
  const std::optional<Error>& earlier = failures_.first();
  if (sink_.is_behind() && earlier && is_outage(*earlier) && may_publish(inode))
    failures_.spoil(inode, DraftState::failed, {earlier->code, "the servers did not answer"});
  if (sink_.is_behind() && (may_publish(inode) ? is_bare || !sink_.queue(inode) : writing->spoiled()))
    sink_.flush();
  const Result<void> outcome = finish(inode);
  if (acknowledged && !outcome) failures_.lose_change(outcome.error());
  if (writing->spoiled()) failures_.keep(inode);
  if (inode.unpublished() && inode.parent && !writing->is(DraftState::queued)) hold(inode);
  if (writing->fate == Fate::held && writing->is(DraftState::held)) failures_.note_held(inode);
  writing->handles = 0;
  writing->has_appender = false;
  writing->closing = writing->close_covered = false;
  inode.superseded |= inode.is_renumbered();
  drop_if_saved(inode);
  open_.erase(inode.id);
  covered_.erase(inode.id);
  released_.notify_all();
  return outcome;
}

}  // namespace wick::mount
