// Accounts and their passes. The founder's account exists from the start, with no record until it changes.
#include <algorithm>
#include <utility>

#include "platform/encoding.h"
#include "replica/skipped_numbers.h"
#include "servers/common/callers.h"
#include "servers/locate/table.h"

namespace wick::locate {
namespace {

constexpr std::string_view kFounderName = "admin";
constexpr size_t kMaxAccountName = 255;
constexpr size_t kAccountsPerPage = 500;
// After a skip, this many of the next numbers may be those of accounts that the group has lost.
constexpr uint64_t kMostLostAccounts = 1000;
constexpr std::array kPassKinds = {ObjectKind::file_pass, ObjectKind::run_pass, ObjectKind::pool_pass,
                                   ObjectKind::admin_pass};

std::string account_key(uint64_t account) { return "a" + big_endian(account); }
std::string name_key(std::string_view name) { return "n" + std::string(name); }

// Its value is the last of the numbers that were skipped after this one.
std::string gap_key(uint64_t number) { return "c" + big_endian(number); }

// The last number that may have been given out.
uint64_t last_number(View& view) {
  const uint64_t last = std::max(number_at(view, "c"), kFounderAccount);
  return last < skipped_numbers(view) ? last + kMostLostAccounts : last;
}

std::optional<int> slot_of(uint32_t kind) {
  const auto* found = std::ranges::find(kPassKinds, kind,
                                        [](ObjectKind known) { return uint32_t{std::to_underlying(known)}; });
  if (found == kPassKinds.end()) return std::nullopt;
  return static_cast<int>(found - kPassKinds.begin());
}

std::optional<AccountRecord> load_account(View& view, uint64_t account) {
  auto record = get_record<AccountRecord>(view, account_key(account));
  if (record || account != kFounderAccount) return record;
  record.emplace().set_name(std::string(kFounderName));
  record->mutable_passes()->Resize(kPassKinds.size(), 1);
  return record;
}

// A processor's account does not count, though its one pass is revoked when it joins.
bool has_had_a_pass_revoked(const AccountRecord& record) {
  const auto stored = [&](ObjectKind kind) { return record.passes(*slot_of(std::to_underlying(kind))); };
  const uint64_t file = stored(ObjectKind::file_pass);
  const uint64_t run = stored(ObjectKind::run_pass);
  if (file == 0 && run == 0 && stored(ObjectKind::pool_pass) != 0) return false;
  return file != 1 || run != 1 || stored(ObjectKind::admin_pass) > 1;
}

proto::Account describe(uint64_t number, const AccountRecord& record) {
  proto::Account account;
  account.set_number(number);
  account.set_name(record.name());
  for (int slot = 0; slot < record.passes_size(); ++slot) {
    if (record.passes(slot) != 0) account.add_kinds(std::to_underlying(kPassKinds[slot]));
  }
  return account;
}

}  // namespace

Result<uint64_t> pass_generation(View& view, uint64_t pass) {
  view.observe({pass});
  const auto record = load_account(view, sequence_of(pass));
  const auto slot = slot_of(std::to_underlying(kind_of(pass)));
  if (record && slot && record->passes(*slot) != 0) return record->passes(*slot) - 1;
  return fail(Code::bad_capability,
              "the login is not valid: it was altered, or its account has been removed");
}

proto::AccountList accounts_after(View& view, std::string_view name) {
  std::map<std::string, uint64_t> numbers;
  if (name < kFounderName) numbers.emplace(kFounderName, kFounderAccount);
  view.scan(name_key(name) + '\0', "o", [&](std::string_view key, std::string_view number) {
    numbers.emplace(key.substr(1), get_big_endian<uint64_t>(number.data()));
    return numbers.size() <= kAccountsPerPage;
  });
  // The scan may have stopped short of the founder, who must not then end the page.
  if (numbers.size() > kAccountsPerPage) numbers.erase(std::prev(numbers.end()));
  proto::AccountList list;
  for (const auto& [unused, number] : numbers) {
    *list.add_accounts() = describe(number, load_account(view, number).value_or(AccountRecord()));
  }
  return list;
}

// Numbers are given out in turn, so this also finds those that earlier releases removed, and those that were
// lost with servers that have been given up.
std::optional<std::vector<uint64_t>> removed_after(View& view, uint64_t& last) {
  const uint64_t end = std::min(last_number(view), last + kAccountsPerPage);
  if (last >= end) return std::nullopt;
  std::vector<uint64_t> removed;
  while (last < end) {
    if (const std::optional<AccountRecord> record = load_account(view, ++last); !record) {
      removed.push_back(last);
    } else if (has_had_a_pass_revoked(*record)) {
      removed.push_back(revocation_mark(last));
    }
    last = std::max(last, number_at(view, gap_key(last)));
  }
  return removed;
}

Result<proto::Account> add_account(Transaction& transaction, const ClusterKeys& keys,
                                   const proto::AccountRequest& request) {
  if (request.name().empty() || request.name().size() > kMaxAccountName) {
    return fail(Code::invalid, "an account's name has 1 to 255 bytes");
  }
  if (request.name() == kFounderName || transaction.get(name_key(request.name()))) {
    return fail(Code::exists, "there is already an account of that name");
  }
  const uint64_t last = last_number(transaction);
  const uint64_t number = std::max(last, skipped_numbers(transaction)) + 1;
  AccountRecord record;
  record.set_name(request.name());
  record.mutable_passes()->Resize(kPassKinds.size(), 0);
  proto::Account account = describe(number, record);
  for (const uint32_t kind : request.kinds()) {
    const auto slot = slot_of(kind);
    if (!slot) return fail(Code::invalid, "there is no such kind of pass");
    record.set_passes(*slot, 1);
    account.add_kinds(kind);
    account.add_passes(
        keys.make(object_number(kLocateGroup, static_cast<ObjectKind>(kind), number), 0).wire());
  }
  if (number > last + 1) transaction.put(gap_key(last), big_endian(number - 1));
  transaction.put("c", big_endian(number));
  transaction.put(name_key(request.name()), big_endian(number));
  transaction.put(account_key(number), record.SerializeAsString());
  return account;
}

Result<proto::Account> remove_account(Transaction& transaction, std::string_view name) {
  if (name == kFounderName) return fail(Code::denied, "the founder's account cannot be removed");
  const std::optional<std::string> stored = transaction.get(name_key(name));
  if (!stored) return fail(Code::not_found, "there is no account of that name");
  const auto number = get_big_endian<uint64_t>(stored->data());
  proto::Account account = describe(number, load_account(transaction, number).value_or(AccountRecord()));
  transaction.erase(name_key(name));
  transaction.erase(account_key(number));
  for (const ObjectKind kind : kPassKinds)
    transaction.invalidate({object_number(kLocateGroup, kind, number)});
  return account;
}

void set_pass_generation(Transaction& transaction, uint64_t pass, std::optional<uint64_t> generation) {
  AccountRecord record = load_account(transaction, sequence_of(pass)).value_or(AccountRecord());
  record.set_passes(*slot_of(std::to_underlying(kind_of(pass))), generation ? *generation + 1 : 0);
  transaction.put(account_key(sequence_of(pass)), record.SerializeAsString());
  transaction.invalidate({pass});
}

}  // namespace wick::locate
