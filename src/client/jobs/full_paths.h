// Inside a mount, a path that leads into that mount means what it means to other programs there. Scene files,
// file browsers and `$PWD` all give such paths.
#pragma once

#include "client/jobs/submitter.h"
#include "wick/names.h"

namespace wick {

// False if the text is surely no such path. It costs at most one system call.
bool may_be_full_path(std::string_view text);

// The path from the login's root that the text stands for, if it is such a path. It fails if the name space
// has the mount's folder too, since either may be meant.
Result<std::optional<std::string>> from_full_path(const Client& client, const Submitter& submitter,
                                                  std::string_view text);

}  // namespace wick
