// Tags, counted limits and rushed jobs.
#include <algorithm>

#include "client/connect/admin.h"
#include "client/jobs/jobs_calls.h"

namespace wick {

Result<void> Jobs::tag(std::string_view tag, std::span<const std::string> processors, bool present) {
  proto::Tagging tagging;
  tagging.set_tag(std::string(tag));
  tagging.mutable_processors()->Add(processors.begin(), processors.end());
  tagging.set_present(present);
  const Capability pass = WICK_TRY(admin_pass_of(client_));
  WICK_TRY(proto::RunStub(client_.session.kernel()).tag(pass, tagging, WICK_TRY(via_run_group(client_))));
  return {};
}

Result<void> Jobs::set_limit(std::string_view name, std::optional<uint32_t> count, bool per_machine) {
  proto::LimitSetting setting;
  setting.set_name(std::string(name));
  if (count) setting.set_count(*count);
  setting.set_per_machine(per_machine);
  const Capability pass = WICK_TRY(admin_pass_of(client_));
  WICK_TRY(
      proto::RunStub(client_.session.kernel()).set_limit(pass, setting, WICK_TRY(via_run_group(client_))));
  return {};
}

Result<void> Jobs::set_share(std::string_view show, std::optional<uint32_t> weight) {
  proto::ShareSetting setting;
  setting.set_show(std::string(show));
  if (weight) setting.set_weight(*weight);
  const Capability pass = WICK_TRY(admin_pass_of(client_));
  WICK_TRY(
      proto::RunStub(client_.session.kernel()).set_share(pass, setting, WICK_TRY(via_run_group(client_))));
  return {};
}

Result<void> Jobs::rush(uint64_t id, Rush how) {
  proto::Rushing rushing;
  rushing.set_job(id);
  rushing.set_ahead(how != Rush::off);
  rushing.set_preempt(how == Rush::preempting);
  const Capability pass = client_.login.admin_pass.value_or(client_.login.run_pass);
  WICK_TRY(proto::RunStub(client_.session.kernel()).rush(pass, rushing, WICK_TRY(via_run_group(client_))));
  return {};
}

Result<uint64_t> Jobs::account_of(std::string_view user) {
  const std::vector<proto::Account> accounts = WICK_TRY(WICK_TRY(Admin::of(client_)).accounts());
  const auto account = std::ranges::find(accounts, user, &proto::Account::name);
  if (account == accounts.end())
    return fail(Code::not_found, "there is no user " + std::string(user) + "; `wick user list` lists them");
  return account->number();
}

Result<void> Jobs::set_wrangler(std::string_view user, bool granted) {
  proto::Wrangling wrangling;
  wrangling.set_account(WICK_TRY(account_of(user)));
  wrangling.set_granted(granted);
  const Capability pass = WICK_TRY(admin_pass_of(client_));
  WICK_TRY(proto::RunStub(client_.session.kernel())
               .set_wrangler(pass, wrangling, WICK_TRY(via_run_group(client_))));
  return {};
}

}  // namespace wick
