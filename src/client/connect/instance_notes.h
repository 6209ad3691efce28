// How an instance of a service tells its process's descendants of its fence. A command that a handler starts
// is a client of its own, which would otherwise go on after the instance has been replaced.
#pragma once

#include <memory>
#include <vector>

#include "client/connect/notes.h"
#include "wick/login.h"

namespace wick {

std::unique_ptr<Note> note_instance(const Login& login, const Fence& instance);

// The instances in the login's cluster that this process's ancestors run. The nearest ancestor's come first,
// and its newest before its others.
std::vector<Fence> ancestors_instances(const Login& login);

}  // namespace wick
