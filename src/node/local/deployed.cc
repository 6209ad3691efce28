// Asks Linux about this machine's addresses and routes.
#include "node/local/deployed.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <climits>

#include "client/connect/faults.h"
#include "client/connect/seeds.h"
#include "client/connect/settings.h"
#include "client/locate/locator.h"
#include "platform/linux/descriptor.h"

namespace wick {
namespace {

constexpr Duration kHouseInterval = 250ms;
constexpr uint64_t kRoundsForEachReport = 8;
constexpr size_t kMostFormerAddresses = 8;

// Runs `bind` or `connect` on a new UDP socket.
Descriptor socket_after(int (*call)(int, const sockaddr*, socklen_t), Address address) {
  Descriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const sockaddr_in raw{AF_INET, htons(address.udp_port), {htonl(address.ip)}};
  return call(socket.get(), reinterpret_cast<const sockaddr*>(&raw), sizeof raw) == 0 ? std::move(socket)
                                                                                      : Descriptor();
}

Result<uint32_t> first_outside_ip() {
  for (const OwnAddress& own : own_addresses()) {
    if (own.running && !is_loopback(own.ip)) return own.ip;
  }
  return fail(Code::unavailable, "this machine has no IPv4 address beyond loopback; name one with --address");
}

// A seed at a loopback address is this machine, and says nothing of how others reach it.
std::optional<uint32_t> ip_towards(std::span<const Address> seeds) {
  for (const Address& seed : seeds) {
    if (const auto route = route_to(seed); route && !is_loopback(seed.ip)) return route->own_ip;
  }
  return std::nullopt;
}

// A copy of the login must lead to the cluster even after its first server has gone.
Result<void> renew_login_seeds(const Folder& folder, const proto::ClusterMap& map) {
  struct stat file{};
  if (::lstat(folder.login().c_str(), &file) != 0 || !S_ISREG(file.st_mode) || file.st_uid != ::geteuid())
    return {};
  const LoginFile login = WICK_TRY(read_toml<LoginFile>(folder.login()));
  const std::vector<std::string> seeds = lasting_seeds(login.seeds, map);
  if (!login.login.admin_pass || login.cluster != WICK_TRY(read_settings(folder)).cluster ||
      seeds == login.seeds)
    return {};
  const std::string text = WICK_TRY(read_small_file(folder.login()));
  return replace_file(folder.login(), WICK_TRY(with_value(text, "seeds", seeds, folder.login())),
                      static_cast<Access>(file.st_mode & ACCESSPERMS));
}

std::optional<std::string> interface_of(const NodeFile& file, const std::string& address) {
  for (const std::string& each : file.addresses_interfaces.value_or(std::vector<std::string>())) {
    if (each.starts_with(address + ' ')) return each.substr(address.size() + 1);
  }
  return file.interface;
}

void note_interface(NodeFile& file, const std::string& address, const std::string& interface) {
  if (interface.empty()) return;
  std::vector<std::string> all{address + ' ' + interface};
  for (const std::string& former : file.former_addresses.value_or(std::vector<std::string>())) {
    if (const auto known = interface_of(file, former)) all.push_back(former + ' ' + *known);
  }
  file.addresses_interfaces = std::move(all);
  if (!file.former_addresses) file.interface = interface;
}

}  // namespace

std::string host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  ::gethostname(name.data(), name.size() - 1);
  return name.data();
}

Result<std::string> this_machine() {
  // Every map has one of these for each server, and the first two groups of digits are random enough.
  constexpr size_t kLength = 13;
  return WICK_TRY(read_small_file("/proc/sys/kernel/random/boot_id")).substr(0, kLength);
}

Result<void> check_free(Address address) {
  if (socket_after(::bind, address)) return {};
  return system_error("cannot use the address " + address.text());
}

Result<Route> route_to(Address address) {
  const Descriptor socket = socket_after(::connect, address);
  sockaddr_in own{};
  socklen_t own_size = sizeof own;
  Route route;
  socklen_t mtu_size = sizeof route.mtu;
  if (!socket || ::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&own), &own_size) != 0 ||
      ::getsockopt(socket.get(), IPPROTO_IP, IP_MTU, &route.mtu, &mtu_size) != 0) {
    return system_error("no route to " + address.text());
  }
  route.own_ip = ntohl(own.sin_addr.s_addr);
  return route;
}

Result<Address> wanted_address(const std::optional<std::string>& given, std::span<const Address> seeds) {
  Address address = given ? WICK_TRY(resolve_seeds({&*given, 1})).front() : Address{0, kUsualUdpPort};
  // Debian gives a machine's own name a loopback address.
  const bool own_name =
      given && is_loopback(address.ip) && !given->starts_with("127.") && !given->starts_with("localhost");
  if (!given || own_name) {
    const std::optional<uint32_t> routed = ip_towards(seeds);
    address.ip = routed ? *routed : WICK_TRY(first_outside_ip());
  }
  if (address.ip == 0)
    return fail(Code::invalid, "--address must be one at which the other machines reach this one");
  return address;
}

Result<Address> choose_address(const std::optional<std::string>& given, std::span<const Address> seeds) {
  const Address address = WICK_TRY(wanted_address(given, seeds));
  WICK_TRY(check_free(address));
  return address;
}

std::vector<OwnAddress> own_addresses() {
  ifaddrs* all = nullptr;
  if (::getifaddrs(&all) != 0) return {};
  const Finally freeing([&] { ::freeifaddrs(all); });
  const auto ip_in = [](const sockaddr* raw) {
    return ntohl(reinterpret_cast<const sockaddr_in*>(raw)->sin_addr.s_addr);
  };
  std::vector<OwnAddress> addresses;
  for (const ifaddrs* each = all; each != nullptr; each = each->ifa_next) {
    if (each->ifa_addr == nullptr || each->ifa_addr->sa_family != AF_INET) continue;
    addresses.push_back({each->ifa_name, ip_in(each->ifa_addr), ip_in(each->ifa_netmask),
                         (each->ifa_flags & IFF_RUNNING) != 0});
  }
  return addresses;
}

std::string interface_with(uint32_t ip) {
  const std::vector<OwnAddress> all = own_addresses();
  const auto own = std::ranges::find(all, ip, &OwnAddress::ip);
  return own == all.end() ? "" : own->interface;
}

std::optional<NodeFile> back_on_former_network(NodeFile file, std::span<const Address> servers) {
  if (!file.former_addresses) return std::nullopt;
  std::vector<OwnAddress> all = own_addresses();
  std::erase_if(all, [](const OwnAddress& own) { return !own.running; });
  // Any bridge or tunnel may come to use the range, so another address in it counts only if a server is
  // there.
  const auto leads_to_a_server = [&](const OwnAddress& own) {
    return !own.is_on_network_of(file.address.ip) &&
           std::ranges::any_of(servers, [&](Address server) { return own.is_on_network_of(server.ip); });
  };
  std::vector<std::string>& formers = *file.former_addresses;
  for (auto former = formers.begin(); former != formers.end(); ++former) {
    const std::optional<Address> address = Address::parse(*former);
    if (!address) continue;
    // If the address's interface has an address, its network is not late, and no other can stand for it.
    std::vector<OwnAddress> choices = all;
    std::erase_if(choices,
                  [&](const OwnAddress& own) { return own.interface != interface_of(file, *former); });
    if (choices.empty()) choices = all;
    auto own = std::ranges::find(choices, address->ip, &OwnAddress::ip);
    if (own == choices.end()) {
      own = std::ranges::find_if(choices, [&](const OwnAddress& one) {
        return one.is_on_network_of(address->ip) && leads_to_a_server(one);
      });
    }
    if (own == choices.end()) continue;
    file.address.ip = own->ip;
    formers.erase(former, formers.end());
    if (formers.empty()) file.former_addresses.reset();
    return file;
  }
  return std::nullopt;
}

Result<void> follow_machine(const Folder& folder, NodeConfig& config) {
  NodeFile file = WICK_TRY(read_node_file(folder, config.name));
  const auto move_to = [&](const NodeFile& moved) {
    spdlog::info("moving from {} to {}", config.address.text(), moved.address.text());
    config.address = moved.address;
    return replace_file(folder.node_file(config.name), toml_text(moved), Access::everyone);
  };
  const bool is_gone = !check_free({config.address.ip});
  if (is_gone) {
    if (!file.former_addresses) file.former_addresses.emplace();
    if (file.former_addresses->size() == kMostFormerAddresses) {
      file.former_addresses->erase(file.former_addresses->begin());
      file.interface.reset();
    }
    file.former_addresses->push_back(config.address.text());
  }
  if (const std::optional<NodeFile> back = back_on_former_network(file, {})) return move_to(*back);
  if (!is_gone) {
    const std::string before = toml_text(file);
    note_interface(file, config.address.text(), interface_with(config.address.ip));
    if (toml_text(file) == before) return {};
    // It is only a hint, so a full disk must not stop the node.
    std::ignore = replace_file(folder.node_file(config.name), toml_text(file), Access::everyone);
    return {};
  }
  // The seeds' host names come first, since the addresses that the folder knows may all be on the old
  // network.
  std::vector<Address> servers =
      resolve_seeds(WICK_TRY(read_settings(folder)).seeds).value_or(std::vector<Address>());
  servers.insert(servers.end(), config.cluster.seeds.begin(), config.cluster.seeds.end());
  const std::optional<uint32_t> routed = ip_towards(servers);
  if (!routed) {
    return fail(Code::unavailable,
                fmt::format("this machine has neither the address {} nor a route to a server; mend its "
                            "network, or the address in {}",
                            config.address.text(), folder.node_file(config.name).string()));
  }
  file.address.ip = *routed;
  return move_to(file);
}

void keep_house(Node& node, const Folder& folder) {
  Loop& loop = node.session().loop();
  std::string said;
  std::vector<Address> remembered;
  for (uint64_t round = 1;; ++round) {
    loop.sleep_for(kHouseInterval);
    if (const std::string now = round % kRoundsForEachReport == 0 ? node.waiting_for() : said;
        std::exchange(said, now) != now) {
      spdlog::info("{}", now.empty() ? "serving" : "waiting for " + now);
    }
    const auto map = node.session().locator().known();
    const std::vector<Address> servers = server_addresses(*map);
    if (map->version() == 0 || servers == remembered) continue;
    remembered = servers;
    Result<void> written;
    loop.offload([&] {
      written = remember_servers(folder, servers);
      if (written) written = renew_login_seeds(folder, *map);
    });
    if (!written) spdlog::warn("{}", written.error().message);
  }
}

}  // namespace wick
