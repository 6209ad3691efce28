#include "servers/process/sandbox/host_identity.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/random.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <array>

#include "platform/linux/read_file.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {

Result<void> become_own_host(Covers& covers, const std::string& machine_hosts) {
  std::array<uint8_t, 9> drawn{};
  WICK_TRY(must(getrandom(drawn.data(), drawn.size(), 0), "choose a host name"));
  utsname machine{};
  uname(&machine);
  // Programs cut a host's name at its first dot, or after 31 bytes, so it has neither.
  const std::string_view processor = machine.nodename;
  const std::string name =
      fmt::format("{:.18}-{:02x}{:02x}{:02x}{:02x}{:02x}{:02x}", processor.substr(0, processor.find('.')),
                  drawn[0], drawn[1], drawn[2], drawn[3], drawn[4], drawn[5]);
  WICK_TRY(must(sethostname(name.data(), name.size()), "set the host name"));
  WICK_TRY(covers.set("/etc/hostname", name + "\n"));
  // The full name and `gethostid` come from the address, so that must not be the one of `localhost`.
  const std::string address = fmt::format("127.{}.{}.{}", 1 + drawn[6] % 254, drawn[7], 1 + drawn[8] % 254);
  WICK_TRY(covers.set("/etc/hosts", fmt::format("{}\n{}{} {}\n", machine_hosts,
                                                read_file(AT_FDCWD, "/etc/hosts"), address, name)));
  return covers.set("/proc/sys/kernel/random/boot_id", read_file(AT_FDCWD, "/proc/sys/kernel/random/uuid"));
}

}  // namespace wick::process
