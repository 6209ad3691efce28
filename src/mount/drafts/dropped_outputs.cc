#include "mount/drafts/dropped_outputs.h"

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
// A program may write its log and another file by turns. After this many trails, its lines count as unknown.
constexpr int kMostTrailsWithLines = 8;
constexpr uint64_t kMostDigestedBytes = 4 << 20;

bool only_adds(const InodeRef& inode) { return has_new_bytes(*inode) && inode->writing->can_follow_others(); }

uint64_t lines_size_of(const Inode& log) { return log.entry.size - log.writing->appended_from(); }

// What a version keeps when it is renamed. A symlink has no object, and may get a new serial.
uint64_t identity_of(const Entry& entry) {
  if (entry.kind != EntryKind::symlink) return entry.capability.object;
  return XXH3_64bits_withSeed(entry.content.data(), entry.content.size(),
                              static_cast<uint64_t>(entry.modified));
}

// Of the first bytes that the task has appended, if it has that many and they can be read. Blocks.
std::optional<uint64_t> digest_of_lines(const InodeRef& log, uint64_t size) {
  if (!only_adds(log) || size > std::min(lines_size_of(*log), kMostDigestedBytes)) return std::nullopt;
  const std::shared_ptr<Draft> draft = log->writing->draft;
  const Result<Bytes> lines = draft->read(log->writing->appended_from(), size);
  if (!lines) return std::nullopt;
  return XXH3_64bits(lines->view().data(), lines->view().size());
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
    if (setting.starts_with("WICK_ATTEMPT=") && setting != "WICK_ATTEMPT=1") tree_.stamps.see_every_look();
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

bool DroppedOutputs::has_lines() const {
  return std::ranges::any_of(outputs_ | std::views::values, [&](const Output& output) {
    const InodeRef log = log_at(output.place);
    return log && lines_size_of(*log) > 0;
  });
}

bool DroppedOutputs::has_longer_trail(const Output& output) const {
  const InodeRef log = log_at(output.place);
  return log && lines_size_of(*log) > 0 &&
         (output.stamps != tree_.stamps.edition() ||
          (output.lines_size != lines_size_of(*log) && output.trails <= kMostTrailsWithLines));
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
  if (const InodeRef log = log_at(place); log && lines_size_of(*log) > 0) {
    proto::Trail& trail = *edit.mutable_trail() = tree_.stamps.trail();
    output.stamps = tree_.stamps.edition();
    trail.set_lines_size(output.lines_size = lines_size_of(*log));
    if (++output.trails <= kMostTrailsWithLines) {
      if (const auto digest = digest_of_lines(log, output.lines_size)) trail.set_lines_digest(*digest);
    }
  }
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
    if (output.marked ? has_longer_trail(output)
                      : (has_failed || may_outlive_loss(output)) && has_changed(output))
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
  tree_.stamps.end();
  for (Output& output : outputs_ | std::views::values) {
    output.marked = false;
    output.trails = 0;
  }
  // The job's own claimant may be refusing every change by now.
  const Client client =
      Claimant::for_client({tree_.client.session, tree_.client.login, kPatienceAfterFailure});
  client.claimant->set_command(tree_.client.claimant->command());
  std::ignore = mark(client, true);
}

Result<void> DroppedOutputs::check_trail(const InodeRef& log, const proto::Trail& trail) const {
  if (trail.has_lines_digest() && digest_of_lines(log, trail.lines_size()) == trail.lines_digest()) return {};
  const std::optional<std::string> stamp = WICK_TRY(tree_.stamps.find_trusted(trail));
  if (!stamp) return {};
  return fail(
      Code::version_conflict,
      fmt::format("what an earlier attempt appended to {} was dropped, and this one may have skipped it "
                  "because of that attempt's change to {}; undo that, or touch the log outside a job to "
                  "go on without those lines",
                  quoted_name(Place{log->parent, log->entry.name}.path()), *stamp));
}

Result<std::string> DroppedOutputs::check_dropped_lines(std::span<const InodeRef> outputs) const {
  std::vector<InodeRef> logs;
  std::ranges::copy_if(outputs, std::back_inserter(logs), only_adds);
  if (logs.empty()) return std::string();
  tree_.drafts.wait_for_releases();
  std::set<std::string> paths;
  WICK_TRY(parallel_for(tree_.loop, logs.size(), kMarksAtOnce, [&](size_t index) -> Result<void> {
    const Place place = {logs[index]->parent, logs[index]->entry.name};
    proto::LookupRequest request;
    request.add_names(place.name);
    request.set_claimant(claimant_of(tree_.client));
    request.set_command(tree_.client.claimant->command());
    const proto::LookupReply reply =
        WICK_TRY(proto::DirectoryStub(tree_.client.session.kernel())
                     .lookup(directory_of(place), request, {tree_.client.deadline()}));
    if (reply.dropped_earlier()) paths.insert(place.path());
    for (const proto::Trail& trail : reply.trails()) WICK_TRY(check_trail(logs[index], trail));
    return {};
  }));
  if (paths.empty()) return std::string();
  return fmt::format(
      "What an earlier attempt appended to {}{} was dropped, but its other changes were not. If this one has "
      "skipped those lines, see `wick history`",
      quoted_name(*paths.begin()),
      paths.size() > 1 ? fmt::format(" and {} more outputs", paths.size() - 1) : "");
}

}  // namespace wick::mount
