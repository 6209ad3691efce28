// A job's program that serves with a login of its own must tell its gateway what that cannot see. These do
// nothing outside a job.
#pragma once

#include "wick/user_service.h"

namespace wick {

// The job has lost the port. Blocks, but not for long.
void tell_gateway_of_replacement(Loop& loop);
// Blocks until the job is about to be stopped, and has that wait for the calls in progress.
void attend_to_gateway(Loop& loop, UserService& service);

}  // namespace wick
