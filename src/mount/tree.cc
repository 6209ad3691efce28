#include "mount/tree.h"

#include "client/claims/claimant.h"
#include "mount/files/membership.h"
#include "mount/fuse/last_resorts.h"

namespace wick::mount {
namespace {

std::shared_ptr<IndexWriter> index_for(const Client& user, const MountOptions& options) {
  if (options.place) return SharedIndexes::for_desk(user.session, user.login.root);
  // The index has whatever the root's other jobs have seen.
  if (options.caches == nullptr || user.login.leads_root) return nullptr;
  return options.caches->indexes.for_root(user.login.root);
}

}  // namespace

Tree::Tree(LinuxLoop& loop, const Client& user, const MountOptions& options, Connection& connection)
    : loop(loop),
      connection(connection),
      device(options.place ? options.place->device : ""),
      processes(loop, options.proc_descriptor, options.for_job, device),
      inodes(user.login.root, options.uid, options.gid),
      kernel_cache(loop, inodes, connection.session()),
      kernel_turns(loop, inodes, Descriptor(options.turns_descriptor)),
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
      core(client, {pages, processes, connection, sink, last_resorts(loop)}, inodes, committer),
      index(client, index_for(user, options), options.for_job),
      inputs(client, claimed, options.caches, Descriptor(options.lister_descriptor), kernel_cache.fills()) {
  publisher.on_saved = [this, tell_drafts = publisher.on_saved](Inode& inode) {
    first_looks.note_save(inode);
    tell_drafts(inode);
  };
  if (options.caches != nullptr) publisher.append_queues = options.caches->append_queues;
  inodes.on_renumbered = [this](uint64_t serial) { index.renumbered(serial); };
  inodes.on_found = [this](Inode& inode) { Membership::note(client, inode); };
}

}  // namespace wick::mount
