#include "node/job_mounts.h"

#include "mount/mount.h"
#include "mount/shared_indexes.h"

namespace wick {

process::MountFactory job_mounts(LinuxLoop& loop, int index_folder) {
  return [&loop, index_folder, indexes = std::shared_ptr<SharedIndexes>()](
             const Client& client, const process::FuseConnection& fuse) mutable -> Result<process::JobMount> {
    if (!indexes) indexes = std::make_shared<SharedIndexes>(client.session, index_folder);
    std::shared_ptr<Mount> served = WICK_TRY(Mount::serve(
        loop, client, {fuse.fuse_descriptor, fuse.proc_descriptor, fuse.uid, fuse.gid, indexes.get()}));
    Mount* mount = served.get();
    return process::JobMount{std::move(served), [mount](bool succeeded) { return mount->settle(succeeded); },
                             [mount] { mount->abandon(); },
                             [mount](const proto::Plan& plan) {
                               return mount->prepare_for(
                                   plan.directory(),
                                   std::vector(plan.arguments().begin(), plan.arguments().end()));
                             }};
  };
}

}  // namespace wick
