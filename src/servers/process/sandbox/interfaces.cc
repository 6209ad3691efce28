#include "servers/process/sandbox/interfaces.h"

#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <bit>

#include "servers/process/sandbox/system.h"

namespace wick::process {
namespace {

Result<void> change(const std::string& interface, unsigned long operation, ifreq request,
                    std::string_view what) {
  const Descriptor any(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  interface.copy(request.ifr_name, IFNAMSIZ - 1);
  return must(ioctl(any.get(), operation, &request), std::string(what) + " the job's interface " + interface);
}

}  // namespace

sockaddr socket_address(uint32_t ip, uint16_t port) {
  return std::bit_cast<sockaddr>(sockaddr_in{AF_INET, htons(port), {htonl(ip)}});
}

Result<void> bring_up(const std::string& interface) {
  return change(interface, SIOCSIFFLAGS, {.ifr_ifru = {.ifru_flags = IFF_UP}}, "bring up");
}

// It is a bridge with no ports, which is the one kind that a single call makes.
Result<void> add_interface(const std::string& name, const std::string& hardware_address) {
  WICK_TRY(change(name, SIOCBRADDBR, {}, "use Linux's module `bridge` to make"));
  sockaddr address{.sa_family = ARPHRD_ETHER};
  hardware_address.copy(address.sa_data, sizeof address.sa_data);
  WICK_TRY(change(name, SIOCSIFHWADDR, {.ifr_ifru = {.ifru_hwaddr = address}}, "give a hardware address to"));
  return bring_up(name);
}

Result<void> add_address(const std::string& label, uint32_t ip) {
  WICK_TRY(change(label, SIOCSIFADDR, {.ifr_ifru = {.ifru_addr = socket_address(ip)}}, "give an address to"));
  return change(label, SIOCSIFNETMASK, {.ifr_ifru = {.ifru_netmask = socket_address(UINT32_MAX)}},
                "give a mask to");
}

}  // namespace wick::process
