// Names of roles, and a server's entry in the roster.
#include "client/connect/node_config.h"

#include "protocol/server_ports.h"

namespace wick {

std::string_view role_name(Role role) {
  constexpr std::array kNames = {"server", "processor", "workstation"};
  return kNames.at(std::to_underlying(role));
}

std::optional<Role> parse_role(std::string_view name) {
  for (const Role role : {Role::server, Role::processor, Role::workstation}) {
    if (role_name(role) == name) return role;
  }
  return std::nullopt;
}

PortKey NodeConfig::key() const {
  return id != 0 && cluster_secret.is_changed() ? rekeyed_server_key(cluster_secret, id)
                                                : PortKey::from_secret(secret);
}

proto::ServerRecord NodeConfig::server_record() const {
  proto::ServerRecord record;
  record.set_id(id);
  record.set_name(name);
  record.set_port(key().port.wire());
  record.set_address(address.packed());
  record.set_machine(machine);
  settings.write_to(record);
  return record;
}

}  // namespace wick
