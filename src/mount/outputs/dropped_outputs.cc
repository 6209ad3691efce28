#include "mount/outputs/dropped_outputs.h"

#include <fmt/format.h>

#include <ranges>

#include "client/claims/claimant.h"
#include "client/names/name_calls.h"
#include "mount/files/patience.h"
#include "mount/tree.h"

namespace wick::mount {
namespace {

constexpr size_t kMarksAtOnce = 16;
constexpr size_t kMostSymlinks = 1 << 16;
constexpr Duration kPatienceAfterFailure = 2s;

// Whether the draft is that version, or an edit of it. A symlink has no object, and keeps its time when it is
// moved.
bool rests_on(const Inode& draft, const Entry& old) {
  if (!has_same_bytes(draft.entry, old)) return false;
  if (draft.is(EntryKind::symlink)) return draft.entry.modified == old.modified;
  return !(draft.writing->draft && draft.writing->is_all_new());
}

}  // namespace

void DroppedOutputs::note(const Place& output, bool has_old_version, bool now) {
  Output& known = outputs_[output.key()];
  known.place = output;
  known.has_old_version |= has_old_version;
  known.changed |= now;
}

void DroppedOutputs::note_new_symlink(const Inode& symlink) {
  if (!tree_.outputs.empty() && symlink.entry.serial != 0 && new_symlinks_.size() < kMostSymlinks)
    new_symlinks_.insert(symlink.entry.serial);
}

bool DroppedOutputs::has_changed(const Output& output) const {
  const Place& place = output.place;
  if (tree_.outputs.is_log(place)) return false;
  return output.changed || tree_.outputs.hides(*place.parent, place.name) ||
         std::ranges::any_of(tree_.inodes.at_name(*place.parent, place.name),
                             [](const InodeRef& inode) { return has_new_bytes(*inode); });
}

// Caches do not keep the mark.
Result<bool> DroppedOutputs::was_outdated(Output& output) {
  if (output.was_outdated) return *output.was_outdated;
  proto::LookupRequest request;
  request.add_names(output.place.name);
  request.set_claimant(claimant_of(tree_.client));
  const auto found = proto::DirectoryStub(tree_.client.session.kernel())
                         .lookup(directory_of(output.place), request, {tree_.client.deadline()});
  if (!found && is_outage(found.error())) return fail(found.error());
  return output.was_outdated.emplace(found && found->entry().outdated());
}

Result<bool> DroppedOutputs::was_outdated(const Place& output) {
  note(output, false, false);
  return was_outdated(outputs_.at(output.key()));
}

Result<void> DroppedOutputs::mark_one(const Client& client, Output& output, bool has_failed) {
  if (!has_failed) WICK_TRY(was_outdated(output));
  const Place place = output.place;
  proto::ChangeRequest request;
  proto::NameEdit& edit = *request.add_edits();
  edit.set_name(place.name);
  edit.mutable_set_attributes();
  edit.set_unfinished(true);
  TouchedName touched{directory_of(place), place.name};
  const Result<void> marked =
      name_calls::send_change(client, {&touched, 1}, [&](const proto::ChangeOrigin& origin) -> Result<void> {
        *request.mutable_origin() = origin;
        WICK_TRY(proto::DirectoryStub(client.session.kernel())
                     .change(touched.directory, request, {client.deadline()}));
        return {};
      });
  if (!marked && marked.error().code != Code::not_found) return marked;
  output.marked = true;
  return {};
}

Result<void> DroppedOutputs::mark(const Client& client, bool has_failed) {
  const Semaphore::Held turn = turn_.acquire(1, client.deadline());
  if (!turn) return fail(Code::timeout, "the servers did not answer");
  std::vector<Output*> due;
  for (Output& output : outputs_ | std::views::values) {
    // If this task is lost, a missing output fails the next one anyway. So a new frame costs no commit.
    if (!output.marked && (has_failed || output.has_old_version) && has_changed(output))
      due.push_back(&output);
  }
  if (due.empty()) return {};
  return parallel_for(tree_.loop, due.size(), kMarksAtOnce,
                      [&](size_t index) { return mark_one(client, *due[index], has_failed); });
}

Result<void> DroppedOutputs::check_afresh(std::span<const InodeRef> held) {
  for (const InodeRef& draft : held) {
    const Place place = {draft->parent, draft->entry.name};
    // A journal is as good as its database.
    if (tree_.outputs.is_journal(place.name) || new_symlinks_.contains(draft->entry.serial)) continue;
    const auto known = outputs_.find(place.key());
    const std::optional<Entry> old = tree_.first_looks.first_seen(place);
    if (known == outputs_.end() || !old || old->version == 0 || !rests_on(*draft, *old)) continue;
    if (!WICK_TRY(outlast_outage(tree_.loop, [&] { return was_outdated(known->second); }))) continue;
    return fail(Code::version_conflict,
                fmt::format("its output {} {}", quoted_name(place.path()), kOutdated));
  }
  return {};
}

Result<void> DroppedOutputs::before_other_change() {
  others_changed_ = true;
  if (outputs_.empty()) return {};
  const Result<void> marked = mark(tree_.client, false);
  if (marked) return {};
  const Error error = {marked.error().code,
                       "an output's old version could not be marked as outdated: " + marked.error().message};
  tree_.drafts.failures().note(error);
  tree_.drafts.failures().lose_change(error);
  return fail(error);
}

void DroppedOutputs::after_failure() {
  // A job with a network or a segment can leave its stamp anywhere.
  if (!others_changed_ && tree_.behind.enabled()) return;
  for (Output& output : outputs_ | std::views::values) output.marked = false;
  // The job's own claimant may be refusing every change by now.
  const Client client =
      Claimant::for_client({tree_.client.session, tree_.client.login, kPatienceAfterFailure});
  client.claimant->memberships = tree_.client.claimant->memberships;
  std::ignore = mark(client, true);
}

}  // namespace wick::mount
