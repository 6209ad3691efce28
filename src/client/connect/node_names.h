// The servers know a workstation only by its address. This gives it its name, if the cluster's folder has it.
#pragma once

#include <map>
#include <string>

#include "client/connect/folder.h"
#include "wick/names.h"

namespace wick {

class NodeNames {
 public:
  explicit NodeNames(const Folder& folder);

  Author named(Author author) const;

 private:
  std::map<std::string, std::string> by_ip_;  // Empty for an address that several nodes share.
};

}  // namespace wick
