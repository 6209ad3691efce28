#include "mount/files/failures.h"

#include <fmt/format.h>

#include "client/claims/claimant.h"

namespace wick::mount {
namespace {

// How long a job's report waits for the numbers of its unfinished versions.
constexpr Duration kPatienceWithHistory = 5s;
constexpr size_t kMostHeldNamed = 8;
constexpr size_t kMostUnsaved = 1 << 16;

// The call that asks has certainly not taken effect.
std::unexpected<Error> refusal_for(const Error& error) {
  return fail(may_pass(error) && !is_outage(error) ? error.code : Code::io, error.message);
}

bool is_below(const Place& place, const Inode& folder) {
  for (const Inode* above = place.parent.get(); above != nullptr; above = above->parent.get()) {
    if (above->entry.capability.same_object(folder.entry.capability)) return true;
  }
  return false;
}

}  // namespace

Failures::Failures(const Client& client, LastResorts resorts, bool for_job)
    : client_(client), history_(client, std::move(resorts), for_job), for_job_(for_job) {}

Error Failures::spoil(Inode& inode, DraftState state, Error cause) {
  Writing& writing = *inode.writing;
  const Place place = {inode.parent, inode.entry.name};
  if (!writing.spoiled()) {
    // A missing directory must not make `write` or `close` say that the file is missing.
    if (cause.code == Code::not_found || cause.code == Code::exists) cause.code = Code::version_conflict;
    cause.message = fmt::format("{} could not be saved: {}", quoted_name(place.name), cause.message);
    if (place.parent && !first_) first_ = cause;
    // A death shows in its status, and a file with several names could never be saved again.
    const bool is_new = inode.entry.version == 0;
    if (place.parent && (!is_new || inode.entry.size > 0) && inode.entry.serial != 0 &&
        inode.entry.links <= 1 && writing.fate != Fate::dropped) {
      if (is_new) {
        if (missing_.size() == kMostUnsaved) missing_.erase(missing_.begin());
        missing_[place.key()] = {cause, place};
      } else {
        if (unsaved_.size() == kMostUnsaved) unsaved_.erase(unsaved_.begin());
        unsaved_[inode.entry.serial] = {inode.entry.capability, cause, place};
      }
    }
  }
  writing.spoil(state, std::move(cause), place);
  inode.superseded = true;
  // Servers that have been silent for one timeout are told in the background.
  if (is_outage(writing.failure())) writing.reservation = nullptr;
  writing.let_go_of_name();
  return writing.failure();
}

void Failures::keep(const Inode& inode) {
  if (!std::exchange(inode.writing->is_kept, true)) history_.keep(inode);
}

Result<void> Failures::check_is_saved(const Entry& stored) {
  const auto found = unsaved_.find(stored.serial);
  if (found == unsaved_.end()) return {};
  if (!found->second.stored.same_object(stored.capability)) {
    unsaved_.erase(found);
    return {};
  }
  return refusal_for(found->second.error);
}

Result<void> Failures::check_all_are_saved(const Inode& folder, const StoredAt& stored_at) {
  std::map<uint64_t, Unsaved> inside;
  for (const auto& [serial, file] : unsaved_) {
    if (is_below(file.place, folder)) inside.emplace(serial, file);
  }
  for (const auto& [serial, file] : inside) {
    const std::optional<Entry> stored = WICK_TRY(stored_at(file.place));
    if (stored && stored->serial == serial) {
      WICK_TRY(check_is_saved(*stored));
    } else {
      unsaved_.erase(serial);
    }
  }
  std::map<PlaceKey, Missing> lacking;
  for (const auto& [key, file] : missing_) {
    if (is_below(file.place, folder)) lacking.emplace(key, file);
  }
  Result<void> outcome;
  for (const auto& [key, file] : lacking) {
    const std::optional<Entry> stored = WICK_TRY(stored_at(file.place));
    if (missing_.erase(key) > 0 && !stored) outcome = refusal_for(file.error);
  }
  return outcome;
}

void Failures::note_saved(const Inode& inode) {
  unsaved_.erase(inode.entry.serial);
  if (inode.parent && !missing_.empty()) missing_.erase(Place{inode.parent, inode.entry.name}.key());
}

void Failures::note(const Error& cause) {
  if (for_job_ && !first_) first_ = cause;
}

void Failures::note_outage(const std::string& path, const Error& cause) {
  met_outage_ = true;
  note({Code::unavailable, fmt::format("a call about {} got an error, so its results may be wrong: {}",
                                       path.empty() ? "a folder" : quoted_name(path), cause.message)});
}

void Failures::note_held(Inode& inode) {
  const InodeRef file = inode.shared_from_this();
  std::erase_if(held_, [&](const InodeRef& each) {
    return each == file || !each->unpublished() || each->writing->fate != Fate::held;
  });
  if (held_.size() < kMostHeldNamed) held_.push_back(file);
}

void Failures::lose_change(const Error& cause) {
  if (!for_job_ || output_ != Output::passes) return;
  output_ = Output::barred;
  client_.claimant->refuse_changes({cause.code, "an earlier change could not be saved: " + cause.message});
}

bool Failures::lets_output_pass() {
  if (output_ == Output::barred) output_ = Output::withheld;
  return output_ == Output::passes;
}

std::string Failures::report() {
  std::string line =
      history_.report(for_job_ ? client_.session.loop().now() + kPatienceWithHistory : client_.deadline());
  for (const InodeRef& file : held_) {
    if (!file->parent || file->unpublished() || (file->writing && file->writing->spoiled())) continue;
    line += fmt::format(
        "{}{} appeared only when the task had succeeded, since a signal ended a process that had "
        "it open",
        line.empty() ? "" : ". ", quoted_name(Place{file->parent, file->entry.name}.path()));
  }
  if (output_ != Output::withheld) return line;
  if (line.empty() && first_) line = first_->message;
  return line + ". What it printed after the failed change is not shown";
}

}  // namespace wick::mount
