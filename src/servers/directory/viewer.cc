#include "servers/directory/viewer.h"

#include "protocol/gates.h"
#include "servers/common/callers.h"
#include "servers/directory/reading.h"
#include "servers/directory/snapshots/cut_links.h"

namespace wick::directory {
namespace {

proto::Derivation derivation_of(GrantId of_directory, const stored::Entry& entry) {
  proto::Derivation wanted;
  wanted.set_outer(std::to_underlying(of_directory));
  wanted.set_inner(entry.grant());
  // A member's grant has the show as its realm already, even if the link leads to a folder in it.
  if (is_link_to_directory(entry) && !entry.is_show())
    *wanted.mutable_anchor() = anchor_at(entry.object(), entry.generation());
  return wanted;
}

Viewer::Kind kind_of_caller(const Call& call) {
  const bool is_processor = call.pass && wick::kind_of(call.pass->object) == ObjectKind::pool_pass;
  if (!is_processor) return Viewer::Kind::desk;
  return is_open(Gate::shows, call.version) ? Viewer::Kind::processor : Viewer::Kind::old_processor;
}

}  // namespace

std::optional<GrantId> evident_grant(GrantId of_directory, const stored::Entry& entry) {
  if (of_directory == GrantId::none) return GrantId{entry.grant()};
  if (entry.grant() == 0 && !is_link_to_directory(entry)) return of_directory;
  return std::nullopt;
}

Result<GrantId> grant_through(NameGroup& names, GrantId of_directory, const stored::Entry& entry) {
  if (const auto evident = evident_grant(of_directory, entry)) return *evident;
  return names.grants().derive(derivation_of(of_directory, entry));
}

Viewer::Viewer(NameGroup& names, const Call& call) : names_(names), kind_(kind_of_caller(call)) {}

// A job's root has lost its login's grant, but what the job finds behind a link must still end with that.
std::optional<GrantId> Viewer::evident(const Capability& directory, const stored::Entry& entry) const {
  if (kind_ != Kind::desk && entry.grant() == 0 && is_link_to_directory(entry)) return std::nullopt;
  return evident_grant(directory.grant, entry);
}

Result<std::optional<GrantId>> Viewer::ask_for_grant(const Capability& directory,
                                                     const stored::Entry& entry) const {
  if (evident(directory, entry)) return std::nullopt;
  return WICK_TRY(names_.grants().derive(derivation_of(directory.grant, entry)));
}

bool Viewer::is_shown_to_all_members(const Capability& directory, const stored::Entry& entry) const {
  return kind_ == Kind::processor && directory.grant == GrantId::none && entry.is_show() &&
         entry.grant() != 0 && !is_frozen(directory.object);
}

std::optional<GrantId> Viewer::grant_of(const Capability& directory, const stored::Entry& entry) const {
  if (is_shown_to_all_members(directory, entry)) {
    proto::Derivation wanted = derivation_of(directory.grant, entry);
    wanted.set_for_all_members(true);
    return names_.grants().derive_at_once(wanted);
  }
  if (const auto grant = evident(directory, entry)) return grant;
  return names_.grants().derive_at_once(derivation_of(directory.grant, entry));
}

bool Viewer::show(const Capability& directory, const stored::Directory& record, std::string_view name,
                  const stored::Entry& entry, proto::NameEntry& out) const {
  const std::optional<GrantId> grant = grant_of(directory, entry);
  const GrantId shown = grant.value_or(GrantId::ended);
  const bool may_have_twin = prefers_twin(record, entry);
  const auto link = may_have_twin ? link_as_shown(names_, record.as_of(), entry) : std::nullopt;
  export_entry(names_.keys(), record, directory.rights, shown, name, link ? *link : entry, out);
  if (is_shown_to_all_members(directory, entry))
    out.set_content(capability_of(names_.keys(), entry, kRead, GrantId{entry.grant()}).wire());
  return grant && (link || !may_have_twin);
}

}  // namespace wick::directory
