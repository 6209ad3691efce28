// Volumes: append-only files of chunks, which are the truth about what a server holds.
//
// A volume is `volumes/ID`, and is only written by the run of the server that created it. ID is 16 hex
// digits: ten at random, and six that say whose it is. It is a sequence of records, each an 80-byte header
// and then the chunk:
//
//   "WKV1" | chunk size (4) | blob id (16) | SHA-256 (32) | file size (8) | stamp (8) | checksum (8)
//
// Numbers are big-endian. The last two before the checksum are 0 unless the chunk is its blob's root. The
// checksum is keyed and also covers the volume and the offset, so no file's bytes can pass for a header.
// Readers pass over anything else, such as a torn record or zeros. Each write is filled up with zeros to the
// end of its sector, since a power cut may spoil all of a sector that is written again.
//
// A full volume ends with a *summary*, from which an index is rebuilt without reading the chunks:
//
//   for each record, its offset (8) and its header | zeros | the number of records (8) | checksum (8)
//
// The checksum covers the rest of the summary, and is made like a header's.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "client/files/content.h"
#include "platform/disk.h"
#include "protocol/cluster.h"
#include "wick/threads.h"

namespace wick::files {

using VolumeId = uint64_t;

inline constexpr size_t kRecordHeaderSize = 80;
inline constexpr size_t kSectorSize = 4096;

inline constexpr std::string_view kVolumeFolder = "volumes";

std::string volume_name(VolumeId volume);
// Nothing for a file in their folder that is no volume.
std::optional<VolumeId> volume_id(std::string_view file_name);

// Makes and recognises the ids of one server's volumes.
class VolumeIds {
 public:
  VolumeIds(const ClusterKeys& keys, ServerId server)
      : key_(keys.derive_lasting("volume ids")), server_(server) {}

  VolumeId make(uint64_t random) const;
  bool is_own(VolumeId volume) const { return make(volume) == volume; }

 private:
  Secret key_;
  ServerId server_;
};

struct Location {
  VolumeId volume = 0;
  uint64_t offset = 0;  // Of the chunk, after its header.
  uint32_t size = 0;

  auto operator<=>(const Location&) const = default;
};

struct Record {
  BlobId blob{};
  Chunk chunk;
  uint64_t file_size = 0;
  uint64_t stamp = 0;
  Location location = {};  // Once it has been written.
  bool released = false;   // As in `Seal`. Only the index stores it.

  bool is_root() const { return file_size > 0; }
};

// Small saves have a volume to themselves, so that they never wait for the sync of a large one. A long
// stream's volumes are not kept in Linux's cache, where they would push out the files that are being read.
// Nor are those of the copies that servers make by themselves, for which no save should wait.
enum class Lane : uint8_t { quick, bulk, stream, background };

class Volumes {
 public:
  // Takes records that are on the disk, with all that precede them in their volume, up to `end`.
  using Indexer = std::function<Result<void>(VolumeId, uint64_t end, std::span<const Record>)>;

  Volumes(Loop& loop, Disk& disk, const ClusterKeys& keys, ServerId self, Indexer indexer);

  // From now on a blob's chunks are kept close together, which saves a hard disk seeks and costs flash time.
  void keep_blobs_together() { keeps_blobs_together_ = true; }

  // Finds the volumes on the disk.
  Result<void> load(uint64_t volume_limit);
  const std::map<VolumeId, uint64_t>& sizes() const { return sizes_; }
  uint64_t stored() const { return stored_; }

  // Blocks until the records have been synced and indexed. Appends that wait together share one sync.
  Result<void> append(std::vector<Record> records, Lane lane);
  // How long the oldest append has waited.
  Duration stalled_for() const;

  Result<Bytes> read(const Location& location, DiskPriority priority);
  // The same, but `corrupt` if the chunk's header is damaged, since no rebuilt index would list it then.
  Result<Bytes> read_record(const Location& location, DiskPriority priority);
  Result<std::weak_ptr<const FilePages>> pages_of(VolumeId volume) {
    return WICK_TRY(file_of(volume))->pages();
  }
  bool is_header_of(std::string_view header, const Location& location) const;
  // Whether many reads are waiting, and the disk is getting through them.
  bool has_queue() const;
  // Whether a scrub's reads come from the device even where Linux has the pages.
  void set_scrubs_device(bool does) { scrubs_device_ = does; }
  // Makes the chunk's next read come from the device. `corrupt` if no later start would find its volume.
  Result<void> uncache(const Location& location);
  // Finds out whether somebody else has removed, replaced or put back any volume since `load`.
  Result<void> check_names();
  bool are_outdated() const { return are_outdated_; }
  // Hands the intact records from `offset` on to `indexer`, and passes over the others. The `end` that it
  // gives is that of a record, and before any gap. What follows may be a record in a later copy of the disk.
  Result<void> replay(VolumeId volume, uint64_t offset, const Indexer& indexer);
  // All the records, unverified and without their bytes. Nothing if it has no summary, or a damaged one.
  std::optional<std::vector<Record>> read_summary(VolumeId volume);
  // Visits all the records that either of those two gives. It leaves no gap on record.
  Result<void> visit(VolumeId volume, const std::function<Result<void>(const Record&)>& visitor);
  // Where each volume first failed to be opened or replayed, since `load`. Wanted chunks may lie there.
  const std::map<VolumeId, uint64_t>& gaps() const { return gaps_; }
  bool can_read_a_gap();

  struct Sample {
    std::vector<Record> records;  // Without their bytes.
    int foreign = 0;              // Records that are whole, but were not written with this cluster's key.
  };
  // What the start of a volume holds.
  Result<Sample> sample(VolumeId volume);

  // Blocks until nothing more will be written to the volume or indexed for it.
  void close(VolumeId volume);
  Result<void> remove(VolumeId volume);
  void close_files() { open_.clear(); }

 private:
  struct Batch;
  struct Writer {
    Writer(Loop& loop, Lane lane) : lane(lane), work(loop) {}

    Lane lane;
    VolumeId volume = 0;  // 0 until it has a volume.
    VolumeId writing = 0;
    std::string summary;  // Of its volume. It stops growing once it is too long to be written.
    Instant busy_since = kNever;
    std::shared_ptr<Batch> next;
    Signal work;
  };

  Writer& writer_for(const BlobId& blob, Lane lane);
  void run(Writer& writer);
  Result<void> write(Writer& writer, std::vector<Record>& records);
  bool is_summary_short(const Writer& writer) const;
  Result<void> write_summary(Writer& writer);
  Result<std::set<VolumeId>> strays();
  Result<std::shared_ptr<DiskFile>> file_of(VolumeId volume);
  Result<void> read_through(VolumeId volume, uint64_t offset, const Indexer& indexer,
                            std::optional<uint64_t>& gap);
  uint64_t checksum(std::string_view bytes, VolumeId volume, uint64_t offset) const;
  std::string header_of(const Record& record) const;
  std::optional<Record> parse_header(std::string_view bytes, VolumeId volume, uint64_t offset) const;

  Loop& loop_;
  Disk& disk_;
  Secret key_;
  VolumeIds ids_;
  Indexer indexer_;
  bool keeps_blobs_together_ = false;
  bool scrubs_device_ = false;
  uint64_t volume_limit_ = 0;
  uint64_t stored_ = 0;
  size_t reads_ = 0;
  int64_t& reads_total_ = loop_.counter("file_volume_reads_total");
  Instant slow_read_ended_ = Instant::min();
  Bytes zeros_;
  Bytes padding_{std::string(kSectorSize, '\0')};
  std::map<VolumeId, uint64_t> sizes_;
  std::map<VolumeId, uint64_t> gaps_;
  std::set<VolumeId> unremoved_;  // Their removal has begun, or has failed.
  bool are_outdated_ = false;
  std::map<VolumeId, std::shared_ptr<DiskFile>> open_;
  std::vector<std::unique_ptr<Writer>> writers_;  // The quick lane's comes first.
  Signal written_;
  Threads threads_;
};

}  // namespace wick::files
