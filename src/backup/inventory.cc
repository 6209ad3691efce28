#include "backup/inventory.h"

#include "client/locate/locator.h"
#include "client/names/custody.h"
#include "client/names/snapshot_calls.h"
#include "protocol/custody.wick.h"
#include "protocol/inventory.wick.h"

namespace wick::backup {

Result<Inventory> Inventory::of(const Client& client) {
  const Login& login = client.login;
  if (!login.admin_pass || login.root.object != kRootDirectory || !login.root.allows(kAllRights))
    return fail(Code::denied, "this needs the administrator's login; `wick export` copies your own files");
  return Inventory(client, *login.admin_pass);
}

Result<Via> Inventory::to_group_of(uint64_t object) const {
  const Instant deadline = client_.deadline();
  return Via{deadline, WICK_TRY(client_.session.locator().group_port(group_of(object), deadline))};
}

Result<proto::InventoryPage> Inventory::list(uint64_t directory, const std::string& after) const {
  proto::InventoryRequest request;
  request.set_directory(directory);
  request.set_after(after);
  auto page =
      proto::InventoryStub(client_.session.kernel()).list(pass_, request, WICK_TRY(to_group_of(directory)));
  if (!page && is_from_earlier_release(page.error()))
    return fail(Code::unavailable, "this needs release 0.6.0 on every server: finish the upgrade");
  if (page && page->more() && page->items().empty()) return fail(Code::corrupt, "the reply is malformed");
  return page;
}

Result<proto::TieVerdict::State> Inventory::judge(const proto::Tie& tie) const {
  const Via via = WICK_TRY(to_group_of(tie.object()));
  return WICK_TRY(proto::InventoryStub(client_.session.kernel()).judge(pass_, tie, via)).state();
}

Result<void> Inventory::bind(const proto::Binding& binding) const {
  const Via via = WICK_TRY(to_group_of(binding.directory()));
  WICK_TRY(proto::InventoryStub(client_.session.kernel()).bind(pass_, binding, via));
  return {};
}

Result<void> Inventory::enrol(const proto::Enrolment& enrolment) const {
  const Via via = WICK_TRY(to_group_of(enrolment.show()));
  WICK_TRY(proto::InventoryStub(client_.session.kernel()).enrol(pass_, enrolment, via));
  return {};
}

Result<Capability> Inventory::capability(uint64_t object) const {
  return present_capability(client_.session, pass_, object, client_.deadline());
}

// The set follows from the serial, so that a restore which is run again finds the same one.
Result<void> Inventory::join_hard_links(uint64_t directory, const std::string& name, uint64_t version,
                                        uint64_t serial) const {
  proto::Renumbered request;
  request.set_directory(directory);
  request.set_name(name);
  request.set_version(version);
  request.set_serial(serial);
  request.set_link_set(link_set_number(kFirstNameGroup + serial % kFoundedNameGroups, serial));
  const Via via = WICK_TRY(to_group_of(directory));
  WICK_TRY(proto::CustodyStub(client_.session.kernel()).renumber(pass_, request, via));
  return {};
}

}  // namespace wick::backup
