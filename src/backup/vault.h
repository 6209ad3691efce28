// The folder that holds backups. Its files are written once: under `incoming`, and then synced and renamed.
//
//   format                  its version. Everybody who uses the folder has a lock on this file
//   lock                    whoever changes the folder has a lock on this one too
//   backups/TIME            a `stored::Manifest`, and then its SHA-256
//   packs/GROUP/NUMBER      see pieces.h
//   packs/GROUP/NUMBER.bad  empty: damage has been found in that pack
//
// Every call waits for the disk, so make it off the loop.
#pragma once

#include <span>

#include "backup/backup.h"
#include "backup/format.pb.h"
#include "platform/linux/descriptor.h"

namespace wick::backup {

struct Backup {
  std::string name;
  stored::Manifest manifest;

  Summary summary() const;
};

class Vault {
 public:
  // Only `add` makes the folder. One may add while others read, but `prune` must be alone.
  enum class Use : uint8_t { read, add, prune };

  static Result<Vault> open(const Path& folder, Use use);

  const Path& path() const { return path_; }

  // Oldest first.
  Result<std::vector<std::string>> backup_names() const;
  Result<Backup> read_backup(const std::string& name) const;
  // Its name sorts last, even if the clock has been set back.
  Result<Backup> add_backup(stored::Manifest manifest) const;
  Result<void> remove_backup(const std::string& name) const;

  // Rising.
  Result<std::vector<uint32_t>> pack_numbers() const;
  Path pack_path(uint32_t number) const;
  Result<void> add_pack(uint32_t number, std::span<const Bytes> contents) const;
  Result<void> remove_pack(uint32_t number) const;
  // The folder may be read-only, so this can fail unseen.
  void note_damage(uint32_t pack) const;
  bool has_damage(uint32_t pack) const;

 private:
  explicit Vault(Path path) : path_(std::move(path)) {}

  Result<void> write_once(const Path& file, std::span<const Bytes> contents) const;

  Path path_;
  Descriptor format_;
  Descriptor lock_;
};

// Shorter than asked only at the end of the file.
Result<std::string> read_range(const Path& file, uint64_t offset, size_t size);

}  // namespace wick::backup
