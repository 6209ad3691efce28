#include "client/names/stored_entries.h"

#include "client/names/name_calls.h"
#include "client/names/snapshot_calls.h"

namespace wick {

Result<ListedEntry> listed_entry_from(proto::NameEntry&& wire) {
  const bool is_outdated = wire.outdated();
  const bool is_interim = wire.interim();
  return ListedEntry{WICK_TRY(name_calls::entry_from(std::move(wire))), is_outdated, is_interim};
}

Result<std::vector<ListedEntry>> list_all(const Client& client, const Capability& directory) {
  std::vector<ListedEntry> entries;
  proto::ListRequest request;
  request.set_claimant(name_calls::origin_of(client).claimant());
  for (;; request.set_after(entries.back().name)) {
    proto::ListReply page =
        WICK_TRY(proto::DirectoryStub(client.session.kernel()).list(directory, request, {client.deadline()}));
    for (proto::NameEntry& wire : *page.mutable_entries())
      entries.push_back(WICK_TRY(listed_entry_from(std::move(wire))));
    if (!page.more() || page.entries().empty()) return entries;
  }
}

proto::StoredEntry to_wire(const StoredEntry& entry) {
  proto::StoredEntry wire;
  wire.set_directory(entry.directory.wire());
  wire.set_name(entry.name);
  wire.set_version(entry.version);
  return wire;
}

Result<Entry> put_back(const Client& client, const Capability& directory, const std::string& name,
                       const PutBack& what) {
  proto::PutBackRequest request;
  request.set_name(name);
  *request.mutable_from() = to_wire(what.from);
  if (what.attributes.mode) request.set_mode(*what.attributes.mode);
  if (what.attributes.modified) request.set_modified(*what.attributes.modified);
  if (what.leads_to) request.set_leads_to(what.leads_to->wire());
  request.set_serial(client.session.loop().random_below(INT64_MAX) + 1);
  TouchedName touched{directory, name};
  const auto send = [&](const proto::ChangeOrigin& origin) -> Result<void> {
    *request.mutable_origin() = origin;
    auto changed = proto::DirectorySnapshotsStub(client.session.kernel())
                       .put_back(directory, request, {client.deadline()});
    if (!changed && is_from_earlier_release(changed.error()))
      return fail(Code::invalid,
                  "it can come back only when every server has release 0.6.0: finish the upgrade");
    WICK_TRY(changed);
    std::vector<Entry> entries = WICK_TRY(name_calls::entries_of(*changed));
    if (entries.empty()) return fail(Code::outcome_unknown, "the reply is malformed");
    touched.afterwards = std::move(entries.front());
    return {};
  };
  WICK_TRY(name_calls::send_change(client, {&touched, 1}, send));
  return std::move(**touched.afterwards);
}

}  // namespace wick
