#include "servers/catalogue/refill.h"

#include "servers/catalogue/copy_check.h"
#include "servers/common/growth.h"

namespace wick::files {
namespace {

constexpr Duration kCallTime = 5s;
constexpr size_t kLeastWidth = 128;
constexpr size_t kWidthForADisk = 48;
constexpr size_t kMostWidth = 1024;
constexpr int kGivenAwayTogether = 256;
constexpr Duration kGiveAwayTime = 1h;

}  // namespace

std::optional<uint64_t> Refill::fetch_all(std::vector<uint64_t> files) {
  if (files.empty()) return 0;
  // The order in which files were saved is about that of their sources' volumes.
  loop_.offload([&] { std::ranges::sort(files, {}, sequence_of); });
  // What would nearly fill the disks that are left is first offered to the other servers.
  const DiskSpace space = shelves_.space().value_or(DiskSpace());
  uint64_t room = space.free - std::min(space.free, space.total / 10);
  const Choice fits_a_disk = [&](const proto::FileRecord& record, const Content& /*content*/) {
    return room_for_blob(record.size()) < shelves_.most_room(Need::ordinary);
  };
  const Choice fits = [&](const proto::FileRecord& record, const Content& content) {
    if (record.size() > room || !fits_a_disk(record, content)) return false;
    room -= record.size();
    return true;
  };
  // Those that are nearest to loss go first. A small file is as quickly fetched as asked about.
  files = fetch_chosen(files, [&](const proto::FileRecord& record, const Content& content) {
    return (record.size() <= kMaxCarriedSize || ask_holders(context_, content) != CopiesLeft::all) &&
           fits(record, content);
  });
  files = fetch_chosen(files, fits);
  give_away(files, /*may_drop=*/false);
  files = fetch_chosen(files, fits_a_disk);
  // A disk that is out of use may yet come back with its copies.
  if (!shelves_.has_absentees()) give_away(files, /*may_drop=*/true);
  fetch_chosen(files, [](const proto::FileRecord&, const Content&) { return true; });
  return owed_;
}

void Refill::fetch_what_fits(std::span<const uint64_t> files, uint64_t room) {
  fetch_chosen(files, [&](const proto::FileRecord& record, const Content& /*content*/) {
    if (room_for_blob(record.size()) >= room) return false;
    room -= room_for_blob(record.size());
    return true;
  });
}

// Returns the others.
std::vector<uint64_t> Refill::fetch_chosen(std::span<const uint64_t> files, const Choice& choose) {
  std::vector<uint64_t> others;
  const size_t width = std::clamp(kWidthForADisk * shelves_.size(), kLeastWidth, kMostWidth);
  std::ignore = parallel_for(loop_, files.size(), width, [&](size_t index) -> Result<void> {
    if (!is_current_()) return fail(Code::busy);
    const Result<bool> fetched = fetch(files[index], choose);
    if (fetched && !*fetched) {
      others.push_back(files[index]);
    } else if (fetched || fetched.error().code == Code::not_found) {
      --missing_;
    }
    return {};
  });
  return others;
}

// False if the file is needed, and was not chosen.
Result<bool> Refill::fetch(uint64_t file, const Choice& choose) {
  proto::FileReference request;
  request.set_file(file);
  auto described = ledger_.describe(context_.keys.server_pass(), request,
                                    context_.to_group(group_of(file), loop_.now() + kCallTime));
  if (!described && described.error().code != Code::not_found) owed_.reset();
  const proto::FileRecord record = WICK_TRY(std::move(described));
  const Content content = WICK_TRY(Content::parse(record.content()));
  if (std::ranges::count(content.places, context_.self) == 0) return true;
  if (!choose(record, content)) return false;
  const auto restored =
      restorer_.restore({content.blob, record.size(), content.root}, content.places, Need::ordinary);
  if (restored) return true;
  // A file of which no server has a good copy will never need the room.
  if (owed_ && restored.error().code != Code::corrupt) *owed_ += record.size();
  return fail(restored.error());
}

// A group is asked no further once it has found no room for any of a batch.
void Refill::give_away(std::span<const uint64_t> files, bool may_drop) {
  if (files.empty()) return;
  std::ignore = for_each_name_group(context_, [&](GroupId group) -> Result<void> {
    proto::Surplus surplus;
    surplus.set_server(context_.self);
    surplus.set_may_drop(may_drop);
    // The start is random, so that files which can go nowhere do not always stand in the way.
    const size_t start = loop_.random_below(files.size());
    for (size_t seen = 1; seen <= files.size() && is_current_(); ++seen) {
      if (const uint64_t file = files[(start + seen) % files.size()]; group_of(file) == group)
        surplus.add_files(file);
      if (surplus.files_size() < (seen == files.size() ? 1 : kGivenAwayTogether)) continue;
      const Via via = context_.to_group(group, loop_.now() + kGiveAwayTime);
      if (ledger_.relieve(context_.keys.server_pass(), surplus, via)
              .value_or(proto::Surplus())
              .files()
              .empty())
        break;
      surplus.clear_files();
    }
    return {};
  });
}

}  // namespace wick::files
