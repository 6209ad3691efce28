#include "servers/storage/disk_label.h"

#include <fmt/format.h>

#include "platform/encoding.h"
#include "servers/storage/disk_witness.h"
#include "servers/storage/leaf_files.h"
#include "servers/storage/records.pb.h"

namespace wick::files {
namespace {

constexpr uint32_t kLabelFormat = 1;
constexpr size_t kLongestLabel = 4096;

Result<void> require_own_volumes(Disk& disk, const ClusterKeys& keys, ServerId server) {
  const VolumeIds ids(keys, server);
  for (const std::string& name : WICK_TRY(disk.list(kVolumeFolder))) {
    if (const std::optional<VolumeId> volume = volume_id(name); volume && !ids.is_own(*volume))
      return fail(Code::denied, volume_name(*volume) + " on it was written by another server");
  }
  return {};
}

}  // namespace

std::string with_checksum(std::string bytes) { return bytes.append(view_of(sha256(bytes))); }

std::optional<std::string> without_checksum(std::string_view bytes) {
  if (bytes.size() <= sizeof(Hash)) return std::nullopt;
  std::string body(bytes.substr(0, bytes.size() - sizeof(Hash)));
  if (!bytes.ends_with(view_of(sha256(body)))) return std::nullopt;
  return body;
}

Result<Bytes> read_label(Disk& disk) {
  // Opening a file would create it.
  if (std::ranges::count(WICK_TRY(disk.list("")), kLabelName) == 0)
    return fail(Code::not_found,
                "its folder has no label; mount the disk, or add a new one with `wick disk add`");
  return WICK_TRY(disk.open_file(kLabelName))->read(0, kLongestLabel);
}

Result<DiskId> identify_disk(Disk& disk, const Bytes& label_bytes, const ClusterKeys& keys, ServerId server) {
  const std::optional<std::string> body = without_checksum(label_bytes.view());
  proto::DiskLabel label;
  if (!body || !label.ParseFromString(*body))
    return fail(Code::corrupt, "its label is damaged; `wick disk add` writes a new one");
  if (label.format() != kLabelFormat) return fail(Code::denied, "it was written by a later release of Wick");
  if (label.cluster() != keys.first_cluster_port().wire())
    return fail(Code::denied, fmt::format("it belongs to {} of another cluster", label.name()));
  if (label.server() != server) {
    return fail(Code::denied,
                fmt::format("it belongs to another server, {} (number {})", label.name(), label.server()));
  }
  WICK_TRY(require_own_volumes(disk, keys, server));
  return label.id();
}

Result<void> label_disk(Loop& loop, Disk& disk, const ClusterKeys& keys, ServerId server,
                        const std::string& server_name) {
  const Result<Bytes> found = read_label(disk);
  const Result<DiskId> known = found ? identify_disk(disk, *found, keys, server) : fail(found.error());
  if (known) return {};
  if (known.error().code != Code::not_found && known.error().code != Code::corrupt)
    return fail(known.error());
  for (const std::string& name : WICK_TRY(disk.list(""))) {
    if (name != kLabelName && name != kProgressName && name != kVolumeFolder && name != kLeafFolder &&
        name != "lost+found")
      return fail(Code::denied, fmt::format("it is not empty: it has '{}'", name));
  }
  WICK_TRY(require_own_volumes(disk, keys, server));
  proto::DiskLabel label;
  label.set_format(kLabelFormat);
  label.set_cluster(keys.first_cluster_port().wire());
  label.set_server(server);
  label.set_name(server_name);
  label.set_id(loop.random_below(UINT64_MAX));
  const auto file = WICK_TRY(disk.open_file(kLabelName));
  WICK_TRY(file->truncate(0));
  return file->write(0, std::array{Bytes(with_checksum(label.SerializeAsString()))}, true);
}

}  // namespace wick::files
