#include "backup/planter.h"

#include <fmt/format.h>
#include <xxhash.h>

#include "backup/drafts.h"
#include "client/files/content.h"
#include "client/names/name_calls.h"
#include "client/names/tree_progress.h"
#include "platform/name_hash.h"
#include "protocol/directory.wick.h"
#include "protocol/space.wick.h"
#include "wick/snapshots.h"

namespace wick::backup {
namespace {

using stored::Name;

// An upload's receipt expires, so a batch must be small enough to be uploaded well within that time.
constexpr size_t kBatchSize = 64;
constexpr uint64_t kLargestBatched = 64 << 10;
constexpr size_t kBatchesOfADirectory = 16;
constexpr size_t kCallsAtOnce = 32;

// A guarded name is in a guarded directory, and a home in a reserved one is reserved.
Name::Guard guard_in(const Planter::Bed& bed, const Name& name) {
  if (bed.guard == Name::UNGUARDED) return Name::UNGUARDED;
  return bed.guard == Name::RESERVED && name.kind() == Name::DIRECTORY ? Name::RESERVED : name.guard();
}

// Taking a member off finds their link by this.
std::optional<uint64_t> serial_for(const Name& name) {
  const auto anchor = std::ranges::find_if(name.anchors(), &stored::Anchor::membership);
  return name.is_members_link() && anchor != name.anchors().end() ? std::optional(anchor->membership())
                                                                  : std::nullopt;
}

Result<void> set_limits(const Client& client, const Capability& directory, const std::string& path,
                        const stored::Listing& listing) {
  proto::LimitsChange change;
  if (listing.has_most_bytes()) change.set_bytes(listing.most_bytes());
  if (listing.has_most_files()) change.set_files(listing.most_files());
  if (listing.retention() != 0) change.set_retention(listing.retention());
  if (change.ByteSizeLong() == 0) return {};
  change.set_path(path);
  if (listing.is_administrators_quota())
    change.set_admin_pass(client.login.admin_pass.value_or(Capability()).wire());
  WICK_TRY(
      proto::DirectorySpaceStub(client.session.kernel()).set_limits(directory, change, {client.deadline()}));
  return {};
}

Result<void> mark_outdated(const Client& client, const Capability& directory, const std::string& name) {
  proto::ChangeRequest request;
  *request.mutable_origin() = name_calls::origin_of(client);
  proto::NameEdit& edit = *request.add_edits();
  edit.set_name(name);
  edit.mutable_set_attributes();
  edit.set_unfinished(true);
  WICK_TRY(proto::DirectoryStub(client.session.kernel()).change(directory, request, {client.deadline()}));
  return {};
}

NameOptions options_for(const Name& name, bool is_whole) {
  return {.if_version = 0,
          .mode = name.mode(),
          .modified = name.kind() == Name::DIRECTORY ? std::nullopt : std::optional(name.modified()),
          .serial = is_whole ? serial_for(name) : std::nullopt,
          .author = Author{name.user(), name.node(), name.job()}};
}

}  // namespace

uint64_t Planter::restored(uint64_t old_object) {
  const Known* known = known_.find(old_object);
  return known == nullptr ? 0 : known->object;
}

Result<void> Planter::note_restored(uint64_t old_object, uint64_t object) {
  const Known* known = known_.find(old_object);
  return known_.put(old_object, {known == nullptr ? 0 : known->first_name, object});
}

Result<void> Planter::pass_over(const std::string& what, const Error& error) {
  if (!terms_.salvages || error.code != Code::corrupt) return fail(error.code, what + ": " + error.message);
  watcher_.remark(fmt::format("{} cannot be restored: {}", what, error.message));
  ++passed_over_;
  return {};
}

Result<void> Planter::pass_over_setting(const std::string& what, const Result<void>& set) {
  if (set || !spoils_one_name(set.error())) return set;
  watcher_.remark(fmt::format("{} cannot be restored: {}", what, set.error().message));
  ++passed_over_;
  return {};
}

Planter::Bed Planter::bed_of(const Bed& parent, const Name& name, const Capability& directory) const {
  const bool is_show = terms_.keeps_shows && !name.show().empty();
  return {.old_object = name.object(),
          .path = parent.path_of(name),
          .directory = directory,
          .is_sealed = name.sealed(),
          .guard = std::max(guard_in(parent, name), is_show ? Name::PINNED : Name::UNGUARDED)};
}

Result<void> Planter::guard_home(const Bed& parent, const Name& name) {
  proto::Binding binding;
  binding.set_guard(static_cast<proto::Guard>(guard_in(parent, name)));
  if (terms_.keeps_shows) binding.set_show(name.show());
  if (!name.show().empty() && !terms_.is_whole) {
    watcher_.remark(parent.path_of(name) + (terms_.keeps_shows
                                                ? " comes back as a show without members"
                                                : " was a show, and comes back as a plain folder"));
  }
  if (binding.guard() == proto::UNGUARDED && binding.show().empty()) return {};
  binding.set_directory(parent.directory.object);
  binding.set_name(name.name());
  binding.set_rights(kAllRights);
  return inventory_.bind(binding);
}

Result<void> Planter::enrol_members(const stored::Manifest& manifest) {
  return parallel_for(loop_, manifest.members_size(), kCallsAtOnce, [&](size_t index) -> Result<void> {
    const stored::Member& member = manifest.members(static_cast<int>(index));
    // The show may have been lost with a part of the backup, or the user added since the list was read.
    const uint64_t show = restored(member.show());
    if (show == 0 || std::ranges::count(manifest.users(), member.user(), &stored::User::name) == 0) return {};
    proto::Enrolment enrolment;
    enrolment.set_show(show);
    enrolment.mutable_member()->set_user(member.user());
    enrolment.mutable_member()->set_rights(member.rights());
    *enrolment.mutable_member()->mutable_path() = member.path();
    enrolment.set_membership(member.membership());
    // If the link's folder had gone, any other will do, since no name there has the membership's serial.
    enrolment.set_folder(restored(member.folder()) != 0 ? restored(member.folder()) : show);
    enrolment.set_link(member.link());
    const Result<void> enrolled = inventory_.enrol(enrolment);
    if (enrolled) memberships_.insert(member.membership());
    return pass_over_setting("a membership of " + member.user(), enrolled);
  });
}

Result<stored::Listing> Planter::walk(Walk which, const Bed& bed, const Name& directory) {
  const auto lost = [&](const Error& error) {
    // The first walk has told of it.
    if (terms_.salvages && which != &Planter::survey) return Result<void>();
    return pass_over("names in " + bed.path, error);
  };
  Result<stored::Listing> listing = read_listing(pieces_, directory);
  if (!listing) {
    WICK_TRY(lost(listing.error()));
    return stored::Listing();
  }
  WICK_TRY(each_batch(pieces_, *listing, [&](Batch names) { return (this->*which)(bed, names); }, lost));
  return listing;
}

Result<void> Planter::for_directories(Batch names, const std::function<Result<void>(const Name&)>& visit) {
  Chosen directories;
  for (const Name& name : names) {
    if (name.kind() == Name::DIRECTORY) directories.push_back(&name);
  }
  return for_subdirectories(loop_, turns_, directories.size(),
                            [&](size_t index) { return visit(*directories[index]); });
}

// The choice must not depend on the order of the walk, which differs from run to run.
Result<void> Planter::survey(const Bed& bed, Batch names) {
  for (const Name& name : names) {
    if (name.kind() != Name::FILE) continue;
    const uint64_t hash = hash_of_name(bed.old_object, name.name());
    if (const Known* known = known_.find(name.object()); known == nullptr || hash < known->first_name)
      WICK_TRY(known_.put(name.object(), {hash, 0}));
  }
  return for_directories(names, [&](const Name& name) -> Result<void> {
    WICK_TRY(walk(&Planter::survey, {name.object(), bed.path_of(name)}, name));
    return {};
  });
}

bool Planter::is_first_name(const Bed& bed, const Name& file) {
  const Known* known = known_.find(file.object());
  return known != nullptr && known->first_name == hash_of_name(bed.old_object, file.name());
}

Result<Planter::PresentNames> Planter::read_present(const Bed& bed, Batch names) {
  PresentNames present;
  // This is the greatest name before the batch's first.
  std::string after = names.front().name();
  if (!after.empty() && --after.back() != '\0') {
    after.resize(kMaxNameSize, '\xff');
  } else if (!after.empty()) {
    after.pop_back();
  }
  while (after < names.back().name()) {
    const proto::InventoryPage page = WICK_TRY(inventory_.list(bed.directory.object, after));
    for (const proto::InventoryPage::Item& item : page.items()) {
      after = item.entry().name();
      present[after] = {item.tie().object(), item.entry().version(), item.entry().link_set() != 0};
    }
    if (!page.more()) break;
  }
  return present;
}

// Nothing if the name is left out.
Result<std::optional<NameChange::Action>> Planter::action_for(const Bed& bed, const Name& name,
                                                              std::vector<std::unique_ptr<Draft>>& drafts) {
  if (name.kind() == Name::DIRECTORY) return NameChange::MakeDirectory{.with_parent = bed.is_sealed};
  if (name.kind() == Name::SYMLINK) return NameChange::Symlink{name.content()};
  if (name.kind() == Name::FILE && is_first_name(bed, name)) {
    Draft& draft = *drafts.emplace_back(Files(client_).draft());
    const Result<void> filled = fill_draft(pieces_, name, draft, watcher_.bytes);
    if (filled) return WICK_TRY(draft.upload());
    WICK_TRY(pass_over(bed.path_of(name), filled.error()));
    return std::nullopt;
  }
  if (const uint64_t object = restored(name.object())) return WICK_TRY(inventory_.capability(object));
  if (name.kind() == Name::FILE) {
    WICK_TRY(pass_over(bed.path_of(name), {Code::corrupt, "its bytes are missing"}));
    return std::nullopt;
  }
  if (terms_.is_same_cluster) {
    const Result<Capability> outside = inventory_.capability(name.object());
    if (outside || outside.error().code != Code::not_found) return WICK_TRY(Result<Capability>(outside));
  }
  watcher_.remark(bed.path_of(name) + " is left out: it is a link to a directory that is not here");
  return std::nullopt;
}

Result<void> Planter::make_together(const Bed& bed, std::span<const Name* const> names,
                                    PresentNames& present) {
  const Semaphore::Held turn = batches_.acquire();
  std::vector<std::unique_ptr<Draft>> drafts;
  std::vector<NameChange> changes;
  Chosen changed;
  WICK_TRY(parallel_for(loop_, names.size(), kCallsAtOnce, [&](size_t index) -> Result<void> {
    const Name& name = *names[index];
    if (auto action = WICK_TRY(action_for(bed, name, drafts))) {
      changes.push_back({name.name(), *std::move(action), options_for(name, terms_.is_whole)});
      changed.push_back(&name);
    }
    return {};
  }));
  if (changes.empty()) return {};
  const Result<std::vector<Entry>> entries = Names(client_).change(bed.directory, changes);
  if (!entries) return fail(entries.error().code, bed.path + ": " + entries.error().message);
  if (entries->size() != changes.size()) return fail(Code::outcome_unknown, "the reply is malformed");
  for (size_t index = 0; index < changes.size(); ++index) {
    const Entry& entry = (*entries)[index];
    present[entry.name] = {entry.capability.object, entry.version};
    if (changed[index]->kind() != Name::FILE) continue;
    ++watcher_.files;
    if (entry.size != changed[index]->size() ||
        (entry.size > 0 &&
         view_of(WICK_TRY(files::Content::parse(entry.content)).root) != changed[index]->content()))
      return fail(Code::corrupt,
                  bed.path_of(*changed[index]) + " has been saved with other bytes than it had");
  }
  return {};
}

Result<void> Planter::make_all(const Bed& bed, const Chosen& names, PresentNames& present) {
  std::vector<Chosen> batches(1);
  std::vector<Chosen> alone;
  for (const Name* name : names) {
    if (present.contains(name->name())) continue;
    if (name->size() > kLargestBatched && is_first_name(bed, *name)) {
      alone.push_back({name});
      continue;
    }
    if (batches.back().size() == kBatchSize) batches.emplace_back();
    batches.back().push_back(name);
  }
  if (batches.back().empty()) batches.pop_back();
  batches.insert(batches.end(), alone.begin(), alone.end());
  return parallel_for(loop_, batches.size(), kBatchesOfADirectory,
                      [&](size_t index) { return make_together(bed, batches[index], present); });
}

Result<void> Planter::plant(const Bed& bed, Batch names) {
  PresentNames present = bed.is_new ? PresentNames() : WICK_TRY(read_present(bed, names));
  const PresentNames earlier = present;
  Chosen chosen;
  for (const Name& name : names) {
    if (name.kind() == Name::FILE ? is_first_name(bed, name) : name.kind() != Name::DIRECTORY_LINK)
      chosen.push_back(&name);
  }
  WICK_TRY(make_all(bed, chosen, present));
  for (const Name* name : chosen) {
    if (const auto made = present.find(name->name()); made != present.end() && name->object() != 0)
      WICK_TRY(note_restored(name->object(), made->second.object));
  }
  return for_directories(names, [&](const Name& name) -> Result<void> {
    WICK_TRY(guard_home(bed, name));
    Bed below = bed_of(bed, name, WICK_TRY(inventory_.capability(present.at(name.name()).object)));
    below.is_new = !earlier.contains(name.name());
    WICK_TRY(walk(&Planter::plant, below, name));
    return {};
  });
}

Result<void> Planter::narrow(const Bed& bed, const Name& name) {
  proto::Binding binding;
  if (name.kind() != Name::DIRECTORY) binding.set_guard(static_cast<proto::Guard>(guard_in(bed, name)));
  binding.set_is_members_link(terms_.is_whole && name.is_members_link());
  binding.set_rights(kAllRights & ~name.dropped_rights());
  // All that is in a sealed directory shows only `r` anyway.
  if (bed.is_sealed && (binding.rights() & kRead) != 0) binding.set_rights(kAllRights);
  binding.set_revoked(name.revoked());
  binding.set_sealed(name.sealed() && name.kind() == Name::DIRECTORY_LINK);
  if (terms_.is_same_cluster && !name.revoked() && name.kind() != Name::DIRECTORY && name.object() != 0) {
    proto::Tie tie;
    tie.set_object(name.object());
    tie.set_generation(name.generation());
    tie.set_grant(name.grant());
    const proto::TieVerdict::State state = WICK_TRY(inventory_.judge(tie));
    // A file that has gone has left no trace of its revocation.
    const bool is_lent = name.grant() != 0 || (name.dropped_rights() != 0 && !bed.is_sealed);
    const bool is_in_doubt = state == proto::TieVerdict::GONE && name.kind() == Name::FILE && is_lent;
    binding.set_revoked(state == proto::TieVerdict::REVOKED || is_in_doubt);
    if (binding.revoked())
      watcher_.remark(bed.path_of(name) +
                      (is_in_doubt ? " was a link to a file that has gone, and may have been revoked"
                                   : " has been revoked") +
                      " since the backup, and stays so until `wick cap recover`");
  }
  for (const stored::Anchor& anchor : name.anchors()) {
    if (anchor.membership() != 0) {
      // Nothing could ever end a membership that is not on record.
      if (!terms_.is_same_cluster && !memberships_.contains(anchor.membership())) binding.set_revoked(true);
      proto::Dependence& member = *binding.add_anchors();
      member.set_account(accounts_[anchor.account()]);
      member.set_membership(anchor.membership());
      continue;
    }
    const uint64_t inside = restored(anchor.directory());
    // A directory that had been removed could not end the share any more.
    if (inside == 0 && !terms_.is_same_cluster) continue;
    proto::Dependence& dependence = *binding.add_anchors();
    dependence.set_directory(inside != 0 ? inside : anchor.directory());
    dependence.set_account(accounts_[anchor.account()]);
    dependence.set_is_show(anchor.is_show());
  }
  if (binding.rights() == kAllRights && !binding.revoked() && !binding.sealed() &&
      binding.anchors().empty() && binding.guard() == proto::UNGUARDED)
    return {};
  binding.set_directory(bed.directory.object);
  binding.set_name(name.name());
  return inventory_.bind(binding);
}

Result<void> Planter::set_properties(const Capability& directory, const std::string& path,
                                     const stored::Listing& listing) {
  const NameChange own_time{{}, NameChange::SetAttributes{}, {.modified = listing.modified()}};
  WICK_TRY(Names(client_).change(directory, {&own_time, 1}));
  // All that is below has been restored by now, so a tree may come back over its quota, as it was.
  WICK_TRY(
      pass_over_setting("the quota or retention of " + path, set_limits(client_, directory, path, listing)));
  if (listing.snapshot_every() == 0) return {};
  const SnapshotSchedule schedule{Duration(listing.snapshot_every()), listing.snapshot_keep()};
  return pass_over_setting("the schedule of snapshots of " + path,
                           Snapshots(client_).schedule({directory}, schedule));
}

Result<void> Planter::finish_directory(const Bed& parent, const Name& name, uint64_t object) {
  const Bed bed = bed_of(parent, name, WICK_TRY(inventory_.capability(object)));
  // Sealing comes last, so an earlier run has then done all the rest.
  if (!name.sealed() || !WICK_TRY(Names(client_).lookup({bed.directory})).sealed) {
    stored::Listing listing = WICK_TRY(walk(&Planter::finish, bed, name));
    if (name.sealed()) listing.clear_snapshot_every();
    WICK_TRY(set_properties(bed.directory, bed.path, listing));
    const NameChange seal{name.name(), NameChange::Seal{}};
    if (name.sealed()) WICK_TRY(Names(client_).change(parent.directory, {&seal, 1}));
  }
  return narrow(parent, name);
}

Result<void> Planter::finish(const Bed& bed, Batch names) {
  Chosen links;
  bool needs_present = bed.holds_top || terms_.salvages;
  for (const Name& name : names) {
    if (name.kind() == Name::FILE ? !is_first_name(bed, name) : name.kind() == Name::DIRECTORY_LINK)
      links.push_back(&name);
    needs_present |= !links.empty() || name.hard_link() != 0;
  }
  PresentNames present = needs_present ? WICK_TRY(read_present(bed, names)) : PresentNames();
  WICK_TRY(make_all(bed, links, present));
  WICK_TRY(parallel_for(loop_, names.size(), kCallsAtOnce, [&](size_t index) -> Result<void> {
    const Name& name = names[index];
    const auto made = present.find(name.name());
    if (name.kind() == Name::DIRECTORY || (needs_present && made == present.end())) return {};
    if (name.hard_link() != 0 && !made->second.has_link_set) {
      // The names that a job has saved together have an object each.
      const std::array identity{name.hard_link(), XXH3_64bits(name.content().data(), name.content().size())};
      const uint64_t serial =
          XXH3_64bits_withSeed(identity.data(), sizeof identity, terms_.salt) % INT64_MAX + 1;
      WICK_TRY(inventory_.join_hard_links(bed.directory.object, name.name(), made->second.version, serial));
    }
    if (name.is_outdated()) WICK_TRY(mark_outdated(client_, bed.directory, name.name()));
    return narrow(bed, name);
  }));
  return for_directories(names, [&](const Name& name) {
    return finish_directory(bed, name, needs_present ? present[name.name()].object : restored(name.object()));
  });
}

}  // namespace wick::backup
