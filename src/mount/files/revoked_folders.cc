#include "mount/files/revoked_folders.h"

#include <ranges>

#include "client/files/draft_base.h"
#include "client/leases/permits.h"
#include "mount/files/membership.h"
#include "mount/files/writing.h"

namespace wick::mount {
namespace {

Result<Entry> look_up(const Client& client, const Place& place) {
  if (place.parent->membership) WICK_TRY(place.parent->membership->check());
  return past_revocations(client, place.parent, [&] { return Names(client).lookup(place.target()); });
}

// A file that has itself been revoked keeps its grant, and must stay shut.
bool take_grant(const Client& client, Inode& file, const Capability& found) {
  Capability& own = file.entry.capability;
  if (!own.same_object(found) || own.grant == found.grant) return false;
  own = found;
  if (file.hold) file.hold = Files(client).hold(file.entry.file());
  if (file.writing && file.writing->draft) files::read_base_with(*file.writing->draft, found);
  return true;
}

}  // namespace

bool follow_revocations(const Client& client, const InodeRef& folder) {
  bool changed = false;
  std::vector<InodeRef> chain;
  for (InodeRef each = folder; each->parent; each = each->parent) chain.push_back(each);
  for (const InodeRef& each : chain | std::views::reverse) {
    if (!each->parent) continue;
    const Result<Entry> found = Names(client).lookup(each->target());
    if (found && is_same_folder(each->entry, *found))
      changed |= std::exchange(each->entry.capability, found->capability) != found->capability;
  }
  return changed;
}

bool find_working_path(const Client& client, Inodes& inodes, Inode& file) {
  const Place own{file.parent, file.entry.name};
  if (!own.parent) return false;
  std::vector<InodeRef> folders;
  for (const Inode* each : inodes.sharing_drafts(*own.parent))
    folders.push_back(std::const_pointer_cast<Inode>(each->shared_from_this()));
  for (const InodeRef& folder : folders) {
    const Result<Entry> found = look_up(client, {folder, own.name});
    if (file.parent != own.parent || file.entry.name != own.name) return true;
    if (!found && found.error().code == Code::bad_capability) continue;
    if (!found && found.error().code != Code::not_found) return false;
    if (folder != own.parent) {
      inodes.move(file, folder, own.name);
      file.membership = folder->membership;
    }
    return (found && take_grant(client, file, found->capability)) || folder != own.parent;
  }
  return false;
}

bool has_lost_its_path(const Client& client, const Inode& file) {
  const RemovedAccounts& removed = client.session.permits().removed;
  return file.parent && (removed.has_ended(file.parent->entry.capability.grant) ||
                         removed.has_ended(file.entry.capability.grant));
}

bool has_no_path(const Client& client, Inodes& inodes, const InodeRef& inode) {
  const auto is_refusal = [](const auto& result) {
    return !result && result.error().code == Code::bad_capability;
  };
  const auto check = [&]() -> Result<void> {
    if (inode->membership) WICK_TRY(inode->membership->check());
    const Capability own = inode->entry.capability;
    if (own.grant == GrantId::none) return {};
    return client.session.permits().check(own, kind_of(own.object), 0, client.deadline());
  };
  if (!is_refusal(past_revocations(client, inodes, *inode, check))) return false;
  if (inode->directory) return true;
  if (!inode->parent) return false;
  // Revoking the file itself takes nobody's share.
  const Result<Entry> found = look_up(client, {inode->parent, inode->entry.name});
  return is_refusal(found) || (found && found->capability.grant == GrantId::ended);
}

std::vector<Capability> capabilities_of(std::span<const InodeRef> inodes) {
  std::vector<Capability> all;
  for (const InodeRef& each : inodes) {
    all.push_back(each->entry.capability);
    if (each->parent) all.push_back(each->parent->entry.capability);
  }
  return all;
}

}  // namespace wick::mount
