// What became of one job's reading of one large file.
#pragma once

#include <cstdint>
#include <memory>

#include "mount/pages/chunk_set.h"
#include "wick/time.h"

namespace wick::mount {

struct Reading {
  // The chunks that Linux asked for on the job's behalf. It may have read others that Linux had already.
  ChunkSet missed;
  ChunkSet expected;  // Those that a profile brought in, which it may have read unseen.
  // If its pages are shared: the chunks that any job of this processor has missed.
  std::shared_ptr<const ChunkSet> used_here;
  uint64_t locked_as = 0;  // The file's stored inode number, once the job has locked it.
  Duration waited{};       // While some of the file was on its way from the servers.
};

}  // namespace wick::mount
