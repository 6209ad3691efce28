#include "mount/freshness/renewals.h"

#include <sys/socket.h>

#include <algorithm>

#include "client/leases/leases.h"
#include "client/names/cached_directories.h"
#include "mount/drafts/proc_folder.h"
#include "mount/fuse/inode_path.h"
#include "platform/linux/relist.h"
#include "platform/linux/turn_helper.h"
#include "protocol/prefill.h"

namespace wick::mount {
namespace {

constexpr size_t kMissesOfAScan = 4;
// A thread that is slower spends little of its time on names, and they would expire before it came to them.
constexpr Duration kLongestTimeForAName = 200us;
constexpr Duration kLongestPause = 2ms;
// A helper may be queued for a lock that the scan's own lookup holds.
constexpr Duration kLongestWait = 50ms;
constexpr size_t kLeastWindow = 128;
constexpr size_t kLargestWindow = 1024;
// Listing a folder takes three trips through FUSE.
constexpr size_t kLeastInAFolder = 3;

// The next of the names that Linux knows, depth first and below `top`. Those inside come only if it `enters`.
const Inode* next_after(const Inode* inode, bool enters, const Inode* top) {
  if (enters && inode->directory && !inode->directory->children.empty())
    return inode->directory->children.begin()->second;
  for (size_t depth = 0; inode != top && inode->parent && depth < kDeepestHinted;
       ++depth, inode = inode->parent.get()) {
    const auto& siblings = inode->parent->directory->children;
    if (const auto next = siblings.upper_bound(inode->entry.name); next != siblings.end())
      return next->second;
  }
  return nullptr;
}

}  // namespace

Renewals::Scan* Renewals::helped_by(pid_t thread) {
  for (size_t slot = 0; orders_ && thread != 0 && slot < kMostScans; ++slot) {
    if (scans_[slot].is_ordered && (*orders_)[slot].helper == thread) return &scans_[slot];
  }
  return nullptr;
}

Renewals::Scan* Renewals::scan_of(pid_t thread) {
  if (const auto own = std::ranges::find(scans_, thread, &Scan::thread); own != scans_.end()) return own;
  Scan& oldest = *std::ranges::min_element(scans_, {}, &Scan::last_miss);
  return oldest.is_ordered ? nullptr : &(oldest = {.thread = thread});
}

void Renewals::before_lookup(pid_t thread, const Inode& parent, const std::string& name) {
  if (!place_ || thread == 0 || helped_by(thread) != nullptr) return;
  const auto [oldest, end] = parent.directory->children.equal_range(name);
  if (oldest == end || std::prev(end)->second->lookups == 0) return;
  const Inode& inode = *std::prev(end)->second;
  if (!gets_timeout(inode)) return;
  Scan* scan = scan_of(thread);
  std::optional<std::string> path = path_of(inode);
  if (scan == nullptr || !path) return;
  const Duration pause = loop_.now() - std::exchange(scan->last_miss, loop_.now());
  if (*path <= scan->last_path || pause > kLongestPause + scan->renewed * kLongestTimeForAName)
    *scan = {.thread = thread, .last_miss = loop_.now(), .is_ordered = scan->is_ordered};
  scan->last_path = *std::move(path);
  // The folders of a single path come in order too.
  if (!inode.directory) ++scan->misses_in_order;
  const bool has_moved = std::exchange(scan->last_folder, parent.id) != parent.id;
  scan->has_left_folder |= has_moved && scan->misses_in_order > 1;
  if (scan->misses_in_order < kMissesOfAScan || scan->is_ordered) return;
  order(*scan, inode);
  order_done_.wait_for([&] { return !scan->is_ordered; }, loop_.now() + kLongestWait);
}

// A guess must not make the mount call the servers.
bool Renewals::is_leased(const Inode& inode) const {
  const Capability& directory = inode.parent->entry.capability;
  const CachedDirectory* cached = session_.name_cache().cached(directory);
  return cached != nullptr && cached->find(inode.entry.name) != nullptr &&
         session_.leases().ends(group_of(directory.object)) > loop_.now();
}

// Linux asks for any other name each time, whatever a helper does.
bool Renewals::gets_timeout(const Inode& inode) const {
  return !inode.writing && inode.uncached_until <= loop_.now() &&
         !kernel_cache_.expects_change(*inode.parent, inode.entry.name, false);
}

void Renewals::order(Scan& scan, const Inode& after) {
  scan.window = std::clamp(2 * scan.window, kLeastWindow, kLargestWindow);
  scan.names.clear();
  scan.renewed = 0;
  std::vector<const Inode*> directories;
  // Most such threads go through only one folder, as a linker does.
  const Inode* top = scan.has_left_folder ? nullptr : after.parent.get();
  const Inode* inode = &after;
  bool leased = true;
  for (size_t count = 0; count < scan.window; ++count) {
    inode = next_after(inode, leased, top);
    if (inode == nullptr) break;
    leased = is_leased(*inode);
    if (!leased || !gets_timeout(*inode) || kernel_cache_.holds(*inode->parent, inode->entry.name)) continue;
    ++scan.renewed;
    Names& names = scan.names[inode->parent->id];
    if (names.empty()) directories.push_back(inode->parent.get());
    names.push_back({inode->entry.name});
  }
  std::vector<std::string> folders;
  for (const Inode* directory : directories) {
    if (const auto path =
            scan.names[directory->id].size() >= kLeastInAFolder ? path_of(*directory) : std::nullopt)
      folders.push_back("./" + *path);
  }
  if (folders.empty() || !start_helpers()) {
    scan.misses_in_order = scan.window = 0;
    scan.renewed = 0;
    return;
  }
  const TurnOrder sent = {.token = &scan - scans_.data()};
  (*orders_)[sent.token].folders = std::move(folders);
  scan.is_ordered = send(helpers_.get(), &sent, sizeof sent, MSG_DONTWAIT | MSG_NOSIGNAL) == sizeof sent;
}

bool Renewals::start_helpers() {
  if (helpers_) return true;
  orders_ = std::make_shared<Orders>();
  auto started = start_turn_helper([orders = orders_, place = *place_](const TurnOrder& sent) {
    Order& order = (*orders)[sent.token];
    const Descriptor root(open(place.folder.c_str(), O_PATH | O_CLOEXEC));
    if (device_at(root.get(), "") != place.device) return;
    order.helper = gettid();
    for (const std::string& folder : order.folders) relist(root.get(), folder.c_str(), kMoreToPrefill);
    order.helper = 0;
  });
  if (!started) return false;
  helpers_ = *std::move(started);
  watch_ = loop_.watch(helpers_.get(), [this] { receive(); });
  return true;
}

void Renewals::receive() {
  for (TurnOrder done; recv(helpers_.get(), &done, sizeof done, MSG_DONTWAIT) == sizeof done;)
    scans_.at(done.token).is_ordered = false;
  order_done_.notify_all();
}

std::optional<Renewals::Names> Renewals::take_names(pid_t thread, const Inode& directory) {
  Scan* scan = helped_by(thread);
  if (scan == nullptr) return std::nullopt;
  return std::exchange(scan->names[directory.id], {});
}

}  // namespace wick::mount
