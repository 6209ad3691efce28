// Inside a mount, a path that does not start at the top goes from the present folder. That means the folder
// itself: its path may by now be another's.
#pragma once

#include "client/jobs/submitter.h"
#include "wick/jobs.h"
#include "wick/names.h"

namespace wick {

bool is_relative(std::string_view target);

// As `Submitter::directory_under`, with each link under its own name.
Result<std::optional<std::string>> present_path(const Client& client, const Submitter& submitter,
                                                const Capability& root);

// The present folder, under `root`. Nothing outside a mount.
Result<std::optional<KnownFolder>> present_folder(const Client& client, const Submitter& submitter,
                                                  const Capability& root);

// As `Names::target`, but dots alone give the name of the directory that they lead to.
Result<Target> named_target(const Client& client, std::string_view text);

}  // namespace wick
