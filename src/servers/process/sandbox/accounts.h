// The user and the group that a job is, as its /etc lists them.
#pragma once

#include "servers/process/plan.pb.h"
#include "servers/process/sandbox/covers.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {

// Who it is in its own user namespace. That gives it no rights, since it has no capabilities there.
Identity identity_of(const proto::Plan& plan);

// For the keeper. Java and others take the home folder from there, and not from $HOME.
Result<void> list_accounts(Covers& covers, const proto::Plan& plan);

}  // namespace wick::process
