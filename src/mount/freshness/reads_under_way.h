// Linux's `read` takes a file's pages first and its size afterwards, and holds no lock. A thread that loses
// its core in between keeps the old last page, even if that is dropped. Given a greater size, it would copy
// the zeros that fill that page. Such a thread is runnable, so a file grows only once no reader can be there.
#pragma once

#include "mount/files/inodes.h"
#include "mount/fuse/processes.h"

namespace wick::mount {

// For a thread whose read has gone past the file's end. It may have been sent its descriptor, so that no
// search from the opener would find it. Linux asks only once a file has grown, so until then all processes
// are searched.
void note_size_asker(Inode& file, pid_t thread);

// Call it after dropping the last page of a file of `old_size`, and before Linux learns of a greater size.
// Blocks until each thread that may read the file has slept, ended a read, or had a core for long enough.
void outwait_reads(const Processes& processes, Inode& file, uint64_t old_size);

}  // namespace wick::mount
