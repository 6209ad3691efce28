#include "mount/drafts/output_updates.h"

#include "mount/drafts/patience.h"
#include "mount/tree.h"

namespace wick::mount {
namespace {

constexpr size_t kCallsAtOnce = 16;
constexpr int kLongestHoldInOwnRuns = 10;

}  // namespace

void OutputUpdates::begin() { began_ = tree_.loop.now(); }

Result<void> OutputUpdates::guard() {
  tree_.locks.finish_unlocks();
  std::vector<InodeRef> drafts = tree_.drafts.held_files();
  std::erase_if(drafts, [](const InodeRef& draft) { return !draft->parent || !has_new_bytes(*draft); });
  WICK_TRY(tree_.coming_outputs.check_own(drafts));
  if (drafts.empty()) return {};
  tree_.brackets.claim_put_off(std::nullopt);
  if (const auto& failure = tree_.drafts.failures().first()) return fail(*failure);
  const auto for_each_draft = [&](const std::function<Result<void>(Inode&)>& visit) {
    return parallel_for(tree_.loop, drafts.size(), kCallsAtOnce,
                        [&](size_t index) { return visit(*drafts[index]); });
  };
  // Others wait while the claims are held, so the bytes are sent first.
  if (!tree_.output_claims.empty()) {
    WICK_TRY(for_each_draft([&](Inode& draft) {
      if (!tree_.publisher.has_upload(draft)) tree_.publisher.upload_ahead(draft);
      return Result<void>();
    }));
  }
  // A task that has read an old version is likely to fail anyway, so it waits only so long for each holder.
  const bool is_patient = std::ranges::none_of(drafts, [&](const InodeRef& draft) {
    return tree_.output_looks.last_read(key_of(draft->target())).value_or(0) != 0;
  });
  // A lock file outlives a holder that dies. A live holder is most likely a frame much like this one.
  const Duration longest_hold = is_patient ? kLongestHoldInOwnRuns * (tree_.loop.now() - began_) : 0s;
  std::optional<uint64_t> last_holder;
  for (Instant deadline = kNever;;) {
    WICK_TRY(tree_.output_claims.hold_all());
    Brackets::Bracket* busy = WICK_TRY(tree_.brackets.pass());
    WICK_TRY(for_each_draft(std::bind_front(&OutputUpdates::check, this)));
    if (busy == nullptr && tree_.output_claims.rest_on_held()) return {};
    tree_.output_claims.let_go();
    if (busy == nullptr) continue;
    const std::string lock =
        busy->name.names.empty() ? "a lock" : "the lock " + quoted_name(busy->name.names.front());
    WICK_TRY(tree_.brackets.wait_for(*busy, [&](uint64_t holder) -> Result<void> {
      if (std::exchange(last_holder, holder) != holder)
        deadline = is_patient && busy->lock ? kNever : tree_.client.deadline() + longest_hold;
      if (!may_wait_) return fail(Code::io, "it was stopped while its outputs waited for " + lock);
      if (tree_.loop.now() < deadline) return {};
      return fail(Code::version_conflict,
                  "its outputs were written under " + lock + ", which another has kept since");
    }));
  }
}

// The check is made here as well as by the commit, which has no conditions under a claim on the directory.
Result<void> OutputUpdates::check(Inode& draft) {
  const Place place = {draft.parent, draft.entry.name};
  const std::optional<uint64_t> read =
      draft.writing->can_follow_others() ? std::nullopt : tree_.output_looks.last_read(place.key());
  // The claim on its directory, which has stood in for an intent, may end just before the commit.
  const bool needs_condition =
      read || (tree_.output_intents.is_put_off(place.key()) && !draft.writing->can_follow_others());
  if (!needs_condition && !tree_.brackets.has_seen(place.key())) return {};
  const auto look = [&] { return tree_.committer.current(place.target()); };
  const Entry current = WICK_TRY(outlast_outage(tree_.loop, look)).value_or(Entry());
  const uint64_t version =
      current.kind == EntryKind::symlink ? WICK_TRY(hold_chain(place)) : current.capability.object;
  if (read.value_or(version) != version || !WICK_TRY(tree_.brackets.allows(place.key(), version))) {
    return fail(Code::version_conflict, "its output " + quoted_name(place.name) +
                                            " was changed elsewhere after this task had looked at it");
  }
  if (needs_condition) draft.writing->replaces_only = current.version;
  return {};
}

// Keeps others from the names by which the symlink leads to a file, and gives that file.
Result<uint64_t> OutputUpdates::hold_chain(const Place& symlink) {
  for (std::vector<Target> held;;) {
    const auto chain =
        WICK_TRY(outlast_outage(tree_.loop, [&] { return tree_.outputs.follow(symlink.path()); }));
    if (std::ranges::equal(chain.names, held, {}, key_of, key_of)) return chain.object;
    held = chain.names;
    for (const Target& name : held) WICK_TRY(tree_.output_claims.hold(name));
  }
}

}  // namespace wick::mount
