// `wick disk add` and `wick disk retire`.
#include "admin/disks.h"
#include "cli/command.h"
#include "cli/output.h"

namespace wick::cli {

Result<void> disk_add_command(Command& command) {
  std::string server;
  std::vector<std::string> paths;
  command.argument("SERVER", server, "a server on this machine");
  command.argument("PATH", paths, "where each disk is mounted");
  command.parse();
  WICK_TRY(command.on_loop([&] {
    return add_server_disks(command.loop(), command.folder(), server, paths,
                            command.loop().now() + command.timeout());
  }));
  return command.json() ? print_json({{"added", paths}}) : print_line("added");
}

Result<void> disk_retire_command(Command& command) {
  std::string server;
  std::string path;
  bool at_once = false;
  command.argument("SERVER", server, "a server on this machine");
  command.argument("PATH", path, "the disk, as `wick status` names it");
  command.flag("--at-once", at_once, "do not wait for its copies to be made elsewhere");
  command.parse();
  WICK_TRY(command.on_loop([&] {
    const Instant deadline = command.given_timeout() ? command.loop().now() + command.timeout() : kNever;
    return retire_server_disk(command.loop(), command.folder(), server, path, at_once, deadline);
  }));
  return command.json() ? print_json({{"retired", path}}) : print_line("retired");
}

}  // namespace wick::cli
