#include "mount/fuse/makers.h"

#include <algorithm>
#include <ctime>
#include <map>
#include <ranges>

#include "mount/fuse/proc_folder.h"

namespace wick::mount {
namespace {

// About 4 MB.
constexpr size_t kMostNames = 1 << 16;

uint64_t hash_of(const Place& place) {
  const auto [directory, name] = place.key();
  return std::hash<std::string>()(std::to_string(directory) + '/' + name);
}

Duration since_boot() {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec);
}

// Linux has just looked the name up, so the newest inode there is the one that it means.
std::optional<uint64_t> number_at(const Inodes& inodes, const Place& place) {
  const std::vector<InodeRef> there = inodes.at_name(*place.parent, place.name);
  if (there.empty()) return std::nullopt;
  return there.back()->number;
}

}  // namespace

void Makers::made(pid_t thread, const Place& place, const Inode& inode) {
  if (makers_.size() >= kMostNames) make_room();
  makers_[hash_of(place)] = {processes_.process_of(thread), since_boot(), program_of(thread), inode.number};
}

// It is 0 for every program that Linux hides from the mount.
uint64_t Makers::program_of(pid_t thread) const {
  return processes_.folder()->identity_of(thread, "exe").number;
}

// Linux gives the id 0 to every process that the mount cannot see.
bool Makers::is_maker(pid_t thread, const Place& place) const {
  const auto found = makers_.find(hash_of(place));
  if (found == makers_.end() || thread == 0) return false;
  const Maker& maker = found->second;
  return processes_.process_of(thread) == maker.process && program_of(thread) == maker.program &&
         number_at(inodes_, place) == maker.inode_number &&
         processes_.started_after_boot(maker.process) <= maker.since_boot;
}

// The old name's record stays, since the move may fail. So it does for a removal.
void Makers::moving(pid_t thread, const Place& from, const Place& to) {
  if (is_maker(thread, from)) made(thread, to, *inodes_.at_name(*from.parent, from.name).back());
}

std::shared_ptr<void> Makers::removing(pid_t thread, const Place& place) {
  if (!is_maker(thread, place)) return nullptr;
  return {nullptr, [this, mark = tidying_.insert(place.key())](void*) { tidying_.erase(mark); }};
}

// Processes that have ended lose all their names, and those that have made the most lose their older ones. So
// an archive that is being unpacked does not push a lock out.
void Makers::make_room() {
  std::map<pid_t, std::vector<Duration>> times;
  for (const Maker& maker : makers_ | std::views::values) times[maker.process].push_back(maker.since_boot);
  std::map<pid_t, Duration> oldest_kept;
  const std::vector<pid_t> listed = processes_.folder()->numbers(".");
  const std::set<pid_t> running(listed.begin(), listed.end());
  std::erase_if(times, [&](const auto& each) {
    if (running.contains(each.first)) return false;
    oldest_kept[each.first] = Duration::max();
    return true;
  });
  const size_t share = kMostNames / 2 / std::max<size_t>(times.size(), 1);
  for (auto& [process, made] : times) {
    if (made.size() <= share) continue;
    const auto last_dropped = made.begin() + static_cast<ptrdiff_t>(made.size() - share - 1);
    std::ranges::nth_element(made, last_dropped);
    oldest_kept[process] = *last_dropped + Duration(1);
  }
  std::erase_if(makers_,
                [&](const auto& each) { return each.second.since_boot < oldest_kept[each.second.process]; });
}

}  // namespace wick::mount
