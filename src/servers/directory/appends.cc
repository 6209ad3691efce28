#include "servers/directory/appends.h"

#include "protocol/claim_limits.h"
#include "servers/directory/keys.h"
#include "servers/directory/reading.h"

namespace wick::directory {

proto::LastSave last_save(View& view, uint64_t directory, uint64_t saver) {
  return get_record<proto::LastSave>(view, key::last_save(directory, saver)).value_or(proto::LastSave());
}

Result<void> check_not_saved(View& view, const stored::Step& step) {
  const proto::Rewrite& rewrite = step.put().rewrite();
  if (rewrite.saver() == 0 ||
      last_save(view, step.object(), rewrite.saver()).number() < rewrite.save_number())
    return {};
  return fail(Code::version_conflict, "those lines have been added already");
}

void remember_save(Transaction& transaction, const stored::Step& step) {
  const proto::Rewrite& rewrite = step.put().rewrite();
  if (rewrite.saver() == 0) return;
  proto::LastSave save;
  save.set_number(rewrite.save_number());
  save.set_through(rewrite.saved_through());
  save.set_log_time(transaction.time().count());
  transaction.put(key::last_save(step.object(), rewrite.saver()), save.SerializeAsString());
}

bool is_old_save(std::string_view record, Duration time) {
  return Duration(parse_record<proto::LastSave>(record).log_time()) + 2 * kSavesRemembered <= time;
}

}  // namespace wick::directory
