#include "mount/drafts/writing.h"

namespace wick::mount {

void Writing::enter(DraftState next) {
  state_ = next;
  check_state();
}

void Writing::check_state() const {
  WICK_CHECK(spoiled() == failure_.has_value());
  WICK_CHECK(!is(DraftState::pending) || (pending_version && draft));
  WICK_CHECK(!is(DraftState::held) || ((handles == 0 || closing) && !pending_version));
  WICK_CHECK(!is(DraftState::queued) || handles == 0 || closing);
  WICK_CHECK(!is(DraftState::saved) || (!reservation && !pending_version && !hides_entry));
  WICK_CHECK(!closing || handles == 1);
}

void Writing::check(const Entry& own) const {
  check_state();
  if (!draft || !(is(DraftState::changed) || is(DraftState::pending))) return;
  WICK_CHECK(draft->size() == own.size);
  WICK_CHECK(!only_appended() || appended_from_ <= own.size);
}

void Writing::become(DraftState next) {
  WICK_CHECK(!spoiled());
  WICK_CHECK(next == DraftState::changed || next == DraftState::held || next == DraftState::queued ||
             (next == DraftState::pending && is(DraftState::changed)));
  enter(next);
}

void Writing::spoil(DraftState next, Error cause, Place place) {
  WICK_CHECK(next == DraftState::unfinished || next == DraftState::failed);
  if (!spoiled()) {
    failure_ = std::move(cause);
    spoiled_at_ = std::move(place);
  }
  if (!is(DraftState::failed)) enter(next);
}

void Writing::was_saved(uint64_t size) {
  unheard.reset();
  failed_close.reset();
  settles.clear();
  lost_while_pending.reset();
  hides_entry = emptied_by_path_ = overtaken = false;
  renamed_over.reset();
  replaces_only.reset();
  if (origin_ != Origin::merged) {
    origin_ = Origin::appended;
    same_lines.reset();
  }
  reservation = nullptr;
  pending_version = nullptr;
  appended_from_ = size;
  if (edits) edits.emplace();
  extended_to = 0;
  enter(DraftState::saved);
}

void Writing::forget_emptying() {
  origin_ = Origin::appended;
  emptied_by_path_ = false;
  appended_from_ = 0;
  enter(DraftState::saved);
}

void Writing::merge_through(uint64_t offset) {
  WICK_CHECK(grown_from().has_value());
  origin_ = Origin::merged;
  appended_from_ = offset;
}

void Writing::become_shared_log(uint64_t size) {
  writers.make_log();
  origin_ = Origin::merged;
  appended_from_ = size;
}

void Writing::has_taken_effect(const UnheardSave::Try& done) {
  if (!done.emptied) {
    if (origin_ != Origin::merged) origin_ = done.edited ? Origin::edited : Origin::appended;
    emptied_by_path_ = false;
  }
  appended_from_ = done.size;
  hides_entry = false;
  renamed_over.reset();
  replaces_only.reset();
  same_lines.reset();
  reservation = nullptr;
  unheard.reset();
}

void Writing::emptied(uint64_t handle) {
  origin_ = Origin::truncated;
  if (unheard) std::ranges::for_each(unheard->tries, [](auto& each) { each.emptied = true; });
  has_saved_bytes = false;
  undecided = false;
  emptied_by_ = handle;
  if (handle != 0) first_unshared_ = std::min(first_unshared_, handle);
}

void Writing::changed_in_place(uint64_t handle, bool adds_to_log) {
  // Once a log has been published, its `O_TRUNC` is in the past.
  if (adds_to_log && only_appended()) return;
  if (unheard && !adds_to_log) std::ranges::for_each(unheard->tries, [](auto& each) { each.edited = true; });
  has_appender = false;
  if (origin_ == Origin::truncated) return;
  if (edits) first_unshared_ = UINT64_MAX;
  const bool has_truncated = (handle & kTruncatingHandle) != 0 || (handle != 0 && handle == emptied_by_);
  origin_ = has_truncated && handle >= first_unshared_ && origin_ != Origin::merged ? Origin::truncated
                                                                                    : Origin::edited;
}

void Writing::withdraw_pending() {
  if (is(DraftState::pending)) become(DraftState::changed);
  if (const auto version = std::move(pending_version)) std::ignore = version->withdraw();
}

void Writing::start_from(uint64_t size) {
  WICK_CHECK(!reservation && !pending_version);
  state_ = DraftState::saved;
  failure_.reset();
  lost_lock.reset();
  lost_while_pending.reset();
  unheard.reset();
  same_lines.reset();
  draft = nullptr;
  upload.reset();
  edits.reset();
  extended_to = 0;
  has_saved_bytes = true;
  renamed_over.reset();
  hides_entry = emptied_by_path_ = overtaken = false;
  origin_ = Origin::appended;
  first_unshared_ = UINT64_MAX;
  appended_from_ = size;
  interim_version = 0;
}

void Writing::go_on_from(const Entry& saved, Entry& own) {
  own.version = saved.version;
  own.capability = saved.capability;
  own.content = saved.content;
  own.serial = saved.serial;
  hides_entry = false;
  renamed_over.reset();
}

void Writing::take_place_of(const Writing& dropped) {
  if (origin_ == Origin::appended || dropped.origin_ == Origin::truncated) origin_ = dropped.origin_;
  emptied_by_path_ |= dropped.emptied_by_path_;
  appended_from_ = dropped.appended_from_;
}

void Writing::let_go_of_name() {
  withdraw_pending();
  if (const auto held = std::move(reservation)) std::ignore = held->release();
}

}  // namespace wick::mount
