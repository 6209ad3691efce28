#include "mount/behind/occupied_directories.h"

#include <ranges>

#include "client/claims/claimed_mkdir.h"
#include "client/names/name_calls.h"
#include "mount/tree.h"
#include "protocol/safety_times.h"

namespace wick::mount {
namespace {

// An isolated job that has saved its file by then takes no claim at all.
constexpr Duration kUpkeepPeriod = 100ms;
constexpr Duration kKeptIdle = 10s;
// A new directory may be a lock, which another machine will want to remove if this one dies.
constexpr Duration kKeptUnused = 1s;
constexpr size_t kMostKeptIdle = 1024;
constexpr size_t kCallsAtOnce = 32;

// A reservation, or the claim under which a draft is queued, keeps the directory too.
bool is_unknown_to_servers(const Inode& inode) {
  return inode.parent && inode.unpublished() && inode.entry.version == 0 && !inode.writing->reservation &&
         !inode.writing->is(DraftState::queued);
}

}  // namespace

std::set<uint64_t> OccupiedDirectories::with_new_files(bool unless_claimed) const {
  std::set<uint64_t> directories;
  for (const auto& inodes : {tree_.drafts.open_files(), tree_.drafts.held_files()}) {
    for (const InodeRef& inode : inodes) {
      if (!is_unknown_to_servers(*inode)) continue;
      const Capability& directory = inode->parent->entry.capability;
      if (!unless_claimed || !tree_.claimed_names.find_open(directory, inode->entry.name))
        directories.insert(directory.object);
    }
  }
  return directories;
}

Result<std::shared_ptr<void>> OccupiedDirectories::enter(const Capability& directory) {
  OccupancyRef& known = occupied_[{directory.object, directory.grant}];
  if (!known) known = std::make_shared<Occupancy>(loop_, directory);
  const OccupancyRef occupancy = known;
  occupancy->directory = directory;
  occupancy->kept_until = loop_.now() + kKeptIdle;
  occupancy->refused = false;
  ++occupancy->entering;
  std::shared_ptr<void> entered(nullptr, [occupancy](void*) { --occupancy->entering; });
  start_upkeep();
  if (tree_.behind.enabled()) {
    occupancy->put_off = true;
  } else {
    WICK_TRY(take(*occupancy));
  }
  return entered;
}

Result<Entry> OccupiedDirectories::make_directory(const Target& target, uint32_t mode) {
  const auto occupancy = std::make_shared<Occupancy>(loop_, Capability());
  occupancy->claim = new_claim(*occupancy);
  occupancy->stands = true;
  proto::ClaimTerms terms = occupancy->claim->terms();
  terms.set_purpose(proto::ClaimTerms::OCCUPY);
  Entry made = WICK_TRY(mkdir_with_claim(tree_.client, target, {}, mode, *occupancy->claim, terms)).entry;
  occupancy->directory = made.capability;
  occupancy->kept_until = loop_.now() + kKeptUnused;
  occupied_.emplace(std::pair(made.capability.object, made.capability.grant), occupancy);
  start_upkeep();
  return made;
}

std::unique_ptr<Claim> OccupiedDirectories::new_claim(Occupancy& occupancy) {
  const auto lost = [&occupancy] { occupancy.stands = false; };
  return std::make_unique<Claim>(
      tree_.client,
      Claim::Handlers{[this, &occupancy](const proto::RecallRequest&) { return recalled(occupancy); }, lost});
}

void OccupiedDirectories::start_upkeep() {
  if (upkeep_.size() == 0) upkeep_.spawn([this] { keep_up(); });
}

Result<void> OccupiedDirectories::take(Occupancy& occupancy) {
  const Instant deadline = tree_.client.deadline();
  const Semaphore::Held turn = occupancy.turn.acquire(1, deadline);
  if (!turn) return fail(Code::timeout, "the servers did not answer");
  if (occupancy.stands && occupancy.claim->safe_until() > loop_.now()) return {};
  // An earlier claim that may still stand is released only once this one has taken its place.
  const std::unique_ptr<Claim> earlier = std::move(occupancy.claim);
  occupancy.claim = new_claim(occupancy);
  proto::ChangeRequest request;
  *request.mutable_origin() = name_calls::origin_of(tree_.client);
  proto::NameEdit& edit = *request.add_edits();
  edit.mutable_occupy();
  *edit.mutable_claim() = occupancy.claim->terms();
  occupancy.claim->asked_of(group_of(occupancy.directory.object));
  occupancy.stands = true;
  const Instant asked = loop_.now();
  const auto taken =
      proto::DirectoryStub(tree_.client.session.kernel()).change(occupancy.directory, request, {deadline});
  if (!taken) {
    occupancy.stands = false;
    return fail(taken.error());
  }
  occupancy.claim->granted(asked, kClaimSilence);
  ++loop_.counter("mount_directories_occupied_total");
  return {};
}

proto::RecallReply OccupiedDirectories::recalled(Occupancy& occupancy) {
  if (occupancy.entering > 0 || with_new_files().contains(occupancy.directory.object))
    return Claim::answer(proto::RecallReply::KEPT);
  occupancy.stands = false;
  return Claim::answer(proto::RecallReply::RELEASED);
}

// If a claim cannot be had, the file's save meets the same error, and reports it.
void OccupiedDirectories::take_all(std::vector<OccupancyRef> wanted) {
  // A job's claim on a whole directory serves as well, and such a directory may not have been committed yet.
  std::erase_if(wanted, [&](const OccupancyRef& each) { return tree_.claimed.find_open(each->directory); });
  if (wanted.empty() || ended_) return;
  const std::set<uint64_t> needed = with_new_files();
  // So do claims on all the new names. The occupancy is taken before one of those is given back.
  const std::set<uint64_t> needed_now = with_new_files(true);
  std::erase_if(wanted, [&](const OccupancyRef& each) {
    if (needed.contains(each->directory.object)) return !needed_now.contains(each->directory.object);
    each->put_off &= each->entering > 0;
    return true;
  });
  std::ignore = parallel_for(loop_, wanted.size(), kCallsAtOnce, [&](size_t index) {
    Occupancy& occupancy = *wanted[index];
    const Result<void> taken = take(occupancy);
    if (!taken && tree_.claimed.includes(occupancy.directory.object)) return Result<void>();
    occupancy.put_off = false;
    occupancy.refused = !taken && !is_outage(taken.error());
    return Result<void>();
  });
}

void OccupiedDirectories::catch_up() {
  std::vector<OccupancyRef> wanted;
  std::ranges::copy_if(occupied_ | std::views::values, std::back_inserter(wanted), &Occupancy::put_off);
  take_all(std::move(wanted));
}

// A claim that was lost while the servers could not reach this mount is taken again here.
void OccupiedDirectories::keep_up() {
  while (!occupied_.empty()) {
    loop_.sleep_for(kUpkeepPeriod);
    const std::set<uint64_t> needed = with_new_files();
    const bool crowded = occupied_.size() > kMostKeptIdle;
    std::vector<OccupancyRef> wanted;
    std::vector<OccupancyRef> idle;
    for (const OccupancyRef& occupancy : occupied_ | std::views::values) {
      if (needed.contains(occupancy->directory.object) || occupancy->entering > 0) {
        occupancy->kept_until = loop_.now() + kKeptIdle;
        if (!occupancy->stands && !occupancy->refused) wanted.push_back(occupancy);
      } else if (crowded || !occupancy->stands || occupancy->kept_until < loop_.now()) {
        idle.push_back(occupancy);
      }
    }
    for (const OccupancyRef& each : idle) occupied_.erase({each->directory.object, each->directory.grant});
    idle.clear();
    take_all(std::move(wanted));
  }
}

}  // namespace wick::mount
