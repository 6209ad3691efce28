// Passes that a service keeps, and must stop honouring when their account is removed.
#pragma once

#include <string>

#include "client/leases/permits.h"

namespace wick {

// May block, for at most `patience`.
inline Result<void> check_pass(Session& session, const std::string& pass, ObjectKind kind,
                               Duration patience = 5s) {
  return session.permits().check(WICK_TRY(Capability::from_wire(pass)), kind, 0,
                                 session.loop().now() + patience);
}

// Whether the check showed the pass to be invalid, as opposed to failing for another reason.
inline bool is_revoked(const Result<void>& checked) {
  return !checked &&
         (checked.error().code == Code::bad_capability || checked.error().code == Code::not_found);
}

}  // namespace wick
