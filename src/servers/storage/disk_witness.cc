#include "servers/storage/disk_witness.h"

#include "platform/encoding.h"
#include "servers/storage/disk_label.h"

namespace wick::files {
namespace {

constexpr Duration kLookTime = 3s;
constexpr size_t kLongestFile = 64;

// 0 if the file is missing or damaged.
Result<uint64_t> read_progress(Disk& disk) {
  if (std::ranges::count(WICK_TRY(disk.list("")), kProgressName) == 0) return 0;
  const Bytes bytes = WICK_TRY(disk.open_file(kProgressName))->read(0, kLongestFile).value_or(Bytes());
  const std::string number = without_checksum(bytes.view()).value_or("");
  return number.size() == sizeof(uint64_t) ? get_big_endian<uint64_t>(number.data()) : 0;
}

Result<uint64_t> progress_in_bay(const DiskSource& source, const std::string& path, const ClusterKeys& keys,
                                 ServerId self) {
  const std::shared_ptr<Disk> disk = WICK_TRY(source.open(path));
  WICK_TRY(identify_disk(*disk, WICK_TRY(read_label(*disk)), keys, self));
  return read_progress(*disk);
}

}  // namespace

Result<void> record_progress(Disk& disk, uint64_t progress) {
  if (WICK_TRY(read_progress(disk)) >= progress) return {};
  return WICK_TRY(disk.open_file(kProgressName))
      ->write(0, std::array{Bytes(with_checksum(big_endian(progress)))}, true, DiskPriority::repair);
}

uint64_t progress_on_disks(Loop& loop, Threads& looks, const DiskSource& source, const ClusterKeys& keys,
                           ServerId self) {
  const auto most = std::make_shared<uint64_t>(0);
  const DiskList list = source.list().value_or(DiskList());
  for (const std::vector<std::string>* paths : {&list.disks, &list.retiring}) {
    for (const std::string& path : *paths) {
      if (path == kOwnFolder) continue;
      looks.spawn([=, &keys] {
        const uint64_t found = progress_in_bay(source, path, keys, self).value_or(0);
        *most = std::max(*most, found);
      });
    }
  }
  if (looks.size() > 0) looks.join(loop.now() + kLookTime);
  return *most;
}

}  // namespace wick::files
