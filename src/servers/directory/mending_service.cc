#include "servers/directory/mending_service.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <set>

#include "servers/common/first_generation.h"
#include "servers/directory/handovers.h"
#include "servers/directory/keys.h"
#include "servers/directory/mentions.h"
#include "servers/directory/reading.h"

namespace wick::directory {
namespace {

constexpr std::string_view kShelterName = "lost+found";

std::string name_in_shelter(const stored::Entry& entry) {
  const std::string name = fmt::format("{}-{:016x}", kind_name(kind_of(entry)),
                                       is_only_an_entry(entry) ? handover_of(entry) : entry.object());
  return entry.reference() == 0 ? name : fmt::format("{}-{:x}", name, entry.reference());
}

bool is_directory(uint64_t object) {
  return wick::kind_of(object) == ObjectKind::directory && group_of(object) >= kFirstNameGroup;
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
  return names_.group().query([&](View& view) { return list_mentions(names_, view, cursor); });
}

Result<proto::Nothing> MendingService::carry_out(Plan plan, Call& call) {
  plan.reply.emplace();
  return coordinator_.carry_out<proto::Nothing>(std::move(plan), call, {});
}

Result<proto::Nothing> MendingService::shelter_handover(Call& call, const proto::HandedOver& handover) {
  stored::Entry entry = WICK_TRY(names_.group().query([&](View& view) -> Result<stored::Entry> {
    return get_record<stored::Entry>(view, key::handover(handover.id())).value_or(stored::Entry());
  }));
  if (entry.version() == 0) return proto::Nothing();
  entry.clear_link();
  entry.clear_links();
  WICK_TRY(names_.persist([&] { return put_in_shelter(call, entry); }));
  return proto::Nothing();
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

// The directory and its ancestors, if those lead back to it. Otherwise nothing.
Result<std::vector<uint64_t>> MendingService::loop_through(uint64_t directory) {
  std::vector<uint64_t> chain;
  uint64_t ancestor = directory;
  for (std::set<uint64_t> seen; ancestor != kRootDirectory && seen.insert(ancestor).second;) {
    const proto::Inspection found = WICK_TRY(names_.inspect(ancestor));
    if (!found.exists()) break;
    chain.push_back(std::exchange(ancestor, found.directory().parent()));
    names_.loop().yield();  // A tree may have any depth.
  }
  if (ancestor != directory) chain.clear();
  return chain;
}

Result<proto::Nothing> MendingService::break_loop(Call& call, const proto::DirectoryHome& suspect) {
  const uint64_t object = suspect.directory();
  if (!is_directory(object)) return fail(Code::invalid, "that is not a directory");
  WICK_TRY(names_.persist([&]() -> Result<void> {
    const std::vector<uint64_t> loop = WICK_TRY(loop_through(object));
    if (loop.size() < 2) return {};
    // Every group of the loop comes upon it. They all choose the lowest directory with a parent elsewhere.
    for (size_t index = 1; index < loop.size(); ++index) {
      if (loop[index] < object && group_of(loop[index]) != group_of(loop[(index + 1) % loop.size()]))
        return {};
    }
    // Moves during a climb can look like a loop.
    if (WICK_TRY(loop_through(object)) != loop) return held_up();
    proto::InspectRequest request;
    request.set_object(loop[1]);
    request.set_home_of(object);
    const proto::Inspection home = WICK_TRY(names_.inspect(request));
    if (!home.has_entry()) return held_up();
    Plan plan;
    stored::Step& leaving = plan.add(loop[1]);
    leaving.set_name(home.name());
    leaving.set_planned(home.entry().version());
    leaving.mutable_remove()->set_moves(true);
    return put_in_shelter(call, home.entry(), std::move(plan));
  }));
  return proto::Nothing();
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

// The entry is dead if the object was ever revoked. Nothing shows whether those who can read the shelter were
// meant to keep their access.
Result<void> MendingService::put_in_shelter(Call& call, stored::Entry entry, Plan plan) {
  const uint64_t shelter = WICK_TRY(find_shelter());
  const std::string name = name_in_shelter(entry);
  const uint64_t present = entry.object() == 0 ? 0 : WICK_TRY(names_.inspect(entry.object())).generation();
  entry.set_generation(is_first_generation(present) ? present : 0);
  if (entry.serial() == 0) entry.set_serial(names_.loop().random_below(INT64_MAX) + 1);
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
