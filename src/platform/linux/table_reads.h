// Lets the loop read those of RocksDB's blocks that Linux has in its page cache. A trip to another thread
// costs more than such a read, and with a large store most reads are of this kind.
#pragma once

#include <functional>
#include <memory>

namespace rocksdb {
class FileSystem;
}

namespace wick {

// Stores must be opened with this for `without_waiting_for_disk` to work.
std::shared_ptr<rocksdb::FileSystem> file_system_with_table_reads();

// Runs `read` so that whatever it would have to fetch from the disk fails instead. False if that happened,
// and then what it gave means nothing.
bool without_waiting_for_disk(const std::function<void()>& read);

}  // namespace wick
