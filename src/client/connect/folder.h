// The folder that holds a machine's share of a cluster, $WICK_DIR:
//
//   wick.toml                  the settings
//   login.toml                 the user's login; private
//   servers.toml               where the servers were last seen
//   rekeying.toml              the new secret, while `wick cluster rekey` has not finished here; private
//   rekey.ticket               the new secret, until the operator has carried it to the other servers;
//   private rekey.waiting              present until that command has seen the cluster serve with the new
//   secret former-ports               the name groups' ports under earlier secrets, one on each line faults
//   the built-in faults, in a cluster made by `wick up` nodes/NAME/node.toml       the node's role, address
//   and port nodes/NAME/identity.toml   its keys; private nodes/NAME/data/           all that a server stores
//   nodes/NAME/lock, log       locked while the node runs; what it has said
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

namespace wick {

using Path = std::filesystem::path;

struct Folder {
  Path path;

  // `given`, or else $WICK_DIR, or else ~/.wick; made absolute.
  static Folder choose(const std::optional<std::string>& given = std::nullopt);

  Path settings() const { return path / "wick.toml"; }
  Path login() const { return path / "login.toml"; }
  Path known_servers() const { return path / "servers.toml"; }
  Path rekey_note() const { return path / "rekeying.toml"; }
  Path rekey_ticket() const { return path / "rekey.ticket"; }
  Path rekey_waiting_mark() const { return path / "rekey.waiting"; }
  Path former_ports() const { return path / "former-ports"; }
  Path faults() const { return path / "faults"; }
  Path stopped_mark() const { return path / "stopped"; }
  Path nodes() const { return path / "nodes"; }
  Path node(std::string_view name) const { return nodes() / name; }
  Path node_file(std::string_view name) const { return node(name) / "node.toml"; }
  Path identity(std::string_view name) const { return node(name) / "identity.toml"; }
  Path data(std::string_view name) const { return node(name) / "data"; }
  Path expelled_mark(std::string_view name) const { return node(name) / "expelled.toml"; }
  Path lock(std::string_view name) const { return node(name) / "lock"; }
  Path log(std::string_view name) const { return node(name) / "log"; }
};

// Where the Debian package keeps the machine's node.
inline constexpr char kSystemFolder[] = "/var/lib/wick";

// Nothing if it is unset or empty.
std::optional<std::string> environment(const char* name);

}  // namespace wick
