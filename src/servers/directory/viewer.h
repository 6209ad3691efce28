// Which grant a caller gets with an entry. It is that of the directory's capability, unless the entry is a
// link that has a grant of its own or leads to a directory. Then it ends with any of the three.
#pragma once

#include <optional>

#include "protocol/directory.pb.h"
#include "servers/directory/name_group.h"

namespace wick::directory {

// Nothing if only the register of grants can tell.
std::optional<GrantId> evident_grant(GrantId of_directory, const stored::Entry& entry);
// Blocks if it must ask.
Result<GrantId> grant_through(NameGroup& names, GrantId of_directory, const stored::Entry& entry);

// Shows entries to the maker of one call. It never blocks. Where it lacks a grant it sends for that, and the
// read should then give `busy`.
class Viewer {
 public:
  // A processor of 0.5.0 does not check memberships, so it is shown each member's own grant.
  enum class Kind : uint8_t { desk, processor, old_processor };

  Viewer(NameGroup& names, const Call& call);

  // For the directory's capability, and the entry in it.
  std::optional<GrantId> grant_of(const Capability& directory, const stored::Entry& entry) const;
  // As `export_entry`. False if it lacks the grant, or does not know yet where a link in a cut leads.
  [[nodiscard]] bool show(const Capability& directory, const stored::Directory& record, std::string_view name,
                          const stored::Entry& entry, proto::NameEntry& out) const;

  // As `grant_of`, but it blocks if it must ask. Nothing if the grant is evident.
  Result<std::optional<GrantId>> ask_for_grant(const Capability& directory, const stored::Entry& entry) const;

  Kind kind() const { return kind_; }

 private:
  // A processor gets one grant for all of a show's members, so that it caches the show once.
  bool is_shown_to_all_members(const Capability& directory, const stored::Entry& entry) const;
  std::optional<GrantId> evident(const Capability& directory, const stored::Entry& entry) const;

  NameGroup& names_;
  Kind kind_;
};

}  // namespace wick::directory
