#include "mount/drafts/dropped_outputs.h"

#include <ranges>

#include "mount/tree.h"

namespace wick::mount {
namespace {

constexpr size_t kMarksAtOnce = 16;
constexpr Duration kPatienceAfterFailure = 2s;

}  // namespace

void DroppedOutputs::note(const Place& output, bool now) {
  Output& known = outputs_[output.key()];
  known.place = output;
  known.changed |= now;
}

bool DroppedOutputs::has_changed(const Output& output) const {
  const Place& place = output.place;
  return output.changed || tree_.outputs.hides(*place.parent, place.name) ||
         std::ranges::any_of(tree_.inodes.at_name(*place.parent, place.name),
                             [](const InodeRef& inode) { return has_new_bytes(*inode); });
}

Result<void> DroppedOutputs::mark(const Client& client) {
  const Semaphore::Held turn = turn_.acquire(1, client.deadline());
  if (!turn) return fail(Code::timeout, "the servers did not answer");
  std::vector<Output*> due;
  for (Output& output : outputs_ | std::views::values) {
    if (!output.marked && has_changed(output)) due.push_back(&output);
  }
  if (due.empty()) return {};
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
  const Result<void> marked = mark(tree_.client);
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
  std::ignore = mark({tree_.client.session, tree_.client.login, kPatienceAfterFailure});
}

}  // namespace wick::mount
