// Turns seeds into addresses.
#include "client/connect/seeds.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <netdb.h>

#include <atomic>
#include <charconv>

#include "client/connect/settings.h"
#include "platform/linux/helper_thread.h"

namespace wick {
namespace {

constexpr Duration kLongestLookGap = 100ms;

std::optional<Address> plain_address(const std::string& text) {
  const std::optional<Seed> seed = parse_seed(text);
  return seed ? Address::parse(fmt::format("{}:{}", seed->host, seed->udp_port)) : std::nullopt;
}

Result<std::vector<Address>> resolve(const std::string& text) {
  // An address needs no name service, and loading that would slow every command's start.
  if (const auto address = plain_address(text)) return std::vector{*address};
  const auto seed = parse_seed(text);
  if (!seed) return fail(Code::invalid, fmt::format("'{}' is not HOST or HOST:PORT", text));

  const addrinfo wanted{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (const int error = ::getaddrinfo(seed->host.c_str(), nullptr, &wanted, &found)) {
    return fail(Code::unavailable,
                fmt::format("cannot find the host '{}': {}", seed->host, gai_strerror(error)));
  }
  std::vector<Address> addresses;
  for (const addrinfo* each = found; each != nullptr; each = each->ai_next) {
    addresses.push_back(
        {ntohl(reinterpret_cast<sockaddr_in*>(each->ai_addr)->sin_addr.s_addr), seed->udp_port});
  }
  ::freeaddrinfo(found);
  return addresses;
}

// A lookup cannot be interrupted, and neither a timeout nor the end of the loop may wait for it. So its
// thread knows nothing of the loop, which looks for the answer now and then.
Result<std::vector<Address>> look_up(const std::string& text, Loop& loop) {
  struct Lookup {
    Result<std::vector<Address>> answer;
    std::atomic<bool> ended = false;
  };
  const auto lookup = std::make_shared<Lookup>();
  const bool started = start_helper_thread([lookup, text] {
    lookup->answer = resolve(text);
    lookup->ended = true;
  });
  if (!started) return fail(Code::unavailable, fmt::format("cannot start a thread to look up '{}'", text));
  for (Duration gap = 1ms; !lookup->ended; gap = std::min(2 * gap, kLongestLookGap)) loop.sleep_for(gap);
  return lookup->answer;
}

// The file is only a hint, so one that is missing or damaged is passed over.
std::vector<Address> known_servers(const Folder& folder) {
  std::vector<Address> addresses;
  const KnownServers file = read_toml<KnownServers>(folder.known_servers()).value_or(KnownServers());
  for (const std::string& text : file.addresses) {
    if (const std::optional<Address> address = plain_address(text)) addresses.push_back(*address);
  }
  return addresses;
}

}  // namespace

std::optional<Seed> parse_seed(std::string_view text) {
  const size_t colon = text.find(':');
  Seed seed{std::string(text.substr(0, colon)), kUsualUdpPort};
  if (colon != std::string_view::npos) {
    const auto [end, error] = std::from_chars(text.begin() + colon + 1, text.end(), seed.udp_port);
    if (error != std::errc{} || end != text.end() || seed.udp_port == 0) return std::nullopt;
  }
  const auto allowed = [](unsigned char letter) { return letter > ' ' && letter != '/' && letter != ','; };
  if (seed.host.empty() || !std::ranges::all_of(seed.host, allowed)) return std::nullopt;
  return seed;
}

std::vector<std::string> seed_texts(std::span<const Address> addresses) {
  std::vector<std::string> texts;
  std::ranges::transform(addresses, std::back_inserter(texts), &Address::text);
  return texts;
}

std::vector<std::string> lasting_seeds(std::vector<std::string> seeds, const proto::ClusterMap& map) {
  std::erase_if(seeds, [](const std::string& seed) { return Address::parse(seed).has_value(); });
  std::ranges::move(seed_texts(server_addresses(map)), std::back_inserter(seeds));
  return seeds;
}

std::vector<Address> server_addresses(const proto::ClusterMap& map) {
  std::vector<Address> addresses;
  for (const proto::ServerRecord& server : map.servers()) {
    if (server.state() != proto::ServerRecord::GONE) addresses.push_back(Address::unpack(server.address()));
  }
  return addresses;
}

Result<std::vector<Address>> resolve_seeds(std::span<const std::string> seeds) {
  std::vector<Address> all;
  Error error{Code::invalid, "no server is known; name one under `seeds` in wick.toml"};
  for (const std::string& seed : seeds) {
    const auto addresses = resolve(seed);
    if (!addresses) error = addresses.error();
    for (const Address& address : addresses.value_or(std::vector<Address>())) {
      if (std::ranges::find(all, address) == all.end()) all.push_back(address);
    }
  }
  if (all.empty()) return fail(error);
  return all;
}

Result<ClusterAddress> find_cluster(const Port& port, const Folder& folder,
                                    std::span<const std::string> seeds) {
  ClusterAddress cluster{port, known_servers(folder)};
  for (const std::string& text : seeds) {
    if (const std::optional<Address> address = plain_address(text)) {
      if (std::ranges::count(cluster.seeds, *address) == 0) cluster.seeds.push_back(*address);
    } else if (parse_seed(text)) {
      cluster.sources.emplace_back(std::bind_front(look_up, text));
    }
  }
  // No seed is left that could be looked up, so this only says what is wrong.
  if (cluster.seeds.empty() && cluster.sources.empty()) WICK_TRY(resolve_seeds(seeds));
  cluster.sources.emplace_back([folder](Loop& loop) {
    std::vector<Address> addresses;
    loop.offload([&] { addresses = known_servers(folder); });
    return addresses;
  });
  return cluster;
}

Result<void> remember_servers(const Folder& folder, std::span<const Address> addresses) {
  return replace_file(folder.known_servers(), toml_text(KnownServers{seed_texts(addresses)}),
                      Access::everyone);
}

}  // namespace wick
