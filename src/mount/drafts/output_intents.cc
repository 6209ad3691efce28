#include "mount/drafts/output_intents.h"

#include <ranges>

#include "client/claims/name_claim.h"
#include "mount/drafts/patience.h"
#include "mount/tree.h"
#include "protocol/claim_limits.h"

namespace wick::mount {
namespace {

constexpr size_t kCallsAtOnce = 64;
// A program may write its output and a log by turns, and few of the log's lines are sent by themselves.
constexpr Duration kEarlyPeriodWhileOpen = 1s;

}  // namespace

OutputIntents::Output& OutputIntents::output_at(const Target& name) {
  return outputs_.try_emplace(key_of(name), name, tree_.loop).first->second;
}

InodeRef OutputIntents::draft_at(const Target& name) const {
  for (const InodeRef& folder : tree_.inodes.directories(name.start.port, name.start.object)) {
    if (InodeRef draft = tree_.inodes.unpublished(*folder, name.names.front())) return draft;
  }
  return nullptr;
}

void OutputIntents::note_write(const Inode& file) {
  if (file.parent && tree_.outputs.may_cover(file.entry.name)) note_write({file.parent, file.entry.name});
}

void OutputIntents::note_write(const Place& place) {
  if (!tree_.outputs.covers(place)) return;
  ++output_at(place.target()).writes;
  written_.try_emplace(place.key(), place);
}

void OutputIntents::want(Output& output) {
  ++output.wanted;
  output.is_put_off = false;
  due_.insert(key_of(output.name));
}

void OutputIntents::before_other_change() {
  // The servers may not know of a folder whose claim is just being given back.
  const auto is_returning = [&](const Place& place) {
    return tree_.claimed.includes(place.key().first) && !tree_.claimed.find_open(directory_of(place));
  };
  if (std::ranges::any_of(written_ | std::views::values, is_returning)) tree_.behind.queue().flush();
  bool is_early = tree_.loop.now() >= next_early_;
  for (const auto& [key, place] : std::exchange(written_, {})) {
    const InodeRef draft = tree_.inodes.unpublished(*place.parent, place.name);
    // Appends need no place among the writes. One intent tells the old version's readers of them all.
    if (draft && draft->writing->can_follow_others() &&
        (outputs_.at(key).wanted > 0 || !tree_.dropped_outputs.has_old_version(key)))
      continue;
    if (const ClaimedRef folder = tree_.claimed.find_open(directory_of(place))) {
      outputs_.at(key).is_put_off = true;
      tree_.brackets.claim_at_return_of(*folder);
    } else {
      want(outputs_.at(key));
      is_early |= !draft || draft->writing->handles == 0;
    }
  }
  if (is_early) catch_up_soon();
}

void OutputIntents::before_close(const Inode& file) {
  if (tree_.behind.enabled() || !file.parent || !tree_.outputs.covers({file.parent, file.entry.name})) return;
  before_other_change();
  catch_up();
}

void OutputIntents::catch_up_soon() {
  if (due_.empty() || early_.size() > 0) return;
  next_early_ = tree_.loop.now() + kEarlyPeriodWhileOpen;
  early_.spawn([this] { catch_up(); });
}

void OutputIntents::catch_up() {
  if (due_.empty()) return;
  const std::vector keys(due_.begin(), due_.end());
  std::ignore = parallel_for(tree_.loop, keys.size(), kCallsAtOnce, [&](size_t index) {
    post(keys[index]);
    return Result<void>();
  });
}

void OutputIntents::add_lock(const Target& output, std::span<const uint64_t> digests, uint64_t folder,
                             bool has_looked) {
  Output& known = output_at(output);
  const auto terms = [&] {
    return std::tuple(known.locks.size(), known.crowded.empty(), known.has_looked, known.new_size);
  };
  const auto before = terms();
  known.has_looked |= has_looked;
  if (const InodeRef draft = draft_at(output); draft && draft->entry.version == 0)
    known.new_size = draft->entry.size;
  for (const uint64_t digest : digests) {
    if (known.locks.size() < kMostLockDigests) known.locks.insert(digest);
    if (!known.locks.contains(digest)) known.crowded.insert(folder);
  }
  // Appends and edits rest on the old version, so only a rewrite needs a new place.
  bool is_rewritten = false;
  if (const auto written = written_.find(key_of(output)); written != written_.end()) {
    const InodeRef draft = tree_.inodes.unpublished(*written->second.parent, written->second.name);
    is_rewritten = !draft || !draft->writing->builds_on_name();
    if (is_rewritten) written_.erase(written);
  }
  if (is_rewritten || known.is_put_off || terms() != before) want(known);
}

void OutputIntents::note_removal(uint64_t folder) {
  for (Output& output : outputs_ | std::views::values) {
    if (output.crowded.erase(folder) == 0 || !output.crowded.empty()) continue;
    want(output);
    catch_up_soon();
  }
}

void OutputIntents::post(const PlaceKey& output) {
  Output& known = outputs_.at(output);
  const uint64_t wanted = known.wanted;
  const Semaphore::Held turn = known.turn.acquire();
  if (known.posted >= wanted) return;
  const uint64_t posting = known.wanted;
  const bool has_locks = !known.locks.empty();
  // Nobody should wait for a task that has failed already.
  const Result<void> taken = has_ended_ || tree_.drafts.failures().first() ? Result<void>() : ask(known);
  known.posted = posting;
  if (known.wanted == posting) due_.erase(output);
  if (taken) return;
  // Without a place, it can replace only the version that was there before it.
  tree_.output_looks.bind(output);
  if (has_locks && !cannot_be_changed(taken.error())) {
    tree_.drafts.failures().note({Code::io, "the next holder of a lock could not be told of its output " +
                                                quoted_name(output.second) + ": " + taken.error().message});
  }
}

Result<void> OutputIntents::ask(Output& output) {
  const auto recalled = [this](const proto::RecallRequest& request) {
    if (request.has_waiter()) tree_.coming_outputs.heard_from(request.waiter());
    return Claim::answer(proto::RecallReply::KEPT);
  };
  if (!output.claim) output.claim = std::make_unique<Claim>(tree_.client, Claim::Handlers{recalled});
  proto::ClaimTerms terms;
  terms.set_purpose(proto::ClaimTerms::INTENT);
  terms.set_number(output.writes);
  terms.set_renews(output.placed.has_value());
  terms.set_has_looked(output.has_looked);
  terms.mutable_locks()->Assign(output.locks.begin(), output.locks.end());
  if (!output.crowded.empty()) terms.add_locks(kAnyLock);
  if (terms.locks().empty() && tree_.dropped_outputs.has_old_version(key_of(output.name)))
    terms.add_locks(kNoLock);
  if (const InodeRef draft = output.locks.empty() ? nullptr : draft_at(output.name)) {
    proto::OutputPreview& preview = *terms.mutable_preview();
    preview.set_is_file(draft->is(EntryKind::file));
    preview.set_mode(draft->entry.mode);
    preview.set_size(draft->entry.size);
    preview.set_modified(draft->entry.modified);
    preview.set_serial(draft->serial);
  }
  Client client = tree_.client;
  if (output.locks.empty()) client.timeout = kPatienceWithClaims;
  WICK_TRY(
      claim_name(client, *output.claim, output.name.start, output.name.names.front(), std::nullopt, terms));
  output.placed = terms.number();
  return {};
}

bool OutputIntents::is_put_off(const PlaceKey& output) const {
  return outputs_.contains(output) && outputs_.at(output).is_put_off;
}

void OutputIntents::end_putting_off(uint64_t folder) {
  for (auto& [key, output] : outputs_) {
    if (key.first == folder && output.is_put_off) want(output);
  }
  catch_up();
}

bool OutputIntents::is_done_in(const InodeRef& folder) const {
  const auto is_written = [&](const std::string& name) {
    return outputs_.contains(Place{folder, name}.key());
  };
  return std::ranges::any_of(outputs_ | std::views::values,
                             [](const Output& each) { return !each.locks.empty(); }) &&
         std::ranges::all_of(tree_.outputs.names_in(Place{folder, ""}.path()), is_written);
}

OutputWrite OutputIntents::describe(const Inode& draft) const {
  const Place place = {draft.parent, draft.entry.name};
  if (!place.parent || !tree_.outputs.covers(place)) return {};
  OutputWrite write = {.is_blind =
                           !draft.writing->builds_on_name() && !tree_.output_looks.last_read(place.key())};
  if (const auto found = outputs_.find(place.key()); found != outputs_.end() && found->second.placed) {
    write.intent = found->second.claim->id();
    write.is_newer = found->second.placed != found->second.writes;
  }
  return write;
}

// A release must not overtake the call that takes the claim.
void OutputIntents::end() {
  has_ended_ = true;
  for (Output& output : outputs_ | std::views::values) {
    const Semaphore::Held turn = output.turn.acquire();
    if (!output.claim) continue;
    output.claim->asked_of(group_of(output.name.start.object));
    output.claim->release_soon();
  }
}

}  // namespace wick::mount
