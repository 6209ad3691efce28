// A resolver that also implements this lets its kernel's channels go round a cut link.
#pragma once

#include <span>

#include "wick/address.h"

namespace wick::kernel {

class ServerList {
 public:
  virtual ~ServerList() = default;

  // Where the cluster's servers are. They are believed about whose packets they pass on. It must not block.
  virtual std::span<const Address> servers() const = 0;
};

}  // namespace wick::kernel
