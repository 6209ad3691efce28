// Accounts and their passes. The founder's account exists from the start, with no record until it changes.
#include <algorithm>
#include <utility>

#include "client/leases/removed_accounts.h"
#include "platform/encoding.h"
#include "protocol/gates.h"
#include "protocol/job_pass.h"
#include "replica/skipped_numbers.h"
#include "servers/common/first_generation.h"
#include "servers/locate/grant_table.h"
#include "servers/locate/table.h"

namespace wick::locate {
namespace {

constexpr std::string_view kFounderName = "admin";
constexpr size_t kMaxAccountName = 255;
constexpr size_t kAccountsPerPage = 500;
constexpr int kMaxNetworks = 64;
// After a skip, this many of the next numbers may be those of accounts that the group has lost.
constexpr uint64_t kMostLostAccounts = 1000;
constexpr std::array kPassKinds = {ObjectKind::file_pass, ObjectKind::run_pass, ObjectKind::pool_pass,
                                   ObjectKind::admin_pass, ObjectKind::ticket};
// A job ends once its user's login has been replaced half this many times.
constexpr int kMostReplacedPasses = 64;

std::string account_key(uint64_t account) { return "a" + big_endian(account); }
std::string former_name_key(uint64_t account) { return "w" + big_endian(account); }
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

int slot_of(ObjectKind kind) { return *slot_of(std::to_underlying(kind)); }

// A pass that has been destroyed looks like one that the account never had.
bool has_had_a_pass_revoked(const AccountRecord& record) {
  using enum ObjectKind;
  const auto stored = [&](ObjectKind kind) { return record.passes(slot_of(kind)); };
  const auto is_first = [&](ObjectKind kind) { return is_first_generation(stored(kind) - 1); };
  const auto is_later = [&](ObjectKind kind) { return stored(kind) != 0 && !is_first(kind); };
  if (is_later(pool_pass) || is_later(admin_pass)) return true;
  if (stored(file_pass) == 0 && stored(run_pass) == 0) return stored(pool_pass) == 0 && stored(ticket) == 0;
  return !is_first(file_pass) || !is_first(run_pass);
}

proto::Account describe(uint64_t number, const AccountRecord& record) {
  proto::Account account;
  account.set_number(number);
  account.set_name(record.name());
  if (record.has_root()) *account.mutable_root() = record.root();
  for (int slot = 0; slot < record.passes_size(); ++slot) {
    if (record.passes(slot) != 0) account.add_kinds(std::to_underlying(kPassKinds[slot]));
  }
  return account;
}

}  // namespace

std::optional<AccountRecord> load_account(View& view, uint64_t account) {
  auto record = get_record<AccountRecord>(view, account_key(account));
  if (!record && account == kFounderAccount) {
    record.emplace().set_name(std::string(kFounderName));
    record->mutable_passes()->Resize(slot_of(ObjectKind::ticket), 1);
  }
  if (record) record->mutable_passes()->Resize(kPassKinds.size(), 0);
  return record;
}

void store_account(Transaction& transaction, uint64_t account, const AccountRecord& record) {
  transaction.put(account_key(account), record.SerializeAsString());
}

Result<uint64_t> account_number(View& view, std::string_view name) {
  if (name == kFounderName) return fail(Code::denied, "the founder's account cannot be removed or renewed");
  if (const uint64_t number = number_at(view, name_key(name))) return number;
  return fail(Code::not_found, "there is no account of that name");
}

Result<uint64_t> pass_generation(View& view, uint64_t pass) {
  view.observe({pass});
  const auto record = load_account(view, sequence_of(pass));
  const auto slot = slot_of(std::to_underlying(kind_of(pass)));
  if (record && slot && record->passes(*slot) != 0) return record->passes(*slot) - 1;
  return fail(Code::bad_capability,
              "the login is not valid: it was altered, or its account has been removed");
}

Result<std::vector<Capability>> job_passes(View& view, const ClusterKeys& keys, uint64_t pass) {
  std::vector passes{job_pass(keys, keys.make(pass, WICK_TRY(pass_generation(view, pass))))};
  const AccountRecord record = load_account(view, sequence_of(pass)).value_or(AccountRecord());
  for (const proto::PassGeneration& replaced : record.replaced()) {
    if (replaced.pass() == pass) passes.push_back(job_pass(keys, keys.make(pass, replaced.generation())));
  }
  return passes;
}

Result<std::vector<Capability>> valid_passes(View& view, const ClusterKeys& keys, uint64_t pass) {
  std::vector<Capability> passes = WICK_TRY(job_passes(view, keys, pass));
  passes.push_back(keys.make(pass, WICK_TRY(pass_generation(view, pass))));
  return passes;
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
    const uint64_t skipped_to =
        last == last_number(view) ? skipped_numbers(view) : number_at(view, gap_key(last));
    if (skipped_to > last) removed.push_back(loss_mark(std::exchange(last, skipped_to)));
  }
  return removed;
}

Result<proto::Account> add_account(Transaction& transaction, const ClusterKeys& keys,
                                   const proto::AccountRequest& request) {
  if (request.name().empty() || request.name().size() > kMaxAccountName) {
    return fail(Code::invalid, "an account's name has 1 to 255 bytes");
  }
  if (request.networks_size() > kMaxNetworks) return fail(Code::too_large, "a fleet has at most 64 networks");
  if (request.name() == kFounderName || transaction.get(name_key(request.name()))) {
    return fail(Code::exists, "there is already an account of that name");
  }
  const uint64_t last = last_number(transaction);
  const uint64_t number = std::max(last, skipped_numbers(transaction)) + 1;
  AccountRecord record;
  record.set_name(request.name());
  record.mutable_passes()->Resize(kPassKinds.size(), 0);
  if (request.has_root()) *record.mutable_root() = request.root();
  *record.mutable_networks() = request.networks();
  proto::Account account = describe(number, record);
  const uint64_t generation = first_generation(transaction);
  for (const uint32_t kind : request.kinds()) {
    const auto slot = slot_of(kind);
    if (!slot) return fail(Code::invalid, "there is no such kind of pass");
    record.set_passes(*slot, generation + 1);
    account.add_kinds(kind);
    account.add_passes(
        keys.make(object_number(kLocateGroup, static_cast<ObjectKind>(kind), number), generation).wire());
  }
  WICK_TRY(take_root(transaction, number, record.root()));
  if (number > last + 1) transaction.put(gap_key(last), big_endian(number - 1));
  transaction.put("c", big_endian(number));
  transaction.put(name_key(request.name()), big_endian(number));
  store_account(transaction, number, record);
  return account;
}

Result<proto::Account> repeat_account(View& view, const ClusterKeys& keys,
                                      const proto::AccountRequest& request) {
  const uint64_t number = WICK_TRY(account_number(view, request.name()));
  const AccountRecord record = load_account(view, number).value_or(AccountRecord());
  const auto another = fail(Code::exists, "there is already an account of that name");
  const auto text = &proto::Network::SerializeAsString;
  if (record.fleet() != 0 || record.root().directory() != request.root().directory() ||
      !std::ranges::equal(record.networks(), request.networks(), {}, text, text))
    return another;
  proto::Account account = describe(number, record);
  for (const uint32_t kind : request.kinds()) {
    const uint64_t pass = object_number(kLocateGroup, static_cast<ObjectKind>(kind), number);
    const Result<uint64_t> generation = pass_generation(view, pass);
    if (!generation || !is_first_generation(*generation)) return another;
    account.add_passes(keys.make(pass, *generation).wire());
  }
  return account;
}

// A lost exchange may have given the first generation to another machine.
Capability redeem(Transaction& transaction, const ClusterKeys& keys, const Command& command) {
  const uint64_t account = sequence_of(command.pass());
  const uint64_t pool_pass = object_number(kLocateGroup, ObjectKind::pool_pass, account);
  set_pass_generation(transaction, command.pass(), std::nullopt);
  set_pass_generation(transaction, pool_pass, command.skipped());
  if (!command.joiner().empty()) {
    AccountRecord record = load_account(transaction, account).value_or(AccountRecord());
    record.set_joiner(command.joiner());
    store_account(transaction, account, record);
  }
  return keys.make(pool_pass, command.skipped());
}

std::optional<std::string> account_name(View& view, uint64_t account) {
  if (const auto record = load_account(view, account)) return record->name();
  return view.get(former_name_key(account));
}

Result<proto::Account> remove_account(Transaction& transaction, std::string_view name, bool spares_root) {
  const uint64_t number = WICK_TRY(account_number(transaction, name));
  const AccountRecord record = load_account(transaction, number).value_or(AccountRecord());
  proto::Account account = describe(number, record);
  leave_fleet(transaction, number, record);
  leave_root(transaction, number, account.root(), spares_root);
  transaction.erase(name_key(name));
  transaction.erase(account_key(number));
  // Its files outlast it. A fleet's processors have none, and come and go without end.
  if (is_open(Gate::authors, transaction.version()) && record.fleet() == 0)
    transaction.put(former_name_key(number), std::string(name));
  if (is_open(Gate::queued_endings, transaction.version()) && record.fleet() == 0)
    end_all_logins(transaction, number);
  for (const ObjectKind kind : kPassKinds)
    transaction.invalidate({object_number(kLocateGroup, kind, number)});
  return account;
}

Result<proto::Account> renew_account(Transaction& transaction, const ClusterKeys& keys,
                                     const Command::Renew& command) {
  const uint64_t number = WICK_TRY(account_number(transaction, command.name()));
  AccountRecord record = load_account(transaction, number).value_or(AccountRecord());
  if (command.has_root()) {
    leave_root(transaction, number, record.root(), true);
    WICK_TRY(take_root(transaction, number, command.root()));
    *record.mutable_root() = command.root();
  }
  proto::Account account = describe(number, record);
  account.clear_kinds();
  for (const ObjectKind kind : {ObjectKind::file_pass, ObjectKind::run_pass}) {
    const uint64_t pass = object_number(kLocateGroup, kind, number);
    if (const uint64_t stored = record.passes(slot_of(kind)); stored != 0) {
      if (record.replaced_size() == kMostReplacedPasses) record.mutable_replaced()->DeleteSubrange(0, 1);
      proto::PassGeneration& replaced = *record.add_replaced();
      replaced.set_pass(pass);
      replaced.set_generation(stored - 1);
    }
    record.set_passes(slot_of(kind), command.generation() + 1);
    transaction.invalidate({pass});
    account.add_kinds(std::to_underlying(kind));
    account.add_passes(keys.make(pass, command.generation()).wire());
  }
  store_account(transaction, number, record);
  return account;
}

Result<void> adopt_root(Transaction& transaction, const proto::Account& account) {
  std::optional<AccountRecord> record = load_account(transaction, account.number());
  if (!record || record->has_root()) return {};
  WICK_TRY(take_root(transaction, account.number(), account.root()));
  *record->mutable_root() = account.root();
  store_account(transaction, account.number(), *record);
  return {};
}

void set_pass_generation(Transaction& transaction, uint64_t pass, std::optional<uint64_t> generation) {
  AccountRecord record = load_account(transaction, sequence_of(pass)).value_or(AccountRecord());
  record.set_passes(slot_of(kind_of(pass)), generation ? *generation + 1 : 0);
  record.clear_joiner();
  auto& replaced = *record.mutable_replaced();
  replaced.erase(std::ranges::remove(replaced, pass, &proto::PassGeneration::pass).begin(), replaced.end());
  store_account(transaction, sequence_of(pass), record);
  transaction.invalidate({pass});
}

}  // namespace wick::locate
