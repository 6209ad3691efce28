// Operations on targets that are written as text, for the command and the Python client.
#pragma once

#include <string_view>

#include "client/connect/text.h"
#include "client/locate/locator.h"
#include "client/names/path_checks.h"
#include "wick/names.h"
#include "wick/service.h"

namespace wick {

inline bool starts_with_capability(std::string_view target) {
  return Capability::parse(tidy_text(target.substr(0, target.find('/')))).has_value();
}

// Otherwise `mv FILE /missing/` would make a file of that name, and the next one would replace it.
inline Result<void> check_fits_file(std::string_view new_name) {
  if (!must_be_directory(new_name)) return {};
  return fail(Code::not_directory, "only a directory's name can end in a slash; give the whole new name");
}

inline Result<void> check_fits(std::string_view new_name, Names& names, const Target& source) {
  if (!must_be_directory(new_name) || WICK_TRY(names.lookup(source)).kind == EntryKind::directory) return {};
  return check_fits_file(new_name);
}

// The capability that the target stands for. Only a path costs a lookup.
inline Result<Capability> capability_at(const Client& client, std::string_view target) {
  Names names(client);
  const Target parsed = WICK_TRY(names.target(target));
  if (parsed.names.empty()) return parsed.start;
  const Entry entry = WICK_TRY(names.lookup(parsed));
  if (entry.kind == EntryKind::symlink) return fail(Code::invalid, "a symlink has no capability");
  return entry.capability;
}

// Before a capability that a user has typed is linked. A directory checks only those of files and
// directories.
inline Result<void> check_before_linking(const Client& client, const Capability& capability) {
  Locator& locator = client.session.locator();
  WICK_TRY(locator.map(client.deadline()));
  if (locator.group_at(capability.port) >= kFirstNameGroup) return {};
  WICK_TRY(object::info(client.session.kernel(), capability, client.deadline()));
  return {};
}

// As `Names::revoke`, but it refuses a path to the login's root, since there is no entry to hold the new
// capability.
inline Result<Capability> revoke_at(const Client& client, std::string_view target) {
  Names names(client);
  const Target parsed = WICK_TRY(names.target(target));
  if (parsed.names.empty() && !starts_with_capability(target)) {
    return fail(Code::invalid,
                "this would end your own login, or the folder that you are in; if you mean that, give the "
                "capability itself");
  }
  return names.revoke(parsed);
}

}  // namespace wick
