#include "servers/directory/totals/accounts.h"

#include "client/connect/admin.h"
#include "servers/directory/totals/totals.wick.h"

namespace wick::directory {
namespace {

constexpr Duration kReportPeriod = 250ms;
constexpr Duration kRetryPause = 1s;
constexpr Duration kPatienceOfASave = 100ms;
constexpr int kMostInAReport = 256;

}  // namespace

Accounts::Accounts(NameGroup& names) : names_(names), changes_(names.loop()) {
  LooseFiles& loose = names.catalogue().loose_files(names.id());
  loose.on_change = [this] { changes_.raise(); };
  loose.require_room = [this](const Call& call, uint64_t account, LooseFiles::Kind kind) -> Result<void> {
    if (!names_.limits().is_any_tree_full()) return {};
    const uint64_t root = root_of(account, kPatienceOfASave).value_or(0);
    if (root == 0) return {};
    if (kind == LooseFiles::Kind::log) return names_.limits().require_room_for_log(call, root);
    return names_.limits().require_room(call, root);
  };
}

Result<uint64_t> Accounts::root_of(uint64_t account, Duration patience) {
  if (account == kFounderAccount) return kRootDirectory;
  if (const auto known = roots_.find(account); known != roots_.end()) return known->second;
  if (names_.loop().now() < ask_after_) return fail(Code::busy);
  const auto all = Admin(names_.context().session, names_.keys().server_pass(), patience).accounts();
  if (!all) ask_after_ = names_.loop().now() + kRetryPause;
  for (const proto::Account& each : WICK_TRY(all)) {
    if (is_user(each)) roots_[each.number()] = each.root().directory();
  }
  return roots_[account];
}

Result<void> Accounts::report_changes(std::map<uint64_t, std::string>& reported) {
  std::map<uint64_t, std::string> changed;
  uint64_t index = 0;
  const auto note_index = [&](View& view) {
    index = view.index();
    return Result<void>();
  };
  WICK_TRY(names_.scan_in_turns(std::string(kLooseKeys), prefix_end(kLooseKeys), note_index,
                                [&](std::string_view key, std::string_view sums) {
                                  const auto account = get_big_endian<uint64_t>(&key[kLooseKeys.size()]);
                                  if (reported[account] != sums) changed.emplace(account, sums);
                                  return true;
                                }));
  const ServerContext& context = names_.context();
  std::map<GroupId, proto::Reports> by_group;
  Result<void> outcome;
  for (const auto& [account, sums] : changed) {
    const uint64_t root = WICK_TRY(root_of(account, kPeerTimeout));
    if (root == 0) continue;
    proto::Reports& batch = by_group[group_of(root)];
    if (batch.reports_size() == kMostInAReport) {
      changes_.raise();
      continue;
    }
    batch.set_era(context.replicas.era());
    proto::Report& report = *batch.add_reports();
    report.set_child(object_number(names_.id(), ObjectKind::file_pass, account));
    report.set_parent(root);
    report.set_number(index);
    report.mutable_totals()->set_loose_bytes(get_big_endian<uint64_t>(sums.data()));
    report.mutable_totals()->set_loose_files(get_big_endian<uint64_t>(&sums[sizeof(uint64_t)]));
  }
  // A silent group must not keep the others from hearing.
  WICK_TRY(parallel_for(names_.loop(), by_group.size(), kMostGroups, [&](size_t place) -> Result<void> {
    const auto& [group, batch] = *std::next(by_group.begin(), static_cast<ptrdiff_t>(place));
    const Via via = context.to_group(group, names_.loop().now() + kPeerTimeout);
    const auto taken =
        proto::TotalsPeersStub(context.kernel()).take_reports(context.keys.server_pass(), batch, via);
    if (!taken) outcome = fail(taken.error());
    for (const proto::Report& report : batch.reports()) {
      if (taken) reported[sequence_of(report.child())] = changed.at(sequence_of(report.child()));
    }
    return {};
  }));
  return outcome;
}

void Accounts::keep_reporting() {
  for (std::map<uint64_t, std::string> reported;; names_.loop().sleep_for(kReportPeriod)) {
    const uint64_t seen = changes_.count();
    report_changes(reported) ? changes_.wait_past(seen) : names_.loop().sleep_for(kRetryPause);
  }
}

}  // namespace wick::directory
