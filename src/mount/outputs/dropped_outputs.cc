#include "mount/outputs/dropped_outputs.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <ranges>

#include "client/claims/claimant.h"
#include "client/connect/fence_variable.h"
#include "client/names/name_calls.h"
#include "mount/tree.h"

namespace wick::mount {
namespace {

constexpr size_t kMarksAtOnce = 16;
constexpr Duration kPatienceAfterFailure = 2s;

bool only_adds(const InodeRef& inode) { return has_new_bytes(*inode) && inode->writing->can_follow_others(); }

// What a version keeps when it is renamed. A symlink has no object, and may get a new serial.
uint64_t identity_of(const Entry& entry) {
  if (entry.kind != EntryKind::symlink) return entry.capability.object;
  return XXH3_64bits_withSeed(entry.content.data(), entry.content.size(),
                              static_cast<uint64_t>(entry.modified));
}

}  // namespace

void DroppedOutputs::begin(const CommandLine& command) {
  if (tree_.outputs.empty()) return;
  uint64_t digest = XXH3_64bits(command.directory.data(), command.directory.size());
  const auto add = [&](const std::string& word) {
    digest = XXH3_64bits_withSeed(word.data(), word.size(), digest);
  };
  std::ranges::for_each(command.arguments, add);
  for (const std::string& setting : command.environment) {
    const std::string name = setting.substr(0, setting.find('='));
    if (name != "WICK_ATTEMPT" && name != "WICK_NODE" && name != kFenceVariable) add(setting);
  }
  tree_.client.claimant->set_command(digest | 1);
}

void DroppedOutputs::note(const Place& output, bool has_old_version, bool now) {
  Output& known = outputs_[output.key()];
  known.place = output;
  known.has_old_version |= has_old_version;
  known.changed |= now;
  // A task may make its output afresh, and then keep the old file because that is the same.
  const InodeRef draft =
      known.outdated_file != 0 ? tree_.inodes.unpublished(*output.parent, output.name) : nullptr;
  if (draft && (draft->is(EntryKind::symlink) ? identity_of(draft->entry) != known.outdated_file
                                              : draft->writing->draft && draft->entry.size > 0))
    known.outdated_file = 0;
}

bool DroppedOutputs::has_changed(const Output& output) const {
  const Place& place = output.place;
  return output.changed || tree_.outputs.hides(*place.parent, place.name) ||
         std::ranges::any_of(tree_.inodes.at_name(*place.parent, place.name),
                             [](const InodeRef& inode) { return has_new_bytes(*inode); });
}

InodeRef DroppedOutputs::log_at(const Place& place) const {
  const std::vector<InodeRef> inodes = tree_.inodes.at_name(*place.parent, place.name);
  const auto log = std::ranges::find_if(inodes, only_adds);
  return log == inodes.end() ? nullptr : *log;
}

// Whether a later task could find the output in place although this one is lost. A missing output fails that
// task anyway, unless it is one that others add to. So a new frame costs no commit.
bool DroppedOutputs::may_outlive_loss(const Output& output) const {
  return output.has_old_version || log_at(output.place);
}

Result<void> DroppedOutputs::mark_one(const Client& client, Output& output) {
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
    if (!output.marked && (has_failed || may_outlive_loss(output)) && has_changed(output))
      due.push_back(&output);
  }
  if (due.empty()) return {};
  // The folder of a missing output may have been made behind the job.
  if (!has_failed && !std::ranges::all_of(due, &Output::has_old_version)) tree_.drafts.wait_for_releases();
  return parallel_for(tree_.loop, due.size(), kMarksAtOnce,
                      [&](size_t index) { return mark_one(client, *due[index]); });
}

Result<void> DroppedOutputs::before_move_away(const Place& output) {
  Output& known = outputs_.at(output.key());
  if (known.marked || !known.has_old_version) return {};
  proto::LookupRequest request;
  request.add_names(output.name);
  request.set_claimant(claimant_of(tree_.client));
  const auto found = proto::DirectoryStub(tree_.client.session.kernel())
                         .lookup(directory_of(output), request, {tree_.client.deadline()});
  if (!found && is_outage(found.error())) return fail(found.error());
  if (!found || !found->entry().outdated()) return {};
  known.outdated_file = identity_of(WICK_TRY(tree_.committer.current(output.target())).value_or(Entry()));
  return {};
}

Result<void> DroppedOutputs::check_not_moved_back(std::span<const InodeRef> outputs) const {
  for (const InodeRef& file : outputs) {
    if (!file->parent || file->writing->draft) continue;
    const Place place = {file->parent, file->entry.name};
    const auto known = outputs_.find(place.key());
    const uint64_t outdated = known == outputs_.end() ? 0 : known->second.outdated_file;
    if (outdated == 0 || outdated != identity_of(file->entry)) continue;
    return fail(
        Code::version_conflict,
        fmt::format("its output {} was written by an attempt that failed or is still running, and this "
                    "one has only moved the old version back; remove any stamp that says it is done, "
                    "or touch it outside a job to accept the old version",
                    quoted_name(place.path())));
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
  client.claimant->set_command(tree_.client.claimant->command());
  std::ignore = mark(client, true);
}

}  // namespace wick::mount
