#include "mount/files/savers.h"

#include "client/claims/claimant.h"
#include "protocol/claim_limits.h"
#include "protocol/directory.wick.h"

namespace wick::mount {

Result<std::optional<UnheardSave::Try>> UnheardSave::ask(const Client& client) const {
  proto::LookupRequest request;
  request.set_claimant(claimant_of(client));
  request.set_saver(saver);
  // The file may have been moved between the tries.
  for (size_t index = 0; index < tries.size(); ++index) {
    const Capability& directory = tries[index].directory;
    if (index > 0 && directory == tries[index - 1].directory) continue;
    const proto::LookupReply reply = WICK_TRY(
        proto::DirectoryStub(client.session.kernel()).lookup(directory, request, {client.deadline()}));
    const proto::LastSave& last = reply.last_save();
    if (last.number() == number && last.through() < tries.size()) return tries[last.through()];
  }
  if (client.session.loop().now() < since + kSavesRemembered) return std::nullopt;
  return fail(Code::incomplete, "the servers no longer know whether its last save took effect");
}

Result<Entry> Savers::save_once(std::optional<UnheardSave>& unheard, UnheardSave::Try one,
                                NameOptions& options, const std::function<Result<Entry>()>& send) {
  UnheardSave save = unheard.value_or(UnheardSave());
  if (!unheard) {
    if (idle_.empty()) idle_.push_back(random_claim_id(loop_));
    save = {.saver = idle_.back(), .number = ++saves_, .since = loop_.now()};
    idle_.pop_back();
  }
  options.rewrite->saver = save.saver;
  options.rewrite->save_number = save.number;
  options.rewrite->saved_through = save.tries.size();
  Result<Entry> saved = send();
  if (!saved && saved.error().code == Code::outcome_unknown) {
    one.modified = options.modified;
    save.tries.push_back(one);
    unheard = std::move(save);
  } else if (!unheard) {
    idle_.push_back(save.saver);
  }
  return saved;
}

}  // namespace wick::mount
