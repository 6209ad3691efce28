// Giving a file its old name back, after the task that moved it onto an output has failed.
#pragma once

#include "wick/names.h"

namespace wick {

struct FileToPutBack {
  Capability directory;
  Entry entry;  // As the old name had it.
  WayBack way_back;
  Capability elsewhere = {};  // What is linked instead of the entry's capability, if the directory has gone.
};

// Makes any missing folders on the way back. `exists` if the name has been taken, or the moves settled.
Result<void> put_back(const Client& client, const FileToPutBack& file, std::vector<MoveId> settles);

}  // namespace wick
