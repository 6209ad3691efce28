#include "servers/directory/totals/totals_commands.h"

#include <fmt/format.h>

#include <deque>

#include "servers/common/fences.h"
#include "servers/directory/keys.h"
#include "servers/directory/reading.h"

namespace wick::directory {
namespace {

using proto::Report;
using proto::TreeTally;

constexpr size_t kMostPassedUp = 1024;
constexpr size_t kMostLimitedTrees = 4096;
// A folder that is moved within a tree must not count twice there, so its old ancestors hear first.
constexpr Duration kTimeToLeave = 1s;

void refresh(View& view, uint64_t directory, TreeTally& tally) {
  const std::optional<stored::Directory> record = find_directory(view, directory);
  if (!record) return;
  tally.set_parent(record->parent());
  tally.set_is_removed(record->removed());
}

void judge_quota(NameGroup& names, Transaction& transaction, uint64_t directory, const TreeTally& tally) {
  auto limits = get_record<proto::TreeLimits>(transaction, key::limits(directory));
  if (!limits || limits->is_over() == exceeds(whole_of(tally), limits->quota())) return;
  limits->set_is_over(!limits->is_over());
  transaction.put(key::limits(directory), limits->SerializeAsString());
  names.totals().limits_changed.raise();
}

class Round {
 public:
  Round(NameGroup& names, Counter& counter)
      : names_(names), transaction_(counter), tallies_(counter.tallies()) {}

  proto::RoundOutcome run(const proto::TotalsCommand::Round& round) {
    for (const Report& report : round.delivered()) note_delivered(report);
    for (const Report& report : round.received().reports()) receive(report);
    for (const uint64_t directory : round.changed()) enqueue(directory);
    for (size_t count = 0; count < kMostPassedUp && !queue_.empty(); ++count) {
      queued_.erase(queue_.front());
      pass_up(queue_.front());
      queue_.pop_front();
    }
    outcome_.mutable_unsettled()->Add(queue_.begin(), queue_.end());
    return std::move(outcome_);
  }

 private:
  void enqueue(uint64_t directory) {
    if (queued_.insert(directory).second) queue_.push_back(directory);
  }

  void add_below(uint64_t parent, const proto::Totals& next, const proto::Totals& last) {
    proto::Totals change = next;
    add_to(change, last, -1);
    if (is_zero(change)) return;
    add_to(*tallies_.changing(parent).mutable_below(), change);
    enqueue(parent);
  }

  void note_delivered(const Report& report) {
    TreeTally& tally = tallies_.at(report.child());
    auto& owed = *tally.mutable_owed();
    if (const auto found = std::ranges::find(owed, report.parent());
        found != owed.end() && tally.reported_at() == report.number())
      owed.erase(found);
  }

  // A report of nothing stays for a time, so that an earlier one which is late cannot count.
  void receive(const Report& report) {
    const std::string key = key::report(report.parent(), report.child());
    const Report last = get_record<Report>(transaction_, key).value_or(Report());
    if (last.number() >= report.number()) return;
    Report stored;
    stored.set_number(report.number());
    stored.set_log_time(transaction_.time().count());
    *stored.mutable_totals() = report.totals();
    transaction_.put(key, stored.SerializeAsString());
    add_below(report.parent(), report.totals(), last.totals());
  }

  void tell(TreeTally& tally, const proto::Totals& totals) {
    const uint64_t parent = tally.told_parent();
    if (parent == 0 || totals.SerializeAsString() == tally.told().SerializeAsString()) return;
    if (group_of(parent) == names_.id()) {
      add_below(parent, totals, tally.told());
    } else if (std::ranges::count(tally.owed(), parent) == 0) {
      tally.add_owed(parent);
    }
    *tally.mutable_told() = totals;
  }

  void pass_up(uint64_t directory) {
    TreeTally& tally = tallies_.at(directory);
    refresh(transaction_, directory, tally);
    const uint64_t parent = directory == kRootDirectory ? 0 : tally.parent();
    if (tally.told_parent() != parent) {
      if (!is_zero(tally.told())) tally.set_arrives_at((transaction_.time() + kTimeToLeave).count());
      tell(tally, {});
      tally.set_told_parent(parent);
    }
    tally.set_has_changed(transaction_.time() < Duration(tally.arrives_at()));
    if (!tally.has_changed()) tell(tally, whole_of(tally));
    judge_quota(names_, transaction_, directory, tally);
    if (tally.owed().empty()) return;
    tally.set_reported_at(transaction_.index());
    // One command may pass a directory up twice, and only the last of those reports may be sent.
    auto& reports = *outcome_.mutable_to_send();
    if (!reported_.insert(directory).second) {
      reports.erase(std::remove_if(reports.begin(), reports.end(),
                                   [&](const Report& each) { return each.child() == directory; }),
                    reports.end());
    }
    for (const uint64_t owed : tally.owed()) {
      Report& report = *reports.Add();
      report.set_child(directory);
      report.set_parent(owed);
      report.set_number(tally.reported_at());
      if (owed == parent) *report.mutable_totals() = tally.told();
    }
  }

  NameGroup& names_;
  Transaction& transaction_;
  Tallies& tallies_;
  std::deque<uint64_t> queue_;
  std::set<uint64_t> queued_;
  std::set<uint64_t> reported_;
  proto::RoundOutcome outcome_;
};

Result<void> require_room_for_limits(View& view) {
  size_t count = 0;
  view.scan(key::kLimits, prefix_end(key::kLimits),
            [&](std::string_view, std::string_view) { return ++count != 0; });
  if (count < kMostLimitedTrees) return {};
  return fail(Code::too_large,
              fmt::format("a name group has quotas or retentions for at most {} trees", kMostLimitedTrees));
}

Result<void> change_quota(proto::TreeLimits& limits, const proto::TotalsCommand::Limiting& command) {
  const proto::LimitsChange& change = command.change();
  if (!change.has_bytes() && !change.has_files()) return {};
  proto::TreeQuota& quota = *limits.mutable_quota();
  if (quota.by_administrator() && !command.by_administrator())
    return fail(Code::denied, "the administrator has set this quota, so nobody else can change it");
  if (change.has_bytes())
    change.bytes() == UINT64_MAX ? quota.clear_bytes() : quota.set_bytes(change.bytes());
  if (change.has_files())
    change.files() == UINT64_MAX ? quota.clear_files() : quota.set_files(change.files());
  quota.set_by_administrator(command.by_administrator());
  quota.set_path(change.path());
  if (!quota.has_bytes() && !quota.has_files()) limits.clear_quota();
  return {};
}

Result<void> set_limits(NameGroup& names, Transaction& transaction,
                        const proto::TotalsCommand::Limiting& command) {
  const proto::LimitsChange& change = command.change();
  if (has_ended(transaction, GrantId{command.grant()})) return grant_has_ended();
  WICK_TRY(check_fences(transaction, command.fences()));
  WICK_TRY(load_directory(transaction, command.directory(), command.generation()));
  const std::string key = key::limits(command.directory());
  const auto stored = get_record<proto::TreeLimits>(transaction, key);
  proto::TreeLimits limits = stored.value_or(proto::TreeLimits());
  WICK_TRY(change_quota(limits, command));
  if (change.has_retention()) limits.set_retention(change.retention());
  limits.set_is_over(exceeds(whole_of(read_tally(transaction, command.directory())), limits.quota()));
  if (!limits.has_quota() && limits.retention() == 0) {
    transaction.erase(key);
  } else {
    if (!stored) WICK_TRY(require_room_for_limits(transaction));
    transaction.put(key, limits.SerializeAsString());
  }
  names.totals().limits_changed.raise();
  return {};
}

}  // namespace

bool has_counted(View& view, uint64_t era) {
  const auto state = get_record<proto::CountState>(view, key::kCountState);
  return state && state->era() == era && state->phase() == proto::CountState::DONE;
}

TreeTally read_tally(View& view, uint64_t directory) {
  TreeTally tally = get_record<TreeTally>(view, key::tally(directory)).value_or(TreeTally());
  refresh(view, directory, tally);
  return tally;
}

Result<std::string> apply_totals_command(NameGroup& names, Counter& counter,
                                         const proto::TotalsCommand& command) {
  if (command.has_round()) {
    if (!has_counted(counter, command.round().received().era())) return fail(Code::busy);
    return Round(names, counter).run(command.round()).SerializeAsString();
  }
  if (command.has_limit()) WICK_TRY(set_limits(names, counter, command.limit()));
  if (command.has_count()) counter.count_page(command.count());
  return std::string();
}

}  // namespace wick::directory
