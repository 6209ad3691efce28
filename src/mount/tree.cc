#include "mount/tree.h"

#include "client/claims/claimant.h"
#include "mount/files/followers.h"

namespace wick::mount {
namespace {

std::shared_ptr<IndexWriter> index_for(const Client& user, const MountOptions& options) {
  if (options.place) return SharedIndexes::for_desk(user.session, user.login.root);
  return options.caches == nullptr ? nullptr : options.caches->indexes.for_root(user.login.root);
}

}  // namespace

Tree::Tree(LinuxLoop& loop, const Client& user, const MountOptions& options, Connection& connection)
    : loop(loop),
      connection(connection),
      device(options.place ? options.place->device : ""),
      processes(loop, options.proc_descriptor, options.for_job, device),
      inodes(user.login.root, options.uid, options.gid),
      kernel_cache(loop, inodes, connection.session()),
      kernel_turns(processes, inodes, kernel_cache, Descriptor(options.turns_descriptor)),
      client(Claimant::for_client({user.session, user.login, user.timeout, &kernel_cache})),
      claimed(client, {.commit =
                           [this](const ClaimedDirectory& directory) {
                             drafts.collect_closes();
                             behind.queue().flush_through(directory.last_batch);
                           },
                       .uncover_closes =
                           [this](const Capability& directory) {
                             occupied.catch_up();
                             drafts.uncover_closes(directory, {});
                           },
                       .changes_under_names = [this] { return behind.queue().changes_under_names(); }}),
      claimed_names(client,
                    [this](const ClaimedName& name) {
                      drafts.collect_closes();
                      behind.queue().flush_through(name.last_batch);
                      name.reservations.hand_to_servers(client, name.directory, name.claim->id());
                      occupied.catch_up();
                      drafts.uncover_closes(name.directory, name.name);
                    }),
      committer(client, claimed, claimed_names,
                options.caches == nullptr ? std::make_shared<ServersClock>() : options.caches->clock),
      publisher(client, committer, inodes, kernel_cache, options.for_job),
      drafts(client, processes, connection, inodes, publisher, kernel_turns, outputs, options.for_job),
      linux_names(processes, outputs, Descriptor(options.returners_descriptor)),
      index(client, index_for(user, options), options.for_job),
      inputs(client, claimed, options.caches, Descriptor(options.lister_descriptor)) {
  drafts.on_changed = [this](Inode& inode) { tell_followers(*this, inode); };
  publisher.on_saved = [this, tell_drafts = publisher.on_saved](Inode& inode) {
    first_looks.note_save(inode);
    tell_drafts(inode);
  };
  client.claimant->on_name_wanted = std::bind_front(&Drafts::show_reserved, &drafts);
  inodes.on_renumbered = [this](uint64_t serial) { index.renumbered(serial); };
  inodes.on_amended = [this](const Inode& inode) { kernel_cache.drop_attributes(inode); };
}

Tree::~Tree() { client.claimant->on_name_wanted = nullptr; }

}  // namespace wick::mount
