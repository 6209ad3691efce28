// Names through a real mount, with the system calls that programs use.
#pragma once

#include <memory>

#include "client/connect/folder.h"
#include "tools/verify/name_view.h"

namespace wick::verify {

inline constexpr Duration kMountTimeout = 3s;

std::unique_ptr<NameView> make_mounted_view(Loop& loop, Path mount);

}  // namespace wick::verify
