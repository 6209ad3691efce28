#include "servers/process/sandbox/licensing.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netdb.h>
#include <netpacket/packet.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "client/connect/seeds.h"
#include "platform/linux/read_file.h"
#include "servers/process/sandbox/interfaces.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {
namespace {

constexpr int kMostInterfaces = 16;
constexpr size_t kHardwareAddressSize = 6;

uint32_t ip_in(const sockaddr* address) {
  return ntohl(reinterpret_cast<const sockaddr_in*>(address)->sin_addr.s_addr);
}

// Gives the host's address, and adds a line for it to the job's /etc/hosts.
std::optional<uint32_t> add_host(const std::string& name, proto::Plan& plan) {
  const addrinfo wanted{.ai_flags = AI_CANONNAME, .ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (getaddrinfo(name.c_str(), nullptr, &wanted, &found) != 0) return std::nullopt;
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(found, freeaddrinfo);
  const uint32_t ip = ip_in(found->ai_addr);
  if (const std::string address = Address{ip}.ip_text(); address != name)
    plan.mutable_hosts()->append(fmt::format("{} {} {}\n", address, found->ai_canonname, name));
  return ip;
}

// The machine's cards, and whatever else has an address. A machine may have hundreds of others, for
// containers.
void add_interfaces(proto::Plan& plan) {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return;
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, freeifaddrs);
  std::map<std::string, uint32_t> ips;
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    if (each->ifa_addr != nullptr && each->ifa_addr->sa_family == AF_INET)
      ips.emplace(each->ifa_name, ip_in(each->ifa_addr));
  }
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    if (each->ifa_addr == nullptr || each->ifa_addr->sa_family != AF_PACKET) continue;
    const auto& link = *reinterpret_cast<const sockaddr_ll*>(each->ifa_addr);
    const std::string name = each->ifa_name;
    const bool is_card = access(("/sys/class/net/" + name + "/device").c_str(), F_OK) == 0;
    if (link.sll_hatype != ARPHRD_ETHER || (!is_card && !ips.contains(name))) continue;
    if (plan.interfaces_size() == kMostInterfaces) return;
    proto::Plan::Interface& interface = *plan.add_interfaces();
    interface.set_name(name);
    interface.set_hardware_address(reinterpret_cast<const char*>(link.sll_addr), kHardwareAddressSize);
    if (ips.contains(name)) interface.set_ip(ips.at(name));
  }
}

// `gethostid` follows from /etc/hostid, which every job sees, or else from the address of the host's name.
Result<void> show_machine(Covers& covers, const proto::Plan& plan) {
  WICK_TRY(must(sethostname(plan.host_name().data(), plan.host_name().size()), "set the host name"));
  WICK_TRY(covers.set("/etc/hostname", plan.host_name() + "\n"));
  if (!plan.machine_id().empty()) WICK_TRY(covers.set("/etc/machine-id", plan.machine_id()));
  for (const proto::Plan::Interface& interface : plan.interfaces()) {
    const std::vector<uint8_t> bytes(interface.hardware_address().begin(),
                                     interface.hardware_address().end());
    WICK_TRY(covers.set(fmt::format("/sys/class/net/{}/address", interface.name()),
                        fmt::format("{:02x}\n", fmt::join(bytes, ":"))));
    if (plan.network()) continue;
    WICK_TRY(add_interface(interface.name(), interface.hardware_address()));
    if (interface.ip() != 0) WICK_TRY(add_address(interface.name(), interface.ip()));
  }
  return {};
}

}  // namespace

void describe_machine(proto::Plan& plan) {
  utsname machine{};
  uname(&machine);
  plan.set_host_name(machine.nodename);
  plan.set_machine_id(read_file(AT_FDCWD, "/etc/machine-id"));
  add_host(plan.host_name(), plan);
  add_interfaces(plan);
}

Result<std::string> find_licence_servers(std::span<const std::string> listed, proto::Plan& plan) {
  if (listed.empty()) return fail(Code::not_found, "its processor's wick.toml lists no licence_servers");
  std::set<Address> addresses;
  std::map<std::string, std::optional<uint32_t>> hosts;
  std::vector<std::string> missing;
  for (const std::string& text : listed) {
    const Seed seed = parse_seed(text).value_or(Seed());
    const auto [host, is_new] = hosts.try_emplace(seed.host);
    if (is_new) host->second = add_host(seed.host, plan);
    if (host->second) addresses.insert({*host->second, seed.udp_port});
    if (!host->second && is_new) missing.push_back(seed.host);
  }
  for (const Address& address : addresses) {
    proto::Plan::Server& server = *plan.add_relayed();
    server.set_ip(address.ip);
    server.set_port(address.udp_port);
  }
  if (missing.empty()) return "";
  std::string remark =
      fmt::format("its processor cannot find the licence server {}", fmt::join(missing, ", "));
  if (addresses.empty()) return fail(Code::unavailable, std::move(remark));
  return remark;
}

Result<void> prepare_for_licences(Covers& covers, const proto::Plan& plan) {
  if (!plan.hosts().empty())
    WICK_TRY(covers.set("/etc/hosts", plan.hosts() + read_file(AT_FDCWD, "/etc/hosts")));
  if (plan.real_identity()) WICK_TRY(show_machine(covers, plan));
  std::set<uint32_t> added;
  for (const proto::Plan::Server& server : plan.relayed()) {
    if (server.ip() >> IN_CLASSA_NSHIFT != IN_LOOPBACKNET && added.insert(server.ip()).second)
      WICK_TRY(add_address(fmt::format("lo:{}", added.size()), server.ip()));
  }
  return {};
}

}  // namespace wick::process
