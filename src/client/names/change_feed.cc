#include "client/names/change_feed.h"

#include <fmt/chrono.h>

#include <algorithm>

#include "client/locate/locator.h"
#include "client/names/name_calls.h"
#include "client/names/past_versions.h"
#include "client/names/snapshot_calls.h"
#include "client/names/tree_progress.h"
#include "protocol/changes.wick.h"
#include "protocol/outage.h"

namespace wick {
namespace {

using proto::ChangesPage;
using proto::DirectoryChangesStub;

constexpr size_t kReadsAtOnce = 32;
constexpr int kMostRounds = 8;
constexpr Duration kLongestMove = 2s;

template <typename Reply>
Result<Reply> from_this_release(Result<Reply> reply) {
  if (reply || !is_from_earlier_release(reply.error())) return reply;
  return fail(Code::unavailable, "this needs release 0.6.0 on every server: finish the upgrade");
}

}  // namespace

std::string_view action_name(const Change& change) {
  constexpr std::array<std::string_view, 7> kNames = {"made",    "moved_in", "moved_out", "removed",
                                                      "amended", "revoked",  "forgotten"};
  if (change.what == ChangeKind::made && change.kind == EntryKind::file) return "saved";
  return kNames.at(std::to_underlying(change.what));
}

Result<ChangeFeed> ChangeFeed::open(const Client& client, const Target& target, std::string path,
                                    std::optional<Duration> ago) {
  ChangeFeed feed;
  while (path.ends_with('/')) path.pop_back();
  feed.path_ = std::move(path);
  Names names(client);
  const Result<Entry> entry = names.lookup(target);
  if (!entry && entry.error().code != Code::not_found) return fail(entry.error());
  const Result<std::vector<PastEntry>> history =
      target.names.empty() ? std::vector<PastEntry>() : names.history(target, HistoryScope::all);
  if (!history && is_outage(history.error())) return fail(history.error());
  if (!entry && (!history || history->empty())) return fail(entry.error());
  // A folder that has been made again is read from its parent, which has the earlier one.
  const auto is_earlier_folder = [&](const PastEntry& past) {
    return past.removed && past.entry.home && past.entry.capability.object != entry->capability.object;
  };
  const bool is_directory = entry && entry->kind == EntryKind::directory &&
                            !(history && entry->home && std::ranges::any_of(*history, is_earlier_folder));
  const Capability top =
      is_directory ? entry->capability : WICK_TRY(name_calls::resolve_parent(client, target));
  feed.way_to_top_ = target;
  if (!is_directory) {
    feed.only_name_ = target.names.back();
    feed.way_to_top_.names.pop_back();
  }
  feed.top_ = top.object;
  feed.directories_[top.object].capability = top;
  feed.stale_.insert(top.object);

  // Only a call on a directory shows a server to be of an earlier release. This one asks for no change.
  proto::ChangesRequest nothing;
  nothing.set_after(UINT64_MAX);
  WICK_TRY(from_this_release(
      DirectoryChangesStub(client.session.kernel()).read(top, nothing, {client.deadline()})));
  if (!ago) return feed;
  const int64_t now = WICK_TRY(name_calls::describe(client, top)).server_time();
  const Duration span = std::min(*ago, Duration(now));
  feed.since_ = now - span.count();
  feed.start_ = client.session.loop().now() - span;
  return feed;
}

Result<void> ChangeFeed::ask_groups(const Client& client, bool only_new) {
  for (const uint64_t object : stale_) groups_.try_emplace(group_of(object));
  std::vector<GroupId> asked;
  for (const auto& [id, group] : groups_) {
    if (!only_new || !group.place.has_index()) asked.push_back(id);
  }
  return parallel_for(client.session.loop(), asked.size(), asked.size(), [&](size_t index) -> Result<void> {
    Group& group = groups_.at(asked[index]);
    const Via via{client.deadline(),
                  WICK_TRY(client.session.locator().group_port(asked[index], client.deadline()))};
    const Instant asked_at = client.session.loop().now();
    const proto::RecentDirectories recent = WICK_TRY(from_this_release(
        DirectoryChangesStub(client.session.kernel()).list_recent(client.login.file_pass, group.place, via)));
    if (recent.has_gap() && group.place.has_index()) {
      for (const auto& [object, directory] : directories_) {
        if (group_of(object) == asked[index]) stale_.insert(object);
      }
    }
    for (const uint64_t object : recent.directories()) {
      if (directories_.contains(object)) stale_.insert(object);
    }
    group.place = recent.place();
    // After a clock has been set back, a new directory's changes have times from before the start.
    group.since = start_ ? std::min({group.since, since_, recent.time() - (asked_at - *start_).count()}) : 0;
    return {};
  });
}

void ChangeFeed::note_home(uint64_t parent, const ChangesPage::Home& home) {
  if (parent == top_ && only_name_.value_or(home.name()) != home.name()) return;
  const Result<Capability> capability = Capability::from_wire(home.capability());
  const uint64_t object = home.directory();
  if (object == top_ || (!capability && !directories_.contains(object))) return;
  const auto [known, is_new] = directories_.try_emplace(object);
  Directory& directory = known->second;
  const Place place{parent, home.name()};
  has_new_ |= is_new;
  home.has_ended() ? static_cast<void>(directory.homes.erase(place))
                   : static_cast<void>(directory.homes.insert(place));
  if (directory.homes.empty()) left_.insert(object);
  directory.is_restorable = home.has_ended() && capability.has_value();
  if (home.has_ended() && !is_new) {
    if (directory.homes.empty() || directory.place != place) return;
  } else if (capability && (is_new || directory.capability != *capability)) {
    directory.capability = *capability;
    directory.has_failed = false;
    stale_.insert(object);
  }
  if (const auto old = directories_.find(directory.place.first); old != directories_.end())
    old->second.below.erase(object);
  directory.place = home.has_ended() && !is_new ? *directory.homes.begin() : place;
  if (const auto above = directories_.find(directory.place.first); above != directories_.end())
    above->second.below.insert(object);
}

// It changes nothing unless all the pages have come.
Result<void> ChangeFeed::read(const Client& client, uint64_t object) {
  const Capability capability = directories_.at(object).capability;
  proto::ChangesRequest request;
  request.set_after(directories_.at(object).read_through);
  if (request.after() == 0) request.set_since(groups_.at(group_of(object)).since);
  ChangesPage all;
  do {
    const ChangesPage page = WICK_TRY(
        DirectoryChangesStub(client.session.kernel()).read(capability, request, {client.deadline()}));
    all.MergeFrom(page);
    request.set_through(page.through());
    request.set_next(page.next());
  } while (!request.next().empty());
  if (request.after() != 0 && all.whole_after() > request.after())
    return fail(Code::incomplete,
                "changes may have left the history before they could be read; list the tree again");
  if (start_ && request.after() == 0 && all.whole_since() > request.since() &&
      !std::exchange(has_told_of_short_history_, true)) {
    omissions.push_back(
        fmt::format("changes up to {:%F %T} UTC are left out of {}/, and perhaps of others: its history goes "
                    "back no further",
                    fmt::gmtime(all.whole_since() / std::nano::den), path_of(object)));
  }
  directories_.at(object).read_through = std::max<uint64_t>(all.through(), 1);
  for (const bool has_ended : {true, false}) {
    for (const ChangesPage::Home& home : all.homes()) {
      if (home.has_ended() == has_ended) note_home(object, home);
    }
  }
  // An entry that ends between two pages is in both.
  const auto order = [](const ChangesPage::Change& change) {
    return std::tuple(change.held_at() != 0 ? change.held_at() : change.version(), change.entry_version(),
                      change.action(), std::string_view(change.name()));
  };
  std::ranges::sort(*all.mutable_changes(), {}, order);
  const ChangesPage::Change* last = nullptr;
  for (const ChangesPage::Change& change : all.changes()) {
    const bool is_other_name = object == top_ && only_name_.value_or(change.name()) != change.name();
    if (is_other_name || (last != nullptr && order(*last) == order(change))) continue;
    if (!ChangesPage::Change::Action_IsValid(change.action()))
      return fail(Code::corrupt, "the reply is malformed");
    found_.push_back({object, *(last = &change)});
  }
  return {};
}

Result<void> ChangeFeed::read_stale(const Client& client) {
  while (!stale_.empty()) {
    // A group must be watched before any of its directories is read.
    WICK_TRY(ask_groups(client, true));
    const std::vector<uint64_t> wave(stale_.begin(), stale_.end());
    WICK_TRY(
        parallel_for(client.session.loop(), wave.size(), kReadsAtOnce, [&](size_t index) -> Result<void> {
          const uint64_t object = wave[index];
          const Capability tried = directories_.at(object).capability;
          const Result<void> done = read(client, object);
          if (!done && (object == top_ || !spoils_one_name(done.error()))) return done;
          if (directories_.at(object).capability == tried) stale_.erase(object);
          done ? static_cast<void>(failed_.erase(object))
               : static_cast<void>(failed_.insert_or_assign(object, done.error()));
          return {};
        }));
  }
  return {};
}

void ChangeFeed::drop(uint64_t object) {
  for (std::vector<uint64_t> doomed = {object}; !doomed.empty();) {
    const auto gone = directories_.extract(doomed.back());
    doomed.pop_back();
    if (!gone) continue;
    if (const auto above = directories_.find(gone.mapped().place.first); above != directories_.end())
      above->second.below.erase(gone.key());
    for (const uint64_t child : gone.mapped().below) {
      Directory& inner = directories_.at(child);
      std::erase_if(inner.homes, [&](const Place& home) { return home.first == gone.key(); });
      if (inner.homes.empty()) doomed.push_back(child);
      if (inner.homes.empty()) continue;
      inner.place = *inner.homes.begin();
      if (const auto above = directories_.find(inner.place.first); above != directories_.end())
        above->second.below.insert(child);
    }
  }
}

std::string ChangeFeed::path_of(uint64_t object) const {
  std::string path;
  // Halves of different moves can make a ring for a moment.
  for (size_t depth = 0; object != top_ && directories_.contains(object) && depth < directories_.size();
       ++depth) {
    const Place& place = directories_.at(object).place;
    if (place.first != top_ || !only_name_) path.insert(0, "/" + place.second);
    object = place.first;
  }
  return path_ + path;
}

std::vector<Change> ChangeFeed::take_found() {
  // Clocks may differ or be set back, and a change may have its maker's time. Its directory's order comes
  // first.
  std::unordered_map<uint64_t, int64_t> latest;
  std::vector<std::pair<int64_t, size_t>> order;
  order.reserve(found_.size());
  for (const auto& [directory, change] : found_)
    order.emplace_back(latest[directory] = std::max(latest[directory], change.time()), order.size());
  std::ranges::sort(order);
  std::vector<Change> changes;
  std::map<std::pair<uint64_t, ChangeKind>, size_t> unpaired;  // By serial.
  for (const auto& [time, index] : order) {
    const auto& [directory, wire] = found_[index];
    const auto what = static_cast<ChangeKind>(wire.action());
    Change& change = changes.emplace_back(
        what, directory == top_ && only_name_ ? path_ : path_of(directory) + "/" + wire.name(), "",
        static_cast<EntryKind>(wire.kind()), wire.version(), wire.time(), author_from(wire.by()));
    if ((what != ChangeKind::moved_in && what != ChangeKind::moved_out) || wire.serial() == 0) continue;
    const auto other = unpaired.extract(
        {wire.serial(), what == ChangeKind::moved_in ? ChangeKind::moved_out : ChangeKind::moved_in});
    // The halves of a move are made together. Two that are further apart belong to different moves.
    if (other && std::abs(changes[other.mapped()].time - change.time) < kLongestMove.count() &&
        changes[other.mapped()].path != change.path) {
      change.other_path = changes[other.mapped()].path;
      changes[other.mapped()].other_path = change.path;
    } else {
      unpaired[{wire.serial(), what}] = changes.size() - 1;
    }
  }
  found_.clear();
  return changes;
}

Result<std::vector<Change>> ChangeFeed::next(const Client& client) {
  const Result<Entry> at_path = Names(client).lookup(way_to_top_);
  if (!at_path && is_outage(at_path.error())) return fail(at_path.error());
  // A directory may have moved from a part that was still to be read into one that had been.
  for (int round = 0; round == 0 || (round < kMostRounds && (has_new_ || (round == 1 && !failed_.empty())));
       ++round) {
    has_new_ = directories_.at(top_).read_through == 0;
    WICK_TRY(ask_groups(client, false));
    WICK_TRY(read_stale(client));
  }
  for (const auto& [object, error] : std::exchange(failed_, {})) {
    Directory& directory = directories_.at(object);
    // A shorter retention of its own has taken its changes away with it.
    const bool has_expired = start_ && directory.is_restorable && error.code == Code::not_found;
    if ((has_expired || !directory.homes.empty()) && !std::exchange(directory.has_failed, true)) {
      omissions.push_back(
          fmt::format("{} is left out: {}", path_of(object),
                      has_expired ? "it has been removed, and its history has expired" : error.message));
    }
  }
  std::vector<Change> changes = take_found();
  if (changes.empty() && at_path && at_path->capability.object != top_)
    return fail(Code::incomplete, "the path leads to another folder now; list the tree again");
  for (const uint64_t object : std::exchange(left_earlier_, std::exchange(left_, {}))) {
    const auto found = directories_.find(object);
    if (found != directories_.end() && found->second.homes.empty() && !left_earlier_.contains(object))
      drop(object);
  }
  return changes;
}

}  // namespace wick
