// Small files on the local machine: settings, logins and tickets.
#pragma once

#include <string>
#include <string_view>

#include "client/connect/folder.h"
#include "platform/linux/folders.h"
#include "wick/error.h"

namespace wick {

// Refuses more than 1 MiB. The path `-` is stdin.
Result<std::string> read_small_file(const Path& path);

enum class Access : uint16_t { owner = 0600, everyone = 0644 };

// Readers see the old contents or the new, never a part, and never under a wider mode.
Result<void> replace_file(const Path& path, std::string_view contents, Access access);

// Both give `incomplete` if the file has its new name, but its folder cannot be synced.
Result<void> rename_durably(const Path& from, const Path& to);

bool is_present(const Path& path);

}  // namespace wick
