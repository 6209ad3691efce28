#include "mount/drafts/coming_outputs.h"

#include <sys/stat.h>

#include <ranges>

#include "client/claims/claimant.h"
#include "client/names/cached_directories.h"
#include "mount/tree.h"
#include "protocol/claim_limits.h"
#include "protocol/directory_cache.wick.h"
#include "protocol/retry.h"

namespace wick::mount {
namespace {

constexpr Duration kLongestPause = 100ms;
constexpr Duration kWaiterRemembered = 1s;
constexpr size_t kMostWaiters = 4096;

std::vector<uint64_t> held_among(const std::set<uint64_t>& held, const std::vector<uint64_t>& locks) {
  std::vector<uint64_t> found;
  std::ranges::copy_if(locks, std::back_inserter(found), [&](uint64_t lock) { return held.contains(lock); });
  if (std::ranges::count(locks, kAnyLock) > 0) found.insert(found.end(), held.begin(), held.end());
  found.resize(std::min(found.size(), kMostLockDigests));
  return found;
}

Entry entry_of(const proto::FetchReply::Coming& output) {
  const proto::OutputPreview& preview = output.preview();
  Entry entry = {.name = output.name(),
                 .kind = preview.is_file() ? EntryKind::file : EntryKind::symlink,
                 .mode = preview.mode() & ALLPERMS};
  entry.size = preview.size();
  entry.modified = entry.changed = preview.modified();
  entry.serial = preview.serial();
  return entry;
}

Error looked_too_early(const std::string& name) {
  return {Code::version_conflict,
          "it looked at " + quoted_name(name) +
              " under a lock, under which a task that was still running had written it"};
}

}  // namespace

Result<bool> ComingOutputs::await(const Capability& folder, std::span<const ComingOutput> outputs) {
  const auto has_locks = [](const ComingOutput& output) { return output.locks != std::vector{kNoLock}; };
  if (tree_.outputs.empty() || std::ranges::none_of(outputs, has_locks)) return false;
  const std::set<uint64_t> held = tree_.brackets.held();
  const Instant deadline = tree_.client.deadline();
  bool has_waited = false;
  for (const ComingOutput& output : outputs) {
    if (has_stopped_ || tree_.drafts.failures().first()) return false;
    const std::vector<uint64_t> locks = held_among(held, output.locks);
    if (locks.empty() || output.claimant_mark == mark_of(claimant_of(tree_.client))) continue;
    met_.insert(locks.begin(), locks.end());
    if (WICK_TRY(is_own(folder, output.name))) {
      outdated_.emplace(folder.object, output.name);
    } else {
      WICK_TRY(await_one(folder, output, deadline));
      has_waited = true;
    }
  }
  return has_waited;
}

Result<proto::FetchReply> ComingOutputs::fetch(const Capability& folder, proto::FetchRequest request) {
  request.set_wants_coming(true);
  request.set_claimant(claimant_of(tree_.client));
  return tree_.read([&](const Client& client) {
    return proto::DirectoryCacheStub(client.session.kernel()).fetch(folder, request, {client.deadline()});
  });
}

Result<std::vector<Entry>> ComingOutputs::entries_in(const Inode& folder) {
  std::vector<Entry> entries;
  const Capability directory = folder.entry.capability;
  if (tree_.outputs.empty() || !tree_.brackets.may_hold_any() || folder.entry.sealed ||
      tree_.claimed.includes(directory.object))
    return entries;
  // A name that has an intent with locks is never leased.
  NameCache& cache = tree_.client.session.name_cache();
  const CachedDirectory* cached = cache.known_directory_time(directory) ? cache.cached(directory) : nullptr;
  if (cached != nullptr && cached->listable()) return entries;
  proto::FetchRequest request;
  request.set_lists(true);
  request.set_page_limit(1);
  const Result<proto::FetchReply> reply = fetch(directory, request);
  // The listing itself reports a folder that has gone.
  if (!reply && is_outage(reply.error())) return fail(reply.error());
  if (!reply || reply->coming().empty()) return entries;
  const std::set<uint64_t> held = tree_.brackets.held();
  for (const proto::FetchReply::Coming& each : reply->coming()) {
    if (!each.has_preview() || each.claimant_mark() == mark_of(claimant_of(tree_.client)) ||
        is_journal(each.name()) || held_among(held, {each.locks().begin(), each.locks().end()}).empty() ||
        WICK_TRY(is_own(directory, each.name())))
      continue;
    listed_[{directory.object, each.name()}] = entries.emplace_back(entry_of(each)).serial;
  }
  return entries;
}

Result<InodeRef> ComingOutputs::preview(const Place& place) {
  if (listed_.empty() || !listed_.contains(place.key())) return nullptr;
  const Capability folder = directory_of(place);
  proto::FetchRequest request;
  request.set_name(place.name);
  const proto::FetchReply reply = WICK_TRY(fetch(folder, request));
  const auto saved = WICK_TRY(tree_.client.session.name_cache().lookup(tree_.client, folder, place.name));
  const auto listed = listed_.find(place.key());
  if (saved.value || listed == listed_.end() || tree_.inodes.unpublished(*place.parent, place.name))
    return nullptr;
  for (const proto::FetchReply::Coming& each : reply.coming()) {
    if (!each.preview().is_file() || each.preview().serial() != listed->second) continue;
    InodeRef inode = tree_.inodes.add(place.parent, entry_of(each));
    Inodes::unlink(*inode);
    inode->is_preview = true;
    return inode;
  }
  return nullptr;
}

bool ComingOutputs::end_preview(const Inode& inode) {
  if (inode.is_preview)
    std::erase_if(listed_, [&](const auto& each) { return each.second == inode.entry.serial; });
  return inode.is_preview;
}

Result<bool> ComingOutputs::is_own(const Capability& folder, const std::string& name) {
  for (const InodeRef& inode : tree_.inodes.directories(folder.port, folder.object)) {
    const Place place = {inode, name};
    if (!tree_.outputs.covers(place)) WICK_TRY(tree_.outputs.recognise(place));
    if (tree_.outputs.covers(place)) return true;
  }
  return false;
}

Result<void> ComingOutputs::await_one(const Capability& folder, const ComingOutput& output,
                                      Instant deadline) {
  ++tree_.loop.counter("mount_outputs_awaited_total");
  proto::AwaitRequest request;
  request.set_name(output.name);
  proto::OutputWaiter& waiter = *request.mutable_waiter();
  waiter.set_claimant_mark(mark_of(claimant_of(tree_.client)));
  waiter.set_id(tree_.loop.random_below(UINT64_MAX));
  const proto::DirectoryCacheStub servers(tree_.client.session.kernel());
  for (Backoff backoff(tree_.loop, 2ms, kLongestPause); tree_.loop.now() < deadline;) {
    const std::vector<uint64_t> locks = held_among(tree_.brackets.held(), output.locks);
    if (locks.empty() || has_stopped_) return {};
    waiter.mutable_locks()->Assign(locks.begin(), locks.end());
    waiter.set_number(waiter.number() + 1);
    if (!WICK_TRY(servers.await_output(folder, request, {tree_.client.deadline()})).is_coming()) return {};
    tree_.loop.sleep_for(backoff.next());
  }
  // The program goes on, so that it lets go of the lock.
  tree_.drafts.failures().note(looked_too_early(output.name));
  return {};
}

bool ComingOutputs::has_met(std::span<const uint64_t> locks) const {
  return std::ranges::any_of(locks, [&](uint64_t lock) { return met_.contains(lock); });
}

Result<void> ComingOutputs::check_own(std::span<const InodeRef> drafts) const {
  std::set<PlaceKey> unchecked = outdated_;
  for (const InodeRef& draft : drafts) unchecked.erase(key_of(draft->target()));
  for (const std::string& name : unchecked | std::views::values) {
    if (!is_journal(name)) return fail(looked_too_early(name));
  }
  return {};
}

// A call is sent only after the one before it has been answered, and while the locks are held.
void ComingOutputs::heard_from(const proto::OutputWaiter& waiter) {
  if (!waiters_.contains(waiter.id())) {
    std::erase_if(waiters_,
                  [&](const auto& each) { return each.second.heard + kWaiterRemembered < tree_.loop.now(); });
    if (waiters_.size() >= kMostWaiters) return;
  }
  Waiter& known = waiters_[waiter.id()];
  if (waiter.number() <= known.said.number()) return;
  known = {waiter, tree_.loop.now(), tree_.output_looks.now(), known.last_call};
  heard_.notify_all();
}

bool ComingOutputs::waits_under(const Waiter& waiter, std::span<const uint64_t> locks) const {
  return waiter.heard + kWaiterRemembered >= tree_.loop.now() &&
         std::ranges::find_first_of(locks, waiter.said.locks()) != locks.end();
}

std::vector<uint64_t> ComingOutputs::waiters_under(std::span<const uint64_t> locks) const {
  std::vector<uint64_t> marks;
  for (const Waiter& waiter : waiters_ | std::views::values) {
    if (waits_under(waiter, locks)) marks.push_back(waiter.said.claimant_mark());
  }
  return marks;
}

bool ComingOutputs::is_held_by_waiter(std::span<const uint64_t> locks) {
  const auto holds = [&, began = tree_.output_looks.now()](const Waiter& waiter) {
    return waiter.held_at > began && waits_under(waiter, locks);
  };
  return !waiters_under(locks).empty() &&
         heard_.wait_for([&] { return std::ranges::any_of(waiters_ | std::views::values, holds); },
                         tree_.loop.now() + kWaiterRemembered);
}

}  // namespace wick::mount
