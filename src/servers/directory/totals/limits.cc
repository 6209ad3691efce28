#include "servers/directory/totals/limits.h"

#include <fmt/format.h>

#include "client/connect/text.h"
#include "protocol/gates.h"
#include "servers/common/shared_settings.h"
#include "servers/directory/ancestry.h"
#include "servers/directory/keys.h"
#include "servers/directory/reading.h"
#include "servers/directory/totals/totals.wick.h"
#include "servers/directory/totals/totals_commands.h"

namespace wick::directory {
namespace {

// News is repeated for new leaders, and lapses so that a group which is down keeps nobody out.
constexpr Duration kFullTreesRepeated = 1s;
constexpr Duration kFullTreesBelieved = 5s;
constexpr Duration kRetentionsRepeated = 1min;
constexpr Duration kRetentionsBelieved = 5min;
constexpr Duration kPatienceWithNews = 500ms;
constexpr Duration kSilenceBelieved = 5s;
constexpr Duration kRefreshedAfter = 1s;
constexpr Duration kFreshEnoughToRefuse = 250ms;
constexpr int kAncestorsInATurn = 64;
constexpr size_t kMostRemembered = 1 << 16;
constexpr size_t kMostRefreshers = 64;
constexpr uint64_t kSpareForLogs = 64 << 20;

std::string refusal_for(const proto::TreeQuota& quota, const proto::Totals& totals, const std::string& show) {
  const bool by_bytes = quota.has_bytes() && all_bytes(totals) > quota.bytes();
  return fmt::format(
      "{} is over its quota of {}, counting history and snapshots; {} can free space with `wick rm` and then "
      "`wick forget -r`, or by removing snapshots{}{}",
      quota.path().empty() ? "a tree" : quoted_name(quota.path()),
      by_bytes ? size_text(quota.bytes()) : fmt::format("{} files", quota.files()),
      show.empty() ? "its owner, or a lead of its show,"
                   : fmt::format("a lead of the show (see `wick show members {}`)", quoted_name(show)),
      totals.loose_files() == 0 ? "" : " or destroying bare files and finished jobs",
      quota.by_administrator() ? ", and the administrator can raise the quota" : ", or raise the quota");
}

}  // namespace

bool Limits::is_any_tree_full() const {
  return std::ranges::any_of(news_, [&](const auto& each) {
    return !each.second.full.empty() && names_.loop().now() < each.second.heard + kFullTreesBelieved;
  });
}

Result<void> Limits::require_room(const Call& call, uint64_t directory, uint64_t from) {
  // The servers only put back what was there, or give a member their link.
  if (directory == from || !is_any_tree_full() || call.pass == names_.keys().server_pass()) return {};
  const auto guessed = full_trees_over(directory, Duration::max());
  if (!guessed || guessed->empty()) return {};
  auto full = full_trees_over(directory, kFreshEnoughToRefuse);
  const auto left =
      from == 0 ? std::map<uint64_t, std::string>() : full_trees_over(from, kFreshEnoughToRefuse);
  if (!full || !left) return {};
  for (const auto& [top, refusal] : *left) full->erase(top);
  if (full->empty()) return {};
  ++names_.loop().counter("quota_refusals_total");
  return fail(is_open(Gate::totals, call.version) ? Code::over_quota : Code::no_space, full->begin()->second);
}

Result<void> Limits::require_room_for_log(const Call& call, uint64_t directory) {
  const auto refuses = [&](const auto& tree) {
    return news_[group_of(tree.first)].refusing_logs.contains(tree.first);
  };
  const auto full = full_trees_over(directory, Duration::max());
  return full && std::ranges::any_of(*full, refuses) ? require_room(call, directory) : Result<void>();
}

Result<std::map<uint64_t, std::string>> Limits::full_trees_over(uint64_t directory, Duration age) {
  std::map<uint64_t, std::string> found;
  WICK_TRY(climb(directory, age, [&](const proto::Climb& part) {
    for (const uint64_t each : part.directories()) {
      const auto news = news_.find(group_of(each));
      if (news == news_.end() || names_.loop().now() >= news->second.heard + kFullTreesBelieved) continue;
      if (const auto full = news->second.full.find(each); full != news->second.full.end())
        found.insert(*full);
    }
    return true;
  }));
  return found;
}

Result<void> Limits::require_retention(uint64_t from, uint64_t to) {
  // Two ways that meet before either has a retention have the same one, so a move within a shot asks nobody.
  if (group_of(from) == names_.id() && group_of(to) == names_.id()) {
    const proto::Climb left = WICK_TRY(climb_here(from));
    const proto::Climb entered = WICK_TRY(climb_here(to));
    if (left.retention() == 0 && entered.retention() == 0 && left.next() == entered.next()) return {};
  }
  // News of a retention empties what is remembered.
  const Duration age = Duration::max();
  const Duration usual = known_settings(names_.context()).retention;
  const Duration before = WICK_TRY(retention_of(from, age)).value_or(usual);
  if (WICK_TRY(retention_of(to, age)).value_or(usual) >= before) return {};
  return fail(Code::cross_grant, "history is kept for less time there; copy it, and remove the original");
}

void Limits::forget_unused() {
  const Instant now = names_.loop().now();
  std::erase_if(remembered_, [&](const auto& each) { return now - each.second.asked > kRetentionsRepeated; });
}

Result<std::optional<Duration>> Limits::retention_of(uint64_t directory) {
  return retention_of(directory, kFreshEnoughToRefuse);
}

Result<std::optional<Duration>> Limits::retention_of(uint64_t directory, Duration age) {
  std::optional<Duration> retention;
  if (!is_open(Gate::totals, names_.group().version())) return retention;
  WICK_TRY(climb(directory, age, [&](const proto::Climb& part) {
    if (part.retention() != 0) retention = Duration(part.retention());
    return !retention;
  }));
  return retention;
}

Duration Limits::shortest_retention() const {
  Duration shortest = Duration::max();
  for (const auto& [group, news] : news_) {
    if (news.shortest_retention > 0s && names_.loop().now() < news.heard + kRetentionsBelieved)
      shortest = std::min(shortest, news.shortest_retention);
  }
  return shortest;
}

Result<proto::RemovedTrees> Limits::own_removed_trees() {
  return names_.group().query([&](View& view) -> Result<proto::RemovedTrees> {
    proto::RemovedTrees removed;
    view.scan(key::kLimits, prefix_end(key::kLimits), [&](std::string_view key, std::string_view value) {
      const int64_t retention = parse_record<proto::TreeLimits>(value).retention();
      if (retention == 0) return true;
      proto::RemovedTrees::Tree& tree = *removed.add_trees();
      tree.set_directory(key::directory_in(key, names_.id()));
      tree.set_retention(retention);
      return true;
    });
    const auto is_not_removed = [&](const proto::RemovedTrees::Tree& tree) {
      return !find_directory(view, tree.directory()).value_or(stored::Directory()).removed();
    };
    auto& trees = *removed.mutable_trees();
    trees.erase(std::remove_if(trees.begin(), trees.end(), is_not_removed), trees.end());
    return removed;
  });
}

Result<std::map<uint64_t, Duration>> Limits::ways_to_removed_trees() {
  std::map<uint64_t, Duration> longest;
  if (!is_open(Gate::totals, names_.group().version())) return longest;
  const ServerContext& context = names_.context();
  WICK_TRY(names_.for_each_group([&](GroupId group) -> Result<void> {
    const Via via = context.to_group(group, names_.loop().now() + kPeerTimeout);
    const proto::RemovedTrees removed = WICK_TRY(
        proto::TotalsPeersStub(context.kernel()).list_removed_trees(context.keys.server_pass(), {}, via));
    for (const proto::RemovedTrees::Tree& tree : removed.trees()) {
      WICK_TRY(climb(tree.directory(), kFreshEnoughToRefuse, [&](const proto::Climb& part) {
        for (const uint64_t each : part.directories())
          longest[each] = std::max(longest[each], Duration(tree.retention()));
        return true;
      }));
    }
    return {};
  }));
  return longest;
}

Result<void> Limits::climb(uint64_t directory, Duration age, const Visitor& visit) {
  for (size_t climbed = 0; directory != 0;) {
    // A recovery may have left a loop of parents.
    if (climbed > kMostAncestors) return fail(Code::busy, "the directory has no way to the root");
    if (climbed >= kAncestorsInATurn) names_.loop().yield();
    const proto::Climb part = WICK_TRY(group_of(directory) == names_.id() ? climb_here(directory)
                                                                          : climb_elsewhere(directory, age));
    if (!visit(part)) break;
    climbed += std::max(part.directories_size(), 1);
    directory = part.next();
  }
  return {};
}

Result<proto::Climb> Limits::climb_here(uint64_t directory) {
  return names_.group().query([&](View& view) -> Result<proto::Climb> {
    proto::Climb part;
    uint64_t at = directory;
    while (at != 0 && group_of(at) == names_.id() && part.directories_size() < kAncestorsInATurn) {
      part.add_directories(at);
      if (const auto limits = get_record<proto::TreeLimits>(view, key::limits(at));
          limits && part.retention() == 0)
        part.set_retention(limits->retention());
      at = at == kRootDirectory ? 0 : read_tally(view, at).parent();
    }
    part.set_next(at);
    return part;
  });
}

Result<proto::Climb> Limits::climb_elsewhere(uint64_t directory, Duration age) {
  const Instant now = names_.loop().now();
  if (const auto found = remembered_.find(directory);
      found != remembered_.end() && now - found->second.asked <= age) {
    if (now - found->second.asked > kRefreshedAfter) refresh(directory);
    return found->second.climb;
  }
  const GroupId group = group_of(directory);
  if (group < kFirstNameGroup || group >= kMostGroups) return proto::Climb();
  if (now >= silent_until_[group]) return ask(directory);
  refresh(directory);
  return fail(Code::busy, "a group on the way is silent");
}

Result<proto::Climb> Limits::ask(uint64_t directory) {
  const Instant now = names_.loop().now();
  const GroupId group = group_of(directory);
  proto::Climbing request;
  request.set_directory(directory);
  const ServerContext& context = names_.context();
  const Result<proto::Climb> part =
      proto::TotalsPeersStub(context.kernel())
          .climb_from(context.keys.server_pass(), request, context.to_group(group, now + kPeerTimeout));
  silent_until_[group] = part ? Instant::min() : names_.loop().now() + kSilenceBelieved;
  if (!part) return busy_if_silent(part);
  if (remembered_.size() >= kMostRemembered) remembered_.clear();
  remembered_[directory] = {*part, now};
  return part;
}

void Limits::refresh(uint64_t directory) {
  if (refreshing_.size() >= kMostRefreshers || !refreshing_.insert(directory).second) return;
  refreshers_.spawn([this, directory] {
    std::ignore = ask(directory);
    refreshing_.erase(directory);
  });
}

Result<proto::LimitsNews> Limits::own_news() {
  std::vector<std::pair<uint64_t, proto::TreeLimits>> full;
  proto::LimitsNews news;
  news.set_group(names_.id());
  WICK_TRY(names_.scan_in_turns(
      std::string(key::kLimits), prefix_end(key::kLimits), [](View&) { return Result<void>(); },
      [&](std::string_view key, std::string_view value) {
        const auto limits = parse_record<proto::TreeLimits>(value);
        if (limits.is_over()) full.emplace_back(key::directory_in(key, names_.id()), limits);
        if (limits.retention() != 0 &&
            (news.shortest_retention() == 0 || limits.retention() < news.shortest_retention()))
          news.set_shortest_retention(limits.retention());
        return true;
      }));
  for (const auto& [directory, limits] : full) {
    proto::LimitsNews::FullTree& tree = *news.add_full();
    tree.set_directory(directory);
    tree.set_refusal(WICK_TRY(names_.group().query([&](View& view) -> Result<std::string> {
      const proto::Totals totals = whole_of(read_tally(view, directory));
      const uint64_t unspared = totals.loose_bytes() - std::min(totals.loose_bytes(), kSpareForLogs);
      tree.set_refuses_logs(limits.quota().has_bytes() && unspared > limits.quota().bytes());
      return refusal_for(limits.quota(), totals,
                         find_directory(view, directory).value_or(stored::Directory()).show());
    })));
    if (news.full_size() % kAncestorsInATurn == 0) names_.loop().yield();
  }
  return news;
}

Result<int> Limits::tell() {
  const Semaphore::Held turn = telling_.acquire();
  const proto::LimitsNews news = WICK_TRY(own_news());
  const bool says_something = !news.full().empty() || news.shortest_retention() != 0;
  if (!std::exchange(has_told_something_, says_something) && !says_something) return 0;
  const ServerContext& context = names_.context();
  const Instant deadline = names_.loop().now() + kPatienceWithNews;
  WICK_TRY(parallel_for(
      names_.loop(), context.replicas.groups() - kFirstNameGroup, kMostGroups, [&](size_t index) {
        const Via via = context.to_group(static_cast<GroupId>(kFirstNameGroup + index), deadline);
        // A group that misses it hears the next, or lets the last one lapse.
        std::ignore =
            proto::TotalsPeersStub(context.kernel()).take_news(context.keys.server_pass(), news, via);
        return Result<void>();
      }));
  return news.full_size();
}

void Limits::keep_telling() {
  Tally& changes = names_.totals().limits_changed;
  int64_t& gauge = names_.loop().counter("quota_trees_over");
  int64_t counted = 0;
  const Finally uncount([&] { gauge -= counted; });
  for (;;) {
    const uint64_t seen = changes.count();
    const Result<int> full = tell();
    gauge += full.value_or(0) - std::exchange(counted, full.value_or(0));
    const Instant now = names_.loop().now();
    if (full != 0) {
      changes.wait_past(seen, now + kFullTreesRepeated);
    } else {
      changes.wait_past(seen, has_told_something_ ? now + kRetentionsRepeated : kNever);
    }
  }
}

void Limits::take(const proto::LimitsNews& news) {
  const Duration shortest = shortest_retention();
  News heard{
      .full = {}, .shortest_retention = Duration(news.shortest_retention()), .heard = names_.loop().now()};
  for (const proto::LimitsNews::FullTree& tree : news.full()) {
    heard.full.emplace(tree.directory(), tree.refusal());
    if (tree.refuses_logs()) heard.refusing_logs.insert(tree.directory());
  }
  if (heard.shortest_retention > 0s || news_[news.group()].shortest_retention > 0s) remembered_.clear();
  news_[news.group()] = std::move(heard);
  if (shortest_retention() < shortest) names_.want_sweep();
}

}  // namespace wick::directory
