// Which directory is each account's root, and which of those must be revoked because their users have gone.
#include "platform/encoding.h"
#include "servers/locate/table.h"

namespace wick::locate {
namespace {

constexpr std::string_view kAbandonedKeys = "v";

std::string users_of(uint64_t root) { return "r" + big_endian(root); }
std::string abandoned_key(uint64_t root) { return std::string(kAbandonedKeys) + big_endian(root); }

std::optional<std::string> first_key(View& view, std::string_view prefix) {
  std::optional<std::string> found;
  view.scan(prefix, prefix_end(prefix), [&](std::string_view key, std::string_view /*value*/) {
    found = key;
    return false;
  });
  return found;
}

}  // namespace

Result<void> take_root(Transaction& transaction, uint64_t account, const proto::Root& root) {
  if (root.directory() == 0) return {};
  // The revocation would end the new login.
  if (is_abandoned(transaction, root.directory()))
    return fail(Code::busy, "the root of a removed user is still being revoked");
  transaction.put(users_of(root.directory()) + big_endian(account), {});
  return {};
}

void leave_root(Transaction& transaction, uint64_t account, const proto::Root& root, bool spares) {
  if (root.directory() == 0) return;
  transaction.erase(users_of(root.directory()) + big_endian(account));
  if (root.own() && !spares && !first_key(transaction, users_of(root.directory())))
    transaction.put(abandoned_key(root.directory()), {});
}

bool is_abandoned(View& view, uint64_t root) { return view.get(abandoned_key(root)).has_value(); }

std::vector<uint64_t> abandoned_roots(View& view, size_t most) {
  std::vector<uint64_t> roots;
  view.scan(kAbandonedKeys, prefix_end(kAbandonedKeys),
            [&](std::string_view key, std::string_view /*value*/) {
              roots.push_back(get_big_endian<uint64_t>(&key[kAbandonedKeys.size()]));
              return roots.size() < most;
            });
  return roots;
}

void note_root_revoked(Transaction& transaction, uint64_t root) { transaction.erase(abandoned_key(root)); }

}  // namespace wick::locate
