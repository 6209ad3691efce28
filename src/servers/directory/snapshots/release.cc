#include "servers/directory/snapshots/release.h"

#include <algorithm>
#include <map>
#include <unordered_map>

#include "servers/directory/ancestry.h"
#include "servers/directory/keys.h"
#include "servers/directory/snapshots/as_of.h"
#include "servers/directory/snapshots/cut_commands.h"
#include "servers/directory/snapshots/cutter.h"
#include "servers/directory/sweeper.h"

namespace wick::directory {
namespace {

using stored::Cut;

constexpr size_t kPageSize = 256;
constexpr size_t kStepsInATurn = 16'384;
constexpr size_t kMostLineages = 1 << 16;
constexpr Duration kCheckInterval = 30s;
constexpr Duration kShortestRest = 2s;
constexpr Duration kLongestRest = 10min;
// Each round reads all the copies, so it gets only a small part of the time.
constexpr int kRestsForEachRound = 30;

Result<void> no_check(View& /*view*/) { return {}; }

// By id.
Result<std::vector<Cut>> read_cuts(NameGroup& names) {
  std::vector<Cut> cuts;
  WICK_TRY(names.scan_in_turns(std::string(key::kCuts), prefix_end(key::kCuts), no_check,
                               [&](std::string_view /*key*/, std::string_view value) {
                                 cuts.push_back(parse_record<Cut>(value));
                                 return true;
                               }));
  std::ranges::sort(cuts, {}, [](const Cut& cut) { return cut.point().id(); });
  return cuts;
}

// Gives whether the group still has any.
Result<bool> release_ended_cuts(NameGroup& names) {
  const std::vector<Cut> cuts = WICK_TRY(read_cuts(names));
  stored::CutCommand lapsing;
  stored::CutCommand dropping;
  std::map<GroupId, stored::Cuts> by_owner;
  for (size_t seen = 0; const Cut& cut : cuts) {
    WICK_TRY(names.group().read([&](View& view) -> Result<void> {
      if (is_past_its_time(cut, names.id(), view.time())) {
        *lapsing.mutable_lapse()->add_cuts() = cut;
      } else if (group_of(cut.root()) != names.id()) {
        if (cut.whole()) *by_owner[group_of(cut.root())].add_cuts() = cut;
      } else if (!cut.name().empty() && !find_directory(view, cut.root())) {
        // It was in a sealed tree, which has been removed whole.
        *dropping.mutable_drop()->add_cuts() = cut;
      }
      return {};
    }));
    if (++seen % kPageSize == 0) names.loop().yield();
  }
  for (const auto& [group, its_cuts] : by_owner) {
    if (const auto ended = ask_about_cuts(names, group, &proto::CuttingStub::find_ended, its_cuts))
      dropping.mutable_drop()->MergeFrom(*ended);
  }
  if (lapsing.has_lapse()) WICK_TRY(commit_cut_command(names, std::move(lapsing)));
  if (!dropping.drop().cuts().empty()) WICK_TRY(commit_cut_command(names, std::move(dropping)));
  return !cuts.empty();
}

// One pass over the copies.
class Releaser {
 public:
  explicit Releaser(NameGroup& names) : names_(names) {}

  // False if something must be looked at again.
  Result<bool> run() {
    // This is read first, so that the list has every cut up to it that still exists.
    last_id_ = WICK_TRY(
        names_.group().query([](View& view) -> Result<uint64_t> { return cut_state(view).last_id(); }));
    cuts_ = WICK_TRY(read_cuts(names_));
    // The entries go first, while their directories' parents can still be read at first hand.
    for (const std::string_view table : {key::kKeptEntries, key::kKeptDirectories}) {
      for (std::string from(table); !from.empty(); names_.loop().sleep_for(1ms))
        WICK_TRY(release_page(table, from));
    }
    return !left_some_;
  }

 private:
  using Holders = std::vector<const Cut*>;

  Result<void> release_page(std::string_view table, std::string& from) {
    std::vector<std::pair<std::string, std::string>> page;
    WICK_TRY(names_.group().read([&](View& view) -> Result<void> {
      view.scan(std::exchange(from, {}), prefix_end(table),
                [&](std::string_view key, std::string_view value) {
                  page.size() < kPageSize ? void(page.emplace_back(key, value)) : void(from = key);
                  return from.empty();
                });
      return {};
    }));
    Records needless;
    for (const auto& [key, value] : page) {
      const bool is_entry = table == key::kKeptEntries;
      auto past = is_entry ? parse_record<stored::PastEntry>(value) : stored::PastEntry();
      const uint64_t after_cut = is_entry ? 0 : parse_record<stored::Directory>(value).after_cut();
      const uint64_t through = key::version_in_history(key);
      const auto shows_it = [&](const Cut& cut) {
        const stored::CutPoint& point = cut.point();
        return after_cut < point.id() && point.id() <= through && past.entry().version() <= point.tick();
      };
      if (through > last_id_) continue;
      if (std::ranges::none_of(holders_of(key::directory_in(key, names_.id())),
                               [&](const Cut* cut) { return shows_it(*cut); }))
        needless.emplace_back(key, std::move(past));
    }
    return needless.empty() ? Result<void>() : end_records(names_, needless, left_some_);
  }

  // The cuts whose trees the directory was in, or may have been in.
  const Holders& holders_of(uint64_t directory) {
    if (std::exchange(last_directory_, directory) == directory) return holders_;
    holders_.clear();
    Holders all;
    for (const Cut& cut : cuts_) (cut.whole() ? all : holders_).push_back(&cut);
    left_some_ |= !holders_.empty();
    std::map<uint64_t, Holders> level{{directory, std::move(all)}};
    for (size_t depth = 0; !level.empty(); ++depth) {
      for (auto& [each, cuts] : std::exchange(level, {})) {
        if (steps_ += cuts.size() + 1; steps_ >= kStepsInATurn) {
          steps_ = 0;
          names_.loop().yield();
        }
        // A recovery may have left a loop of parents.
        depth < kMostAncestors ? climb(each, std::move(cuts), level) : hold(cuts);
      }
    }
    return holders_;
  }

  void hold(const Holders& cuts) { std::ranges::copy(cuts, std::back_inserter(holders_)); }

  // Hands each cut that does not end here to the parent that the directory had then.
  void climb(uint64_t directory, Holders cuts, std::map<uint64_t, Holders>& parents) {
    std::erase_if(cuts, [&](const Cut* cut) {
      if (cut->root() == directory) holders_.push_back(cut);
      return cut->root() == directory;
    });
    if (cuts.empty() || directory == kRootDirectory) return;
    const proto::Lineage* lineage = lineage_of(directory);
    if (lineage == nullptr) return hold(cuts);
    const auto& known = known_cuts_[group_of(directory)].ids();
    for (const Cut* cut : cuts) {
      const uint64_t id = cut->point().id();
      const auto span = std::ranges::lower_bound(lineage->spans(), id, {}, &proto::Lineage::Span::through);
      // A group that has lost the cut, or has heard first of its end, no longer knows.
      if (!std::ranges::binary_search(known, id)) {
        holders_.push_back(cut);
      } else if (span != lineage->spans().end() && span->after() < id) {
        parents[span->parent()].push_back(cut);
      }
    }
  }

  const proto::Lineage* lineage_of(uint64_t directory) {
    if (const auto found = lineages_.find(directory); found != lineages_.end()) return &found->second;
    const GroupId group = group_of(directory);
    if (group < kFirstNameGroup || group >= kMostGroups || silent_[group]) return nullptr;
    proto::LineageRequest request;
    request.set_directory(directory);
    const auto read_here = [&](View& view) -> Result<proto::Lineage> {
      return read_lineage(view, directory);
    };
    Result<proto::Lineage> lineage =
        group == names_.id() ? names_.group().query(read_here)
                             : ask_about_cuts(names_, group, &proto::CuttingStub::read_lineage, request);
    if (!lineage) {
      silent_[group] = left_some_ = true;
      return nullptr;
    }
    // An ended cut never comes back, so the latest list also does for the lineages that were read earlier.
    known_cuts_[group] = std::exchange(*lineage->mutable_cuts(), {});
    if (lineages_.size() >= kMostLineages) lineages_.clear();
    return &lineages_.emplace(directory, *std::move(lineage)).first->second;
  }

  NameGroup& names_;
  uint64_t last_id_ = 0;
  std::vector<Cut> cuts_;
  std::unordered_map<uint64_t, proto::Lineage> lineages_;
  std::map<GroupId, stored::CutIds> known_cuts_;
  std::array<bool, kMostGroups> silent_{};
  uint64_t last_directory_ = 0;
  Holders holders_;   // Of that one.
  size_t steps_ = 0;  // One for each cut and directory, since the last yield.
  bool left_some_ = false;
};

// A group that has never had a cut does nothing for them, not even wake.
void wait_for_first_cut(NameGroup& names) {
  const auto has_had_one = [](View& view) -> Result<bool> { return has_had_cuts(view); };
  const uint64_t seen = names.cuts().begun.count();
  if (!names.group().query(has_had_one).value_or(true)) names.cuts().begun.wait_past(seen);
}

}  // namespace

void release_cuts(NameGroup& names) {
  wait_for_first_cut(names);
  for (;;) {
    names.loop().sleep_for(kCheckInterval);
    const uint64_t seen = names.cuts().begun.count();
    if (!release_ended_cuts(names).value_or(true)) names.cuts().begun.wait_past(seen);
  }
}

void release_copies(NameGroup& names) {
  wait_for_first_cut(names);
  Loop& loop = names.loop();
  for (;;) {
    const uint64_t seen = names.cuts().to_release.count();
    const uint64_t dropped = names.cuts().dropped.count();
    const Instant began = loop.now();
    const bool is_done = Releaser(names).run().value_or(false);
    const Duration took = loop.now() - began;
    loop.sleep_for(std::max(kShortestRest, took));
    // The end of a snapshot may be the cure for a full cluster, so it ends the rest.
    names.cuts().dropped.wait_past(dropped, began + std::min(kRestsForEachRound * took, kLongestRest));
    if (is_done) names.cuts().to_release.wait_past(seen);
  }
}

}  // namespace wick::directory
