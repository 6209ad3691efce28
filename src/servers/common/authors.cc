#include "servers/common/authors.h"

#include <map>

#include "platform/encoding.h"
#include "protocol/locate.wick.h"
#include "protocol/record.h"

namespace wick {
namespace {

constexpr size_t kLongestProcessorName = 63;
constexpr Duration kPatience = 1s;

std::string revocation_key(uint64_t object) { return std::string(kRevocationKeys) + big_endian(object); }

}  // namespace

std::optional<proto::Author> author_of(const Call& call, const proto::ChangeOrigin& origin) {
  const uint64_t pass = call.pass.value_or(call.capability).object;
  if (kind_of(pass) == ObjectKind::server_pass) return std::nullopt;
  proto::Author author;
  const bool acts_for_user = kind_of(pass) == ObjectKind::pool_pass && origin.account() != 0;
  author.set_account(acts_for_user ? origin.account() : sequence_of(pass));
  if (acts_for_user) {
    author.set_processor(origin.processor().substr(0, kLongestProcessorName));
    author.set_job(origin.job());
  }
  if (author.processor().empty()) author.set_ip(call.from.ip);
  return author;
}

Result<void> check_given_author(const Call& call, const proto::Author& author) {
  const uint64_t pass = call.pass.value_or(call.capability).object;
  if (kind_of(pass) == ObjectKind::pool_pass || sequence_of(pass) != kFounderAccount)
    return fail(Code::denied, "only the founder can name a change's author");
  if (author.account() != 0 ||
      std::max(author.user().size(), author.processor().size()) > kLongestProcessorName)
    return fail(Code::invalid, "an author's user and machine are names of at most 63 bytes");
  return {};
}

bool name_users(const ServerContext& context, std::span<proto::Author* const> authors) {
  std::map<uint64_t, std::string> names;
  proto::AccountList wanted;
  for (const proto::Author* author : authors) {
    if (author->account() != 0 && names.try_emplace(author->account()).second)
      wanted.add_accounts()->set_number(author->account());
  }
  if (names.empty()) return true;
  const Via via = context.to_group(kLocateGroup, context.loop().now() + kPatience);
  const auto found =
      proto::LocateStub(context.kernel()).name_accounts(context.keys.server_pass(), wanted, via);
  if (!found) return false;
  for (const proto::Account& account : found->accounts()) names[account.number()] = account.name();
  for (proto::Author* author : authors) {
    if (author->account() != 0) author->set_user(names.at(author->account()));
  }
  return true;
}

void record_revocation(Transaction& transaction, uint64_t object, const proto::Author& by, bool destroyed) {
  proto::Revocation record;
  *record.mutable_by() = by;
  record.set_log_time(transaction.time().count());
  record.set_wall_time(transaction.wall_time());
  record.set_destroyed(destroyed);
  transaction.put(revocation_key(object), record.SerializeAsString());
}

std::optional<proto::Revocation> last_revocation(View& view, uint64_t object) {
  return get_record<proto::Revocation>(view, revocation_key(object));
}

}  // namespace wick
