#include "mount/freshness/late_replies.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "mount/freshness/reply_guard.h"
#include "protocol/safety_times.h"

namespace wick::mount {
namespace {

constexpr Duration kCheckPeriod = 10ms;
// Most threads send another request at once, so /proc is read only this shortly before a reply is due.
constexpr Duration kLookAhead = 4 * kCheckPeriod;
// Applying the largest reply takes Linux less than a millisecond.
constexpr Duration kEnoughRunTime = 20ms;
// Linux rounds a timeout up.
constexpr Duration kRounding = 2 * kLongestLinuxTick;

}  // namespace

Instant LateReplies::Reply::due() const { return fresh_until - timeout - kRounding; }

Instant LateReplies::Reply::covered_until() const {
  if (is_given_up) return {};
  Instant until = holds.empty() ? fresh_until : kNever;
  for (const Leases::Hold& hold : holds | std::views::values) until = std::min(until, *hold);
  return until;
}

// A leader counts its longest hold from the end of a lease, which was no earlier than the reply's.
bool LateReplies::Reply::may_outlast_cover(Instant now) const {
  const Instant sure_until = std::min(covered_until(), fresh_until + usable_part(kLongestHold));
  return was_seen_late && !names.empty() && sure_until < now + kLookAhead && ends > sure_until;
}

bool LateReplies::Reply::has(uint64_t mark, const Inode& parent, const Choice& chosen) const {
  return number <= mark && !is_given_up && std::ranges::any_of(names, [&](const Name& name) {
           return name.place.parent.get() == &parent && chosen(name.place.name);
         });
}

LateReplies::LateReplies(Leases& leases, const Processes& processes, Hooks hooks)
    : loop_(processes.loop()),
      leases_(leases),
      processes_(processes),
      hooks_(std::move(hooks)),
      threads_(loop_) {}

void LateReplies::add(pid_t thread, const Place& place, const InodeRef& inode, Instant fresh_until) {
  if (fresh_until == kNever) return;
  ReplyRef& reply = unapplied_[thread];
  if (!reply) reply = std::make_shared<Reply>(++replies_, loop_.now());
  reply->timeout = std::max(reply->timeout, ReplyGuard::timeout_for(fresh_until, loop_.now()));
  reply->fresh_until = std::min(reply->fresh_until, fresh_until);
  reply->names.push_back({place, inode});
  if (!std::exchange(watching_, true)) threads_.spawn([this] { watch(); });
}

void LateReplies::listed(pid_t thread) {
  if (const auto found = unapplied_.find(thread); found != unapplied_.end()) found->second->is_listing = true;
}

void LateReplies::heard_from(pid_t thread) {
  const auto found = unapplied_.extract(thread);
  if (!found || loop_.now() <= found.mapped()->due()) return;
  Reply& reply = *applied_late_.emplace_back(found.mapped());
  reply.ends = loop_.now() + reply.timeout + kRounding;
  reply.was_taken_back = false;
  cover(reply);
  ++loop_.counter("mount_late_replies_total");
}

std::vector<LateReplies::ReplyRef> LateReplies::all() const {
  std::vector<ReplyRef> replies = applied_late_;
  std::ranges::copy(unapplied_ | std::views::values, std::back_inserter(replies));
  return replies;
}

uint64_t LateReplies::catch_up() {
  std::erase_if(applied_late_, [this](const ReplyRef& reply) { return reply->ends <= loop_.now(); });
  for (const ReplyRef& reply : all()) {
    if (loop_.now() > reply->due()) cover(*reply);
  }
  return replies_;
}

void LateReplies::cover(Reply& reply) {
  const Instant now = loop_.now();
  for (const auto& [place, inode, is_latest] : reply.names) {
    hooks_.prolong(place, inode.get(), std::min(reply.ends, now + reply.timeout + kRounding));
    if (reply.is_given_up) continue;
    // A name also rests on its directory's mode, which the directory above holds.
    for (const InodeRef& directory : {place.parent, place.parent->parent}) {
      const GroupId group = group_of((directory ? directory : place.parent)->entry.capability.object);
      if (!reply.holds.contains(group)) reply.holds[group] = leases_.hold(group, reply.fresh_until);
    }
  }
  // The leader cannot be reached, or has changed. Dropping the names now leaves them the shortest life.
  if (reply.covered_until() > now + 2 * kCheckPeriod || std::exchange(reply.was_taken_back, true)) return;
  std::set<InodeRef> directories;
  for (const Name& name : reply.names) directories.insert(name.place.parent);
  for (const InodeRef& each : directories) threads_.spawn([this, each] { hooks_.take_back(each); });
}

void LateReplies::stall_if_uncovered() {
  if (!set_stalled_) return;
  const bool stall = std::ranges::any_of(
      all(), [this](const ReplyRef& reply) { return reply->may_outlast_cover(loop_.now()); });
  if (std::exchange(stalled_, stall) == stall) return;
  if (stall) ++loop_.counter("mount_late_replies_stalls_total");
  set_stalled_(stall);
}

void LateReplies::watch() {
  while (!unapplied_.empty() || !applied_late_.empty()) {
    loop_.sleep_for(kCheckPeriod);
    look_at_threads([this](const Reply& reply) { return loop_.now() + kLookAhead >= reply.due(); });
    catch_up();
    stall_if_uncovered();
    for (const ReplyRef& reply : lookups_.empty() ? std::vector<ReplyRef>() : all()) {
      if (reply->ends == kNever && loop_.now() >= reply->sent + kCheckPeriod) answer_lookups(*reply);
    }
  }
  watching_ = false;
}

void LateReplies::look_at_threads(const std::function<bool(const Reply&)>& is_wanted) {
  std::vector<pid_t> moved_on;
  for (const auto& [thread, reply] : unapplied_) {
    if (!is_wanted(*reply)) continue;
    // Only a listing waits for other calls while it is applied. After any other reply, a thread that waits
    // for a lock is in its next step, and that lock's holder may be waiting for the change that is being held
    // back.
    const ThreadState state = processes_.state_of(thread);
    const bool may_be_applying =
        state == ThreadState::runnable ||
        (reply->is_listing && (state == ThreadState::blocked || processes_.waits_for_fuse(thread)));
    reply->was_seen_late |= may_be_applying && loop_.now() > reply->due();
    if (reply->names.empty() || !may_be_applying) {
      moved_on.push_back(thread);
    } else if (!std::exchange(reply->is_looked_at, true)) {
      threads_.spawn([=, this] { look_closely(thread, reply); });
    }
  }
  for (const pid_t thread : moved_on) heard_from(thread);
}

// A thread that only computes never rests, and nor does one that is blocked in a later call.
void LateReplies::look_closely(pid_t thread, const ReplyRef& reply) {
  const auto is_awaited = [&] { return unapplied_.contains(thread) && unapplied_.at(thread) == reply; };
  for (std::optional<Duration> first; is_awaited(); loop_.sleep_for(kCheckPeriod)) {
    const std::optional<Duration> time = processes_.run_time(thread);
    if (!first) first = time;
    const bool has_moved_on = (time && *time >= *first + kEnoughRunTime) ||
                              (reply->is_listing && processes_.sleeps_outside_listing(thread));
    if (has_moved_on && is_awaited()) return heard_from(thread);
  }
}

void LateReplies::answer_lookups(const Reply& reply) {
  if (reply.covered_until() <= loop_.now()) return;
  // An answer adds no name here, since it has no timeout.
  for (const auto& [place, inode, is_latest] : reply.names) {
    if (!is_latest || !inode || inode->superseded || inode->parent != place.parent ||
        inode->entry.name != place.name)
      continue;
    for (Lookup& lookup : lookups_) {
      if (lookup.answer && lookup.place.parent == place.parent && lookup.place.name == place.name)
        std::exchange(lookup.answer, nullptr)(inode);
    }
  }
}

bool LateReplies::wait_until_applied(uint64_t mark, const Inode& parent, const Choice& names,
                                     Instant deadline) {
  const auto is_awaited = [&](const Reply& reply) { return reply.has(mark, parent, names); };
  for (Duration pause = 100us;; pause = std::min(2 * pause, kCheckPeriod)) {
    look_at_threads(is_awaited);
    if (std::ranges::none_of(unapplied_, [&](const auto& each) { return is_awaited(*each.second); }))
      return true;
    if (loop_.now() + pause >= deadline) return false;
    loop_.sleep_for(pause);
  }
}

void LateReplies::outwait(uint64_t mark, const Inode& parent, const Choice& names) {
  const auto lasts = [&](const ReplyRef& reply) {
    return reply->ends > loop_.now() && reply->has(mark, parent, names);
  };
  const Instant deadline = loop_.now() + kLongestHold;
  for (; std::ranges::any_of(all(), lasts); loop_.sleep_for(kCheckPeriod)) {
    if (loop_.now() < deadline) continue;
    // The later notices have waited as long.
    for (const ReplyRef& reply : all()) {
      if (loop_.now() <= reply->due()) continue;
      reply->is_given_up = true;
      reply->holds.clear();
    }
    ++loop_.counter("mount_late_replies_given_up_total");
  }
}

void LateReplies::forget(uint64_t mark, const Inode& parent, const Choice& names) {
  for (const ReplyRef& reply : all()) {
    // Its names are dropped again once it has been applied.
    if (reply->is_given_up) continue;
    std::erase_if(reply->names, [&](const Name& name) {
      return reply->number <= mark && name.place.parent.get() == &parent && names(name.place.name);
    });
  }
}

void LateReplies::changed(const Inode& parent, std::string_view name) {
  for (const ReplyRef& reply : unapplied_ | std::views::values) {
    for (auto& [place, inode, is_latest] : reply->names) {
      if (place.parent->entry.capability.same_object(parent.entry.capability) &&
          (name.empty() || place.name == name))
        is_latest = false;
    }
  }
}

void LateReplies::will_move(const Place& from, const Place& to, Instant fresh_until) {
  const auto is_moved = [&](const Name& name) {
    return name.place.parent == from.parent && name.place.name == from.name;
  };
  look_at_threads([&](const Reply& reply) { return std::ranges::any_of(reply.names, is_moved); });
  for (const ReplyRef& reply : unapplied_ | std::views::values) {
    const auto moved = std::ranges::find_if(reply->names, is_moved);
    if (moved == reply->names.end()) continue;
    moved->is_latest = false;
    reply->names.push_back({to, moved->inode, false});
    reply->fresh_until = std::min(reply->fresh_until, fresh_until);
    reply->holds.clear();
  }
}

}  // namespace wick::mount
