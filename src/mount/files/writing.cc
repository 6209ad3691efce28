#include "mount/files/writing.h"

namespace wick::mount {

void Writing::enter(DraftState next) {
  state_ = next;
  check_state();
}

void Writing::check_state() const {
  WICK_CHECK(spoiled() == failure_.has_value());
  WICK_CHECK(!(is(DraftState::held) || is(DraftState::queued)) || handles == 0 || closing);
  WICK_CHECK(!is(DraftState::saved) || (!reservation && !hides_entry && changes_.empty()));
  WICK_CHECK(!is_merged_ || !changes_.replace());
  WICK_CHECK(!closing || handles == 1);
}

void Writing::check(const Entry& own) const {
  check_state();
  if (!draft || !is(DraftState::changed)) return;
  WICK_CHECK(draft->size() == own.size);
  WICK_CHECK(!only_appended() || changes_.base_size() <= own.size);
}

void Writing::become(DraftState next) {
  WICK_CHECK(!spoiled());
  WICK_CHECK(next == DraftState::changed || next == DraftState::held || next == DraftState::queued);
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

void Writing::forget_changes(uint64_t size) {
  changes_ = Changes(size);
  losses.forget_changes();
  has_lost_emptying = false;
  unheard.reset();
  hides_entry = emptied_by_path_ = overtaken = is_unseen = close_covered = false;
  forget_fate();
}

void Writing::was_saved(uint64_t size) {
  forget_changes(size);
  failed_close.reset();
  settles.clear();
  replaces_only.reset();
  reservation = nullptr;
  has_been_saved = true;
  enter(DraftState::saved);
}

void Writing::forget_emptying() {
  forget_changes(0);
  enter(DraftState::saved);
}

void Writing::start_from(uint64_t size) {
  WICK_CHECK(!reservation);
  forget_changes(size);
  state_ = DraftState::saved;
  failure_.reset();
  failed_close.reset();
  is_kept = false;
  lost_lock.reset();
  same_lines.reset();
  draft = nullptr;
  upload.reset();
  has_saved_bytes = true;
  is_merged_ = false;
}

void Writing::move_onto(uint64_t base_size, std::unique_ptr<Draft> replayed) {
  changes_.move_onto(base_size, draft->size(), replayed->size());
  draft = std::move(replayed);
  upload.reset();
  same_lines.reset();
  has_saved_bytes = true;
  is_merged_ = overtaken = false;
}

void Writing::has_taken_effect(const UnheardSave::Try& done) {
  changes_ = done.since;
  emptied_by_path_ = emptied_by_path_ && changes_.replace();
  hides_entry = false;
  replaces_only.reset();
  same_lines.reset();
  reservation = nullptr;
  unheard.reset();
}

void Writing::emptied() {
  is_merged_ = has_saved_bytes = false;
  same_lines.reset();
  is_unseen = true;
  is_log = openers.any_appends();
  last_look = {};
  openers.emptied();
  forget_fate();
}

void Writing::replace_any_version() {
  changes_.resize(0, 0);
  is_merged_ = false;
  emptied_by_path_ = true;
}

void Writing::meet(Fate next, const Entry& own) {
  if (next == Fate::held && fate == Fate::none && !hides_entry) replaces_only = own.version;
  fate = std::max(fate, next);
}

void Writing::forget_fate() {
  if (std::exchange(fate, Fate::none) == Fate::held) replaces_only.reset();
}

void Writing::go_on_from(const Entry& saved, Entry& own) {
  if (fate == Fate::held && replaces_only == own.version) replaces_only = saved.version;
  own.version = saved.version;
  own.capability = saved.capability;
  own.content = saved.content;
  own.serial = saved.serial;
  hides_entry = false;
}

void Writing::take_place_of(const Writing& dropped) {
  changes_.follow(dropped.changes_);
  emptied_by_path_ |= dropped.emptied_by_path_;
}

void Writing::let_go_of_name() {
  if (const auto held = std::move(reservation)) std::ignore = held->release();
}

}  // namespace wick::mount
