#include "admin/fleets.h"

#include <fmt/format.h>

#include <bit>
#include <set>

#include "client/connect/text.h"
#include "node/local/deployed.h"

namespace wick {
namespace {

proto::Network network_around(uint32_t ip, uint32_t mask) {
  proto::Network network;
  network.set_ip(ip & mask);
  network.set_mask(mask);
  return network;
}

}  // namespace

Result<proto::Network> parse_network(std::string_view text) {
  constexpr uint32_t kBits = 32;
  const size_t slash = text.find('/');
  const std::optional<Address> address = Address::parse(std::string(text.substr(0, slash)) + ":1");
  uint32_t bits = kBits;
  if (!address || (slash != std::string_view::npos && !read_number(text.substr(slash + 1), bits)) ||
      bits == 0 || bits > kBits)
    return fail(Code::invalid, "a network is written like 10.1.0.0/16, with 1 to 32 bits");
  return network_around(address->ip, UINT32_MAX << (kBits - bits));
}

std::string network_text(const proto::Network& network) {
  return fmt::format("{}/{}", Address{network.ip()}.ip_text(), std::popcount(network.mask()));
}

Result<std::vector<proto::Network>> networks_shared_with_servers(const Client& admin) {
  const proto::Roster roster = WICK_TRY(WICK_TRY(Admin::of(admin)).roster());
  std::vector<proto::Network> networks;
  std::set<std::string> seen;
  for (const OwnAddress& own : own_addresses()) {
    const proto::Network network = network_around(own.ip, own.mask);
    const auto is_there = [&](const proto::ServerRecord& server) {
      return server.state() != proto::ServerRecord::GONE &&
             own.is_on_network_of(Address::unpack(server.address()).ip);
    };
    if (std::ranges::any_of(roster.map().servers(), is_there) && seen.insert(network_text(network)).second)
      networks.push_back(network);
  }
  if (networks.empty())
    return fail(Code::invalid,
                "this machine shares no network with a server; name the fleet's with --network");
  return networks;
}

Result<Ticket> issue_fleet_ticket(const Client& admin, const std::string& name,
                                  const std::vector<proto::Network>& networks, bool is_second_try) {
  const Result<Capability> added =
      WICK_TRY(Admin::of(admin)).repeating(is_second_try).add_fleet(name, networks);
  if (!added && added.error().code == Code::exists) {
    return fail(
        Code::exists,
        fmt::format(
            "the cluster has a fleet {0}; choose another name, or `wick node expel --fleet {0}` first",
            name));
  }
  const Capability pass = WICK_TRY(added);
  return Ticket{.role = Role::processor, .name = name, .pool_pass = pass, .fleet = name};
}

Result<void> expel_fleet(const Client& admin, const std::string& name) {
  Admin calls = WICK_TRY(Admin::of(admin));
  Result<void> removed = calls.remove_account(fleet_account(name));
  if (removed || removed.error().code != Code::not_found) return removed;
  // An earlier expulsion may have been interrupted.
  WICK_TRY(calls.finish_removals());
  return fail(Code::not_found, "the cluster has no fleet " + name);
}

}  // namespace wick
