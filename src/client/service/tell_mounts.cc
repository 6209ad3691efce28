#include "client/service/tell_mounts.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>

#include <array>
#include <csignal>
#include <thread>

#include "client/jobs/submitter.h"
#include "platform/linux/descriptor.h"
#include "platform/linux/mount_table.h"
#include "wick/linux_loop.h"

namespace wick {
namespace {

constexpr Duration kPatience = 1s;

// A mount may be stopped, so this is left to a thread that may stay behind. It takes none of the program's
// signals.
std::shared_ptr<Descriptor> start_telling(const std::filesystem::path& folder, const InstanceNews& news,
                                          Descriptor for_reports) {
  auto done = std::make_shared<Descriptor>(eventfd(0, EFD_CLOEXEC));
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  std::thread([=, for_reports = std::move(for_reports)] {
    if (const Descriptor root{open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)}) {
      ioctl(root.get(), kTellOfInstance, &news);
      if (const int pipe = for_reports.get(); for_reports) ioctl(root.get(), kReportLocks, &pipe);
    }
    eventfd_write(done->get(), 1);
  }).detach();
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return done;
}

// The writing end of a pipe that `locks` follow.
Descriptor pipe_to(LinuxLoop& loop, MountLocks* locks) {
  std::array<int, 2> ends{};
  if (locks == nullptr || pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) return {};
  locks->follow(loop, Descriptor(ends[0]));
  return Descriptor(ends[1]);
}

}  // namespace

bool has_own_process(const Client& client) {
  return dynamic_cast<LinuxLoop*>(&client.session.loop()) != nullptr && !client.login.gate;
}

void tell_mounts(const Client& client, InstanceNews::Kind kind, const Fence& instance, MountLocks* locks) {
  if (!has_own_process(client)) return;
  auto* loop = dynamic_cast<LinuxLoop*>(&client.session.loop());
  const std::string source = mount_source(client.login.root);
  std::vector<std::shared_ptr<Descriptor>> told;
  for (const MountRecord& mount : read_mount_table()) {
    if (mount.type == kWickMountType && mount.root == "/" &&
        (mount.source == source || mount.source == kSandboxMountSource))
      told.push_back(start_telling(mount.folder, {instance.processor, instance.epoch, instance.slot, kind},
                                   pipe_to(*loop, locks)));
  }
  const Instant deadline = loop->now() + kPatience;
  for (const std::shared_ptr<Descriptor>& done : told) {
    if (*done) loop->wait_readable(done->get(), deadline);
  }
}

}  // namespace wick
