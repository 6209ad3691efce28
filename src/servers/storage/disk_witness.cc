#include "servers/storage/disk_witness.h"

#include "client/locate/locator.h"
#include "platform/encoding.h"
#include "protocol/points.h"
#include "servers/storage/disk_label.h"

namespace wick::files {
namespace {

constexpr Duration kLookTime = 3s;
constexpr Duration kCallTime = 1s;

struct Testimony {
  uint64_t progress = 0;
  std::array<Point, kMostGroups> points = {};  // Zeros for a group that has given none.

  bool operator==(const Testimony&) const = default;
};

// Empty if the file is missing or damaged.
Result<Testimony> read_testimony(Disk& disk) {
  Testimony found;
  if (std::ranges::count(WICK_TRY(disk.list("")), kProgressName) == 0) return found;
  const Bytes bytes = WICK_TRY(disk.open_file(kProgressName))->read(0, 2 * sizeof found).value_or(Bytes());
  const std::string body = without_checksum(bytes.view()).value_or("");
  std::string_view rest = body;
  found.progress = take_big_endian<uint64_t>(rest).value_or(0);
  for (Point& point : found.points) point = take_point(rest);
  return found;
}

Result<void> call_as_witness(ServerContext& context, GroupId group, std::string point = {}) {
  const CallOptions options{context.loop().now() + kCallTime, Resend::harmless};
  const Port port = WICK_TRY(context.session.locator().group_port(group, options.deadline));
  WICK_TRY(context.kernel().trans({.port = port}, kWitnessOperation, {std::move(point)}, options));
  return {};
}

Result<uint64_t> progress_in_bay(const DiskSource& source, const std::string& path, const ClusterKeys& keys,
                                 ServerId self) {
  const std::shared_ptr<Disk> disk = WICK_TRY(source.open(path));
  WICK_TRY(identify_disk(*disk, WICK_TRY(read_label(*disk)), keys, self));
  return WICK_TRY(read_testimony(*disk)).progress;
}

}  // namespace

Result<void> show_points(ServerContext& context, Disk& disk) {
  const Testimony testimony = WICK_TRY(read_testimony(disk));
  for (GroupId group = 0; group < context.replicas.groups(); ++group) {
    const Point& point = testimony.points[group];
    if (point != Point() && point.era >= context.replicas.era())
      WICK_TRY(call_as_witness(context, group, wire_of(point)));
  }
  return {};
}

Result<void> record_progress(ServerContext& context, Disk& disk, uint64_t progress) {
  // The other groups' points are as old as the last audit.
  const Result<void> renewed = call_as_witness(context, kFirstNameGroup);
  const Testimony before = WICK_TRY(read_testimony(disk));
  Testimony now{std::max(before.progress, progress), before.points};
  for (GroupId group = 0; group < kMostGroups; ++group)
    now.points[group] = context.session.locator().points().all()[group].value_or(before.points[group]);
  if (now == before) return renewed;
  std::string body = big_endian(now.progress);
  for (const Point& point : now.points) body += wire_of(point);
  WICK_TRY(WICK_TRY(disk.open_file(kProgressName))
               ->write(0, std::array{Bytes(with_checksum(body))}, true, DiskPriority::repair));
  return renewed;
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
