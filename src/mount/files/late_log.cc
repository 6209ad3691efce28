#include "mount/files/late_log.h"

#include "mount/files/footing.h"
#include "mount/files/race.h"

namespace wick::mount {

LateLog::LateLog(const Inode& log)
    : target_(log.target()),
      entry_(log.entry),
      draft_(log.writing->draft),
      changes_(log.writing->changes()),
      unheard_(log.writing->unheard) {}

Result<void> LateLog::save(const Client& client) {
  uint64_t tried_at = 0;
  const auto attempt = [&] {
    tried_at = last_seen_;
    return try_once(client);
  };
  // Only a name that has changed again can give another result.
  const auto may_try_again = [&](const Error& error) { return lost_race(error) && last_seen_ != tried_at; };
  last_seen_ = UINT64_MAX;
  return Race(client).run({attempt, may_try_again, [&](const Error&) { return last_seen_; }});
}

Result<void> LateLog::try_once(const Client& client) {
  const std::optional<UnheardSave::Try> done = unheard_ ? WICK_TRY(unheard_->ask(client)) : std::nullopt;
  if (done && done->since.empty()) return {};

  const Result<Entry> found = Names(client).lookup(target_);
  if (!found && found.error().code != Code::not_found) return fail(found.error());
  const std::optional<Entry> current = found ? std::optional(*found) : std::nullopt;
  last_seen_ = version_of(current);
  if (done) {
    unheard_.reset();
    changes_ = done->since;
    entry_.version = std::max(entry_.version, kSomeVersion);
    if (is_version_of(current, entry_) && done->has_made(*current)) entry_.capability = current->capability;
  }
  const bool fits = changes_.only_grow() ? is_version_of(current, entry_) : has_bytes_of(current, entry_);
  if (current ? !fits || current->links > 1 : entry_.version != 0)
    return fail(Code::version_conflict, "its name has changed");

  const std::shared_ptr<Draft> whole =
      changes_.only_grow() ? WICK_TRY(changes_.replay(client, current, *draft_)) : draft_;
  const Upload upload = WICK_TRY(whole->upload());
  NameOptions options = {.if_version = version_of(current),
                         .mode = entry_.mode,
                         .modified = std::max(entry_.modified, current ? current->modified : 0),
                         .serial = entry_.serial,
                         .rewrite = Rewrite{.new_serial = entry_.serial, .keeps_mode = true},
                         .builds_on = true};
  WICK_TRY(Savers(client.session.loop()).save_once(unheard_, {target_.start, draft_->size()}, options, [&] {
    return Names(client).save(target_, upload, options);
  }));
  return {};
}

}  // namespace wick::mount
