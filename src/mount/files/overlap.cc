#include "mount/files/overlap.h"

#include <fmt/format.h>

#include "client/leases/permits.h"
#include "mount/files/patience.h"
#include "wick/names.h"

namespace wick::mount {

Overlap::Overlap(const Client& client, Failures& failures)
    : client_{client.session, client.login, client.timeout}, failures_(failures) {
  if (client.login.leads_root) leads_own_[kRootId] = *client.login.leads_root;
}

Result<std::optional<Entry>> Overlap::leads_folder(const Inode& passage, const std::string& name) const {
  const Target place{leads_own_.at(passage.id), {name}};
  Result<Entry> entry = outlast_outage(client_.session.loop(), [&] { return Names(client_).lookup(place); });
  if (!entry && is_outage(entry.error())) return fail(entry.error());
  if (!entry || entry->kind != EntryKind::directory) return std::nullopt;
  return *std::move(entry);
}

// The lead has chosen their root, so only the servers can say that a capability from it is good.
Result<bool> Overlap::gives_all_of(const Entry& leads, const Entry& owners) const {
  const Capability own =
      leads.content.empty() ? leads.capability : Capability::from_wire(leads.content).value_or(Capability());
  if (!own.same_object(owners.capability)) return false;
  const Rights needed = owners.capability.rights;
  const Result<void> valid = outlast_outage(client_.session.loop(), [&] {
    return client_.session.permits().check(own, ObjectKind::directory, needed, client_.deadline());
  });
  if (!valid && is_outage(valid.error())) return fail(valid.error());
  return valid.has_value();
}

Result<bool> Overlap::admits(const Inode& passage, const Inode& found) {
  const Inode& inode = found.link ? *found.link : found;
  const Entry owners = inode.entry;
  if (owners.kind != EntryKind::directory) return false;
  const std::optional<Entry> leads = WICK_TRY(leads_folder(passage, owners.name));
  if (!leads) return false;
  if (WICK_TRY(gives_all_of(*leads, owners))) return true;
  // A link is no passage, since the task could give it another name inside the show.
  if (owners.home) leads_own_[inode.id] = leads->capability;
  return owners.home;
}

std::unexpected<Error> Overlap::refuse(const Place& place) {
  std::unexpected<Error> refusal =
      fail(Code::denied,
           fmt::format("a lead retried it, and it used {}, which that lead lacks; its owner can retry it",
                       quoted_name(place.parent ? place.path() : "/")));
  failures_.note(refusal.error());
  return refusal;
}

}  // namespace wick::mount
