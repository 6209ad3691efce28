// `wick mount` leaves a process behind that serves the folder until it is unmounted.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "cli/command.h"
#include "cli/signals.h"
#include "client/connect/channels.h"
#include "client/jobs/submitter.h"
#include "mount/freshness/own_turn_helper.h"
#include "mount/last_answers.h"
#include "mount/mount.h"
#include "mount/mount_point.h"
#include "node/memory/usage.h"
#include "platform/linux/descriptor.h"
#include "platform/linux/spare_cores.h"
#include "wick/names.h"
#include "wick/threads.h"

namespace wick::cli {
namespace {

// Closes everything that would keep the caller's terminal, pipes or working directory busy.
void leave_caller(const Descriptor& ready) {
  setsid();
  const Descriptor nowhere(open("/dev/null", O_RDWR | O_CLOEXEC));
  for (const int standard : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) dup2(nowhere.get(), standard);
  std::ignore = chdir("/");
  std::ignore = write(ready.get(), "", 1);
}

Result<void> settle(Mount& mount) {
  return mount.settle(true, [](const HeldOutputs&, const HasLookedAt&) { return true; }).saved;
}

// Linux keeps the connection while any copy of the mount is left, as there is in each mount namespace that
// was made meanwhile. This does not return, since libfuse would then unmount whatever has the folder by
// now.
[[noreturn]] void leave_once_forsaken(Command& command, const Client& client, Mount& mount, dev_t device) {
  constexpr Duration kQuietTime = 3s;
  while (is_mounted_here(device) || mount.in_use()) command.loop().sleep_for(kQuietTime);
  const Result<void> settled = settle(mount);
  client.session.leave();
  std::_Exit(command.finish(settled));
}

struct Wanted {
  Path folder;
  bool allow_other = false;
  SessionOptions session;
};

Result<void> serve_folder(Command& command, const Wanted& wanted, const Descriptor& ready) {
  const auto serve = [&](Client& client, const Descriptor& signals) -> Result<void> {
    WICK_TRY(Names(client).directory_time(client.login.root));
    WICK_TRY(client.session.locator().map(client.deadline()));
    keep_channels_open(client.session);
    WICK_TRY(command.use_cores(client.session, SpareCores::allowed() + 1));
    const Descriptor proc(open("/proc", O_PATH | O_DIRECTORY | O_CLOEXEC));
    const Attachment attachment =
        WICK_TRY(attach_mount(wanted.folder, mount_source(client.login.root), wanted.allow_other));
    auto* const latest_request = WICK_TRY(arrange_last_answers(attachment.fuse_descriptor));
    Descriptor turns = WICK_TRY(mount::start_own_turn_helper(attachment.place));
    const MountOptions how = {.fuse_descriptor = attachment.fuse_descriptor,
                              .proc_descriptor = proc.get(),
                              .uid = getuid(),
                              .gid = getgid(),
                              .turns_descriptor = turns.release(),
                              .for_job = false,
                              .place = attachment.place,
                              .latest_request = latest_request};
    const std::unique_ptr<Mount> mount = WICK_TRY(Mount::serve(command.loop(), client, how));
    // Until Linux has asked for the root's attributes, it takes the root to be user 0's, with mode 0.
    struct stat root = {};
    command.loop().offload([&] { stat(wanted.folder.c_str(), &root); });
    widen_read_ahead(root.st_dev);
    if (ready) leave_caller(ready);
    Threads threads(command.loop());
    threads.spawn([&] {
      command.loop().wait_readable(signals.get());
      command.loop().offload([&] { detach_own_mount(attachment.place); });
    });
    threads.spawn([&] { tend_usage(command.loop(), kRelaxedTending); });
    if (root.st_dev != 0) threads.spawn([&] { leave_once_forsaken(command, client, *mount, root.st_dev); });
    mount->wait_until_unmounted();
    return settle(*mount);
  };
  const Descriptor signals = catch_signals({SIGINT, SIGTERM, SIGHUP});
  return command.with_client([&](Client& client) { return serve(client, signals); }, wanted.session);
}

}  // namespace

Result<void> mount_command(Command& command) {
  std::string folder;
  bool foreground = false;
  Wanted wanted;
  std::string cache = "256M";
  command.argument("FOLDER", folder, "an existing folder, which will show the name space");
  command.option("--cache", cache, "memory for the contents of files");
  command.flag("--allow-other", wanted.allow_other, "let this machine's other users in, with your login");
  command.flag("--foreground", foreground, "serve from this process, and return when unmounted");
  command.parse();
  wanted.session.file_cache_bytes = WICK_TRY(parse_size(cache));
  std::error_code ignored;
  wanted.folder = std::filesystem::absolute(folder, ignored);
  if (foreground) return serve_folder(command, wanted, Descriptor());

  std::array<int, 2> ends = {-1, -1};
  const pid_t server = pipe2(ends.data(), O_CLOEXEC) == 0 ? fork() : -1;
  if (server < 0) return system_error("cannot start the mount's process");
  if (server == 0) {
    dup2(ends[1], 3);
    closefrom(4);
    return serve_folder(command, wanted, Descriptor(3));
  }
  close(ends[1]);
  if (char mounted = 0; read(ends[0], &mounted, 1) == 1) return {};
  int status = 0;
  waitpid(server, &status, 0);
  if (!WIFEXITED(status)) return fail(Code::io, "the mount's process was killed");
  // The mount's process has printed its own error.
  command.exit_with(WEXITSTATUS(status));
  return {};
}

Result<void> unmount_command(Command& command) {
  std::string folder;
  bool lazy = false;
  command.argument("FOLDER", folder, "a folder that `wick mount` was given");
  command.flag("--lazy", lazy, "even if it is in use; those programs may finish");
  command.parse();
  return detach_mount(folder, lazy);
}

}  // namespace wick::cli
