#include "mount/freshness/linux_names.h"

#include <fmt/format.h>
#include <sys/socket.h>

#include <algorithm>
#include <ranges>

#include "client/leases/output_gate.h"
#include "client/names/shown_links.h"
#include "mount/names/claimed_directories.h"
#include "protocol/name_returns.h"

namespace wick::mount {
namespace {

constexpr size_t kMostApplying = 256;
constexpr size_t kLongestPath = 2048;
// After this long the command is run again, which is better than a wait that may have no end.
constexpr Duration kPatience = 3s;
constexpr Duration kFirstLookPause = 250us;
constexpr Duration kLongestLookPause = 20ms;
constexpr Duration kFirstOrderPause = 2ms;
constexpr uint32_t kMostListings = 2;
constexpr size_t kMostChanged = 1024;
// Linux estimates a thread's time outside itself from samples, so less than this proves nothing.
constexpr Duration kProofOfRunning = 30ms;

// Others, such as a read ahead, may have been queued before the thread's last answer.
bool is_made_by_its_thread(uint32_t opcode) {
  switch (opcode) {
    case FUSE_READ:
    case FUSE_WRITE:
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR:
    case FUSE_FORGET:
    case FUSE_BATCH_FORGET:
    case FUSE_INTERRUPT:
      return false;
    default:
      return true;
  }
}

// From the root, by the names that Linux has. Nothing if it is long.
std::optional<std::string> path_in_linux(const Inode& directory) {
  std::string path = ".";
  const Inode* each = &directory;
  for (; each->parent && path.size() < kLongestPath; each = each->parent.get())
    path = fmt::format("{}{}/{}", shows_as_symlink(each->entry) ? kHiddenPrefix : "", each->entry.name, path);
  return each->id == FUSE_ROOT_ID ? std::optional(path) : std::nullopt;
}

}  // namespace

LinuxNames::LinuxNames(const Processes& processes, const DeclaredOutputs& outputs, Descriptor returners)
    : processes_(processes), outputs_(outputs), socket_(std::move(returners)) {}

LinuxNames::~LinuxNames() {
  threads_.cancel();
  if (kept_) kept_->abandon();
}

void LinuxNames::begin(const Client& client) {
  const std::shared_ptr<OutputGate> gate = OutputGate::of(client);
  kept_ = gate && socket_ ? gate->let_names_be_kept(client) : nullptr;
  if (kept_) threads_.spawn([this] { return_all(); });
}

bool LinuxNames::lets_keep(pid_t thread, const Place& place, const InodeRef& shown) {
  if (!kept_ || !kept_->is_keeping()) return false;
  if (thread != 0 && applying_.size() < kMostApplying && keep(place, shown)) {
    applying_.insert(thread);
    return true;
  }
  // A thread that works in it would climb by `..` to names that nothing ties to it, if it were moved.
  if (shown->directory && shown->entry.version < kFirstOwnVersion) kept_->want_back();
  return false;
}

bool LinuxNames::keep(const Place& place, const InodeRef& shown) {
  // Each lookup of an output is a look that its task is judged by.
  if (!shown->directory && outputs_.may_cover(place.name)) return false;
  if (is_counted(shown->entry) || shown->writing || changed_names_.contains(place.key())) return false;
  auto folder = folders_.find(place.parent->id);
  if (folder == folders_.end()) {
    std::optional<std::string> path = path_in_linux(*place.parent);
    if (!path) return false;
    folder = folders_.emplace(place.parent->id, Folder{place.parent, std::move(*path)}).first;
  }
  const Entry& entry = (shown->link ? shown->link : shown)->entry;
  if (!kept_->keep(place.parent->entry.capability, entry)) return false;
  folder->second.names[place.name].inode = shown;
  return true;
}

Result<void> LinuxNames::settle() { return is_settled() ? Result<void>() : kept_->settle(kNever); }

bool LinuxNames::may_change(const Place& place) {
  if (!kept_->is_held()) return false;
  if (!place.parent || changed_names_.size() == kMostChanged || kept_->has(place.key().first, place.name))
    return false;
  changed_names_.insert(place.key());
  return true;
}

void LinuxNames::note_request(const fuse_in_header& header) {
  // A returner announces itself before its first request.
  if (returners_due_ > 0) hear_returners();
  if ((applying_.empty() && returners_.empty()) || !is_made_by_its_thread(header.opcode)) return;
  const auto thread = static_cast<pid_t>(header.pid);
  if (applying_.erase(thread) > 0 && !kept_->is_keeping()) changed_.notify_all();
  note_applied(thread);
}

void LinuxNames::return_all() {
  kept_->wait_until_wanted_back();
  if (!kept_->is_held()) return;
  const Instant deadline = loop_.now() + kPatience;
  if (!outwait_answers(deadline)) return kept_->give_up();
  ++loop_.counter("kept_names_returns_total");
  watch_ = loop_.watch(socket_.get(), [this] { hear_returners(); });
  const auto is_done = [this] {
    return !kept_->is_held() || std::ranges::none_of(folders_ | std::views::values, [](const Folder& folder) {
      return std::ranges::any_of(folder.names | std::views::values, &Kept::is_in_linux);
    });
  };
  // A returner may get stuck behind a request that waits for all this, so another follows one that stands
  // still.
  for (Duration pause = kFirstOrderPause; !is_done(); pause *= 2) {
    if (loop_.now() >= deadline) return kept_->give_up();
    send_orders();
    for (size_t before = SIZE_MAX; before != returned_ && !is_done();) {
      before = returned_;
      changed_.wait_for(is_done, loop_.now() + pause);
    }
  }
  kept_->note_returned();
}

// A thread has applied its answer if it has made another request, sleeps elsewhere, or has done other work.
bool LinuxNames::outwait_answers(Instant deadline) {
  std::map<pid_t, Processes::Work> first_seen;
  const auto has_moved_on = [&](pid_t thread, Duration pause) {
    if (processes_.sleeps_between_answers(thread)) return true;
    if (pause < kLongestLookPause / 4) return false;
    const std::optional<Processes::Work> now = processes_.work_of(thread);
    if (!now) return false;
    const Processes::Work& first = first_seen.try_emplace(thread, *now).first->second;
    return now->user_time >= first.user_time + kProofOfRunning ||
           (!now->reads_and_writes.empty() && !first.reads_and_writes.empty() &&
            now->reads_and_writes != first.reads_and_writes);
  };
  for (Duration pause = kFirstLookPause;; pause = std::min(2 * pause, kLongestLookPause)) {
    for (const pid_t thread : std::set(applying_)) {
      if (has_moved_on(thread, pause)) applying_.erase(thread);
    }
    if (changed_.wait_for([this] { return applying_.empty(); }, loop_.now() + pause)) return true;
    if (loop_.now() >= deadline) return false;
  }
}

// The deepest folders go first, while the names on the way to them still cost no requests.
void LinuxNames::send_orders() {
  std::string order;
  const auto send_order = [&] {
    if (!order.empty() && send(socket_.get(), order.data(), order.size(), MSG_DONTWAIT | MSG_NOSIGNAL) > 0)
      ++returners_due_;
    order.clear();
  };
  const auto add = [&](ReturnStep step, const std::string& text) {
    order.append(1, static_cast<char>(step)).append(text).push_back('\0');
  };
  for (Folder& folder : folders_ | std::views::values | std::views::reverse) {
    const bool lists = folder.inode->directory->requests == 0 && folder.listings++ < kMostListings;
    bool has_entered = false;
    for (const auto& [name, kept] : folder.names) {
      if (!kept.is_in_linux()) continue;
      if (order.size() + folder.path.size() + name.size() + 4 > kLargestReturnOrder) {
        send_order();
        has_entered = false;
      }
      if (!std::exchange(has_entered, true)) add(lists ? ReturnStep::list : ReturnStep::enter, folder.path);
      if (lists) break;
      add(ReturnStep::ask, name);
    }
  }
  send_order();
}

void LinuxNames::hear_returners() {
  ssize_t size = 0;
  for (ReturnerNews news; (size = recv(socket_.get(), &news, sizeof news, MSG_DONTWAIT)) == sizeof news;) {
    if (news.has_ended == 0) {
      returners_.try_emplace(news.thread);
      continue;
    }
    note_applied(news.thread);
    returners_.erase(news.thread);
    --returners_due_;
    changed_.notify_all();
  }
  if (size == 0) watch_ = nullptr;
}

void LinuxNames::note_applied(pid_t returner) {
  const auto found = returners_.find(returner);
  if (found == returners_.end()) return;
  for (Kept* kept : std::exchange(found->second, {}))
    returned_ += std::exchange(kept->returned, true) ? 0 : 1;
}

InodeRef LinuxNames::take_back(pid_t returner, const Inode& parent, const std::string& name) {
  const auto folder = folders_.find(parent.id);
  // Once they are all back, the job may have changed the name.
  if (folder == folders_.end() || !folder->second.names.contains(name) || !kept_->is_held()) return nullptr;
  Kept& kept = folder->second.names.at(name);
  returners_[returner].push_back(&kept);
  return kept.inode;
}

std::optional<std::string> LinuxNames::next_in(const Inode& directory, const std::string& after) const {
  const auto folder = folders_.find(directory.id);
  if (folder == folders_.end() || !kept_->is_held()) return std::nullopt;
  const auto& names = folder->second.names;
  const auto next = std::find_if(names.upper_bound(after), names.end(),
                                 [](const auto& each) { return each.second.is_in_linux(); });
  return next == names.end() ? std::nullopt : std::optional(next->first);
}

}  // namespace wick::mount
