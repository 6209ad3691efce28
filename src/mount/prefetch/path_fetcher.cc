#include "mount/prefetch/path_fetcher.h"

#include <ranges>

#include "client/files/file_cache.h"
#include "client/leases/leases.h"
#include "client/leases/permits.h"
#include "client/names/cached_directories.h"
#include "protocol/safety_times.h"

namespace wick::mount {
namespace {

constexpr size_t kMostEntriesOfATree = 4096;
constexpr uint64_t kMostBytesOfATree = 32 << 20;
constexpr size_t kPartsAtOnce = 64;
// A wrong profile wastes this much, and a right one hides a stall of a tenth of a second.
constexpr uint64_t kLongestLead = 32 << 20;
// A job that keeps picking at files which are too large to fetch whole is no short job. So this many refusals
// cost its allowance as much as the file would have.
constexpr uint64_t kRefusalsForAFile = 32;
// A sequence's guesses run ahead by three files for each that is read.
constexpr uint64_t kCreditForAByteRead = 3;
// While the servers' links are full, only this part of each first credit is left, so that right guesses can
// still earn more.
constexpr uint64_t kTrustOnFullLinks = 16;
// Most programs have started by then, and their own reads keep the leases running.
constexpr Duration kKeptFreshFor = 3s;

}  // namespace

PrefetchedPaths PathFetcher::resolve(std::span<const std::string> paths, std::string_view hints) const {
  PrefetchedPaths found = client_.session.name_cache()
                              .prefetch(client_, {.root = client_.login.root,
                                                  .paths = paths,
                                                  .hints = hints,
                                                  .mounted_at = mounted_at_,
                                                  .claimed = claimed_})
                              .value_or(PrefetchedPaths());
  found.entries.resize(paths.size());
  return found;
}

PrefetchedPaths PathFetcher::resolve(std::span<const Profile::Use* const> uses,
                                     std::string_view hints) const {
  std::vector<std::string> paths;
  paths.reserve(uses.size());
  for (const Profile::Use* use : uses)
    paths.push_back(use->need == Need::listing ? use->path + '/' : use->path);
  return resolve(paths, hints);
}

void PathFetcher::fetch(std::span<const Profile::Use* const> uses,
                        std::span<const std::optional<Entry>> entries) {
  std::vector<File> small;
  std::vector<Capability> capabilities;
  LargeFiles large;
  std::vector<PartPlan::Part> parts;
  for (size_t index = 0; index < uses.size(); ++index) {
    const std::optional<Entry>& entry = entries[index];
    if (uses[index]->need != Need::contents || !entry || entry->kind != EntryKind::file) continue;
    if (!is_large(entry->file())) {
      small.push_back(entry->file());
      continue;
    }
    const auto file = files::OpenFile::from(entry->file());
    const uint64_t object = entry->capability.object;
    if (!file || !entry->capability.allows(kRead) || !large.emplace(object, *file).second) continue;
    capabilities.push_back(entry->capability);
    if (const files::Extent all{0, file->size};
        uses[index]->is_read_all_over(all.end) && affords_whole(all.end)) {
      for (const uint64_t chunk : all.chunks())
        parts.push_back({uses[index]->chunks.begin()->second.turn, object, chunk, all.leaves_in(chunk)});
      continue;
    }
    for (const auto& [chunk, history] : uses[index]->chunks) {
      const files::Leaves all = files::Extent{0, file->size}.leaves_in(chunk);
      if (const files::Leaves leaves = uses[index]->likely_leaves(history) & all)
        parts.push_back({history.turn, object, chunk, leaves, leaves != all});
    }
  }
  client_.session.permits().prefetch(capabilities);
  Files(client_).prefetch(small);
  follow(PartPlan(std::move(parts)), large);
}

uint64_t PathFetcher::withheld(uint64_t trust) const {
  return client_.session.file_cache().fetcher.are_links_full() ? trust - trust / kTrustOnFullLinks : 0;
}

void PathFetcher::follow(PartPlan plan, const LargeFiles& files) {
  FileCache& cache = client_.session.file_cache();
  const std::shared_ptr<void> sharers = cache.profiles_followed;
  const auto lead = [&] {
    return std::min(kLongestLead, cache.chunks.capacity() / 2 / static_cast<uint64_t>(sharers.use_count()));
  };
  Signal moved_on(client_.session.loop());
  const auto listed = followings_.insert(followings_.end(), {&plan, &moved_on});
  const Finally ended([&] { followings_.erase(listed); });
  Semaphore slots(client_.session.loop(), kPartsAtOnce);
  Threads calls(client_.session.loop());
  for (const PartPlan::Part& part : plan.parts()) {
    moved_on.wait_for([&] { return plan.is_due(part, lead()); });
    const files::OpenFile& file = files.at(part.object);
    const auto lacking = [&] { return cache.fetcher.lacking(file, part.chunk, part.unread); };
    if (lacking() == 0) continue;
    const auto affords = [&] {
      return plan.affords(part, static_cast<int64_t>(withheld(PartPlan::kFirstCredit)));
    };
    if (!affords()) {
      moved_on.wait_for([&] { return affords() || plan.is_passed(part); });
      if (plan.is_passed(part)) continue;
    }
    plan.note_fetch(part, lacking());
    calls.spawn([&, slot = slots.acquire()] {
      std::ignore = cache.fetcher.bring(file, part.chunk, part.unread, client_.timeout);
    });
  }
  calls.join();
}

void PathFetcher::note_read(uint64_t object, files::Extent read) {
  for (const Following& following : followings_) {
    if (following.plan->note_read(object, read)) following.moved_on->notify_one();
  }
  const auto unread = unread_starts_.find(object);
  if (unread == unread_starts_.end()) return;
  const uint64_t bytes = std::min(unread->second, read.within({0, files::kBytesPrefetched}).size());
  credit_for_starts_ += kCreditForAByteRead * bytes;
  unread->second -= bytes;
  if (unread->second == 0) unread_starts_.erase(unread);
}

bool PathFetcher::affords_whole(uint64_t size) {
  const bool affords = size + withheld(kAllowanceForWholeFiles) <= allowance_for_whole_files_;
  allowance_for_whole_files_ -=
      std::min(allowance_for_whole_files_, affords ? size : size / kRefusalsForAFile);
  return affords;
}

void PathFetcher::guess_starts(std::vector<File> files) {
  std::erase_if(files, [this](const File& file) {
    if (!is_large(file)) return false;
    const uint64_t bytes = std::min(file.size, files::kBytesPrefetched);
    if (bytes + withheld(kFirstCreditForStarts) > credit_for_starts_ ||
        !unread_starts_.emplace(file.capability.object, bytes).second)
      return true;
    credit_for_starts_ -= bytes;
    return false;
  });
  Files(client_).prefetch(files);
}

void PathFetcher::keep_fresh(std::span<const Profile::Use* const> uses, std::string_view hints) const {
  Session& session = client_.session;
  const auto life_changes = [&] {
    uint64_t count = 0;
    proto::LeaseRequest unsent;
    for (GroupId group = 0; group < kMostGroups; ++group)
      count += session.leases().ask(group, unsent).life_changes;
    return count;
  };
  uint64_t seen = life_changes();
  for (const Instant until = session.loop().now() + kKeptFreshFor; session.loop().now() < until;) {
    session.loop().sleep_for(kRenewWhenLeft / 2);
    // A profile need not name the folders on its paths, so every lease that the node has is renewed.
    std::ignore = session.leases().expect_use();
    const uint64_t before = std::exchange(seen, life_changes());
    if (seen == before) continue;
    const PrefetchedPaths found = resolve(uses, hints);
    std::vector<Capability> files;
    for (size_t index = 0; index < uses.size(); ++index) {
      const std::optional<Entry>& entry = found.entries[index];
      if (uses[index]->need == Need::contents && entry && entry->kind == EntryKind::file)
        files.push_back(entry->capability);
    }
    session.permits().prefetch(files);
  }
}

void PathFetcher::fetch_starts(std::span<const std::string> paths) {
  std::vector<File> files;
  for (const std::optional<Entry>& entry : resolve(paths).entries) {
    if (entry && entry->kind == EntryKind::file) files.push_back(entry->file());
  }
  guess_starts(std::move(files));
}

void PathFetcher::fetch_tree(const std::string& top) {
  size_t entries = 0;
  uint64_t bytes = 0;
  const auto has_room = [&] { return entries < kMostEntriesOfATree && bytes < kMostBytesOfATree; };
  for (std::vector<std::string> folders = {top + '/'}; !folders.empty() && has_room();) {
    const std::vector<std::string> level = std::exchange(folders, {});
    std::vector<File> files;
    for (size_t index = 0; const std::optional<Entry>& folder : resolve(level).entries) {
      const std::string& path = level[index++];
      const CachedDirectory* cached =
          folder ? client_.session.name_cache().cached(folder->capability) : nullptr;
      if (cached == nullptr) continue;
      cached->each_entry({}, [&](const Entry& entry) {
        if (entry.kind == EntryKind::directory) folders.push_back(path + entry.name + '/');
        if (entry.kind == EntryKind::file) bytes += files.emplace_back(entry.file()).size;
        ++entries;
        return has_room();
      });
    }
    guess_starts(std::move(files));
  }
}

}  // namespace wick::mount
