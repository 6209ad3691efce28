#include "servers/catalogue/debts.h"

#include <map>

#include "platform/encoding.h"
#include "replica/skipped_numbers.h"
#include "servers/catalogue/file_table.h"
#include "servers/common/growth.h"
#include "servers/storage/records.wick.h"

namespace wick::files {
namespace {

constexpr int kDebtsPerPage = 512;
constexpr Duration kPayEvery = 50ms;
constexpr Duration kPaymentTime = 2s;
constexpr Duration kCollectionTime = 5s;

std::string calling_key(GroupId creditor) { return "x" + big_endian(creditor); }
std::string debts_key(uint64_t index) { return "w" + big_endian(index); }

std::string debt_key(uint64_t index, uint64_t file, uint64_t number) {
  return debts_key(index) + big_endian(file) + big_endian(number);
}

// A creditor ignores a debt whose index it has passed, so these must rise even if the log has gone back.
uint64_t debt_index(View& view) { return view.index() + skipped_numbers(view); }

// A page never divides a command's debts, because a creditor tells a repeated payment by its log index.
uint64_t read_page(View& view, uint64_t after, proto::Debts& page) {
  uint64_t through = debt_index(view);
  view.scan(debts_key(after + 1), prefix_end("w"), [&](std::string_view key, std::string_view) {
    const auto index = get_big_endian<uint64_t>(&key[1]);
    if (page.debts_size() >= kDebtsPerPage && index > page.debts().rbegin()->index()) {
      through = index - 1;
      return false;
    }
    proto::Debts::Debt& debt = *page.add_debts();
    debt.set_index(index);
    debt.set_file(get_big_endian<uint64_t>(&key[9]));
    debt.set_number(get_big_endian<uint64_t>(&key[17]));
    return true;
  });
  return through;
}

}  // namespace

void note_calling_in(Transaction& transaction, GroupId creditor) {
  transaction.put(calling_key(creditor), big_endian(transaction.index()));
}

void erase_debts(Transaction& transaction, const proto::Debts& paid) {
  for (const auto& debt : paid.debts()) transaction.erase(debt_key(debt.index(), debt.file(), debt.number()));
}

Result<uint64_t> collect_debts(ServerContext& context, std::optional<GroupId> creditor) {
  proto::Collection request;
  if (creditor) request.set_creditor(*creditor);
  uint64_t skipped = 0;
  WICK_TRY(for_each_name_group(context, [&](GroupId group) -> Result<void> {
    const Via via = context.to_group(group, context.loop().now() + kCollectionTime);
    const proto::Collected collected =
        WICK_TRY(proto::LedgerStub(context.kernel()).collect(context.keys.server_pass(), request, via));
    skipped += collected.skipped();
    return {};
  }));
  return skipped;
}

Result<void> Debts::incur(Transaction& transaction, uint64_t file, uint64_t number, uint64_t planned_at) {
  if (planned_at < number_at(transaction, calling_key(group_of(file))))
    return fail(Code::busy, "the file's group is reclaiming space");
  transaction.put(debt_key(debt_index(transaction), file, number), "");
  owing_ = true;
  incurred_.notify_one();
  return {};
}

Result<void> Debts::pay_page() {
  proto::CatalogueCommand command;
  const uint64_t through = WICK_TRY(group_.query([&](View& view) -> Result<uint64_t> {
    return read_page(view, paid_through_, *command.mutable_paid());
  }));
  std::map<GroupId, proto::Debts> payments;
  for (const auto& debt : command.paid().debts()) *payments[group_of(debt.file())].add_debts() = debt;
  if (!payments.empty()) {
    WICK_TRY(parallel_for(context_.loop(), payments.size(), kMostGroups, [&](size_t index) -> Result<void> {
      auto& [creditor, payment] = *std::next(payments.begin(), static_cast<ptrdiff_t>(index));
      payment.set_debtor(group_.id());
      const Via via = context_.to_group(creditor, context_.loop().now() + kPaymentTime);
      WICK_TRY(proto::LedgerStub(context_.kernel()).pay(context_.keys.server_pass(), payment, via));
      return {};
    }));
    WICK_TRY(commit_to_catalogue(group_, command));
  }
  paid_through_ = through;
  return {};
}

Result<void> Debts::pay() {
  const uint64_t due =
      WICK_TRY(group_.query([](View& view) -> Result<uint64_t> { return debt_index(view); }));
  const Semaphore::Held turn = paying_.acquire(1, context_.loop().now() + kPaymentTime);
  if (!turn) return fail(Code::busy, "another group is not answering");
  while (paid_through_ < due) WICK_TRY(pay_page());
  return {};
}

void Debts::run() {
  while (true) {
    owing_ = false;
    if (pay()) incurred_.wait_for([&] { return owing_; });
    context_.loop().sleep_for(kPayEvery);
  }
}

}  // namespace wick::files
