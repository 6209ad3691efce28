// Adds up the run service's hourly totals.
#include <algorithm>

#include "client/connect/admin.h"
#include "client/jobs/jobs_calls.h"

namespace wick {
namespace {

Result<void> visit_usage(const Client& client, Duration since,
                         const std::function<void(const proto::Usage&)>& visit) {
  const Capability pass = client.login.admin_pass.value_or(client.login.run_pass);
  proto::UsageQuery query;
  query.set_since_seconds(since / 1s);
  while (true) {
    const proto::UsagePage page = WICK_TRY(
        proto::RunStub(client.session.kernel()).list_usage(pass, query, WICK_TRY(via_run_group(client))));
    std::ranges::for_each(page.totals(), visit);
    if (page.next().empty()) return {};
    if (page.next() <= query.from()) return fail(Code::corrupt, "the reply is malformed");
    query.set_from(page.next());
  }
}

}  // namespace

Result<std::vector<PoolUsage>> Jobs::usage(const UsageOptions& options) {
  const bool by_both = options.by == "show,user" || options.by == "user,show";
  const bool by_show = by_both || options.by == "show";
  const bool by_user = by_both || options.by == "user";
  if (!by_show && !by_user) return fail(Code::invalid, "usage is grouped by show, by user, or by show,user");
  std::map<std::pair<std::string, uint64_t>, PoolUsage> sums;
  WICK_TRY(visit_usage(client_, options.since, [&](const proto::Usage& hour) {
    PoolUsage& sum = sums[{by_show ? hour.show() : "", by_user ? hour.account() : 0}];
    sum.attempts += hour.attempts();
    sum.core_seconds += hour.core_seconds();
    sum.cpu_seconds += hour.cpu_seconds();
  }));
  std::map<uint64_t, std::string> names;
  if (by_user && client_.login.admin_pass) {
    const std::vector<proto::Account> accounts = WICK_TRY(WICK_TRY(Admin::of(client_)).accounts());
    for (const proto::Account& each : accounts) names[each.number()] = each.name();
  }
  std::vector<PoolUsage> all;
  for (auto& [whose, sum] : sums) {
    std::tie(sum.show, sum.account) = whose;
    sum.user = names[sum.account];
    all.push_back(std::move(sum));
  }
  return all;
}

}  // namespace wick
