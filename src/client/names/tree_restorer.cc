// `restore -r`: each free name gets back what was last removed from it, and whatever else was removed is
// named. A directory that is left behind, and may be the one that was meant, fails the operation.
//
// A program that removes a name which it has made means to. SQLite commits so, and would take the journal's
// return for a crash. So such a name stays free, whatever was removed from it before.
#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "client/names/name_calls.h"
#include "client/names/past_versions.h"
#include "client/names/scaffold.h"
#include "client/names/tree_walk.h"
#include "client/names/trees.h"
#include "protocol/outage.h"

namespace wick {
namespace {

constexpr size_t kLookedAtOnce = 32;
constexpr size_t kRestoredTogether = 256;
constexpr Duration kClockSlack = 2s;  // An idle group's own time moves about once a second.

// What has been removed, restored and removed again has several entries in the history.
std::string identity_of(const Entry& entry) {
  if (entry.kind == EntryKind::symlink) return "-> " + entry.content;
  return fmt::format("{}:{}", entry.capability.port.text(), entry.capability.object);
}

// Looks up names of one directory, which come in rising order, with a call for each page.
class RisingLookups {
 public:
  RisingLookups(const Client& client, const Capability& directory) : client_(client), directory_(directory) {}

  Result<std::optional<Entry>> find(const std::string& name) {
    while (page_.more && (page_.entries.empty() || page_.entries.back().name < name)) {
      const std::string last = page_.entries.empty() ? "" : page_.entries.back().name;
      page_ = WICK_TRY(
          name_calls::fetch_page(client_, directory_, std::max(last, name.substr(0, name.size() - 1))));
    }
    const auto found = std::ranges::lower_bound(page_.entries, name, {}, &Entry::name);
    if (found == page_.entries.end() || found->name != name) return std::nullopt;
    return *found;
  }

 private:
  const Client& client_;
  Capability directory_;
  name_calls::Page page_{.entries = {}, .more = true};
};

class TreeRestorer {
 public:
  TreeRestorer(const Client& client, std::optional<Duration> within, TreeProgress& progress,
               const TreeProgress::Report& remark, trees::AlsoRestore also)
      : client_(client), within_(within), also_(also), progress_(progress), remark_(remark) {}

  Result<trees::Restored> restore(const Target& target) {
    Target near = target;
    bool was_ever_removed = false;
    if (!target.names.empty()) {
      if (const Result<void> told = tell_of_removals_above(target); !told && is_outage(told.error()))
        return fail(told.error());
      near = {WICK_TRY(name_calls::resolve_parent(client_, target)), {target.names.back()}};
      Name top{near.start, near.names.back(), near.names.back()};
      top.is_top = true;
      WICK_TRY(each_past(near.start, top.name, [&](PastVersion past) {
        was_ever_removed |= is_removal(past);
        note(std::move(past), top);
        return Result<void>();
      }));
      RisingLookups lookups(client_, near.start);
      WICK_TRY(settle_together({&top, 1}, lookups));
    }
    const Result<Entry> top = names_.lookup(near);
    if (!top && !(top.error().code == Code::not_found && was_ever_removed)) return fail(top.error());
    if (top && top->kind == EntryKind::directory && !top->sealed) WICK_TRY(walk(Branch(top->capability)));
    if (top && top->kind != EntryKind::directory && restored_.names == 0) {
      say(top->name, top->kind == EntryKind::symlink
                         ? "it is a symlink, which only a mount follows; give the path that it leads to"
                         : "it is there; without -r, `wick restore` brings back its earlier version");
    }
    WICK_TRY(settle_hard_links());
    WICK_TRY(parallel_for(client_.session.loop(), left_.size(), kLookedAtOnce,
                          [&](size_t index) { return report_if_still_removed(left_[index]); }));
    return restored_;
  }

 private:
  struct Name {
    Capability directory;
    std::string name;
    std::string path;
    std::vector<PastVersion> removed = {};  // Oldest first.
    std::optional<PastVersion> first_lost =
        std::nullopt;  // The first file that it has lost `within_` the time.
    bool is_top = false;
    std::optional<std::string> holder = std::nullopt;  // The identity of what has the name.
    bool is_back = false;
  };

  struct Return {
    Name* name = nullptr;
    PastVersion past;
    uint64_t if_version = 0;
  };

  struct LeftDirectory {
    Capability parent;
    std::string path;
    PastVersion past;
    // The name is as it was when its parent went, or has what somebody has restored before.
    bool is_settled = false;
  };

  // Renaming a directory over another removes that one.
  static bool is_removal(const PastVersion& past) { return past.removed || past.entry.home; }

  // The time counts back from the start of the walk, however long that takes.
  bool is_recent(const PastVersion& past) const {
    return !within_ || past.age - (past.asked - began_) <= *within_;
  }

  // A wall clock that is ahead looks just like a time in which the group was down.
  bool may_be_recent(const PastVersion& past) const {
    return within_ && past.age - past.sure_age > kClockSlack &&
           past.sure_age - (past.asked - began_) < *within_;
  }

  bool is_wanted(const PastVersion& past) const {
    return is_removal(past) && (is_recent(past) || may_be_recent(past)) && !is_scaffold(past.entry);
  }

  Result<void> each_past(const Capability& directory, const std::string& name, const VersionVisitor& visit) {
    proto::HistoryRequest request;
    request.set_name(name);
    request.set_with_events(within_.has_value());
    WICK_TRY(each_version(client_, directory, std::move(request), [&](PastVersion past) {
      return past.is_version() ? visit(std::move(past)) : Result<void>();
    }));
    return {};
  }

  void note(PastVersion past, Name& name) const {
    const bool is_file = past.entry.kind == EntryKind::file || past.entry.kind == EntryKind::symlink;
    if (within_ && !name.first_lost && is_file && is_recent(past) && !past.unfinished && !past.tidied &&
        !past.moved)
      name.first_lost = past;
    if (is_wanted(past)) name.removed.push_back(std::move(past));
  }

  void say(std::string_view path, std::string_view text) const {
    if (remark_) remark_(fmt::format("{}: {}", path, text));
  }

  // If a directory on the way has been removed and made again, the tree that was meant may be in the old one.
  Result<void> tell_of_removals_above(const Target& target) {
    Capability parent = target.start;
    for (const std::string& name : std::span(target.names).first(target.names.size() - 1)) {
      WICK_TRY(each_version(client_, parent, name, [&](const PastVersion& past) -> Result<void> {
        if (!past.entry.home || !is_wanted(past)) return {};
        const Result<int64_t> alive = names_.directory_time(past.entry.capability);
        if (!alive && is_outage(alive.error())) return fail(alive.error());
        if (alive || alive.error().code != Code::not_found) return {};
        say(name, fmt::format("this directory above the target has taken the name of a removed one, which "
                              "its history keeps as v{}",
                              past.entry.version));
        return {};
      }));
      parent = WICK_TRY(names_.lookup({parent, {name}})).capability;
    }
    return {};
  }

  Result<void> walk(const Branch& branch) {
    std::vector<Name> names;
    RisingLookups lookups(client_, branch.directory());
    WICK_TRY(each_past(branch.directory(), {}, [&](PastVersion past) -> Result<void> {
      if (!is_wanted(past) && !(within_ && is_recent(past))) return {};
      if (names.empty() || names.back().name != past.entry.name) {
        if (names.size() == kRestoredTogether) {
          WICK_TRY(settle_together(names, lookups));
          names.clear();
        }
        names.push_back({branch.directory(), past.entry.name, branch.path(past.entry.name)});
      }
      note(std::move(past), names.back());
      return {};
    }));
    WICK_TRY(settle_together(names, lookups));
    return walk_.each_page(branch.directory(), [&](std::span<const Entry> page) {
      for (const Entry& entry : page) {
        if (entry.kind == EntryKind::directory && !entry.home && !entry.sealed &&
            entry.capability.allows(kWrite))
          say(branch.path(entry.name),
              "it is a link, and was not entered; to restore behind it, give its path");
      }
      return walk_.descend(branch, page, is_own_tree, progress_,
                           [&](const Branch& child) { return walk(child); });
    });
  }

  // The names are of one directory. Those whose choice is plain share a commit, and the others follow singly.
  Result<void> settle_together(std::span<Name> names, RisingLookups& lookups) {
    std::vector<Return> plain;
    for (Name& name : names) {
      if (name.removed.empty() && !name.first_lost) continue;
      const std::optional<Entry> present = WICK_TRY(lookups.find(name.name));
      if (present) name.holder = identity_of(*present);
      leave_tidied(name);
      if (std::optional<Return> choice = plain_choice(name, present)) plain.push_back(*std::move(choice));
      if (!name.removed.empty() && !name.is_top) WICK_TRY(require_rights(name.directory, kWrite));
    }
    if (const Result<void> together = bring_back(plain); !together) {
      if (!spoils_one_name(together.error())) return together;
      // A free name gets another try below, with its earlier removals to fall back on.
      std::erase_if(plain, [](const Return& one) { return one.if_version == 0 && is_last_removal(one); });
      WICK_TRY(parallel_for(client_.session.loop(), plain.size(), kLookedAtOnce, [&](size_t index) {
        return progress_.pass_over(plain[index].name->path, bring_back({&plain[index], 1}));
      }));
    }
    return parallel_for(client_.session.loop(), names.size(), kLookedAtOnce,
                        [&](size_t index) -> Result<void> {
                          Name& name = names[index];
                          if (name.removed.empty()) return {};
                          if (name.is_top || name.removed.back().entry.link_set == 0) return settle(name);
                          hard_links_.push_back(std::move(name));
                          return {};
                        });
  }

  static bool is_last_removal(const Return& one) {
    return one.past.entry.version == one.name->removed.back().entry.version;
  }

  // Whoever gives a free name as the target has asked for it.
  void leave_tidied(Name& name) {
    if (also_.tidied || (name.is_top && !name.holder) || name.removed.empty()) return;
    const bool was_tidied_last = name.removed.back().tidied;
    if (was_tidied_last && !name.holder) {
      const auto earlier = std::ranges::find(std::views::reverse(name.removed), false, &PastVersion::tidied);
      say(name.path,
          fmt::format("the program that made it removed it, so its history keeps v{}{}",
                      name.removed.back().entry.version,
                      earlier == name.removed.rend()
                          ? ""
                          : fmt::format(", and v{}, which another removed", earlier->entry.version)));
      name.removed.clear();
      ++restored_.tidied_left;
    }
    std::erase_if(name.removed, [](const PastVersion& past) { return past.tidied; });
  }

  std::optional<Return> plain_choice(Name& name, const std::optional<Entry>& present) {
    const bool has_file = present ? present->kind == EntryKind::file || present->kind == EntryKind::symlink
                                  : !name.removed.empty() && !name.removed.back().entry.home;
    const std::string now =
        present || !has_file ? name.holder.value_or("") : identity_of(name.removed.back().entry);
    if (name.first_lost && has_file && identity_of(name.first_lost->entry) != now) {
      if (also_.overwritten) return Return{&name, *name.first_lost, present ? present->version : 0};
      ++restored_.overwritten_left;
      if (!name.first_lost->removed)
        say(name.path, fmt::format("it was overwritten in that time, so its history keeps v{}",
                                   name.first_lost->entry.version));
    }
    if (present || !has_file) return std::nullopt;
    const PastVersion& last = name.removed.back();
    if (last.moved || last.entry.link_set != 0) return std::nullopt;
    return Return{&name, last};
  }

  Result<void> bring_back(std::span<const Return> returns) {
    if (returns.empty()) return {};
    std::vector<NameChange> changes;
    for (const auto& [name, past, if_version] : returns)
      changes.push_back({name->name, NameChange::Restore{past.entry.version}, {.if_version = if_version}});
    WICK_TRY(progress_.note(names_.change(returns.front().name->directory, changes)));
    for (const Return& one : returns) note_back(*one.name, one.past);
    return {};
  }

  void note_back(Name& name, const PastVersion& past) {
    ++restored_.names;
    name.holder = identity_of(past.entry);
    name.is_back = true;
    if (past.entry.home) revived_.insert(past.entry.capability.object);
    if (!is_recent(past))
      say(name.path, "it is back, but may have gone earlier: the servers were down, or a clock is wrong");
  }

  // The first of a file's names to come back gives the others its mode and time, so it must be the last that
  // went.
  Result<void> settle_hard_links() {
    const auto set_of = [](const Name& name) { return name.removed.back().entry.link_set; };
    std::ranges::sort(hard_links_, std::greater(),
                      [&](const Name& name) { return std::pair(set_of(name), name.removed.back().ended); });
    return parallel_for(
        client_.session.loop(), hard_links_.size(), kLookedAtOnce, [&](size_t first) -> Result<void> {
          const uint64_t set = set_of(hard_links_[first]);
          if (first > 0 && set_of(hard_links_[first - 1]) == set) return {};
          for (size_t index = first; index < hard_links_.size() && set_of(hard_links_[index]) == set; ++index)
            WICK_TRY(settle(hard_links_[index]));
          return {};
        });
  }

  Result<void> settle(Name& name) { return progress_.pass_over(name.path, restore_last(name)); }

  Result<void> restore_last(Name& name) {
    std::vector<const PastVersion*> candidates;
    for (const PastVersion& past : std::views::reverse(name.removed)) candidates.push_back(&past);
    std::ranges::stable_partition(candidates, [](const PastVersion* past) { return !past->moved; });

    std::optional<std::string>& holder = name.holder;
    std::set<std::string> seen;
    std::vector<uint64_t> left_files;
    std::vector<LeftDirectory> left_directories;
    for (const PastVersion* past : candidates) {
      const std::string identity = identity_of(past->entry);
      if (!seen.insert(identity).second) continue;
      // A directory has one home, so bringing back one that was moved would take it from its later name.
      const bool may_return = name.is_top || !past->moved || !past->entry.home;
      if (!holder && may_return) holder = WICK_TRY(offer(name, *past));
      if (holder == identity || (!holder && may_return)) continue;
      if (past->entry.home) left_directories.push_back({name.directory, name.path, *past});
      if (!past->entry.home && !past->moved) left_files.push_back(past->entry.version);
    }
    const bool is_settled =
        revived_.contains(name.directory.object) || (holder && !name.is_back && seen.contains(*holder));
    for (LeftDirectory& left : left_directories) left.is_settled = is_settled;
    left_.insert(left_.end(), left_directories.begin(), left_directories.end());
    if (left_files.empty()) return {};
    const size_t more = left_files.size() - 1;
    say(name.path, fmt::format("the name is in use, so its history keeps the removed v{}{}",
                               left_files.front(), more == 0 ? "" : fmt::format(" and {} more", more)));
    return {};
  }

  Result<std::vector<Entry>> put_back(const Capability& directory, const Entry& entry) {
    const NameChange change{entry.name, NameChange::Restore{entry.version}, {.if_version = 0}};
    return progress_.note(names_.change(directory, {&change, 1}));
  }

  // Brings the entry back if its name is free. Returns the identity of what has the name afterwards.
  Result<std::optional<std::string>> offer(Name& name, const PastVersion& past) {
    const Capability& directory = name.directory;
    const Entry& entry = past.entry;
    const auto result = put_back(directory, entry);
    if (result) {
      note_back(name, past);
      return identity_of(entry);
    }
    const Code code = result.error().code;
    if (!spoils_one_name(result.error())) return fail(result.error());
    const Result<Entry> present = names_.lookup({directory, {entry.name}});
    if (present) return identity_of(*present);
    if (present.error().code != Code::not_found) return fail(present.error());
    // It has had another name since. Or it has expired before its entry, as each group sweeps at its own
    // time.
    if (entry.home && (code == Code::exists || code == Code::not_found)) return std::nullopt;
    if (code == Code::exists) return "a file that is being made";
    if (code == Code::not_found && WICK_TRY(has_left_history(directory, entry))) return std::nullopt;
    return fail(result.error());
  }

  Result<bool> has_left_history(const Capability& directory, const Entry& entry) {
    bool listed = false;
    WICK_TRY(each_version(client_, directory, entry.name, [&](const PastVersion& past) {
      listed |= past.entry.version == entry.version;
      return Result<void>();
    }));
    return !listed;
  }

  // This comes last, since the walk may bring the directory back under another name.
  Result<void> report_if_still_removed(const LeftDirectory& left) {
    const Result<int64_t> alive = names_.directory_time(left.past.entry.capability);
    if (alive || alive.error().code == Code::bad_capability) return {};
    if (alive.error().code != Code::not_found) return progress_.pass_over(left.path, alive.error());
    const uint64_t version = left.past.entry.version;
    if (left.past.moved || left.is_settled) {
      say(left.path, fmt::format("its history keeps the removed directory v{}", version));
      return {};
    }
    // Only the attempt tells a removed directory from one that has been destroyed.
    const auto tried = put_back(left.parent, left.past.entry);
    if (tried)
      return progress_.pass_over(left.path,
                                 Error{Code::version_conflict, "it changed meanwhile; do this again"});
    if (tried.error().code == Code::not_found) return {};
    if (tried.error().code != Code::exists) return progress_.pass_over(left.path, tried.error());
    return progress_.pass_over(
        left.path, Error{Code::exists,
                         fmt::format("it has taken the name of a removed directory; to get that, rename it "
                                     "with `wick mv`, `wick restore` the name's v{}, and do this again",
                                     version)});
  }

  const Client& client_;
  Names names_{client_};
  TreeWalk walk_{client_};
  const Instant began_ = client_.session.loop().now();
  std::optional<Duration> within_;
  trees::AlsoRestore also_;
  TreeProgress& progress_;
  const TreeProgress::Report& remark_;
  std::vector<Name> hard_links_;
  std::vector<LeftDirectory> left_;
  std::set<uint64_t> revived_;
  trees::Restored restored_;
};

}  // namespace

Result<trees::Restored> trees::restore(const Client& client, const Target& target,
                                       std::optional<Duration> within, TreeProgress::Report report,
                                       const TreeProgress::Report& remark, AlsoRestore also) {
  TreeProgress progress(std::move(report));
  return progress.conclude(TreeRestorer(client, within, progress, remark, also).restore(target),
                           "a part of the tree may have been restored");
}

}  // namespace wick
