#include "servers/locate/member_table.h"

#include <fmt/format.h>

#include <algorithm>

#include "client/connect/admin.h"
#include "client/leases/removed_accounts.h"
#include "servers/common/grants.h"
#include "servers/locate/grant_table.h"
#include "servers/locate/table.h"
#include "wick/entry.h"

namespace wick::locate {
namespace {

constexpr size_t kMostMembers = 2000;

std::string members_key(uint64_t show) { return "M" + big_endian(show); }
std::string member_key(uint64_t show, uint64_t account) { return members_key(show) + big_endian(account); }

void each_member(View& view, uint64_t show, const std::function<void(const proto::Membership&)>& visit) {
  const std::string prefix = members_key(show);
  view.scan(prefix, prefix_end(prefix), [&](std::string_view /*key*/, std::string_view value) {
    visit(parse_record<proto::Membership>(value));
    return true;
  });
}

// The records of removed users go only here, since nothing leads from an account to its shows.
Result<void> make_room(Transaction& transaction, uint64_t show) {
  std::vector<uint64_t> accounts;
  each_member(transaction, show, [&](const auto& each) { accounts.push_back(each.member().account()); });
  if (accounts.size() < kMostMembers) return {};
  std::erase_if(accounts, [&](uint64_t account) { return load_account(transaction, account).has_value(); });
  if (accounts.empty())
    return fail(Code::too_large, fmt::format("a show has at most {} members", kMostMembers));
  for (const uint64_t account : accounts) transaction.erase(member_key(show, account));
  return {};
}

}  // namespace

Result<proto::FoundMember> find_member(View& view, const proto::MemberQuery& query) {
  const Result<uint64_t> account = account_number(view, query.user());
  if (!account && account.error().code == Code::denied)
    return fail(Code::invalid, "the founder has every show already");
  proto::Account named;
  named.set_name(query.user());
  if (!account || !is_user(named))
    return fail(Code::not_found, "there is no user " + quoted_name(query.user()));
  proto::FoundMember found;
  found.set_account(*account);
  found.set_root(load_account(view, *account).value_or(AccountRecord()).root().directory());
  if (auto membership = get_record<proto::Membership>(view, member_key(query.show(), *account))) {
    found.set_has_ended(has_ended(view, anchor_of(*membership)));
    *found.mutable_membership() = *std::move(membership);
  }
  return found;
}

proto::ShowMembers members_of(View& view, uint64_t show) {
  std::vector<proto::Membership> all;
  each_member(view, show, [&](const auto& each) { all.push_back(each); });
  proto::ShowMembers members;
  for (const proto::Membership& each : all) {
    if (has_ended(view, anchor_of(each))) continue;
    (*members.add_members() = each.member())
        .set_user(account_name(view, each.member().account()).value_or(""));
  }
  return members;
}

Result<void> change_member(Transaction& transaction, const proto::MemberChange& change) {
  const std::string key = member_key(change.show(), change.account());
  const std::string present = transaction.get(key).value_or("");
  if (present == change.after().SerializeAsString()) return {};
  if (present != change.before().SerializeAsString())
    return fail(Code::busy, "somebody else is changing that member");
  if (!change.has_after()) {
    transaction.erase(key);
    return {};
  }
  const proto::GrantRecord caller = record_of(transaction, GrantId{change.grant()});
  if (std::ranges::any_of(caller.anchors(), [&](const auto& each) { return has_ended(transaction, each); }))
    return grant_has_ended();
  if (present.empty()) WICK_TRY(make_room(transaction, change.show()));
  transaction.put(key, change.after().SerializeAsString());
  return {};
}

}  // namespace wick::locate
