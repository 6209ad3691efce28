#include "servers/locate/grant_lists.h"

#include <algorithm>
#include <set>

#include "client/leases/removed_accounts.h"
#include "protocol/gates.h"
#include "replica/skipped_numbers.h"

namespace wick::locate {
namespace {

constexpr size_t kItemsInAPage = 512;
constexpr int kListsAtOnce = 256;
constexpr uint64_t kMemberships = UINT64_MAX;
constexpr std::string_view kCountKey = "N";
constexpr std::string_view kFirstListedKey = "F";
constexpr std::string_view kFirstSureKey = "P";
constexpr std::string_view kQueueKeys = "Q";
constexpr std::string_view kToldKey = "T";

std::string block_key(GrantId parent) { return "B" + big_endian(std::to_underlying(parent)); }
std::string queue_key(std::string_view list) { return std::string(kQueueKeys).append(list); }
std::string lists_of_account(uint64_t account) { return "L" + big_endian(account); }

std::set<std::string> lists_for(const proto::GrantRecord& record, bool with_logins) {
  std::set<std::string> lists;
  for (const proto::Anchor& anchor : record.anchors()) {
    lists.insert(list_of(anchor));
    if (with_logins && anchor.kind() == proto::Anchor::MEMBER)
      lists.insert(lists_of_account(anchor.directory()) + big_endian(kMemberships));
    if (with_logins && anchor.account() != 0)
      lists.insert(lists_of_account(anchor.account()) + big_endian(anchor.renewals()));
  }
  return lists;
}

// Takes 2^order numbers, of which the first is a multiple of that.
Result<uint32_t> take_numbers(Transaction& transaction, const std::set<std::string>& lists, int order) {
  const uint32_t size = uint32_t{1} << order;
  const uint32_t next = next_number(transaction);
  const uint32_t first = (next + size - 1) / size * size;
  if (first + size > std::to_underlying(GrantId::ended))
    return fail(Code::too_large, "the cluster has run out of grants");
  transaction.put(kCountKey, big_endian(number_at(transaction, kCountKey) + first + size - next));
  for (const std::string& list : lists)
    transaction.put(list + big_endian(first), order == 0 ? "" : std::string(1, static_cast<char>(order)));
  return first;
}

// So at most three numbers in four stay unused, once a grant has a block.
int order_after(uint64_t children) {
  int order = 0;
  for (const int each : kGrantBlockOrders) {
    if (4 * children >= uint64_t{1} << each) order = each;
  }
  return order;
}

void note_first_numbers(Transaction& transaction) {
  const uint64_t next = next_number(transaction);
  if (!transaction.get(kFirstListedKey)) transaction.put(kFirstListedKey, big_endian(next));
  if (const uint64_t skipped = skipped_numbers(transaction); number_at(transaction, kFirstSureKey) != skipped)
    transaction.put(kFirstSureKey, big_endian(skipped) + big_endian(next));
}

void queue(Transaction& transaction, std::string_view list) {
  transaction.put(queue_key(list), big_endian(transaction.index()));
}

void queue_unless_empty(Transaction& transaction, const std::string& list) {
  bool is_empty = true;
  transaction.scan(list, prefix_end(list),
                   [&](std::string_view, std::string_view) { return is_empty = false; });
  if (!is_empty) queue(transaction, list);
}

}  // namespace

// Each recovery passes over 131,072 numbers or more.
uint32_t next_number(View& view) {
  return std::min<uint64_t>(number_at(view, kCountKey) + 1 + (skipped_numbers(view) >> 13),
                            std::to_underlying(GrantId::ended));
}

uint32_t first_listed_login(View& view) {
  const uint64_t first = number_at(view, kFirstListedKey);
  return first != 0 ? first : next_number(view);
}

uint32_t first_sure_number(View& view) {
  if (number_at(view, kFirstSureKey) != skipped_numbers(view)) return next_number(view);
  const std::optional<std::string> stored = view.get(kFirstSureKey);
  return stored ? get_big_endian<uint64_t>(&(*stored)[sizeof(uint64_t)]) : 0;
}

Result<GrantId> number_grant(Transaction& transaction, const proto::GrantRecord& record, GrantId parent,
                             const proto::GrantRecord& of_parent) {
  const bool has_blocks = is_open(Gate::queued_endings, transaction.version());
  std::set<std::string> lists = lists_for(record, has_blocks);
  if (has_blocks) note_first_numbers(transaction);
  const std::set<std::string> shared = lists_for(of_parent, has_blocks);
  if (!has_blocks || shared.empty() || !std::ranges::includes(lists, shared))
    return GrantId{WICK_TRY(take_numbers(transaction, lists, 0))};

  auto block = get_record<proto::GrantBlock>(transaction, block_key(parent)).value_or(proto::GrantBlock());
  // A recovery ends what was left of the block.
  if (block.next() == block.end() || block.next() < first_sure_number(transaction)) {
    const int order = order_after(block.children());
    block.set_next(WICK_TRY(take_numbers(transaction, shared, order)));
    block.set_end(block.next() + (uint32_t{1} << order));
  }
  const uint32_t number = block.next();
  block.set_next(number + 1);
  block.set_children(block.children() + 1);
  transaction.put(block_key(parent), block.SerializeAsString());
  for (const std::string& list : lists) {
    if (!shared.contains(list)) transaction.put(list + big_endian(number), {});
  }
  return GrantId{number};
}

std::string list_of(const proto::Anchor& anchor) {
  return "I" + big_endian(anchor.directory()) + big_endian(anchor.generation());
}

std::vector<uint64_t> marks_in(View& view, std::string_view list, std::string& last) {
  std::vector<uint64_t> marks;
  view.scan(last.empty() ? std::string(list) : last + '\0', prefix_end(list),
            [&](std::string_view key, std::string_view order) {
              last = key;
              const GrantId first{get_big_endian<uint32_t>(&key[key.size() - sizeof(uint32_t)])};
              marks.push_back(grant_mark(first, order.empty() ? 0 : order.front()));
              return marks.size() < kItemsInAPage;
            });
  return marks;
}

void queue_anchor(Transaction& transaction, const proto::Anchor& anchor) {
  queue_unless_empty(transaction, list_of(anchor));
}

void queue_login(Transaction& transaction, uint64_t account, std::optional<uint64_t> renewals) {
  queue_unless_empty(transaction, lists_of_account(account) + (renewals ? big_endian(*renewals) : ""));
  if (first_listed_login(transaction) > 1) queue(transaction, kUnlistedLogins);
}

bool is_queued(View& view, std::string_view list) { return view.get(queue_key(list)).has_value(); }

proto::ToldLists queued_lists(View& view, uint64_t through) {
  proto::ToldLists queued;
  queued.set_through(view.index());
  view.scan(kQueueKeys, prefix_end(kQueueKeys), [&](std::string_view key, std::string_view index) {
    const std::string_view list = key.substr(kQueueKeys.size());
    // That one may have been queued again since, with its earlier turn still owed.
    if (get_big_endian<uint64_t>(index.data()) <= through || list == kUnlistedLogins)
      queued.add_lists(std::string(list));
    return queued.lists_size() < kListsAtOnce;
  });
  return queued;
}

std::optional<proto::GrantHistory> history_to_tell(View& view, uint64_t era) {
  proto::GrantHistory present;
  present.set_era(era);
  present.set_skipped(skipped_numbers(view));
  const std::optional<std::string> told = view.get(kToldKey);
  // An earlier release queued nothing, and may have been stopped halfway.
  const bool is_whole = told ? *told == present.SerializeAsString()
                             : present.ByteSizeLong() == 0 && first_listed_login(view) == 1;
  return is_whole ? std::nullopt : std::optional(present);
}

void note_told(Transaction& transaction, const proto::ToldLists& told) {
  for (const std::string& list : told.lists()) {
    if (number_at(transaction, queue_key(list)) <= told.through()) transaction.erase(queue_key(list));
  }
  if (told.has_all_of()) transaction.put(kToldKey, told.all_of().SerializeAsString());
}

}  // namespace wick::locate
