#include "mount/files/core.h"

#include "client/claims/claimant.h"
#include "mount/files/followers.h"
#include "mount/files/updates.h"

namespace wick::mount {

Core::Core(const Client& client, const Surroundings& around, Inodes& inodes, Committer& committer)
    : client(client),
      pages(around.pages),
      processes(around.processes),
      sink(around.sink),
      inodes(inodes),
      committer(committer),
      drafts(client, around, inodes, publisher, turns) {
  drafts.on_changed = [this](Inode& inode) { tell_followers(*this, inode); };
  drafts.on_given_up = [this](Inode& inode) { revive_log(*this, inode); };
  client.claimant->on_name_wanted = std::bind_front(&Drafts::show_reserved, &drafts);
  inodes.on_amended = std::bind_front(&Pages::drop_attributes, &pages);
}

Core::~Core() { client.claimant->on_name_wanted = nullptr; }

}  // namespace wick::mount
