// What a lead has reserved. Guards are state, and the machine checks them, so they bind capabilities that
// were handed out earlier too.
//
// A home entry has the guard of its directory. Every directory below a reserved one is reserved, and every
// one above a guarded name is guarded, up to the top of the show.
#pragma once

#include <optional>

#include "servers/directory/name_group.h"

namespace wick::directory {

// For a step that is made with this capability.
void heed_guards(const NameGroup& names, const Capability& capability, stored::Step& step);

// That of a directory which is made or restored in this one.
inline proto::Guard guard_for_child_of(const stored::Directory& parent) {
  return parent.guard() == proto::RESERVED ? proto::RESERVED : proto::UNGUARDED;
}

// The rest are for the machine. `present` is what the step's name has.
Result<void> check_guards(NameGroup& names, const stored::Step& step, const stored::Directory& directory,
                          const std::optional<stored::Entry>& present);
// For an entry that takes the place of another: a reserved name stays so.
void inherit_guard(stored::Entry& entry, const std::optional<stored::Entry>& present);
// `next` is null for a removal.
void count_guards(stored::Directory& directory, const std::optional<stored::Entry>& present,
                  const stored::Entry* next);

}  // namespace wick::directory
