#include "servers/directory/mending_service.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "servers/directory/keys.h"
#include "servers/directory/reading.h"

namespace wick::directory {
namespace {

constexpr size_t kPageSize = 512;
constexpr std::string_view kShelterName = "lost+found";
static_assert(key::kParts < key::kDirectories && key::kDirectories < key::kEntries &&
              key::kEntries < key::kHistory);

proto::DirectoryHome& add_home(proto::Mentions& page, uint64_t directory, uint64_t parent) {
  proto::DirectoryHome& home = *page.add_homes();
  home.set_directory(directory);
  home.set_parent(parent);
  return home;
}

std::string name_in_shelter(uint64_t object) {
  const bool is_file = wick::kind_of(object) == ObjectKind::file;
  return fmt::format("{}-{:016x}", kind_name(is_file ? EntryKind::file : EntryKind::directory), object);
}

void add_file(proto::Mentions& page, const stored::Entry& entry) {
  if (kind_of(entry) != EntryKind::file) return;
  proto::NamedFile& file = *page.add_files();
  file.set_file(entry.object());
  file.set_reference(entry.reference());
  file.set_generation(entry.generation());
  file.set_size(entry.size());
  file.set_content(entry.content());
}

void add_mention(proto::Mentions& page, GroupId own, GroupId wanted, std::string_view key,
                 std::string_view value) {
  if (key.starts_with(key::kDirectories)) {
    const auto directory = parse_record<stored::Directory>(value);
    const uint64_t object = key::directory_in(key, own);
    if (own != wanted || directory.removed() || object == kRootDirectory) return;
    add_home(page, object, directory.parent());
    return;
  }
  if (key.starts_with(key::kParts)) {
    const stored::Entry entry = parse_record<stored::PreparedPart>(value).step().put().entry();
    if (group_of(entry.object()) == wanted) add_file(page, entry);
    return;
  }
  const bool live = key.starts_with(key::kEntries);
  if (!live && !key.starts_with(key::kHistory)) return;
  const auto entry =
      live ? parse_record<stored::Entry>(value) : parse_record<stored::PastEntry>(value).entry();
  if (entry.object() == 0 || group_of(entry.object()) != wanted) return;
  if (live && entry.home())
    add_home(page, entry.object(), key::directory_in(key, own))
        .set_name(std::string(key.substr(key::kPrefixSize)));
  add_file(page, entry);
}

void add_move(Plan& plan, uint64_t directory, uint64_t into) {
  plan.add(directory).set_reparent(into);
  plan.move = {directory, into};
}

Plan amendment(const proto::DirectoryHome& at, const stored::Entry& entry, bool home) {
  Plan plan;
  stored::Step& step = plan.add(at.parent());
  step.set_name(at.name());
  step.set_planned(entry.version());
  step.mutable_put()->set_amends(true);
  *step.mutable_put()->mutable_entry() = entry;
  step.mutable_put()->mutable_entry()->set_home(home);
  if (home) add_move(plan, at.directory(), at.parent());
  return plan;
}

}  // namespace

Result<proto::MentionsCursor> MendingService::begin(Call& /*call*/, const proto::GivenUpFiles& files) {
  if (files.group() >= kMostGroups) return fail(Code::invalid, "there is no such group");
  proto::MentionsCursor cursor;
  cursor.set_group(files.group());
  cursor.set_listing(names_.loop().random_below(UINT64_MAX));
  // It begins within a read, so that no command is half applied.
  WICK_TRY(names_.group().read([&](View& /*view*/) -> Result<void> {
    names_.searches().for_mending[files.group()] = {cursor.listing(), files};
    return {};
  }));
  return cursor;
}

Result<proto::Mentions> MendingService::list(Call& /*call*/, const proto::MentionsCursor& cursor) {
  return names_.group().query([&](View& view) -> Result<proto::Mentions> {
    proto::Mentions page;
    size_t seen = 0;
    view.scan(std::max<std::string_view>(cursor.from(), key::kParts), prefix_end(key::kHistory),
              [&](std::string_view key, std::string_view value) {
                if (seen++ < kPageSize) {
                  add_mention(page, names_.id(), cursor.group(), key, value);
                } else {
                  page.set_next(std::string(key));
                }
                return page.next().empty();
              });
    // The listing is looked up only now, since the scan may have blocked.
    const auto found = names_.searches().for_mending.find(cursor.group());
    if (found == names_.searches().for_mending.end() || found->second.id != cursor.listing())
      return fail(Code::not_found, "the listing has been given up");
    if (!page.next().empty()) return page;
    for (const auto& [file, entry] : found->second.renamed) add_file(page, entry);
    return page;
  });
}

Result<proto::Nothing> MendingService::shelter(Call& call, const proto::NamedFile& file) {
  if (wick::kind_of(file.file()) != ObjectKind::file) return fail(Code::invalid, "that is not a file");
  stored::Entry entry;
  entry.set_kind(static_cast<uint32_t>(EntryKind::file));
  entry.set_object(file.file());
  entry.set_reference(file.reference());
  entry.set_size(file.size());
  entry.set_content(file.content());
  WICK_TRY(names_.persist([&] { return put_in_shelter(call, entry); }));
  return proto::Nothing();
}

Result<proto::Nothing> MendingService::rehome(Call& call, const proto::DirectoryHome& suspect) {
  const auto is_directory = [](uint64_t object) {
    return wick::kind_of(object) == ObjectKind::directory && group_of(object) >= kFirstNameGroup;
  };
  if (!is_directory(suspect.directory()) || suspect.directory() == kRootDirectory ||
      (!suspect.name().empty() && !is_directory(suspect.parent())))
    return fail(Code::invalid, "that is not a directory with a parent");
  WICK_TRY(names_.persist([&] { return mend_directory(call, suspect); }));
  return proto::Nothing();
}

Result<void> MendingService::mend_directory(Call& call, const proto::DirectoryHome& suspect) {
  const uint64_t object = suspect.directory();
  const proto::Inspection found = WICK_TRY(names_.inspect(object));
  if (!found.exists()) return {};
  const uint64_t parent = found.directory().parent();
  const bool at_home = WICK_TRY(has_home(object, parent));

  if (!suspect.name().empty()) {
    const stored::Entry entry = WICK_TRY(names_.inspect(suspect.parent(), suspect.name())).entry();
    if (!entry.home() || entry.object() != object || parent == suspect.parent()) return {};
    // The entry may be that of a move which came after the record was read.
    if (WICK_TRY(names_.inspect(object)).directory().parent() != parent) return held_up();
    if (!at_home) {
      const auto moved = coordinator_.carry_out(amendment(suspect, entry, true), call, {});
      if (moved) return {};
      // These two mean that the entry lies below the directory itself.
      if (moved.error().code != Code::invalid && moved.error().code != Code::name_too_long)
        return fail(moved.error());
    }
    WICK_TRY(coordinator_.carry_out(amendment(suspect, entry, false), call, {}));
  }
  if (at_home) return {};
  stored::Entry entry;
  entry.set_kind(static_cast<uint32_t>(EntryKind::directory));
  entry.set_object(object);
  entry.set_home(true);
  entry.set_sealed(found.directory().sealed());
  return put_in_shelter(call, std::move(entry));
}

// A directory with no home entry cannot be moved or removed, so that answer stays true.
Result<bool> MendingService::has_home(uint64_t directory, uint64_t parent) {
  const auto look = [&]() -> Result<bool> {
    proto::InspectRequest request;
    request.set_object(parent);
    request.set_home_of(directory);
    const proto::Inspection home = WICK_TRY(names_.inspect(request));
    return home.has_entry() || (home.directory().removed() && home.directory().sealed());
  };
  // A rename within the parent can slip behind one search.
  for (int searches = 0; searches < 3; ++searches) {
    const uint64_t version = WICK_TRY(names_.inspect(parent)).directory().version();
    if (WICK_TRY(look())) return true;
    const proto::Inspection now = WICK_TRY(names_.inspect(directory));
    if (!now.exists() || now.directory().parent() != parent) break;
    if (WICK_TRY(names_.inspect(parent)).directory().version() == version) return false;
  }
  return held_up();
}

// The entry has the first generation, so it is dead if the object was ever revoked. Nothing shows whether
// those who can read the shelter were meant to keep their access.
Result<void> MendingService::put_in_shelter(Call& call, stored::Entry entry) {
  const uint64_t shelter = WICK_TRY(find_shelter());
  const std::string name = name_in_shelter(entry.object());
  entry.set_serial(names_.loop().random_below(INT64_MAX) + 1);
  Plan plan;
  stored::Step& step = plan.add(shelter);
  step.set_name(name);
  step.set_if_version(0);
  *step.mutable_put()->mutable_entry() = entry;
  if (entry.home()) add_move(plan, entry.object(), shelter);
  WICK_TRY(coordinator_.carry_out(std::move(plan), call, {}));
  spdlog::warn("{} lost its name when a group went back in time, and is now in /{}", name, kShelterName);
  ++names_.loop().counter("directory_objects_sheltered_total");
  return {};
}

Result<void> MendingService::edit_directory(uint64_t directory, proto::NameEdit edit) {
  const uint64_t generation = WICK_TRY(names_.inspect(directory)).generation();
  edit.set_serial(names_.loop().random_below(INT64_MAX) + 1);
  proto::ChangeRequest request;
  *request.add_edits() = std::move(edit);
  WICK_TRY(busy_if_silent(
      proto::DirectoryStub(names_.context().kernel())
          .change(names_.keys().make(directory, generation), request, {names_.loop().now() + kPeerTimeout})));
  return {};
}

// If the name is in use for something else, it gets a number.
Result<uint64_t> MendingService::find_shelter() {
  for (int number = 0;; ++number) {
    const std::string name =
        number == 0 ? std::string(kShelterName) : fmt::format("{}.{}", kShelterName, number);
    const proto::Inspection root = WICK_TRY(names_.inspect(kRootDirectory, name));
    const stored::Entry& entry = root.entry();
    if (entry.home() && !entry.sealed() && WICK_TRY(names_.inspect(entry.object())).exists())
      return entry.object();
    if (root.has_entry()) continue;
    proto::NameEdit edit;
    edit.set_name(name);
    edit.set_mkdir(proto::NameEdit::WITH_PARENT);
    edit.set_mode(0700);
    const Result<void> made = edit_directory(kRootDirectory, edit);
    return made || made.error().code == Code::exists ? held_up() : fail(made.error());
  }
}

}  // namespace wick::directory
