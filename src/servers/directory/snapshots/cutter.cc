#include "servers/directory/snapshots/cutter.h"

#include <fmt/format.h>

#include <set>

#include "protocol/frozen.h"
#include "protocol/snapshot_limits.h"
#include "servers/directory/keys.h"
#include "servers/directory/snapshots/as_of.h"
#include "servers/directory/snapshots/cut_commands.h"
#include "servers/directory/snapshots/stored_entries.h"

namespace wick::directory {
namespace {

using proto::CuttingStub;

constexpr size_t kMostInARound = 128;
constexpr size_t kMostWaiting = 1024;
// A pause ends by itself, in case the cutter has died. Each failed round allows twice as long, and each
// whole one a few times what it took, so that a slow cluster does not fail its way up for every snapshot.
constexpr int kPauseMargin = 4;
constexpr Duration kFirstPause = 200ms;
constexpr Duration kLongestPause = 1600ms;
// So a stream of snapshots pauses the writers for about a tenth of the time.
constexpr int kRestsForEachPause = 9;
constexpr Duration kLongestRest = 2s;
constexpr Duration kPatienceWithCutter = 10s;

uint64_t round_of(const stored::Cuts& round) { return round.cuts().rbegin()->point().id(); }

// Its writer has been told that it is saved. A job's own changes can wait, since nobody can know of them yet.
bool is_closed_but_unnamed(const stored::Claim& claim) {
  return claim.kind() == stored::Claim::PENDING_VERSION && hides_names(claim) && !claim.lapses();
}

}  // namespace

Result<stored::Cut> take_cut(NameGroup& names, uint64_t root, bool borrowed,
                             stored::Cut::Precedence precedence) {
  stored::Cut wanted;
  wanted.set_root(root);
  wanted.set_borrowed(borrowed);
  wanted.set_precedence(precedence);
  return ask_about_cuts(names, kFirstNameGroup, &CuttingStub::take, wanted, kPatienceWithCutter);
}

void drop_everywhere(NameGroup& names, const stored::Cuts& cuts) {
  std::ignore = names.for_each_group([&](GroupId group) {
    std::ignore = ask_about_cuts(names, group, &CuttingStub::drop, cuts);
    return Result<void>();
  });
}

Result<stored::Cut> Cutter::take(Call& /*call*/, const stored::Cut& wanted) {
  if (waiting_.size() >= kMostWaiting) return held_up();
  const auto wish = std::make_shared<Wish>(wanted);
  waiting_.push_back(wish);
  const Finally leave([&] { std::erase(waiting_, wish); });
  changed_.notify_all();
  if (!changed_.wait_for([&] { return wish->outcome.has_value(); },
                         names_.loop().now() + kPatienceWithCutter))
    return held_up();
  WICK_TRY(*wish->outcome);
  return wish->cut;
}

void Cutter::run_rounds() {
  Wishes wishes;
  const auto answer_all = [&](const Result<void>& outcome) {
    for (const auto& wish : std::exchange(wishes, {})) wish->outcome = wish->outcome.value_or(outcome);
    changed_.notify_all();
  };
  const Finally deposed([&] {
    std::ranges::move(std::exchange(waiting_, {}), std::back_inserter(wishes));
    answer_all(held_up());
  });
  for (Duration longest_pause = kFirstPause;;) {
    changed_.wait_for([&] { return !waiting_.empty(); });
    names_.loop().sleep_until(std::max(rest_until_, names_.loop().now()));
    for (; !waiting_.empty() && wishes.size() < kMostInARound; waiting_.pop_front())
      wishes.push_back(waiting_.front());
    const Result<void> outcome = run_round(wishes, longest_pause);
    const bool was_disturbed = !outcome && outcome.error().code == Code::version_conflict;
    longest_pause =
        std::clamp(was_disturbed ? 2 * longest_pause : kPauseMargin * paused_, kFirstPause, kLongestPause);
    ++names_.loop().counter(outcome ? "snapshot_rounds_total" : "snapshot_rounds_failed_total");
    answer_all(outcome ? outcome : held_up());
  }
}

Result<stored::Cuts> Cutter::give_ids(const Wishes& wishes) {
  std::set<uint16_t> slots;
  size_t borrowed = 0;
  WICK_TRY(names_.scan_in_turns(
      std::string(key::kCuts), prefix_end(key::kCuts), [](View&) { return Result<void>(); },
      [&](std::string_view /*key*/, std::string_view value) {
        const auto cut = parse_record<stored::Cut>(value);
        slots.insert(slot_of_cut(cut.point().id()));
        borrowed += cut.borrowed() ? 1 : 0;
        return true;
      }));
  stored::Cuts round;
  for (const auto& wish : wishes) {
    if (slots.size() >= with_precedence(kMostSnapshots, wish->cut.precedence()) ||
        (wish->cut.borrowed() && ++borrowed > kMostBorrowedSnapshots)) {
      wish->outcome =
          fail(Code::too_large, fmt::format("a cluster can have at most {} snapshots, and {} without a name",
                                            kMostSnapshots, kMostBorrowedSnapshots));
      continue;
    }
    do {
      ++last_id_;
    } while (!slots.insert(slot_of_cut(last_id_)).second);
    wish->cut.clear_precedence();
    wish->cut.mutable_point()->set_id(last_id_);
    wish->cut.mutable_point()->set_salt(names_.loop().random_below(UINT64_MAX));
    wish->cut.set_wall_time(names_.loop().wall_time());
    *round.add_cuts() = wish->cut;
  }
  return round;
}

Result<void> Cutter::run_round(const Wishes& wishes, Duration longest_pause) {
  std::vector<GroupId> groups;
  WICK_TRY(names_.for_each_group([&](GroupId group) -> Result<void> {
    const auto state = WICK_TRY(ask_about_cuts(names_, group, &CuttingStub::get_ready, proto::Nothing()));
    last_id_ = std::max(last_id_, state.last_id());
    groups.push_back(group);
    return {};
  }));
  const stored::Cuts round = WICK_TRY(give_ids(wishes));
  if (round.cuts().empty()) return {};
  const auto ask = [&](GroupId group, auto operation, const auto& request) -> Result<void> {
    WICK_TRY(ask_about_cuts(names_, group, operation, request, longest_pause));
    return {};
  };
  const auto ask_all = [&](auto operation, const auto& request) {
    return parallel_for(names_.loop(), groups.size(), kMostGroups,
                        [&](size_t index) { return ask(groups[index], operation, request); });
  };
  proto::PauseRequest pause;
  pause.set_round(round_of(round));
  pause.set_longest(longest_pause.count());
  const Instant began = names_.loop().now();
  // A group that has been added meanwhile cannot confirm.
  const auto confirm = [&](GroupId group) { return ask(group, &CuttingStub::confirm, round); };
  const bool is_whole = ask_all(&CuttingStub::pause, pause) && ask_all(&CuttingStub::begin, round) &&
                        names_.for_each_group(confirm);
  const Duration paused = std::min(names_.loop().now() - began, longest_pause);
  rest_until_ =
      names_.loop().now() + (is_whole ? std::min(kRestsForEachPause * paused, kLongestRest) : paused);
  if (is_whole) {
    paused_ = paused;
    return {};
  }
  drop_everywhere(names_, round);
  return fail(Code::version_conflict);
}

Result<stored::CutState> Cutter::get_ready(Call& /*call*/, const proto::Nothing& /*request*/) {
  std::vector<uint64_t> closed;
  for (const auto& [id, claim] : names_.claims().all()) {
    if (is_closed_but_unnamed(claim)) closed.push_back(id);
  }
  WICK_TRY(names_.recalls().recall_all(closed));
  return names_.group().query([](View& view) -> Result<stored::CutState> {
    // A new leader first waits out its predecessor's leases, which must not happen during the pause.
    view.observe({});
    return cut_state(view);
  });
}

Result<proto::Nothing> Cutter::pause(Call& /*call*/, const proto::PauseRequest& request) {
  names_.cuts().pause.begin(request.round(), names_.loop().now() + Duration(request.longest()));
  // After this, whatever was on its way into the log has been applied.
  WICK_TRY(commit_cut_command(names_, {}));
  const auto is_unfinished = [](View& view) -> Result<bool> { return has_unfinished_decision(view); };
  while (WICK_TRY(names_.group().query(is_unfinished))) {
    if (!names_.cuts().pause.is_on()) return fail(Code::version_conflict, "a transaction is not finished");
    names_.loop().sleep_for(500us);
  }
  return proto::Nothing();
}

Result<proto::Nothing> Cutter::begin(Call& /*call*/, const stored::Cuts& round) {
  if (round.cuts().empty()) return fail(Code::invalid, "the round has no cuts");
  stored::CutCommand command;
  *command.mutable_begin() = round;
  WICK_TRY(commit_cut_command(names_, std::move(command)));
  return proto::Nothing();
}

Result<proto::Nothing> Cutter::confirm(Call& /*call*/, const stored::Cuts& round) {
  if (round.cuts().empty()) return fail(Code::invalid, "the round has no cuts");
  stored::CutCommand command;
  *command.mutable_confirm() = round;
  // The waiting changes run only once this thread blocks, and so follow this command in the log.
  names_.cuts().pause.end(round_of(round));
  WICK_TRY(commit_cut_command(names_, std::move(command)));
  return proto::Nothing();
}

Result<proto::Nothing> Cutter::drop(Call& call, const stored::Cuts& cuts) {
  if (cuts.cuts().empty()) return proto::Nothing();
  names_.cuts().pause.end(round_of(cuts));
  if (WICK_TRY(find_ended(call, cuts)).cuts_size() == cuts.cuts_size()) return proto::Nothing();
  stored::CutCommand command;
  *command.mutable_drop() = cuts;
  WICK_TRY(commit_cut_command(names_, std::move(command)));
  return proto::Nothing();
}

Result<stored::Cuts> Cutter::find_ended(Call& /*call*/, const stored::Cuts& cuts) {
  return names_.group().query([&](View& view) -> Result<stored::Cuts> {
    stored::Cuts ended;
    for (const stored::Cut& cut : cuts.cuts()) {
      if (!find_cut(view, cut.point())) *ended.add_cuts() = cut;
    }
    return ended;
  });
}

Result<stored::PastEntry> Cutter::read_stored(Call& /*call*/, const proto::StoredEntry& wanted) {
  return directory::read_stored(names_, wanted);
}

Result<proto::Lineage> Cutter::read_lineage(Call& /*call*/, const proto::LineageRequest& request) {
  return names_.group().query([&](View& view) -> Result<proto::Lineage> {
    return directory::read_lineage(view, request.directory());
  });
}

}  // namespace wick::directory
