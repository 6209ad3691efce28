#include "mount/outputs/output_times.h"

#include <filesystem>
#include <ranges>

#include "client/claims/name_claim.h"
#include "mount/files/patience.h"
#include "mount/tree.h"

namespace wick::mount {
namespace {

constexpr size_t kMostOwn = 1 << 16;
constexpr size_t kCallsAtOnce = 16;
// Two tasks may each be waiting for the other's claim, so the wait is short.
constexpr Duration kLongestHold = 1s;
constexpr Duration kTimeToCheckASource = 200us;
// Linux gives local files the time of its last tick.
constexpr Duration kLongestTick = 10ms;

}  // namespace

void OutputTimes::begin() {
  began_ = std::min(tree_.loop.wall_time(), tree_.committer.wall_time()) - kLongestTick.count();
}

// A time since the job began is that of one of its writes, which `mv` from `/tmp` has carried over.
bool OutputTimes::has_chosen_time(const Inode& inode) const {
  return inode.time_set && !inode.only_touched && inode.entry.modified < began_;
}

void OutputTimes::watch(const Place& output) {
  if (const auto [at, is_new] = watches_.try_emplace(output.key(), output); is_new) claim(at->second);
}

void OutputTimes::claim(Watch& watch) {
  const auto recalled = [this, &watch](const proto::RecallRequest&) {
    committed_.wait_for(
        [&] { return !committing_; },
        tree_.loop.now() + kLongestHold + kTimeToCheckASource * static_cast<int64_t>(sources_));
    watch.seen = true;
    return Claim::answer(proto::RecallReply::RELEASED);
  };
  Client client = tree_.client;
  client.timeout = kPatienceWithClaims;
  const auto claim =
      std::make_shared<Claim>(client, Claim::Handlers{recalled, [&watch] { watch.seen = true; }});
  watch.claim = claim;
  if (claim_name(client, *claim, watch.place.parent->entry.capability, watch.place.name, std::nullopt))
    return;
  watch.seen = true;
  claim->release_soon();
}

// The directories above it count too, since replacing one gives the path another file.
void OutputTimes::note_read(const Inode& inode) {
  if (tree_.outputs.empty()) return;
  for (const Inode* at = &inode; at->parent; at = at->parent.get()) {
    const Place place = {at->parent, at->entry.name};
    if (at->parent->entry.sealed || own_.contains(place.key()) || tree_.outputs.covers(place)) continue;
    Folder& folder = folders_.try_emplace(place.key().first, at->parent->entry.capability).first->second;
    if (!folder.sources
             .try_emplace(place.name, at->entry.kind, at->entry.capability.object, at->entry.modified)
             .second)
      return;
    ++sources_;
  }
}

void OutputTimes::note_change(const Place& place) {
  if (const auto folder = folders_.find(place.key().first); folder != folders_.end())
    sources_ -= folder->second.sources.erase(place.name);
  // One that is left out counts as a source if the job reads it later, which does no harm.
  if (own_.size() < kMostOwn) own_.insert(place.key());
}

void OutputTimes::note_listing(const InodeRef& directory) {
  if (!tree_.outputs.empty()) listed_.try_emplace(directory->entry.capability.object, directory);
}

// A wildcard that found the job's sources in this folder would now find other files with their endings too.
Result<int64_t> OutputTimes::last_addition(const InodeRef& directory, const Folder& folder) const {
  const auto ending_of = [](const std::string& name) { return std::filesystem::path(name).extension(); };
  std::set<std::filesystem::path> endings;
  for (const std::string& name : folder.sources | std::views::keys) endings.insert(ending_of(name));
  endings.erase("");
  int64_t latest = INT64_MIN;
  if (endings.empty()) return latest;
  WICK_TRY(Names(tree_.client).list({folder.capability}, [&](const Entry& entry) {
    const Place place = {directory, entry.name};
    if (entry.modified > latest && endings.contains(ending_of(entry.name)) &&
        !folder.sources.contains(entry.name) && entry.changed >= began_ && !own_.contains(place.key()) &&
        !tree_.outputs.covers(place))
      latest = entry.modified;
    return Result<void>();
  }));
  return latest;
}

int64_t OutputTimes::last_edit() {
  const std::map<uint64_t, Folder> folders = std::exchange(folders_, {});
  std::vector<std::pair<const Capability*, const std::pair<const std::string, Source>*>> sources;
  for (const Folder& folder : folders | std::views::values) {
    for (const auto& each : folder.sources) sources.emplace_back(&folder.capability, &each);
  }
  int64_t latest = INT64_MIN;
  const Result<void> known =
      parallel_for(tree_.loop, sources.size(), kCallsAtOnce, [&](size_t index) -> Result<void> {
        tree_.loop.yield();  // A cached answer does not block.
        const auto& [name, source] = *sources[index].second;
        const std::optional<Entry> now =
            WICK_TRY(tree_.committer.lookup(tree_.client, *sources[index].first, name)).value;
        const bool is_same_kind = now && now->kind == source.kind;
        if (is_same_kind && now->capability.object == source.object &&
            (source.kind == EntryKind::directory || now->modified == source.modified))
          return {};
        // Only a file's own entry tells the time of what its path leads to now.
        latest = std::max(latest, is_same_kind && source.kind == EntryKind::file ? now->modified : INT64_MAX);
        return {};
      });
  for (const auto& [object, directory] : std::exchange(listed_, {})) {
    if (const auto folder = folders.find(object); known && folder != folders.end())
      latest = std::max(latest, last_addition(directory, folder->second).value_or(INT64_MAX));
  }
  return known ? latest : INT64_MAX;
}

void OutputTimes::stamp(std::span<const InodeRef> held) {
  std::vector<InodeRef> outputs;
  std::ranges::copy_if(held, std::back_inserter(outputs), [&](const InodeRef& inode) {
    return has_new_bytes(*inode) && !has_chosen_time(*inode);
  });
  std::ranges::sort(outputs, {}, [](const InodeRef& inode) { return inode->entry.modified; });
  const auto was_seen = [&](const InodeRef& inode) {
    const auto watch = watches_.find(Place{inode->parent, inode->entry.name}.key());
    return watch != watches_.end() && watch->second.seen;
  };
  // Those that were written after it may have been made from it, so they keep their order.
  outputs.erase(outputs.begin(), std::ranges::find_if(outputs, was_seen));
  committing_ = true;
  if (outputs.empty()) return;

  // Nothing may be built from the old version between the new time and the commit, so that is kept short.
  std::ignore = parallel_for(tree_.loop, outputs.size(), kCallsAtOnce, [&](size_t index) {
    Inode& inode = *outputs[index];
    if (!tree_.publisher.has_upload(inode)) tree_.publisher.upload_ahead(inode);
    if (was_seen(outputs[index])) claim(watches_.at(Place{inode.parent, inode.entry.name}.key()));
    return Result<void>();
  });
  // The time comes first, so that an edit which is not found is later.
  int64_t now = tree_.committer.wall_time();
  const int64_t edited = last_edit();
  for (const InodeRef& inode : outputs) {
    if (inode->entry.modified >= edited && inode->entry.modified < now)
      inode->entry.modified = inode->entry.changed = now++;
  }
}

void OutputTimes::end() {
  committing_ = false;
  committed_.notify_all();
  for (Watch& watch : watches_ | std::views::values) watch.claim->release_soon();
}

}  // namespace wick::mount
