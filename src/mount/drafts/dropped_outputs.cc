#include "mount/drafts/dropped_outputs.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <ranges>

#include "client/claims/claimant.h"
#include "client/names/name_calls.h"
#include "mount/tree.h"

namespace wick::mount {
namespace {

constexpr size_t kMarksAtOnce = 16;
constexpr Duration kPatienceAfterFailure = 2s;

bool only_adds(const InodeRef& inode) { return has_new_bytes(*inode) && inode->writing->can_follow_others(); }

}  // namespace

void DroppedOutputs::begin(const CommandLine& command) {
  if (tree_.outputs.empty()) return;
  uint64_t digest = XXH3_64bits(command.directory.data(), command.directory.size());
  const auto add = [&](const std::string& word) {
    digest = XXH3_64bits_withSeed(word.data(), word.size(), digest);
  };
  std::ranges::for_each(command.arguments, add);
  for (const std::string& setting : command.environment) {
    if (!setting.starts_with("WICK_ATTEMPT=") && !setting.starts_with("WICK_NODE=")) add(setting);
  }
  tree_.client.claimant->set_command(digest | 1);
}

void DroppedOutputs::note(const Place& output, bool has_old_version, bool now) {
  Output& known = outputs_[output.key()];
  known.place = output;
  known.has_old_version |= has_old_version;
  known.changed |= now;
}

bool DroppedOutputs::has_changed(const Output& output) const {
  const Place& place = output.place;
  return output.changed || tree_.outputs.hides(*place.parent, place.name) ||
         std::ranges::any_of(tree_.inodes.at_name(*place.parent, place.name),
                             [](const InodeRef& inode) { return has_new_bytes(*inode); });
}

// Whether a later task could find the output in place although this one is lost. A missing output fails that
// task anyway, unless it is one that others add to. So a new frame costs no commit.
bool DroppedOutputs::may_outlive_loss(const Output& output) const {
  return output.has_old_version ||
         std::ranges::any_of(tree_.inodes.at_name(*output.place.parent, output.place.name), only_adds);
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
  return parallel_for(tree_.loop, due.size(), kMarksAtOnce, [&](size_t index) -> Result<void> {
    const Place place = due[index]->place;
    const NameChange change{place.name, NameChange::SetAttributes{}, {.unfinished = true}};
    const auto marked = Names(client).change(place.parent->entry.capability, {&change, 1});
    if (!marked && marked.error().code != Code::not_found) return fail(marked.error());
    due[index]->marked = true;
    return {};
  });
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

Result<std::string> DroppedOutputs::report_dropped_lines(std::span<const InodeRef> outputs) const {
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
