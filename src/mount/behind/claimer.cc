#include "mount/behind/claimer.h"

#include "client/names/cached_directories.h"
#include "mount/tree.h"

namespace wick::mount {
namespace {

// A job with one output gains nothing by claiming a directory. That output may be written, renamed and given
// a mode.
constexpr uint32_t kClaimAtNewName = 2;
constexpr uint32_t kClaimAtOtherChange = 4;
// A job that has changed this many of a directory's subdirectories is taken to be working through them all.
constexpr uint32_t kClaimAtSubdirectory = 4;
constexpr size_t kMostSubdirectories = 300;
constexpr size_t kMostRemembered = 4096;

}  // namespace

Claimer::Claimer(Tree& tree, CommitQueue& queue) : tree_(tree), queue_(queue), threads_(tree.loop) {}

ClaimedRef Claimer::directory_for(const Inode& directory, Change change) {
  tree_.drafts.wait_for_releases_in_hand();
  queue_.wait_for_room();
  tree_.committer.claim(claims_for(directory, change));
  return tree_.claimed.find_open(directory.entry.capability);
}

// The servers lease a directory whole only while it is small, and few machines change it.
bool Claimer::is_quiet(const Inode& directory) const {
  const CachedDirectory* cached = tree_.client.session.name_cache().cached(directory.entry.capability);
  return cached != nullptr && cached->whole();
}

std::vector<WantedClaim> Claimer::claims_for(const Inode& directory, Change change) {
  const Capability& capability = directory.entry.capability;
  if (change == Change::counted || !tree_.claimed.may_claim(capability)) return {};
  const bool follows_others = !interest_.empty();
  if (interest_.size() >= kMostRemembered) interest_.clear();
  const uint32_t changes = ++interest_[capability.object].changes;

  std::vector<WantedClaim> wanted;
  if (changes >= (change == Change::other ? kClaimAtOtherChange : kClaimAtNewName)) {
    if (is_quiet(directory) || !tree_.behind.habits().is_nearly_done())
      wanted.push_back({capability, WantedClaim::Basis::need});
  } else if (is_quiet(directory) && (follows_others || change == Change::reserves_name)) {
    wanted.push_back({capability, WantedClaim::Basis::guess});
  }
  const InodeRef parent = directory.parent;
  if (parent && changes == 1 &&
      ++interest_[parent->entry.capability.object].changed_subdirectories == kClaimAtSubdirectory) {
    add_subdirectories(*parent, wanted);
  }
  return wanted;
}

void Claimer::add_subdirectories(const Inode& parent, std::vector<WantedClaim>& wanted) {
  std::vector<WantedClaim> found;
  const auto add = [&](const Entry& entry) {
    const bool is_wanted = !wanted.empty() && wanted.front().directory.same_object(entry.capability);
    if (entry.home && !entry.sealed && !is_wanted)
      found.push_back({entry.capability, WantedClaim::Basis::guess});
    return found.size() <= kMostSubdirectories;
  };
  if (const ClaimedRef own = tree_.claimed.find(parent.entry.capability)) {
    for (const auto& [name, entry] : own->entries) add(entry);
  } else if (const CachedDirectory* cached =
                 tree_.client.session.name_cache().cached(parent.entry.capability)) {
    cached->each_entry({}, add);
  }
  if (found.size() <= kMostSubdirectories) wanted.insert(wanted.end(), found.begin(), found.end());
}

Result<std::unique_ptr<Reservation>> Claimer::reserve(const Place& place) {
  // Such a file may be a lock, and a task's outputs are judged by what the servers know of its locks.
  if (tree_.outputs.empty()) {
    note_write(place, Habits::Write::EXCLUSIVE);
    if (auto own = tree_.claimed_names.reserve(directory_of(place), place.name)) return own;
    if (const ClaimedNameRef name = queue_.claim_on_removed(place))
      return name->reservations.reserve(place.name);
  }
  queue_.wait_for_removal(*place.parent, place.name);
  if (const ClaimedRef claimed = directory_for(*place.parent, Change::reserves_name))
    return tree_.claimed.reserve(claimed, place.name);
  const uint64_t directory = place.parent->entry.capability.object;
  if (tree_.claimed.includes(directory) || queue_.keeps_reserved(place.name)) queue_.flush();
  auto reservation = WICK_TRY(tree_.committer.reserve(place.target(), [this, directory, name = place.name] {
    tree_.drafts.collect_closes();
    if (queue_.keeps_reserved(name) || queue_.touches(directory)) queue_.flush();
  }));
  if (hiding_.size() >= kMostRemembered) hiding_.clear();
  hiding_.insert(reservation->token());
  return reservation;
}

bool Claimer::claim_name(const Inode& inode) {
  if (!tree_.drafts.may_publish(inode)) return false;
  const Place place = {inode.parent, inode.entry.name};
  const Capability& directory = place.parent->entry.capability;
  const Writing& writing = *inode.writing;
  if (tree_.claimed.includes(directory.object) || !directory.allows(kRead)) return false;
  // Other machines add to a log too, so its name would only be recalled.
  if (writing.is_log || writing.is_merged()) return false;
  if (writing.reservation) return tree_.claimed_names.find_open(directory, place.name) != nullptr;
  // If the name is still as this mount knows it, nothing that another machine does can make the save fail.
  const auto known = writing.hides_entry ? std::nullopt : std::optional(inode.entry.version);
  return tree_.claimed_names.take(directory, place.name, known) && inode.unpublished() &&
         inode.parent == place.parent && inode.entry.name == place.name;
}

// A directory that the job makes is claimed whole anyway.
void Claimer::note_write(const Place& place, Habits::Write::Kind kind) {
  if (const ClaimedRef claimed = tree_.claimed.find(directory_of(place)); !claimed || !claimed->is_new)
    tree_.behind.habits().note_write(place.path(), kind);
}

void Claimer::expect_close(const InodeRef& inode) {
  if (!tree_.drafts.may_publish(*inode) || inode->writing->reservation) return;
  inode->writing->close_expected = true;
  const InodeRef parent = inode->parent;
  if (!inode->writing->is_log)
    note_write({parent, inode->entry.name},
               inode->entry.version != 0 ? Habits::Write::REPLACES : Habits::Write::CREATES);
  if (tree_.claimed.includes(parent->entry.capability.object)) return;
  if (const auto name = tree_.claimed_names.find(parent->entry.capability, inode->entry.name);
      name && (name->is_unused_guess || name->state == ClaimedName::State::held))
    return threads_.spawn([this, inode] { claim_name(*inode); });
  std::vector<WantedClaim> wanted = claims_for(*parent, Change::makes_name);
  // A busy directory's claim may well be refused, so the name's does not wait for that answer.
  if (wanted.empty() || !is_quiet(*parent)) threads_.spawn([this, inode] { claim_name(*inode); });
  if (!wanted.empty()) threads_.spawn([this, wanted = std::move(wanted)] { tree_.committer.claim(wanted); });
}

bool Claimer::hides_name(const Writing& writing) const {
  return writing.reservation && hiding_.contains(writing.reservation->token());
}

bool Claimer::covers_close(const Inode& inode) {
  const Writing& writing = *inode.writing;
  if (hides_name(writing)) return true;
  const InodeRef parent = inode.parent;
  if (!parent) return false;
  if (tree_.claimed_names.find(parent->entry.capability, inode.entry.name) && claim_name(inode)) return true;
  // A claim for the sake of a log that other jobs are saving would only be recalled.
  const AppendQueues* queues = tree_.publisher.append_queues.get();
  const bool is_shared = queues != nullptr && queues->is_in_use(Place{parent, inode.entry.name}.key());
  if (!directory_for(*parent, writing.close_expected || is_shared ? Change::counted : Change::makes_name))
    return claim_name(inode);
  return inode.parent == parent;
}

}  // namespace wick::mount
