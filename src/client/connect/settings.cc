// The keys of each file, and the values that they may have.
#include "client/connect/settings.h"

#include <fmt/format.h>

#include <sstream>

#include "client/connect/seeds.h"
#include "client/connect/shown_path.h"
#include "protocol/process_objects.h"

namespace wick {
namespace {

constexpr std::string_view kOtherKeys = R"(
# A node reads these when it starts. The values shown are the defaults.
# file_cache = "256M"            # memory for files' bytes; without it, a processor takes more if it has more
# retention = "24h"              # how long replaced and removed files can be restored
# repair_after = "1m"            # how long a server may be silent before its copies are made again
# job_memory = "7d"              # how long finished jobs are remembered
# jobs_may_use_network = false
# jobs_see = []                  # more folders and files that jobs see, read-only
# licence_servers = []           # each HOST:PORT that jobs with --licence-servers may reach
)";

Fields::Rule<Duration> at_least(Duration least) {
  return [least](const Duration& time) -> Result<void> {
    if (time < least) return fail(Code::invalid, fmt::format("must be at least {}s", least / 1s));
    return {};
  };
}

Result<void> check_seeds(const std::vector<std::string>& seeds) {
  for (const std::string& seed : seeds) {
    if (!parse_seed(seed)) return fail(Code::invalid, fmt::format("holds '{}', not HOST or HOST:PORT", seed));
  }
  return {};
}

Result<void> check_jobs_see(const std::vector<std::string>& paths) {
  for (const std::string& path : paths) WICK_TRY(process::check_shown_path(process::without_end_slash(path)));
  return {};
}

Result<void> check_licence_servers(const std::vector<std::string>& servers) {
  constexpr size_t kMost = 32;
  if (servers.size() > kMost) return fail(Code::invalid, fmt::format("holds more than {}", kMost));
  for (const std::string& server : servers) {
    if (!server.contains(':') || !parse_seed(server))
      return fail(Code::invalid, fmt::format("holds '{}', not HOST:PORT", server));
  }
  return {};
}

Result<void> check_slots(uint32_t slots) {
  if (slots < 1 || slots > kMaxSlots) return fail(Code::invalid, fmt::format("must be 1 to {}", kMaxSlots));
  return {};
}

Result<void> check_server_cores(uint32_t cores) {
  if (cores < 1) return fail(Code::invalid, "must be at least 1");
  return {};
}

Result<void> check_file_cache(ByteSize size) {
  if (size.bytes < 16 << 20) return fail(Code::invalid, R"(must be at least "16M")");
  return {};
}

}  // namespace

void describe(Fields& fields, ServerSettings& settings) {
  fields.optional("retention", settings.retention, at_least(1s));
  fields.optional("repair_after", settings.repair_after, at_least(1s));
  fields.optional("job_memory", settings.job_memory, at_least(1min));
  fields.optional("jobs_may_use_network", settings.jobs_may_use_network);
}

void describe(Fields& fields, Settings& settings) {
  fields.required("cluster", settings.cluster);
  fields.optional("seeds", settings.seeds, check_seeds);
  fields.optional("node", settings.node, check_node_name);
  fields.optional("slots", settings.slots, check_slots);
  fields.optional("server_cores", settings.server_cores, check_server_cores);
  fields.optional("file_cache", settings.file_cache, check_file_cache);
  describe(fields, settings.servers);
  fields.optional("jobs_see", settings.jobs_see, check_jobs_see);
  fields.optional("licence_servers", settings.licence_servers, check_licence_servers);
}

void describe(Fields& fields, KnownServers& known) {
  fields.optional("addresses", known.addresses, check_seeds);
}

void describe(Fields& fields, LoginFile& file) {
  fields.required("cluster", file.cluster);
  fields.optional("seeds", file.seeds, check_seeds);
  fields.required("root", file.login.root);
  fields.required("file_pass", file.login.file_pass);
  fields.required("run_pass", file.login.run_pass);
  fields.optional("admin_pass", file.login.admin_pass);
}

void describe(Fields& fields, NodeFile& file) {
  fields.required("role", file.role);
  fields.required("address", file.address);
  fields.required("port", file.port);
  fields.optional("id", file.id);
  fields.optional("former_addresses", file.former_addresses);
  fields.optional("addresses_interfaces", file.addresses_interfaces);
  fields.optional("interface", file.interface);
}

void describe(Fields& fields, Identity& identity) {
  fields.required("secret", identity.secret);
  fields.optional("cluster_secret", identity.cluster_secret);
  fields.optional("machine", identity.machine);
  fields.optional("peers", identity.peers);
  fields.optional("pool_pass", identity.pool_pass);
}

Result<Settings> read_settings(const Folder& folder) {
  auto settings = read_toml<Settings>(folder.settings());
  if (settings || settings.error().code != Code::not_found) return settings;
  return fail(
      Code::unavailable,
      fmt::format("there is no cluster in {}; start one with `wick up`, or name its folder with --dir "
                  "or $WICK_DIR",
                  folder.path.string()));
}

std::string commented_settings(const Settings& settings) {
  Settings copy = settings;
  Fields fields;
  fields.required("cluster", copy.cluster);
  fields.optional("seeds", copy.seeds);
  fields.optional("node", copy.node);
  fields.optional("slots", copy.slots);
  return fields.text() += kOtherKeys;
}

Result<void> change_setting(const Folder& folder, std::string_view key, const TomlValue& value) {
  const std::string before = WICK_TRY(read_small_file(folder.settings()));
  return replace_file(folder.settings(), WICK_TRY(with_value(before, key, value, folder.settings())),
                      Access::everyone);
}

std::string login_text(const LoginFile& login) {
  return "# A Wick login. Whoever holds this file has all that it allows.\n" + toml_text(login);
}

std::optional<std::string> own_node(const Folder& folder, const Settings& settings) {
  if (!settings.node || is_present(folder.node_file(*settings.node))) return settings.node;
  return is_present(folder.expelled_mark(*settings.node)) ? std::nullopt : settings.node;
}

Result<void> check_node_name(std::string_view name) {
  const auto allowed = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || std::string_view("-_.").contains(letter);
  };
  if (name.empty() || name.size() > 63 || !std::ranges::all_of(name, allowed) ||
      name.find_first_of("-_.") == 0) {
    return fail(Code::invalid,
                "must be 1 to 63 letters, digits, '-', '_' or '.', and start with a letter or digit");
  }
  return {};
}

Result<NodeFile> read_node_file(const Folder& folder, const std::string& name) {
  if (check_node_name(name)) {
    auto file = read_toml<NodeFile>(folder.node_file(name));
    if (file || file.error().code != Code::not_found) return file;
  }
  return fail(Code::not_found, fmt::format("there is no node '{}' in {}; `wick status` lists them", name,
                                           folder.path.string()));
}

std::string peer_text(const proto::ServerRecord& record) {
  return fmt::format("{} {} {} {} {}", record.id(), record.name(),
                     Port::from_wire(record.port()).value_or(Port()).text(),
                     Address::unpack(record.address()).text(), record.machine());
}

Result<proto::ServerRecord> parse_peer(const std::string& text) {
  ServerId id = 0;
  std::string port;
  std::string address;
  proto::ServerRecord record;
  std::istringstream(text) >> id >> *record.mutable_name() >> port >> address >> *record.mutable_machine();
  if (id == 0 || !Address::parse(address))
    return fail(Code::invalid, fmt::format("'{}' is not a peer", text));
  record.set_id(id);
  record.set_port(WICK_TRY(Port::parse(port)).wire());
  record.set_address(Address::parse(address)->packed());
  return record;
}

}  // namespace wick
