// What licensed programs need of a sandbox: the identity of the processor, by which a licence names a
// machine, and the addresses of the licence servers.
#pragma once

#include <span>
#include <string>

#include "servers/process/plan.pb.h"
#include "servers/process/sandbox/covers.h"

namespace wick::process {

// These two are for the node, and add to the plan. They wait for the name service, so call them off the loop.
void describe_machine(proto::Plan& plan);
// `listed` are HOST:PORT. One that cannot be found is left out, since it may have a spare, and the result is
// a remark about that. It is an error if none is left.
Result<std::string> find_licence_servers(std::span<const std::string> listed, proto::Plan& plan);

// For the keeper. It changes the job's network namespace, which no other job may then have.
Result<void> prepare_for_licences(Covers& covers, const proto::Plan& plan);

}  // namespace wick::process
