#include "servers/directory/afterwards.h"

#include "replica/leases/lease_table.h"
#include "servers/directory/leased_read.h"

namespace wick::directory {

void add_afterwards(NameGroup& names, const Call& call, const proto::ChangeOrigin& origin,
                    const proto::NameEdit& first, proto::Changed& changed) {
  // A call that has been sent again gets exactly the stored reply.
  if (!origin.has_lease() || (call.id && call.id->resent)) return;
  const Capability made = changed.entries().empty()
                              ? Capability()
                              : Capability::from_wire(changed.entries(0).capability()).value_or(Capability());
  const auto reply = names.group().query([&](View& view) -> Result<proto::FetchReply> {
    // The read would wait for such a change, and that may be waiting for the caller's mount to end this one.
    if (names.group().leases().has_unsettled_changes()) return fail(Code::busy);
    LeasedRead read(names, view, call);
    const LeasedRead::Opened directory = WICK_TRY(read.open(call.capability));
    if (!read.is_claimed(directory)) WICK_TRY(read.add_part(directory, {}));
    if (group_of(made.object) == names.id()) {
      if (first.has_mkdir()) WICK_TRY(read.add_whole(WICK_TRY(read.open(made)), 1));
      if (first.has_save() || first.has_publish()) WICK_TRY(read.add_verdict(made));
    }
    return read.finish(origin.lease());
  });
  if (reply) changed.set_afterwards(reply->SerializeAsString());
}

}  // namespace wick::directory
