#include "servers/directory/audit.h"

#include <set>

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

// Whether home entries lead to it from the root, or from a sealed tree that has been removed.
Result<bool> is_attached(NameGroup& names, uint64_t object) {
  std::set<uint64_t> seen;
  proto::Inspection child = WICK_TRY(names.inspect(object));
  while (object != kRootDirectory && child.exists()) {
    if (!seen.insert(object).second) return false;
    proto::InspectRequest request;
    request.set_object(child.directory().parent());
    request.set_home_of(object);
    proto::Inspection parent = WICK_TRY(names.inspect(request));
    if (!parent.has_entry()) return parent.directory().removed() && parent.directory().sealed();
    object = request.object();
    child = std::move(parent);
    names.loop().yield();  // A tree may have any depth.
  }
  return true;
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
  for (const uint64_t object : request.suspects()) {
    if (group_of(object) != names.id()) return fail(Code::invalid, "the directory is another group's");
    // A concurrent move can make one climb to the root fail, but is very unlikely to spoil three.
    bool attached = false;
    for (int climb = 0; climb < 3 && !attached; ++climb) attached = WICK_TRY(is_attached(names, object));
    if (!attached) reply.add_directories(object);
  }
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
