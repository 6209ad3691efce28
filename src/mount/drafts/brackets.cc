#include "mount/drafts/brackets.h"

#include <ranges>

#include "client/claims/name_claim.h"
#include "mount/drafts/patience.h"
#include "mount/tree.h"
#include "protocol/claim_limits.h"

namespace wick::mount {
namespace {

constexpr size_t kMade = 0;
constexpr size_t kTokens = 1;
constexpr size_t kMostTaken = 1 << 16;
constexpr size_t kMostRecorded = 1 << 18;
// Each costs a commit, and the servers limit a mount's claims.
constexpr size_t kMostWatches = 1024;
// Whoever keeps listing a folder of outputs must not have to wait for its tasks each time.
constexpr size_t kMostEarlyPasses = 16;
constexpr size_t kCallsAtOnce = 16;
constexpr Duration kCheckPeriod = 100ms;
// The task's processes have all ended by the time that this owner takes a lock.
constexpr FileLock::Owner kSettlement = 0;
constexpr std::array kModes = {LockMode::shared, LockMode::exclusive};

// The bytes that are locked at least so strongly, in that mode.
LockRanges in_mode(const LockRanges& held, LockMode mode) {
  LockRanges ranges;
  for (const proto::LockRange& each : held.wire()) {
    if (LockRange::from_wire(each).mode >= mode) ranges.set({each.start(), each.end(), mode});
  }
  return ranges;
}

}  // namespace

Brackets::Taken Brackets::take(uint64_t mark) {
  const Taken taken = {tree_.output_looks.now(), mark};
  tree_.output_looks.look_at_open_files(taken.at);
  return taken;
}

std::optional<uint64_t> Brackets::serial_at(const Place& place) const {
  const std::vector<InodeRef> inodes = tree_.inodes.at_name(*place.parent, place.name);
  return inodes.empty() ? std::nullopt : std::optional(inodes.back()->serial);
}

void Brackets::take_name(const Place& place, bool is_token, uint64_t serial, bool follows_other) {
  const size_t kind = is_token ? kTokens : kMade;
  Taken taken = take(serial);
  taken.digests = lock_digests(place, is_token);
  taken.follows_other = follows_other;
  if (taken_[kind].size() < kMostTaken) {
    taken_[kind][place.key()] = taken;
  } else if (!full_at_[kind]) {
    full_at_[kind] = taken.at;
  }
}

void Brackets::note_presence(const Place& place, bool exists) {
  for (const bool is_token : {false, true}) {
    if (const auto found = brackets_.find({0, place.key(), is_token}); found != brackets_.end())
      found->second.is_own = exists != is_token;
  }
}

// An output's name appears only with the commit, so it cannot be a lock.
void Brackets::made(const Place& place, bool exclusively) {
  if (tree_.outputs.empty() || tree_.outputs.covers(place)) return;
  note_presence(place, true);
  const auto token = taken_[kTokens].extract(place.key());
  if (exclusively)
    take_name(place, false, serial_at(place).value_or(0), token && !token.mapped().follows_other);
}

void Brackets::vanished(const Place& place, uint64_t serial) {
  if (tree_.outputs.empty() || tree_.outputs.covers(place)) return;
  note_presence(place, false);
  const auto made = taken_[kMade].extract(place.key());
  take_name(place, true, serial, made && !made.mapped().follows_other);
}

std::set<uint64_t> Brackets::held() const {
  std::set<uint64_t> held;
  const auto add = [&](const LockDigests& digests) { held.insert(digests.begin(), digests.end()); };
  for (const Taken& taken : taken_[kMade] | std::views::values) add(taken.digests);
  for (const Taken& taken : taken_[kTokens] | std::views::values) {
    if (!taken.follows_other) add(taken.digests);
  }
  tree_.locks.for_each_held([&](const FileLock& lock, const LockRanges& ranges, const Inode& file) {
    const Place place = {file.parent, file.entry.name};
    if (!ranges.empty()) add(lock_digests(lock, LockMode::exclusive, place));
    if (!in_mode(ranges, LockMode::exclusive).empty()) add(lock_digests(lock, LockMode::shared, place));
  });
  return held;
}

auto Brackets::in_folder(uint64_t folder) {
  return std::ranges::subrange(brackets_.lower_bound({0, {folder, {}}, false}),
                               brackets_.lower_bound({0, {folder + 1, {}}, false}));
}

// Whatever is done to a name that the task has taken away may bring it back.
void Brackets::before_change(const Place& place) {
  const auto found = taken_[kTokens].find(place.key());
  if (found != taken_[kTokens].end()) {
    end_name(place, tree_.output_looks.changes_since(found->second.at, nullptr), true);
  } else if (full_at_[kTokens] && !serial_at(place)) {
    end_name(place, tree_.output_looks.changes_since(*full_at_[kTokens], nullptr), true);
  }
}

void Brackets::before_removal(const Place& place) {
  for (const InodeRef& inode : tree_.inodes.at_name(*place.parent, place.name)) {
    if (!inode->directory) continue;
    if (!tree_.outputs.empty()) removing_ = {place.key(), inode->entry.capability.object};
    if (!tree_.claimed.find_open(inode->entry.capability)) claim_put_off(inode->entry.capability.object);
  }
  end_made(place, nullptr);
}

void Brackets::before_rename(const Place& from, const Place& to) {
  tree_.output_intents.note_write(to);
  end_made(from, &to);
}

void Brackets::end_made(const Place& place, const Place* target) {
  const auto made = taken_[kMade].find(place.key());
  const std::optional<Moment> since = made != taken_[kMade].end() ? made->second.at : full_at_[kMade];
  if (since && !tree_.outputs.covers(place))
    end_name(place, tree_.output_looks.changes_since(*since, target), false);
}

void Brackets::removed(const Place& place) {
  const bool was_made = taken_[kMade].contains(place.key());
  vanished(place, 0);
  if (removing_.first != place.key()) return;
  const uint64_t folder = std::exchange(removing_, {}).second;
  // The folder stands for the tokens that were in it.
  taken_[kTokens].erase(taken_[kTokens].lower_bound({folder, {}}),
                        taken_[kTokens].lower_bound({folder + 1, {}}));
  if (!was_made) return;
  tree_.output_intents.note_removal(folder);
  // The locks that nobody could reach in there have gone with it.
  for (auto [each, end] = in_folder(folder); each != end;) {
    if (each->second.put_off_under) recorded_ -= each->second.outputs.size();
    each = each->second.put_off_under ? brackets_.erase(each) : std::next(each);
  }
}

// The inode is still at its old name.
void Brackets::renamed(const Place& from, const Place& to, bool exclusively) {
  if (tree_.outputs.empty()) return;
  const std::optional<uint64_t> serial = serial_at(from);
  vanished(from, serial.value_or(0));
  const auto token = taken_[kTokens].find(to.key());
  const bool is_back =
      token != taken_[kTokens].end() && !token->second.follows_other && serial == token->second.mark;
  // A directory replaces only an empty one.
  exclusively |= std::ranges::any_of(tree_.inodes.at_name(*from.parent, from.name),
                                     [](const InodeRef& inode) { return inode->is(EntryKind::directory); });
  made(to, exclusively && !is_back);
}

void Brackets::end_name(const Place& place, const Changes& changes, bool is_token) {
  if (changes.empty()) return;
  const Key key = {0, place.key(), is_token};
  const bool is_new = !brackets_.contains(key);
  Bracket& bracket = *add(key, place, changes);
  const auto token = taken_[kTokens].find(place.key());
  bracket.may_be_a_gap = is_token && token != taken_[kTokens].end() && token->second.follows_other;
  add_digests(bracket, lock_digests(place, is_token));
  bracket.is_token = is_token;
  bracket.is_own = true;
  const bool watches = is_new && &bracket != &overflow_;
  const ClaimedRef folder = tree_.claimed.find_open(place.parent->entry.capability);
  if (folder && (watches || bracket.put_off_under == folder)) {
    bracket.put_off_under = folder;
    claim_at_return_of(*folder);
  } else {
    claim(bracket, watches);
  }
}

void Brackets::claim_at_return_of(ClaimedDirectory& folder) {
  folder.before_return = [this, object = folder.object()] {
    claim_put_off(object);
    tree_.output_intents.end_putting_off(object);
  };
}

void Brackets::add_digests(Bracket& bracket, const LockDigests& digests) {
  for (const uint64_t digest : digests) {
    if (bracket.digests.size() <= kMostLockDigests && std::ranges::count(bracket.digests, digest) == 0)
      bracket.digests.push_back(digest);
  }
  bracket.is_shared |= tree_.coming_outputs.has_met(digests);
}

void Brackets::claim_put_off(std::optional<uint64_t> folder) {
  std::vector<Key> keys;
  for (const auto& [key, bracket] :
       folder ? in_folder(*folder) : std::ranges::subrange(brackets_.begin(), brackets_.end())) {
    if (bracket.put_off_under) keys.push_back(key);
  }
  if (keys.empty()) return;
  const auto claim_one = [&](size_t index) {
    const auto found = brackets_.find(keys[index]);
    if (found != brackets_.end() && found->second.put_off_under) claim(found->second, false);
    return Result<void>();
  };
  std::ignore = parallel_for(tree_.loop, keys.size(), kCallsAtOnce, claim_one);
}

void Brackets::locked(const FileLock& lock, FileLock::Owner owner, const Inode& file) {
  if (tree_.outputs.empty()) return;
  Taken taken = take(lock.recalls());
  taken.file = {file.parent, file.entry.name};
  for (const LockMode mode : kModes) {
    if (!in_mode(lock.held_by(owner), mode).empty()) locked_.try_emplace({&lock, owner, mode}, taken);
  }
}

void Brackets::before_unlock(const std::shared_ptr<FileLock>& lock, FileLock::Owner owner,
                             const LockRanges& kept) {
  for (const LockMode mode : kModes) {
    const auto found = locked_.find({lock.get(), owner, mode});
    if (found == locked_.end()) continue;
    const Taken taken = found->second;
    if (in_mode(kept, mode).empty()) locked_.erase(found);
    const Changes changes = tree_.output_looks.changes_since(taken.at, nullptr, /*counts_glances=*/true);
    if (changes.empty()) continue;
    const Place& place = taken.file;
    Bracket& bracket = *add({1 + lock->kind(), {lock->serial(), {}}, false}, place, changes);
    add_digests(bracket, lock_digests(*lock, mode, place));
    if (!bracket.lock) bracket.recalls = taken.mark;
    bracket.lock = lock;
    bracket.ranges.add(in_mode(lock->held_by(owner), mode));
    // The commit replaces all of an output, whatever part of it was locked.
    if ((place.parent && tree_.outputs.covers(place)) || bracket.ranges.size() > LockRanges::kMost / 2)
      bracket.ranges = LockRanges({.mode = LockMode::exclusive});
    claim(bracket, false);
  }
}

Brackets::Bracket* Brackets::add(const Key& key, const Place& place, const Changes& changes) {
  Bracket& bracket = recorded_ < kMostRecorded || brackets_.contains(key) ? brackets_[key] : overflow_;
  if (place.parent && bracket.name.names.empty()) {
    bracket.name = place.target();
    bracket.folder = Place{place.parent, {}}.path();
  }
  for (const auto& [output, seen, may_be_misled] : changes) {
    // Nothing tells who had the lock before.
    bracket.is_shared |= seen && may_be_misled;
    const auto [at, is_new] = bracket.outputs.try_emplace(output.key());
    outputs_.try_emplace(output.key(), output.target());
    recorded_ += is_new ? 1 : 0;
    if (!at->second) at->second = seen;
  }
  return &bracket;
}

// The task still has the lock, so nobody can take it, or look under it, before these claims are there.
void Brackets::claim(Bracket& bracket, bool watches) {
  const ClaimedRef folder = std::exchange(bracket.put_off_under, nullptr);
  std::vector<Target> names;
  for (const PlaceKey& output : bracket.outputs | std::views::keys) names.push_back(outputs_.at(output));
  // The servers may not know of their folders yet.
  const auto is_behind = [&](const Target& name) {
    return !tree_.output_claims.has(key_of(name)) && tree_.behind.queue().touches(name.start.object);
  };
  watches |= folder != nullptr;
  if (std::ranges::any_of(names, is_behind) || (watches && is_behind(bracket.name)))
    tree_.behind.queue().flush();
  const auto watch = [&] {
    Client client = tree_.client;
    client.timeout = kPatienceWithClaims;
    const auto keep = [](const proto::RecallRequest&) { return Claim::answer(proto::RecallReply::KEPT); };
    auto claim = std::make_unique<Claim>(client, Claim::Handlers{keep});
    if (watches_++ < kMostWatches &&
        claim_name(client, *claim, bracket.name.start, bracket.name.names.front(), std::nullopt,
                   proto::ClaimTerms::WATCH))
      bracket.watch = std::move(claim);
  };
  std::vector<std::function<void()>> calls;
  if (watches) calls.emplace_back(watch);
  for (const Target& name : names) {
    const PlaceKey output = key_of(name);
    tree_.output_intents.add_lock(
        name, bracket.digests, bracket.name.start.object,
        bracket.outputs.at(output) && tree_.coming_outputs.has_met(bracket.digests));
    calls.emplace_back([&] { tree_.output_claims.add(name); });
    calls.emplace_back([this, output] { tree_.output_intents.post(output); });
  }
  std::ignore = parallel_for(tree_.loop, calls.size(), 2 * kCallsAtOnce, [&](size_t index) {
    calls[index]();
    return Result<void>();
  });
  if (folder && folder->claim->safe_until() <= tree_.loop.now()) {
    bracket.is_shared = true;
  } else if (&bracket != &overflow_ || bracket.free_at == 0) {
    bracket.free_at = tree_.output_looks.now();
  }
}

bool Brackets::is_passed(const Bracket& bracket) const {
  return std::ranges::all_of(bracket.outputs | std::views::keys, [&](const PlaceKey& output) {
    return tree_.output_claims.unseen_since(output) < bracket.free_at;
  });
}

bool Brackets::are_free(const PlaceKey& output) {
  if (early_passes_ >= kMostEarlyPasses || overflow_.outputs.contains(output)) return false;
  return std::ranges::all_of(brackets_ | std::views::values, [&](Bracket& bracket) {
    if (!bracket.outputs.contains(output)) return true;
    if (bracket.is_shared || bracket.free_at == 0 || early_passes_++ >= kMostEarlyPasses) return false;
    // Another holder is not asked, since its answer may wait for the very look that is waiting for this.
    const bool is_untouched = bracket.lock ? bracket.lock->recalls() == bracket.recalls
                                           : bracket.watch && bracket.watch->is_on_record().value_or(false);
    return is_untouched && pass(bracket).value_or(false);
  });
}

Result<Brackets::Bracket*> Brackets::pass() {
  const Finally unlock([&] {
    if (awaited_) std::exchange(awaited_, nullptr)->limit(kSettlement, {});
  });
  if (!is_passed(overflow_))
    return fail(Code::too_large, "it changed its outputs under too many locks to take them all again");
  std::vector<Bracket*> left;
  for (Bracket& bracket : brackets_ | std::views::values) {
    if (!is_passed(bracket)) left.push_back(&bracket);
  }
  Bracket* busy = nullptr;
  WICK_TRY(parallel_for(tree_.loop, left.size(), kCallsAtOnce, [&](size_t index) -> Result<void> {
    Bracket& bracket = *left[index];
    const Moment began = tree_.output_looks.now();
    if (WICK_TRY(outlast_outage(tree_.loop, [&] { return pass(bracket); }))) {
      bracket.free_at = began;
    } else {
      busy = &bracket;
      bracket.is_shared = true;
    }
    return {};
  }));
  return busy;
}

Result<bool> Brackets::pass(Bracket& bracket) {
  if (!bracket.name.names.empty()) {
    // If the lock's folder has been replaced, others take it in the new one.
    const std::optional<Capability> folder = WICK_TRY(tree_.outputs.folder_at(bracket.folder));
    if (folder && !folder->same_object(bracket.name.start)) {
      bracket.name.start = *folder;
      bracket.is_shared = true;
    }
  }
  return bracket.lock ? pass_file(bracket) : pass_name(bracket);
}

Result<std::optional<Entry>> Brackets::entry_at(const Bracket& bracket) {
  if (bracket.name.names.empty()) return std::nullopt;
  Result<std::optional<Entry>> entry = tree_.committer.current(bracket.name);
  return entry || !cannot_be_changed(entry.error()) ? entry : std::nullopt;
}

Result<bool> Brackets::pass_name(Bracket& bracket) {
  if (!bracket.is_shared) bracket.is_shared = !bracket.watch || !WICK_TRY(bracket.watch->is_on_record());
  if (!bracket.is_shared || bracket.is_own) return true;
  tree_.behind.queue().flush();
  const std::optional<Entry> entry = WICK_TRY(entry_at(bracket));
  if (entry.has_value() != bracket.is_token) return tree_.coming_outputs.is_held_by_waiter(bracket.digests);
  Claim claim(tree_.client, {[](const auto&) { return Claim::answer(proto::RecallReply::RELEASED); }});
  const Result<void> taken = claim_name(tree_.client, claim, bracket.name.start, bracket.name.names.front(),
                                        entry ? entry->version : 0, proto::ClaimTerms::WATCH);
  if (taken || cannot_be_changed(taken.error())) return true;
  if (taken.error().code == Code::exists || taken.error().code == Code::version_conflict)
    return tree_.coming_outputs.is_held_by_waiter(bracket.digests);
  return fail(taken.error());
}

// The name may stand for a new file by now, whose lock others take instead.
Result<bool> Brackets::pass_file(Bracket& bracket) {
  bool is_free = WICK_TRY(pass_lock(bracket, false));
  bracket.is_shared |= bracket.lock->recalls() != bracket.recalls;
  const std::optional<Entry> entry = WICK_TRY(entry_at(bracket));
  Inode folder;
  folder.entry.capability = bracket.name.start;
  const uint64_t serial = entry && entry->kind == EntryKind::file ? Inodes::serial_of(folder, *entry) : 0;
  bracket.is_shared |= serial != bracket.lock->serial();
  if (is_free && serial != 0 && serial != bracket.lock->serial()) {
    bracket.lock = tree_.locks.lock_of(serial, bracket.lock->kind());
    is_free = WICK_TRY(pass_lock(bracket, false));
  }
  return is_free;
}

// No range is kept while another is asked for, since programs take them in an order of their own.
Result<bool> Brackets::pass_lock(const Bracket& bracket, bool waits) {
  const std::shared_ptr<FileLock> lock = bracket.lock;
  for (const proto::LockRange& wire : bracket.ranges.wire()) {
    const LockRange range = LockRange::from_wire(wire);
    if (waits) lock->limit(kSettlement, {});
    if (WICK_TRY(lock->lock(kSettlement, range, waits))) {
      const std::vector<uint64_t> waiters = tree_.coming_outputs.waiters_under(bracket.digests);
      if (waiters.empty() || WICK_TRY(lock->test(kSettlement, range, waiters))) return false;
    }
    if (lock != awaited_) lock->limit(kSettlement, {});
  }
  return true;
}

Result<void> Brackets::wait_for(Bracket& busy, const std::function<Result<void>(uint64_t)>& check) {
  const auto is_awaited = [&] { return !tree_.coming_outputs.waiters_under(busy.digests).empty(); };
  if (busy.lock) {
    std::optional<Result<bool>> taken;
    Signal ended(tree_.loop);
    Threads taking(tree_.loop);
    taking.spawn([&] {
      awaited_ = busy.lock;
      taken = pass_lock(busy, true);
      ended.notify_all();
    });
    while (!ended.wait_for([&] { return taken.has_value(); }, tree_.loop.now() + kCheckPeriod)) {
      WICK_TRY(check(0));
      if (is_awaited()) return {};
    }
    WICK_TRY(*taken);
    return {};
  }
  for (Backoff backoff(tree_.loop, 5ms, 40ms);;) {
    tree_.loop.sleep_for(backoff.next());
    const std::optional<Entry> entry = WICK_TRY(outlast_outage(tree_.loop, [&] { return entry_at(busy); }));
    const bool seems_free = entry.has_value() == busy.is_token;
    WICK_TRY(check(entry ? entry->version : 0));
    if (seems_free || is_awaited()) return {};
  }
}

bool Brackets::has_seen(const PlaceKey& output) const {
  const auto saw = [&](const Bracket& each) {
    return each.outputs.contains(output) && each.outputs.at(output);
  };
  return saw(overflow_) || std::ranges::any_of(brackets_ | std::views::values, saw);
}

Result<bool> Brackets::allows(const PlaceKey& output, uint64_t version) {
  const auto differs = [&](const Bracket& each) {
    return each.outputs.contains(output) && each.outputs.at(output).value_or(version) != version;
  };
  for (Bracket& bracket : brackets_ | std::views::values | std::views::filter(differs)) {
    if (bracket.may_be_a_gap && bracket.is_own) continue;
    if (!bracket.is_shared) WICK_TRY(outlast_outage(tree_.loop, [&] { return pass(bracket); }));
    if (bracket.is_shared) return false;
  }
  return !differs(overflow_);
}

}  // namespace wick::mount
