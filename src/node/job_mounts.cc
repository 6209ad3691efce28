#include "node/job_mounts.h"

#include "mount/mount.h"
#include "mount/prefetch/job_caches.h"
#include "mount/prefetch/warm_up.h"
#include "protocol/for_ever.h"

namespace wick {
namespace {

mount::CommandLine command_line_of(const proto::Plan& plan) {
  mount::CommandLine command = {.directory = plan.directory(),
                                .arguments = {plan.arguments().begin(), plan.arguments().end()},
                                .environment = {plan.environment().begin(), plan.environment().end()},
                                .mounts = {{"/wick", "/"}}};
  for (const proto::MountedFolder& each : plan.mounts())
    command.mounts.emplace_back(each.folder(), each.shows());
  return command;
}

}  // namespace

void warm_up_for(const Capability& pool_pass, const proto::Plan& plan, const Client& client) {
  mount::ProfileStore profiles(client.session, pool_pass);
  mount::warm_up(client, command_line_of(plan), profiles);
}

process::MountFactory job_mounts(LinuxLoop& loop, int index_folder, const Capability& pool_pass) {
  return [&loop, index_folder, pool_pass, caches = std::shared_ptr<mount::JobCaches>()](
             const Client& client, const process::FuseConnection& fuse) mutable -> Result<process::JobMount> {
    if (!caches) {
      caches = std::make_shared<mount::JobCaches>(client.session, index_folder, pool_pass);
      client.session.background().spawn(
          [clock = caches->clock, own = Client{client.session, client.login}] { clock->read_ahead(own); });
    }
    // Programs take an error for a missing file, and nobody is there to start a job again.
    Client patient = client;
    patient.timeout = kForEver;
    std::shared_ptr<Mount> served =
        WICK_TRY(Mount::serve(loop, patient,
                              {fuse.fuse_descriptor, fuse.proc_descriptor, fuse.uid, fuse.gid, caches.get(),
                               fuse.lister_descriptor, fuse.turns_descriptor}));
    Mount* mount = served.get();
    return process::JobMount{
        std::move(served),
        [mount] { return mount->lets_output_pass(); },
        std::bind_front(&Mount::settle, mount),
        [mount] { mount->stop(); },
        [mount] { mount->disconnect(); },
        [mount](const proto::Plan& plan) {
          mount->declare(
              std::vector(plan.outputs().begin(), plan.outputs().end()), plan.mounts(),
              !plan.network() && !plan.licence_servers() && plan.segments().empty() && plan.gpus() == 0);
          return mount->prepare_for(command_line_of(plan));
        },
        [mount] { return mount->was_written(); },
        [mount] { return mount->last_output_change(); },
        [mount](pid_t thread, uint64_t held) { return mount->has_opened_output(thread, held); }};
  };
}

}  // namespace wick
