#include "mount/drafts.h"

#include <fmt/format.h>
#include <syslog.h>

#include "mount/detached.h"

namespace wick::mount {

void Writing::release_reservation() {
  if (const auto held = std::move(reservation)) std::ignore = held->release();
}

Drafts::Drafts(const Client& client, const Processes& processes, KernelCache& kernel_cache, bool for_job)
    : client_(client),
      processes_(processes),
      kernel_cache_(kernel_cache),
      released_(client.session.loop()),
      for_job_(for_job) {}

Writing& Drafts::open(Inode& inode, pid_t thread, int flags) {
  if (!inode.writing) {
    inode.writing = std::make_shared<Writing>(Writers(processes_, inode.number));
    inode.writing->appended_from = inode.entry.size;
  }
  Writing& writing = *inode.writing;
  ++writing.handles;
  open_.emplace(inode.id, inode.shared_from_this());
  writing.writers.opened_by(thread, flags);
  return writing;
}

void Drafts::create(Inode& inode) {
  inode.writing->draft = Files(client_).draft();
  inode.writing->dirty = true;
}

Result<Draft*> Drafts::begin_change(Inode& inode) {
  Writing& writing = *inode.writing;
  if (writing.failure) return fail(*writing.failure);
  if (!writing.draft) {
    const File base = inode.entry.file();
    writing.draft = Files(client_).draft(writing.started_afresh && inode.entry.size == 0 ? nullptr : &base);
  }
  writing.dirty = true;
  return writing.draft.get();
}

Result<void> Drafts::end_change(Inode& inode, Result<void> outcome) {
  if (!outcome) return fail(discard(inode, std::move(outcome).error()));
  inode.entry.size = inode.writing->draft->size();
  inode.entry.changed = client_.session.loop().wall_time();
  inode.entry.modified = inode.entry.changed;
  return {};
}

Result<void> Drafts::write(Inode& inode, pid_t thread, uint64_t offset, std::string_view data,
                           WriteKind kind) {
  const auto turn = take_turn(client_.session.loop(), inode);
  if (!inode.writing) return fail(Code::io, "the file is closed");
  Draft* draft = WICK_TRY(begin_change(inode));
  Writers& writers = inode.writing->writers;
  kind == WriteKind::mapped ? writers.written_through_mapping() : writers.written_by(thread);
  if (kind != WriteKind::appended) inode.writing->appended_from.reset();
  return end_change(inode, draft->write(offset, data));
}

Result<void> Drafts::truncate(Inode& inode, uint64_t size) {
  const auto turn = take_turn(client_.session.loop(), inode);
  Writing& writing = *inode.writing;
  writing.appended_from.reset();
  if (size == 0 && !writing.failure) {
    writing.started_afresh = true;
    inode.entry.size = 0;
  }
  Draft* draft = WICK_TRY(begin_change(inode));
  return end_change(inode, draft->truncate(size));
}

Result<void> Drafts::sync(Inode& inode) {
  const auto turn = take_turn(client_.session.loop(), inode);
  return inode.writing ? publish(inode) : Result<void>();
}

Result<void> Drafts::flush(Inode& inode, pid_t thread) {
  const auto turn = take_turn(client_.session.loop(), inode);
  if (!inode.writing) return {};
  Writing& writing = *inode.writing;
  if (writing.failure) return fail(*writing.failure);
  Writers& writers = writing.writers;
  const bool last = writing.dirty && inode.parent && writers.last_close(thread, inode.entry.size == 0);
  writers.watch_if_mapping(thread);
  return last || writers.killed() ? publish(inode) : Result<void>();
}

Result<void> Drafts::release(Inode& inode) {
  const auto turn = take_turn(client_.session.loop(), inode);
  Writing& writing = *inode.writing;
  Writers& writers = writing.writers;
  writing.handles > 1 ? writers.forget_former_mappers() : writers.check_mappers();
  Result<void> outcome = writing.handles == 1 ? publish(inode) : Result<void>();
  if (--writing.handles > 0) return outcome;
  writers.clear();
  // Those who still have it open read the draft, unless a saved file holds the same bytes.
  if (!writing.dirty && !writing.merged && !writing.failure) inode.writing = nullptr;
  open_.erase(inode.id);
  released_.notify_all();
  return outcome;
}

void Drafts::connection_ended() {
  connected_ = false;
  released_.notify_all();
}

Result<void> Drafts::settle() {
  // Linux releases a dead process's files a moment later, but not if the connection ends first.
  released_.wait_for([&] { return open_.empty() || !connected_; }, client_.deadline());
  for (const auto& [id, inode] : std::map(open_)) {
    const auto turn = take_turn(client_.session.loop(), *inode);
    if (!inode->unpublished()) continue;
    if (inode->writing->writers.can_write(inode->entry.size == 0))
      discard(*inode, {Code::io, "it was still being written"});
    std::ignore = publish(*inode);
  }
  if (first_failure_) return fail(*first_failure_);
  return {};
}

Error Drafts::discard(Inode& inode, Error cause) {
  Writing& writing = *inode.writing;
  // A missing directory must not make `write` or `close` say that the file is missing.
  if (cause.code == Code::not_found || cause.code == Code::exists) cause.code = Code::version_conflict;
  cause.message = fmt::format("{} could not be saved: {}", quoted_name(inode.entry.name), cause.message);
  writing.failure = cause;
  writing.dirty = false;
  inode.superseded = true;
  ++client_.session.loop().counter("mount_drafts_dropped_total");
  if (const InodeRef parent = inode.parent) {
    if (!first_failure_) first_failure_ = cause;
    // On a workstation no call may be left to hear of it.
    const auto log = [said = cause.message] { syslog(LOG_WARNING, "%s", said.c_str()); };
    if (!for_job_) run_detached(processes_.loop(), Instant(), log);
    kernel_cache_.drop(*parent, std::string(inode.entry.name));
  }
  writing.release_reservation();
  return cause;
}

}  // namespace wick::mount
