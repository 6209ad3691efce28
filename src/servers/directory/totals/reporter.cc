#include "servers/directory/totals/reporter.h"

#include "protocol/gates.h"
#include "servers/directory/keys.h"
#include "servers/directory/totals/totals.wick.h"
#include "servers/directory/totals/totals_commands.h"

namespace wick::directory {
namespace {

constexpr Duration kRoundPeriod = 250ms;
constexpr Duration kPauseForCallers = 2ms;
constexpr Duration kRetryPause = 1s;
constexpr int kMostInARound = 256;
constexpr int kMostInAnInbox = 2048;
constexpr size_t kUnsettledInAPage = 1024;

Result<std::string> commit(NameGroup& names, proto::TotalsCommand totals) {
  stored::DirectoryCommand command;
  *command.mutable_totals() = std::move(totals);
  return names.commit(std::move(command));
}

}  // namespace

void Reporter::run() {
  while (!is_open(Gate::totals, names_.group().version())) names_.loop().sleep_for(kRetryPause);
  for (;;) {
    const uint64_t era = names_.context().replicas.era();
    count(era) ? run_in(era) : names_.loop().sleep_for(kRetryPause);
  }
}

Result<void> Reporter::count(uint64_t era) {
  while (
      !WICK_TRY(names_.group().query([&](View& view) -> Result<bool> { return has_counted(view, era); }))) {
    proto::TotalsCommand command;
    command.set_count(era);
    WICK_TRY(commit(names_, std::move(command)));
    names_.loop().sleep_for(kPauseForCallers);
  }
  return {};
}

void Reporter::run_in(uint64_t era) {
  TotalsMemory& memory = names_.totals();
  era_ = era;
  inbox_ = std::make_shared<Inbox>();
  memory.is_listening = memory.has_lost_some = true;
  const Finally forget([&] {
    era_.reset();
    outboxes_.clear();
    search_from_.clear();
    memory.is_listening = false;
    memory.changed.clear();
    round_ended_.notify_all();
  });
  Threads senders(names_.loop());
  while (names_.context().replicas.era() == era) {
    const uint64_t seen = memory.work.count();
    const Result<bool> has_more = commit_round(era, senders);
    if (!has_more) return names_.loop().sleep_for(kRetryPause);
    if (!*has_more && memory.changed.empty()) memory.work.wait_past(seen);
    names_.loop().sleep_for(*has_more ? kPauseForCallers : kRoundPeriod);
  }
}

Result<void> Reporter::find_unsettled() {
  TotalsMemory& memory = names_.totals();
  if (search_from_.empty() && std::exchange(memory.has_lost_some, false)) search_from_ = key::kUnsettled;
  if (search_from_.empty() || memory.changed.size() >= kUnsettledInAPage) return {};
  return names_.group().read([&](View& view) -> Result<void> {
    size_t seen = 0;
    view.scan(std::exchange(search_from_, {}), prefix_end(key::kUnsettled),
              [&](std::string_view key, std::string_view /*value*/) {
                if (seen++ == kUnsettledInAPage) search_from_ = key;
                memory.changed.insert(key::directory_in(key, names_.id()));
                return search_from_.empty();
              });
    return {};
  });
}

Result<bool> Reporter::commit_round(uint64_t era, Threads& senders) {
  WICK_TRY(find_unsettled());
  std::set<uint64_t>& changed = names_.totals().changed;
  const std::shared_ptr<Inbox> inbox = std::exchange(inbox_, std::make_shared<Inbox>());
  proto::TotalsCommand command;
  proto::TotalsCommand::Round& round = *command.mutable_round() = std::move(inbox->round);
  // It goes on from where it stopped, so that a few busy directories cannot keep the rest waiting.
  while (!changed.empty() && round.changed_size() < kMostInARound) {
    const auto next = changed.upper_bound(last_passed_);
    round.add_changed(last_passed_ = changed.extract(next == changed.end() ? changed.begin() : next).value());
  }
  const bool is_full = round.changed_size() == kMostInARound;
  if (round.ByteSizeLong() == 0) return false;
  round.mutable_received()->set_era(era);
  const Result<std::string> reply = commit(names_, std::move(command));
  inbox->was_committed = reply.has_value();
  round_ended_.notify_all();
  auto outcome = parse_record<proto::RoundOutcome>(WICK_TRY(reply));
  ++names_.loop().counter("totals_rounds_total");
  for (const uint64_t directory : outcome.unsettled()) names_.totals().note_change(directory);
  for (proto::Report& report : *outcome.mutable_to_send()) {
    const GroupId group = group_of(report.parent());
    Outbox& outbox = outboxes_[group];
    outbox.reports[{report.child(), report.parent()}] = report;
    if (!std::exchange(outbox.is_being_sent, true)) senders.spawn([this, group, era] { send(group, era); });
  }
  return is_full || !outcome.unsettled().empty() || !search_from_.empty();
}

void Reporter::send(GroupId group, uint64_t era) {
  Outbox& outbox = outboxes_[group];
  const ServerContext& context = names_.context();
  while (!outbox.reports.empty()) {
    proto::Reports batch;
    batch.set_era(era);
    while (!outbox.reports.empty() && batch.reports_size() < kMostInARound)
      *batch.add_reports() = outbox.reports.extract(outbox.reports.begin()).mapped();
    const Via via = context.to_group(group, names_.loop().now() + kPeerTimeout);
    const bool is_delivered = proto::TotalsPeersStub(context.kernel())
                                  .take_reports(context.keys.server_pass(), batch, via)
                                  .has_value();
    for (proto::Report& report : *batch.mutable_reports()) {
      if (!is_delivered) {
        outbox.reports.try_emplace({report.child(), report.parent()}, report);
        continue;
      }
      report.clear_totals();
      *inbox_->round.add_delivered() = std::move(report);
    }
    is_delivered ? names_.totals().work.raise() : names_.loop().sleep_for(kRetryPause);
  }
  outbox.is_being_sent = false;
}

Result<void> Reporter::take(const proto::Reports& reports) {
  names_.totals().work.raise();
  if (era_ != reports.era() || inbox_->round.received().reports_size() >= kMostInAnInbox)
    return fail(Code::busy, "the group is still counting");
  const std::shared_ptr<Inbox> inbox = inbox_;
  inbox->round.mutable_received()->mutable_reports()->MergeFrom(reports.reports());
  round_ended_.wait_for([&] { return inbox->was_committed || !era_; }, names_.loop().now() + kPeerTimeout);
  return inbox->was_committed.value_or(false) ? Result<void>() : fail(Code::busy);
}

}  // namespace wick::directory
