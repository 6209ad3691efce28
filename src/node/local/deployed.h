// What a node on a machine of its own must do for itself: choose an address, and remember the servers.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "client/connect/folder.h"
#include "client/connect/settings.h"
#include "node/node.h"

namespace wick {

std::string host_name();
// The same for all processes that share a kernel, whatever their containers call it. It is new at each boot.
Result<std::string> this_machine();

// Whether a socket could be bound to it now. The error says why not.
Result<void> check_free(Address address);

// Of this machine, as seen from that address, and the size of packet that the route to it takes. Sends
// nothing.
struct Route {
  uint32_t own_ip = 0;
  int mtu = 0;
};
Result<Route> route_to(Address address);

// `given` is HOST or HOST:PORT. Without it, the address by which this machine reaches the seeds or, with no
// seeds, its first one beyond loopback. May wait for the name service.
Result<Address> wanted_address(const std::optional<std::string>& given, std::span<const Address> seeds);
// The same, if it is free.
Result<Address> choose_address(const std::optional<std::string>& given, std::span<const Address> seeds);

struct OwnAddress {
  std::string interface;
  uint32_t ip = 0;
  uint32_t mask = 0;
  bool running = false;

  bool is_on_network_of(uint32_t other) const { return (ip & mask) == (other & mask); }
};
std::vector<OwnAddress> own_addresses();
// Empty if no interface has the address.
std::string interface_with(uint32_t ip);

// If the machine is again on a network that the node had to leave, the node's file as it should be there.
std::optional<NodeFile> back_on_former_network(NodeFile file, std::span<const Address> servers);

// If the machine no longer has the node's address, takes the one that it has now. Its network may only be
// late, so the node remembers the old address.
Result<void> follow_machine(const Folder& folder, NodeConfig& config);

// Never returns. Logs what the node waits for, and keeps the servers' addresses in servers.toml and in an
// administrator's login, so that the next start and this machine's clients find the cluster even after every
// seed has been replaced.
[[noreturn]] void keep_house(Node& node, const Folder& folder);

}  // namespace wick
