#include "servers/directory/floors.h"

#include <xxhash.h>

#include "servers/directory/keys.h"

namespace wick::directory {
namespace {

uint64_t bit_of(std::string_view name) { return uint64_t{1} << XXH3_64bits(name.data(), name.size()) % 64; }

}  // namespace

void note_vacated(stored::Directory& directory, std::string_view name) {
  directory.set_vacated(directory.vacated() | bit_of(name));
  directory.set_vacated_at(directory.version());
}

void note_floor(stored::Directory& directory, const stored::Step::Put& put) {
  if (put.floor_as_of() < directory.vacated_at()) return;
  directory.clear_vacated();
  directory.clear_vacated_at();
}

bool may_be_vacated(const stored::Directory& directory, std::string_view name) {
  return (directory.vacated() & bit_of(name)) != 0;
}

Result<void> raise_floor(NameGroup& names, const stored::Directory& parent, stored::Step::Put& put) {
  ++names.loop().counter("directory_floors_raised_total");
  put.set_floor_as_of(parent.version());
  return names.for_each_group([&](GroupId group) -> Result<void> {
    const auto counters =
        WICK_TRY(names.ask(group, &proto::DirectoryPeersStub::read_counters, proto::Nothing()));
    put.set_version_floor(std::max(put.version_floor(), counters.last_version()));
    return {};
  });
}

Result<stored::DirectoryCounters> latest_counters(NameGroup& names) {
  return names.group().query([](View& view) -> Result<stored::DirectoryCounters> {
    return get_record<stored::DirectoryCounters>(view, key::kCounters).value_or(stored::DirectoryCounters());
  });
}

}  // namespace wick::directory
