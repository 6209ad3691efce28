#include "mount/drafts/writing.h"

namespace wick::mount {

void Writing::become(DraftState next) {
  WICK_CHECK(!spoiled() || next == DraftState::failed || next == state);
  state = next;
  WICK_CHECK(spoiled() == failure.has_value());
  WICK_CHECK(!is(DraftState::pending) || (pending_version && draft));
  WICK_CHECK(!is(DraftState::held) || ((handles == 0 || closing) && !pending_version));
  WICK_CHECK(!is(DraftState::saved) || (!reservation && !pending_version && !hides_entry));
}

void Writing::emptied(uint64_t handle) {
  origin = Origin::truncated;
  has_saved_bytes = false;
  undecided = false;
  emptied_by = handle;
  if (handle != 0) first_unshared = std::min(first_unshared, handle);
}

void Writing::changed_in_place(uint64_t handle) {
  has_reading_appender = false;
  if (origin == Origin::truncated) return;
  if (edits) first_unshared = UINT64_MAX;
  const bool has_truncated = (handle & kTruncatingHandle) != 0 || (handle != 0 && handle == emptied_by);
  origin = has_truncated && handle >= first_unshared && origin != Origin::merged ? Origin::truncated
                                                                                 : Origin::edited;
}

void Writing::withdraw_pending() {
  if (is(DraftState::pending)) become(DraftState::changed);
  if (const auto version = std::move(pending_version)) std::ignore = version->withdraw();
}

void Writing::start_from(uint64_t size) {
  WICK_CHECK(!reservation && !pending_version);
  state = DraftState::saved;
  failure.reset();
  lost_lock.reset();
  lost_while_pending.reset();
  unheard.reset();
  same_lines.reset();
  draft = nullptr;
  upload.reset();
  edits.reset();
  has_saved_bytes = true;
  origin = Origin::appended;
  first_unshared = UINT64_MAX;
  appended_from = size;
  interim_version = 0;
}

void Writing::go_on_from(const Entry& saved, Entry& own) {
  own.version = saved.version;
  own.capability = saved.capability;
  own.content = saved.content;
  hides_entry = false;
}

void Writing::take_place_of(const Writing& dropped) {
  if (origin == Origin::appended || dropped.origin == Origin::truncated) origin = dropped.origin;
  appended_from = dropped.appended_from;
}

void Writing::let_go_of_name() {
  withdraw_pending();
  if (const auto held = std::move(reservation)) std::ignore = held->release();
}

}  // namespace wick::mount
