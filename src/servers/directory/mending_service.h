// Puts right the names that a change across groups has left half made, once one of them has gone back in
// time.
#pragma once

#include "protocol/directory.wick.h"
#include "servers/common/mending.wick.h"
#include "servers/directory/coordinator.h"

namespace wick::directory {

// If this is true of each of a set's entries, its count is exact.
Result<bool> agrees_with_its_set(NameGroup& names, const stored::Link& placed);

class MendingService : public proto::MendingService {
 public:
  MendingService(NameGroup& names, Coordinator& coordinator)
      : proto::MendingService(names.keys().mint()), names_(names), coordinator_(coordinator) {}

 private:
  Result<void> verify(Call& call) override { return names_.keys().require_server(call.capability); }
  Result<proto::MentionsCursor> begin(Call& call, const proto::GivenUpFiles& files) override;
  Result<proto::Mentions> list(Call& call, const proto::MentionsCursor& cursor) override;
  Result<proto::Nothing> shelter(Call& call, const proto::NamedFile& file) override;
  Result<proto::Nothing> rehome(Call& call, const proto::DirectoryHome& suspect) override;
  Result<proto::Nothing> break_loop(Call& call, const proto::DirectoryHome& suspect) override;
  Result<proto::Nothing> shelter_handover(Call& call, const proto::HandedOver& handover) override;
  Result<proto::Nothing> count_again(Call& call, const proto::CountedName& name) override;
  Result<proto::Nothing> uncount(Call& call, const proto::CountedName& name) override;
  Result<proto::Nothing> count_together(Call& call, const proto::TwoNames& request) override;
  Result<proto::Agreement> check_place(Call& call, const proto::CountedName& name) override;
  Result<proto::Agreement> check_set(Call& call, const proto::CountedName& name) override;

  Result<proto::Nothing> carry_out(Plan plan, Call& call);
  Result<std::vector<uint64_t>> loop_through(uint64_t directory);
  Result<void> mend_directory(Call& call, const proto::DirectoryHome& suspect);
  Result<bool> has_home(uint64_t directory, uint64_t parent);
  Result<void> put_in_shelter(Call& call, stored::Entry entry, Plan plan = {});
  Result<void> edit_directory(uint64_t directory, proto::NameEdit edit);
  Result<uint64_t> find_shelter();

  NameGroup& names_;
  Coordinator& coordinator_;
};

}  // namespace wick::directory
