#include "mount/files/losses.h"

#include <algorithm>

namespace wick::mount {

void Losses::note_change(uint64_t handle, pid_t thread) {
  constexpr size_t kMostThreads = 1024;
  authors_.insert(handle);
  if (threads_.size() == kMostThreads) threads_.erase(threads_.begin());
  threads_.insert(thread);
}

Result<void> Losses::note_store() {
  has_stores_ = true;
  return lost_stores_.empty() ? Result<void>() : fail(lost_stores_.begin()->second);
}

void Losses::forget_changes() {
  has_stores_ = false;
  emptiers_.clear();
  authors_.clear();
  threads_.clear();
  told_.clear();
}

void Losses::released(uint64_t handle) {
  authors_.erase(handle);
  emptiers_.erase(handle);
  lost_stores_.erase(handle);
  told_.erase(handle);
  losses_.erase(handle);
}

bool Losses::has_editor(const Openers& openers) const {
  return std::ranges::any_of(openers.all(), [&](const auto& each) {
    return has_changed(each.second) && !openers.appends(each.second);
  });
}

Losses::Role Losses::role_of(uint64_t handle, const Openers& openers) const {
  if (!has_changed(handle)) return has_stores_ ? Role::mapper : Role::bystander;
  if (openers.appends(handle)) return Role::appender;
  return authors_.contains(handle) || has_stores_ ? Role::editor : Role::emptier;
}

void Losses::hand_out(const Error& error, const Openers& openers) {
  for (const auto& [opener, handle] : openers.all()) {
    const Loss loss = {error, opener, role_of(handle, openers), told_.contains(handle)};
    if (has_stores_ && !openers.appends(handle)) lost_stores_.emplace(handle, error);
    if (loss.is_told && loss.role < Role::emptier) continue;
    const auto [earlier, is_first] = losses_.emplace(handle, loss);
    if (!is_first && earlier->second.role < loss.role) earlier->second = loss;
  }
}

Result<void> Losses::tell(uint64_t handle) {
  Loss& loss = losses_.at(handle);
  loss.is_told = true;
  Error error = loss.error;
  if (loss.role < Role::emptier) losses_.erase(handle);
  return fail(std::move(error));
}

Result<void> Losses::check_write(uint64_t handle) {
  const auto found = losses_.find(handle);
  return found == losses_.end() || found->second.role < Role::appender ? Result<void>() : tell(handle);
}

Result<void> Losses::check_sync(uint64_t handle) {
  return losses_.contains(handle) ? tell(handle) : Result<void>();
}

// A child that has only inherited the handle must not use its error up.
Result<void> Losses::check_close(uint64_t handle, const std::function<bool()>& is_heard_by_opener) {
  if (losses_.contains(handle) && is_heard_by_opener()) return check_sync(handle);
  const auto found = losses_.find(handle);
  return found == losses_.end() || found->second.role == Role::bystander ? Result<void>()
                                                                         : fail(found->second.error);
}

Result<void> Losses::check_unlock(const std::set<pid_t>& takers) {
  const auto found = std::ranges::find_if(losses_, [&](const auto& each) {
    const Loss& loss = each.second;
    return loss.role >= Role::appender && !loss.is_told && takers.contains(loss.opener);
  });
  if (found == losses_.end()) return {};
  found->second.is_told = true;
  return fail(found->second.error);
}

void Losses::note_lock(const std::set<pid_t>& takers, bool is_of_this_file) {
  if (is_of_this_file) lost_stores_.clear();
  std::erase_if(losses_, [&](const auto& each) {
    const Loss& loss = each.second;
    return takers.contains(loss.opener) &&
           (loss.role == Role::bystander || (loss.is_told && is_of_this_file));
  });
}

std::optional<uint64_t> Losses::take_emptying(const std::set<pid_t>& takers) {
  const auto found = std::ranges::find_if(losses_, [&](const auto& each) {
    return each.second.role == Role::emptier && !each.second.is_told && takers.contains(each.second.opener);
  });
  if (found == losses_.end()) return std::nullopt;
  return losses_.extract(found).key();
}

}  // namespace wick::mount
