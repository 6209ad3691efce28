#include "servers/directory/audit.h"

#include <map>

#include "protocol/gates.h"
#include "servers/directory/keys.h"
#include "servers/directory/mending_service.h"
#include "servers/directory/reading.h"

namespace wick::directory {
namespace {

using proto::AuditReply;

constexpr size_t kChecksAtOnce = 64;
constexpr int kCensusPage = 4096;

Result<AuditReply::Verdict> judge(NameGroup& names, uint64_t directory, const std::string& name,
                                  const stored::Entry& entry) {
  // Only a recovery can part an entry from its member.
  if (entry.has_link() && names.context().replicas.era() != 0) {
    stored::Link placed = entry.link();
    placed.set_directory(directory);
    placed.set_name(name);
    if (!WICK_TRY(agrees_with_its_set(names, placed))) return AuditReply::MISCOUNTED;
  }
  if (entry.object() == 0) return AuditReply::SOUND;
  proto::InspectRequest request;
  request.set_object(entry.object());
  if (kind_of(entry) == EntryKind::file) request.set_reference(entry.reference());
  proto::Inspection found = WICK_TRY(names.inspect(request));
  if (found.unreferenced()) {
    WICK_TRY(busy_if_silent(names.catalogue().collect_references()));
    found = WICK_TRY(names.inspect(request));
  }
  if (!found.exists()) return AuditReply::GONE;
  if (entry.home() && found.directory().parent() != directory) return AuditReply::WRONG_PARENT;
  if (found.unreferenced()) return AuditReply::UNREFERENCED;
  if (found.size() != entry.size()) return AuditReply::WRONG_SIZE;
  if (found.generation() != entry.generation() || has_ended(names.context(), GrantId{entry.grant()}))
    return AuditReply::REVOKED;
  if (kind_of(entry) != EntryKind::file || entry.size() == 0) return AuditReply::SOUND;
  const CopiesLeft copies = WICK_TRY(names.catalogue().check_copies(entry.object()));
  if (copies == CopiesLeft::none) return AuditReply::NO_COPY;
  return copies == CopiesLeft::some ? AuditReply::SHORT_OF_COPIES : AuditReply::SOUND;
}

// Those of the children that have their home entries in the parent.
Result<proto::Inspection> find_homes(NameGroup& names, uint64_t parent,
                                     const std::vector<uint64_t>& children) {
  proto::InspectRequest request;
  request.set_object(parent);
  if (is_open(Gate::many_homes, names.group().version())) {
    request.mutable_homes_of()->Add(children.begin(), children.end());
    return names.inspect(request);
  }
  proto::Inspection all;
  for (const uint64_t child : children) {
    request.set_home_of(child);
    proto::Inspection one = WICK_TRY(names.inspect(request));
    *all.mutable_directory() = one.directory();
    if (one.has_entry()) all.add_homes(child);
  }
  return all;
}

// Gives the suspects and their ancestors the parents that have their home entries. It is the root for one
// that needs no path, and 0 for one that has lost its way. All climb together, so each parent is read once a
// level.
Result<std::map<uint64_t, uint64_t>> find_parents(NameGroup& names, std::vector<uint64_t> level) {
  std::map<uint64_t, uint64_t> parents{{kRootDirectory, kRootDirectory}};
  while (!level.empty()) {
    std::map<uint64_t, std::vector<uint64_t>> children;
    std::erase_if(level, [&](uint64_t object) { return !parents.emplace(object, kRootDirectory).second; });
    WICK_TRY(parallel_for(names.loop(), level.size(), kChecksAtOnce, [&](size_t index) -> Result<void> {
      const proto::Inspection child = WICK_TRY(names.inspect(level[index]));
      if (child.exists()) children[child.directory().parent()].push_back(level[index]);
      names.loop().yield();
      return {};
    }));
    level.clear();
    for (const auto& [parent, below] : children) level.push_back(parent);
    WICK_TRY(parallel_for(names.loop(), level.size(), kChecksAtOnce, [&](size_t index) -> Result<void> {
      const uint64_t parent = level[index];
      const proto::Inspection found = WICK_TRY(find_homes(names, parent, children.at(parent)));
      const bool is_removed_tree = found.directory().removed() && found.directory().sealed();
      for (const uint64_t child : children.at(parent)) parents[child] = is_removed_tree ? kRootDirectory : 0;
      for (const uint64_t child : found.homes()) parents[child] = parent;
      names.loop().yield();
      return {};
    }));
  }
  return parents;
}

// Those to which no home entries lead, from the root or from a sealed tree that has been removed.
Result<std::vector<uint64_t>> find_detached(NameGroup& names, std::vector<uint64_t> suspects) {
  std::map<uint64_t, uint64_t> parents = WICK_TRY(find_parents(names, suspects));
  std::erase_if(suspects, [&](uint64_t object) {
    // Each step is cut off behind the climb, which ends a loop, and then gets the climb's end.
    std::vector<uint64_t> way;
    for (; object != 0 && object != kRootDirectory; object = std::exchange(parents.at(object), 0)) {
      way.push_back(object);
      if (way.size() % kCensusPage == 0) names.loop().yield();  // A tree may have any depth.
    }
    for (const uint64_t step : way) parents[step] = object;
    return object == kRootDirectory;
  });
  return suspects;
}

}  // namespace

Result<void> judge_entries(NameGroup& names, uint64_t directory, std::span<const stored::Entry> entries,
                           AuditReply& reply) {
  reply.mutable_verdicts()->Resize(static_cast<int>(entries.size()), AuditReply::SOUND);
  return parallel_for(names.loop(), entries.size(), kChecksAtOnce, [&](size_t index) -> Result<void> {
    const std::string& name = reply.page().entries(static_cast<int>(index)).name();
    const auto verdict = WICK_TRY(judge(names, directory, name, entries[index]));
    if (verdict == AuditReply::SOUND) return {};
    const auto now = WICK_TRY(names.inspect(directory, name));
    if (now.entry().version() == entries[index].version())
      reply.set_verdicts(static_cast<int>(index), verdict);
    return {};
  });
}

Result<proto::CensusReply> take_census(NameGroup& names, const proto::CensusRequest& request) {
  proto::CensusReply reply;
  if (request.suspects_size() > kCensusPage) return fail(Code::too_large, "too many directories in one call");
  std::vector<uint64_t> suspects(request.suspects().begin(), request.suspects().end());
  if (std::ranges::any_of(suspects, [&](uint64_t object) { return group_of(object) != names.id(); }))
    return fail(Code::invalid, "the directory is another group's");
  // A concurrent move can make one climb to the root fail, but is very unlikely to spoil three.
  for (int climb = 0; climb < 3; ++climb) suspects = WICK_TRY(find_detached(names, std::move(suspects)));
  reply.mutable_directories()->Add(suspects.begin(), suspects.end());
  if (!request.suspects().empty()) return reply;

  const auto add = [&](std::string_view key, std::string_view value) {
    if (!parse_record<stored::Directory>(value).removed())
      reply.add_directories(key::directory_in(key, names.id()));
    return reply.directories_size() < kCensusPage;
  };
  WICK_TRY(names.scan_in_turns(
      key::directory(request.after()) + '\0', prefix_end(key::kDirectories),
      [](View&) { return Result<void>(); }, add));
  return reply;
}

}  // namespace wick::directory
