#include "client/names/renumbering.h"

#include <algorithm>
#include <map>
#include <set>

#include "client/connect/admin.h"
#include "client/names/custody.h"
#include "client/names/tree_walk.h"
#include "protocol/custody.wick.h"

namespace wick {
namespace {

struct Name {
  Capability directory;
  Entry entry;
};
using Visit = std::function<void(const Capability& directory, const Entry&)>;

bool has_old_count(const Entry& entry) { return entry.links > 1 && entry.link_set == 0; }

// A level at a time, so that no depth is too great.
Result<void> each_numbered_name(const Client& client, const Capability& root, const Visit& visit) {
  TreeWalk walk(client);
  for (std::vector<Entry> level = {{.capability = root}}; !level.empty();) {
    std::vector<Entry> next;
    const auto list = [&](const Entry& home) -> Result<void> {
      // A home may be dead, or lack rights, while the directory is in use through another name.
      const Result<Capability> directory = present_capability(client.session, WICK_TRY(admin_pass_of(client)),
                                                              home.capability.object, client.deadline());
      if (!directory)
        return directory.error().code == Code::not_found ? Result<void>() : fail(directory.error());
      return Names(client).list({*directory}, [&](const Entry& entry) -> Result<void> {
        if (is_own_tree(entry)) next.push_back(entry);
        if (entry.serial != 0 && (entry.kind == EntryKind::file || entry.kind == EntryKind::symlink))
          visit(*directory, entry);
        return {};
      });
    };
    WICK_TRY(walk.side_by_side(level, [](const Entry&) { return true; }, list));
    level = std::move(next);
  }
  return {};
}

// Those that several names have, or that have an old count. This takes 8 bytes for each name.
Result<std::set<uint64_t>> find_suspect_numbers(const Client& client, const Capability& root) {
  std::vector<uint64_t> all;
  std::set<uint64_t> suspects;
  WICK_TRY(each_numbered_name(client, root, [&](const Capability&, const Entry& entry) {
    all.push_back(entry.serial);
    if (has_old_count(entry)) suspects.insert(entry.serial);
  }));
  std::ranges::sort(all);
  for (size_t index = 1; index < all.size(); ++index) {
    if (all[index] == all[index - 1]) suspects.insert(all[index]);
  }
  return suspects;
}

// Names with one number are one file if they have the same bytes, and any of them says that it has others.
std::vector<std::vector<Name>> files_among(std::vector<Name> names) {
  std::map<std::pair<uint64_t, std::string>, std::vector<Name>> by_bytes;
  for (Name& name : names) {
    const bool is_file = name.entry.kind == EntryKind::file;
    by_bytes[{name.entry.capability.object, is_file ? "" : name.entry.content}].push_back(std::move(name));
  }
  std::vector<std::vector<Name>> files;
  for (auto& [bytes, same] : by_bytes) {
    if (std::ranges::any_of(same, [](const Name& name) { return name.entry.links > 1; })) {
      files.push_back(std::move(same));
    } else {
      for (Name& name : same) files.push_back({std::move(name)});
    }
  }
  return files;
}

Result<void> remake(const Client& client, std::vector<Name> file, bool keeps_number) {
  Loop& loop = client.session.loop();
  const Capability pass = WICK_TRY(admin_pass_of(client));
  // An old count is what shows the next run that this one was interrupted.
  std::ranges::sort(file, {}, [](const Name& name) { return has_old_count(name.entry); });
  proto::Renumbered request;
  request.set_serial(keeps_number ? file.front().entry.serial : loop.random_below(INT64_MAX - 2) + 2);
  if (file.size() > 1)
    request.set_link_set(
        link_set_number(group_of(file.front().directory.object), loop.random_below(UINT64_MAX)));
  for (const auto& [directory, entry] : file) {
    request.set_directory(directory.object);
    request.set_name(entry.name);
    request.set_version(entry.version);
    WICK_TRY(proto::CustodyStub(client.session.kernel())
                 .renumber(pass, request, {client.deadline(), directory.port}));
  }
  return {};
}

}  // namespace

Result<Renumbering> renumber_files(const Client& client, const Capability& root) {
  if (root.object != kRootDirectory || !root.allows(kRead | kWrite))
    return fail(Code::denied, "renumbering needs the cluster's root, since a file's names may be anywhere");
  const std::set<uint64_t> suspects = WICK_TRY(find_suspect_numbers(client, root));
  Renumbering done;
  if (suspects.empty()) return done;
  std::map<uint64_t, std::vector<Name>> by_number;
  WICK_TRY(each_numbered_name(client, root, [&](const Capability& directory, const Entry& entry) {
    if (suspects.contains(entry.serial)) by_number[entry.serial].push_back({directory, entry});
  }));
  for (auto& [number, all] : by_number) {
    for (bool is_first = true; const std::vector<Name>& file : files_among(std::move(all))) {
      const bool keeps_number = std::exchange(is_first, false);
      const bool recounts = std::ranges::any_of(file, has_old_count, &Name::entry);
      if (keeps_number && !recounts) continue;
      WICK_TRY(remake(client, file, keeps_number));
      done.renumbered_files += keeps_number ? 0 : 1;
      done.recounted_files += recounts ? 1 : 0;
    }
  }
  return done;
}

}  // namespace wick
