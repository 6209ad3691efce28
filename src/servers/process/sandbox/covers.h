// Files that one sandbox sees with other contents than the machine, or the root that all sandboxes share.
#pragma once

#include <set>
#include <string>
#include <string_view>

#include "platform/linux/descriptor.h"

namespace wick::process {

class Covers {
 public:
  // Call it once the sandbox has its own root, and before /wick is mounted.
  Result<void> open();
  // Call it before the root is made read-only. Only the first call for a path costs a mount.
  Result<void> set(const std::string& path, std::string_view text);

 private:
  // The texts are kept where the name space will hide them. In /tmp they would count as the job's, and once
  // removed they could not be bound again when their folder is copied.
  Descriptor folder_;
  std::set<std::string> covered_;
};

}  // namespace wick::process
