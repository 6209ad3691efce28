// How the commands show entries.
#pragma once

#include <cstdint>
#include <string>

#include "cli/output.h"
#include "wick/names.h"

namespace wick::cli {

// In UTC, to the second.
std::string time_text(int64_t nanoseconds);

Json entry_json(const Entry& entry);
// Kind and mode, rights, size, version, time and name.
std::string entry_line(const Entry& entry);

// Its fields are null if the author is not known.
Json author_json(const Author& author);
// Such as " by ada on p3 in job 12", or nothing.
std::string author_text(const Author& author);

}  // namespace wick::cli
