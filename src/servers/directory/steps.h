// The steps of which every change to names is made, within one command.
//
// A step is checked and then performed. In a transaction across groups it is checked and *held* by one
// command and performed by a later one, so performing cannot fail, and whatever could spoil a check must wait
// for the hold. The exceptions are the steps that create, reference or revoke files, which are never held.
#pragma once

#include <optional>

#include "protocol/directory.pb.h"
#include "servers/directory/entries.h"
#include "servers/directory/name_group.h"
#include "servers/directory/versions.h"

namespace wick::directory {

class Steps {
 public:
  // The format is the command's.
  Steps(NameGroup& names, Transaction& transaction, uint32_t format)
      : names_(names),
        transaction_(transaction),
        format_(format),
        versions_(transaction, names.id(), format) {}

  // `busy` if something that it needs is held, or is not as it was planned.
  Result<void> run(const stored::Step& step);

  // Gives a step that creates a directory its object number.
  Result<void> hold(stored::Step& step);
  void finish(const stored::Step& step, bool commit);

  // The hard links that a step which has been held will end.
  const stored::Links& ended_links() const { return ended_links_; }
  const proto::Changed& reply() const { return reply_; }

 private:
  // What a step works on.
  struct Subject {
    stored::Directory directory;
    std::optional<stored::Entry> entry;
    std::optional<stored::Reservation> reservation;
  };

  Result<stored::Step> with_last_entry(stored::Step step) const;
  Subject load(const stored::Step& step);
  void store(const stored::Step& step, const Subject& subject);

  Result<void> check(const stored::Step& step, const Subject& subject);
  Result<void> check_name_step(const stored::Step& step, const Subject& subject);
  Result<void> check_put(const stored::Step& step, const Subject& subject);
  Result<void> check_empty(const stored::Step& step, const Subject& subject);
  const stored::Claim* reservation_for(const stored::Step& step) const;
  bool is_pending_for_another(const stored::Step& step, uint64_t after_ticket = 0) const;
  Result<void> check_name_is_free(const stored::Step& step, const Subject& subject, uint64_t token);
  bool reserved_whole_by_another(const Subject& subject, uint64_t reserver) const;
  bool reserved_by_another(const Subject& subject, uint64_t token) const;

  void invalidate(const stored::Step& step, const Subject& subject);
  Result<void> check_claims(const stored::Step& step);
  bool has_claim(const stored::Step& step, uint64_t id, stored::Claim::Kind kind) const;

  Result<void> take_claim(const stored::Step& step, uint64_t directory);
  // Gives the first of so many sequence numbers for directories.
  uint64_t take_sequences(uint64_t count);
  Result<void> use_spare(const stored::Step& step);
  Result<void> keep_pending(const stored::Step& step, stored::Entry entry);
  Result<void> perform(const stored::Step& step, Subject& subject);
  Result<void> put(const stored::Step& step, Subject& subject, Ending if_unfinished = Ending::unfinished);
  // For an output that was written before the name's present version. It goes into the history.
  Result<void> put_superseded(stored::Step step, Subject& subject);
  Result<stored::Entry> new_entry(const stored::Step::Put& put, const Subject& subject);
  bool is_tree_with_ticks(const stored::Entry& entry) const;
  void remove(const stored::Step& step, Subject& subject);
  void reserve(const stored::Step& step, Subject& subject);
  void reserve_whole(const stored::Step& step, stored::Directory& directory);
  void end_reservation(const stored::Step& step, Subject& subject);
  Result<void> create(const stored::Step& step);
  Result<void> revoke_file(const stored::Step& step);

  NameGroup& names_;
  Transaction& transaction_;
  uint32_t format_;
  Versions versions_;
  Entries entries_{transaction_, format_};
  uint64_t created_ = 0;
  uint64_t created_generation_ = 0;
  std::optional<stored::Entry> last_named_;  // If the last put has named a pending version.
  stored::Links ended_links_;
  proto::Changed reply_;
};

}  // namespace wick::directory
