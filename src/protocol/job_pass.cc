#include "protocol/job_pass.h"

#include <algorithm>

namespace wick {

Capability job_pass(const ClusterKeys& keys, const Capability& pass) {
  if (pass.rights != kAllRights) return pass;
  Capability derived{pass.port, pass.object, kRead | kWrite, {}};
  const Secret check = keys.derive("job pass " + pass.wire());
  std::ranges::copy_n(check.begin(), std::ssize(derived.check), derived.check.begin());
  return derived;
}

}  // namespace wick
