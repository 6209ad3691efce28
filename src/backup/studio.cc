#include "backup/studio.h"

#include <fmt/format.h>

#include "client/connect/admin.h"
#include "client/jobs/jobs_calls.h"
#include "protocol/outage.h"

namespace wick::backup {
namespace {

constexpr size_t kUsersAtOnce = 16;

bool has_pass(const proto::Account& account, ObjectKind kind) {
  return std::ranges::count(account.kinds(), std::to_underlying(kind)) != 0;
}

Result<bool> is_wrangler(const Client& founder, uint64_t account) {
  proto::Wrangling asked;
  asked.set_account(account);
  const Capability pass = WICK_TRY(admin_pass_of(founder));
  const Via via = WICK_TRY(via_run_group(founder));
  return WICK_TRY(proto::RunStub(founder.session.kernel()).get_wrangler(pass, asked, via)).granted();
}

// A root that was a link has only that link's rights, and none if it has been revoked.
Result<Capability> root_of(const Inventory& inventory, const NewUser& added) {
  const stored::User& user = *added.user;
  if (user.is_shut_out()) return fail(Code::denied, "that login had been destroyed");
  if (user.root() != 0 && added.root == 0) return fail(Code::not_found, "the backup lacks that user's root");
  if (user.owns_root()) return inventory.capability(added.root);
  Names names(inventory.client());
  const Capability root = WICK_TRY(names.lookup(usual_root(inventory.client(), user.name()))).capability;
  WICK_TRY(names.directory_time(root));
  if (added.root == 0 || root.object == added.root) return root;
  return fail(Code::not_found, "the link that was that user's root has been replaced");
}

}  // namespace

Result<void> save_studio(const Client& founder, stored::Manifest& manifest) {
  for (const proto::Account& account : WICK_TRY(WICK_TRY(Admin::of(founder)).accounts())) {
    if (!is_user(account) || account.number() == kFounderAccount) continue;
    stored::User& user = *manifest.add_users();
    user.set_name(account.name());
    user.set_account(account.number());
    user.set_root(account.root().directory());
    user.set_owns_root(account.root().own());
    user.set_is_shut_out(!has_pass(account, ObjectKind::file_pass) ||
                         !has_pass(account, ObjectKind::run_pass));
  }
  WICK_TRY(parallel_for(founder.session.loop(), manifest.users_size(), kUsersAtOnce,
                        [&](size_t index) -> Result<void> {
                          stored::User& user = *manifest.mutable_users(static_cast<int>(index));
                          user.set_is_wrangler(WICK_TRY(is_wrangler(founder, user.account())));
                          return {};
                        }));
  const proto::PoolStatus pool = WICK_TRY(Jobs(founder).pool());
  for (const proto::LimitStatus& status : pool.limits()) {
    stored::Limit& limit = *manifest.add_limits();
    limit.set_name(status.name());
    limit.set_count(status.count());
    limit.set_per_machine(status.per_machine());
  }
  for (const proto::ShareStatus& status : pool.shares()) {
    if (status.show().empty()) continue;
    stored::PoolShare& share = *manifest.add_shares();
    share.set_show(status.show());
    share.set_weight(status.weight());
  }
  for (const proto::ProcessorStatus& status : pool.processors()) {
    if (status.tags().empty()) continue;
    stored::Processor& processor = *manifest.add_processors();
    processor.set_name(status.name());
    *processor.mutable_tags() = status.tags();
  }
  return {};
}

Result<Accounts> match_accounts(const Client& founder, const stored::Manifest& manifest) {
  std::map<std::string, uint64_t> present;
  for (const proto::Account& account : WICK_TRY(WICK_TRY(Admin::of(founder)).accounts()))
    present[account.name()] = account.number();
  Accounts accounts;
  for (const stored::User& user : manifest.users()) accounts[user.account()] = present[user.name()];
  return accounts;
}

Result<std::vector<NewUser>> add_users(const Client& founder, const stored::Manifest& manifest,
                                       const std::function<uint64_t(uint64_t)>& restored) {
  Admin admin = WICK_TRY(Admin::of(founder));
  std::vector<NewUser> users;
  for (const stored::User& user : manifest.users()) {
    NewUser& added = users.emplace_back(&user, restored(user.root()));
    proto::Root root;
    root.set_directory(added.root);
    root.set_own(added.root != 0 && user.owns_root());
    auto passes =
        admin.repeating(true).add_account(user.name(), {ObjectKind::file_pass, ObjectKind::run_pass}, root);
    if (!passes) return fail(passes.error().code, "the user " + user.name() + ": " + passes.error().message);
    added.passes = *std::move(passes);
    if (user.is_wrangler()) WICK_TRY(Jobs(founder).set_wrangler(user.name()));
  }
  return users;
}

Result<void> hand_out_logins(const Inventory& inventory, const std::vector<NewUser>& users,
                             const RestoreOptions& options, const Watcher& watcher) {
  for (const NewUser& added : users) {
    const std::string& name = added.user->name();
    const Result<Capability> root = root_of(inventory, added);
    if (!root && is_outage(root.error())) return fail(root.error());
    if (root) {
      WICK_TRY(options.hand_out(name, {*root, added.passes.at(0), added.passes.at(1)}));
    } else {
      watcher.remark(fmt::format("{} gets no login until `wick user renew`: {}", name, root.error().message));
    }
  }
  return {};
}

Result<void> restore_pool_settings(const Client& founder, const stored::Manifest& manifest,
                                   const Settle& settle, const Watcher& watcher) {
  Jobs jobs(founder);
  for (const stored::Limit& limit : manifest.limits())
    WICK_TRY(settle("the limit " + limit.name(),
                    jobs.set_limit(limit.name(), limit.count(), limit.per_machine())));
  for (const stored::PoolShare& share : manifest.shares())
    WICK_TRY(settle("the share of " + share.show(), jobs.set_share(share.show(), share.weight())));
  std::map<std::string, std::string> absent;  // By tag.
  for (const stored::Processor& processor : manifest.processors()) {
    for (const std::string& tag : processor.tags()) {
      const Result<void> tagged = jobs.tag(tag, {&processor.name(), 1});
      if (!tagged && tagged.error().code == Code::not_found) {
        absent[tag] += " " + processor.name();
      } else {
        WICK_TRY(settle("the tag " + tag + " of " + processor.name(), tagged));
      }
    }
  }
  for (const auto& [tag, processors] : absent)
    watcher.remark(fmt::format("once these processors have joined, give `wick tag {}{}`", tag, processors));
  return {};
}

}  // namespace wick::backup
