#include "cli/archive_places.h"

#include "client/names/scaffold.h"
#include "protocol/frozen.h"

namespace wick::cli {

Check reading_check(const Entry& entry) {
  return entry.capability.restricted(kRead).value_or(entry.capability).check;
}

Result<void> ArchivePlaces::survey(const Branch& top) {
  if (std::exchange(has_surveyed_, true)) return {};
  TreeWalk walk(client_);
  TreeProgress unheard;  // The export meets the same faults, and reports them.
  return survey_below(top, walk, unheard);
}

Result<void> ArchivePlaces::survey_below(const Branch& branch, TreeWalk& walk, TreeProgress& progress) {
  const auto is_home = [](const Entry& entry) { return entry.home && !is_scaffold(entry); };
  WICK_TRY(walk.each_page(branch.directory(), [&](std::span<const Entry> page) {
    return walk.descend(branch, page, is_home, progress,
                        [&](const Branch& child) { return survey_below(child, walk, progress); });
  }));
  directories_.try_emplace(live_number(branch.directory().object), branch.path());
  return {};
}

std::optional<std::string> ArchivePlaces::of_directory(uint64_t object) const {
  const auto found = directories_.find(live_number(object));
  if (found == directories_.end()) return std::nullopt;
  return found->second.path;
}

bool ArchivePlaces::has_written(uint64_t directory) const {
  const auto found = directories_.find(live_number(directory));
  return found != directories_.end() && found->second.is_written;
}

void ArchivePlaces::wrote_directory(uint64_t object, std::string path) {
  directories_[live_number(object)] = {std::move(path), true};
}

std::optional<std::string> ArchivePlaces::of_file(const Entry& file) const {
  const auto found = files_.find(file.capability.object);
  if (found == files_.end() || found->second.check != reading_check(file)) return std::nullopt;
  return directories_.at(found->second.directory).path + "/" + found->second.name;
}

void ArchivePlaces::wrote_file(const Entry& file, uint64_t directory) {
  files_.try_emplace(file.capability.object, reading_check(file), live_number(directory), file.name);
}

}  // namespace wick::cli
