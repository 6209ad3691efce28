// Reading and changing single names.
#include "wick/names.h"

#include "client/locate/locator.h"
#include "client/names/fence_check.h"
#include "client/names/name_calls.h"
#include "client/names/tree_walk.h"
#include "protocol/claim_limits.h"

namespace wick {
namespace {

using name_calls::entries_of;
using name_calls::send_renewing_uploads;
using name_calls::write_edit;

// What kind of system object the capability claims to be for, if any.
Result<std::optional<ObjectKind>> system_kind(const Client& client, const Capability& capability) {
  Locator& locator = client.session.locator();
  WICK_TRY(locator.map(client.deadline()));
  if (locator.group_at(capability.port).value_or(kLocateGroup) < kFirstNameGroup) return std::nullopt;
  return kind_of(capability.object);
}

// A directory keeps every restriction of another service's capability that cannot be derived, so that lookups
// never depend on that service. The caller asks for them, since the service may answer only to users.
Result<void> add_restrictions(const Client& client, const Capability& linked, proto::NameEdit& edit) {
  for (Rights keep = 0; keep < std::min(linked.rights, kAllRights); ++keep) {
    if (!linked.allows(keep) || linked.restricted(keep)) continue;
    if (WICK_TRY(system_kind(client, linked))) return {};
    const auto narrower = object::restrict(client.session.kernel(), linked, keep, client.deadline());
    if (!narrower) {
      return fail(narrower.error().code,
                  "a capability with the rights " + rights_text(linked.rights) +
                      " can be linked only while its service answers for it: " + narrower.error().message);
    }
    edit.add_restrictions(narrower->wire());
  }
  return {};
}

Result<Entry> entry_for(const Client& client, const Capability& capability) {
  Entry entry{.capability = capability};
  const auto kind = WICK_TRY(system_kind(client, capability));
  if (kind == ObjectKind::directory) {
    const auto info = WICK_TRY(name_calls::describe(client, capability));
    entry.kind = EntryKind::directory;
    entry.mode = 0755;
    entry.modified = entry.changed = info.modified();
    entry.sealed = info.sealed();
    return entry;
  }
  if (kind == ObjectKind::file) entry.kind = EntryKind::file;
  entry.mode = 0644;
  if (kind == ObjectKind::file && capability.allows(kRead)) {
    File file = WICK_TRY(Files(client).open(capability));
    entry.size = file.size;
    entry.content = std::move(file.content);
  } else {
    entry.size = WICK_TRY(object::info(client.session.kernel(), capability, client.deadline())).size();
  }
  return entry;
}

}  // namespace

Result<Entry> Names::lookup(const Target& target) {
  if (target.names.empty()) return entry_for(client_, target.start);
  return name_calls::resolve(client_, target.start, target.names);
}

Result<Entry> Names::lookup_to_read(const Target& target, Bytes& bytes) {
  bytes = {};
  return target.names.empty() ? lookup(target)
                              : name_calls::resolve(client_, target.start, target.names, &bytes);
}

Result<std::vector<Entry>> Names::list_page(const Capability& directory, std::string_view after) {
  return WICK_TRY(name_calls::fetch_page(client_, directory, after)).entries;
}

Result<void> Names::list(const Target& directory, const std::function<Result<void>(const Entry&)>& visit) {
  const Capability listed =
      WICK_TRY(name_calls::resolve_directory(client_, directory.start, directory.names));
  return TreeWalk(client_).each_page(listed, [&](std::span<const Entry> page) -> Result<void> {
    for (const Entry& entry : page) WICK_TRY(visit(entry));
    return {};
  });
}

Result<int64_t> Names::directory_time(const Capability& directory) {
  return WICK_TRY(name_calls::describe(client_, directory)).modified();
}

Result<std::vector<Entry>> Names::change(const Capability& directory, std::span<const NameChange> changes) {
  const size_t most = client_.claimant ? kMostNamedTogether : kMaxBatchSize;
  if (changes.size() > most)
    return fail(Code::too_large, "a batch can have at most " + std::to_string(most) + " changes");
  proto::ChangeRequest request;
  std::string bulk;
  std::vector<TouchedName> touched;
  for (const NameChange& change : changes) {
    write_edit(client_.session.loop(), change, *request.add_edits(), bulk);
    if (const auto* linked = std::get_if<Capability>(&change.action))
      WICK_TRY(add_restrictions(client_, *linked, *request.mutable_edits()->rbegin()));
    if (std::holds_alternative<Upload>(change.action)) request.set_file_pass(client_.login.file_pass.wire());
    touched.push_back({directory, change.name});
  }
  name_calls::ask_for_news(client_, touched);
  std::vector<Entry> entries;
  const Via via{.deadline = client_.deadline(), .bulk = bulk.empty() ? Bytes() : Bytes(std::move(bulk))};
  WICK_TRY(name_calls::send_change(client_, touched, [&](const proto::ChangeOrigin& origin) -> Result<void> {
    *request.mutable_origin() = origin;
    auto changed = WICK_TRY(send_renewing_uploads(client_, directory, changes, request, via));
    entries = WICK_TRY(entries_of(changed));
    name_calls::take_news(changed, touched);
    auto entry = entries.begin();
    for (size_t index = 0; index < changes.size(); ++index) {
      if (std::holds_alternative<Removal>(changes[index].action)) {
        touched[index].afterwards.emplace();
      } else if (entry != entries.end() && entry->name == changes[index].name) {
        if (!changes[index].options.unfinished) touched[index].afterwards = *entry;
        ++entry;
      }
    }
    return {};
  }));
  for (const NameChange& change : changes) {
    if (change.options.reservation != nullptr && !change.options.unfinished)
      change.options.reservation->mark_used();
  }
  return entries;
}

Result<Entry> Names::change_one(const Target& target, NameChange::Action action, const NameOptions& options) {
  const Capability directory = WICK_TRY(name_calls::resolve_parent(client_, target));
  const NameChange one{target.names.back(), std::move(action), options};
  std::vector<Entry> entries = WICK_TRY(change(directory, {&one, 1}));
  return entries.empty() ? Entry() : std::move(entries.front());
}

Result<Entry> Names::mkdir(const Target& target, const NameOptions& options) {
  if (target.names.empty()) {
    WICK_TRY(lookup(target));
    return fail(Code::exists, "the target exists already");
  }
  if (options.mode || target.names.size() == 1)
    return change_one(target, NameChange::MakeDirectory{}, options);
  const Entry parent = WICK_TRY(
      name_calls::resolve(client_, target.start, std::span(target.names).first(target.names.size() - 1)));
  WICK_TRY(name_calls::require_directory(parent));
  return change_one({parent.capability, {target.names.back()}}, NameChange::MakeDirectory{},
                    name_calls::for_child_of(parent, options));
}

Result<Entry> Names::link(const Target& target, const Capability& capability, const NameOptions& options) {
  return change_one(target, capability, options);
}

Result<Entry> Names::symlink(const Target& target, std::string_view points_to, const NameOptions& options) {
  return change_one(target, NameChange::Symlink{std::string(points_to)}, options);
}

Result<Entry> Names::save(const Target& target, const Upload& upload, const NameOptions& options) {
  return change_one(target, upload, options);
}

Result<Entry> Names::set_attributes(const Target& target, const NameOptions& options) {
  if (!target.names.empty()) return change_one(target, NameChange::SetAttributes{}, options);
  const NameChange own_time{{}, NameChange::SetAttributes{}, {.modified = options.modified}};
  if (options.modified) WICK_TRY(change(target.start, {&own_time, 1}));
  return lookup(target);
}

Result<void> Names::unlink(const Target& target, std::optional<uint64_t> if_version, Removal removal) {
  WICK_TRY(change_one(target, removal, {.if_version = if_version}));
  return {};
}

Result<Entry> Names::rename(const Target& from, const Target& to, const NameOptions& options) {
  const Capability source = WICK_TRY(name_calls::resolve_parent(client_, from));
  const Capability destination = WICK_TRY(name_calls::resolve_parent(client_, to));
  proto::RenameRequest request;
  request.set_from_directory(source.wire());
  request.set_from_name(from.names.back());
  request.set_name(to.names.back());
  if (options.if_version) request.set_if_version(*options.if_version);
  if (options.reservation != nullptr) request.set_reservation(options.reservation->token());
  TouchedName touched[] = {{source, from.names.back()}, {destination, to.names.back()}};
  if (source.port == destination.port) name_calls::ask_for_news(client_, touched);
  WICK_TRY(name_calls::send_change(client_, touched, [&](const proto::ChangeOrigin& origin) -> Result<void> {
    *request.mutable_origin() = origin;
    auto changed = WICK_TRY(
        proto::DirectoryStub(client_.session.kernel()).rename(destination, request, {client_.deadline()}));
    std::vector<Entry> entries = WICK_TRY(entries_of(changed));
    if (entries.empty()) return fail(Code::outcome_unknown, "the reply is malformed");
    name_calls::take_news(changed, touched);
    touched[0].afterwards.emplace();
    touched[1].afterwards = std::move(entries.front());
    return {};
  }));
  if (options.reservation != nullptr) options.reservation->mark_used();
  return std::move(**touched[1].afterwards);
}

Result<Entry> Names::hard_link(const Target& from, uint64_t serial, const Target& to, uint64_t if_version) {
  const Capability source = WICK_TRY(name_calls::resolve_parent(client_, from));
  const Capability destination = WICK_TRY(name_calls::resolve_parent(client_, to));
  proto::RenameRequest request;
  request.set_from_directory(source.wire());
  request.set_from_name(from.names.back());
  request.set_from_serial(serial);
  request.set_name(to.names.back());
  request.set_if_version(if_version);
  TouchedName touched[] = {{source, from.names.back()}, {destination, to.names.back()}};
  WICK_TRY(name_calls::send_change(client_, touched, [&](const proto::ChangeOrigin& origin) -> Result<void> {
    *request.mutable_origin() = origin;
    auto changed = WICK_TRY(
        proto::DirectoryStub(client_.session.kernel()).hard_link(destination, request, {client_.deadline()}));
    std::vector<Entry> entries = WICK_TRY(entries_of(changed));
    if (entries.empty()) return fail(Code::outcome_unknown, "the reply is malformed");
    // The first name's entry follows, if it is in the same group.
    if (entries.size() > 1) touched[0].afterwards = std::move(entries[1]);
    touched[1].afterwards = std::move(entries.front());
    return {};
  }));
  return std::move(**touched[1].afterwards);
}

Result<Capability> Names::share(const Capability& capability, Rights keep) {
  return name_calls::share(client_, capability, keep, 0);
}

Result<Capability> Names::revoke(const Target& target) {
  Kernel& kernel = client_.session.kernel();
  if (target.names.empty()) return revoke_unless_fenced(client_, target.start);
  const Target near{WICK_TRY(name_calls::resolve_parent(client_, target)), {target.names.back()}};
  const Entry entry = WICK_TRY(lookup(near));
  if (entry.kind == EntryKind::symlink) return fail(Code::invalid, "a symlink has no capability to revoke");
  if (entry.kind == EntryKind::other) {
    // The name can be given only what the caller gets, and so would lose any right that the folder hides.
    if (near.start.rights != kAllRights)
      return fail(Code::denied, "revoking this by its name needs every right on its directory");
    WICK_TRY(check_fences(client_, near.start));
    const Capability fresh = WICK_TRY(object::revoke(kernel, entry.capability, client_.deadline()));
    if (const auto linked = link(near, fresh, {.if_version = entry.version}); !linked) {
      return fail(Code::outcome_unknown, "it was revoked, but its name may not have been updated (" +
                                             linked.error().message + "); its capability is now " +
                                             fresh.text());
    }
    return fresh;
  }

  proto::RevokeEntryRequest request;
  request.set_name(entry.name);
  TouchedName touched{near.start, entry.name};
  proto::Granted granted;
  WICK_TRY(
      name_calls::send_change(client_, {&touched, 1}, [&](const proto::ChangeOrigin& origin) -> Result<void> {
        *request.mutable_origin() = origin;
        granted = WICK_TRY(proto::DirectoryStub(kernel).revoke_entry(
            near.start, request, {client_.deadline(), entry.capability.port}));
        return {};
      }));
  return Capability::from_wire(granted.capability());
}

}  // namespace wick
