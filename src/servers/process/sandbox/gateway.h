// A job's way to users' services: a Unix socket in its sandbox, behind which the node makes calls and serves
// ports for it. So the job needs no network and no login, and can reach only the services that it was given.
#pragma once

#include "servers/process/sandbox.h"
#include "wick/linux_loop.h"

namespace wick::process {

// Makes the socket `name` in the folder, and removes it again with the result.
Result<std::unique_ptr<Gateway>> make_linux_gateway(LinuxLoop& loop, int folder, std::string name,
                                                    const Client& client, std::vector<Port> callable);

}  // namespace wick::process
