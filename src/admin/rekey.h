// Giving a cluster a new secret, on the same disks. Each server's machine takes it from the operator, so the
// network carries no secret, and the roster, which a thief can change, does not decide who remains.
//
// Servers with different secrets cannot hear each other, which to their groups is only a partition. So the
// machines can be done in any order. On each, the secret is noted first, and every later step can be
// repeated.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "admin/supervise.h"
#include "node/local/node_folders.h"

namespace wick {

// What is carried to the other servers.
struct RekeyTicket {
  ClusterSecret cluster_secret;
};

void describe(Fields& fields, RekeyTicket& ticket);

// Those whose credentials a rekey has ended, and whom the operator must admit again or leave out.
struct Outsiders {
  std::vector<std::string> servers;  // Those on other machines, whether or not they have the secret by now.
  std::vector<std::string> processors;
  std::vector<std::string> fleets;
  std::vector<std::string> users;
};

class Rekey {
 public:
  // With the secret in the ticket, or else that of an interrupted rekey, or else a new one. Changes nothing.
  static Result<Rekey> plan(LinuxLoop& loop, const Folder& folder, const std::optional<std::string>& ticket);

  // Whether the folder has neither taken this secret nor begun to.
  bool is_news() const { return is_news_; }
  const Port& cluster() const { return keys_.cluster_key().port; }

  // Stops the folder's nodes and gives its servers the secret, unless they have it.
  Result<void> install() const;
  // Starts the servers. Returns what they still wait for at the deadline, or nothing.
  Result<std::string> start_servers(Instant deadline);
  // Those that took the secret but cannot run, as after a recovery that left them out. The others go on.
  const EndedNodes& ended_servers() const { return ended_; }
  // For when they serve. Renews the folder's login and its processors' passes, and starts its other nodes.
  Result<Outsiders> readmit_folder(Instant deadline) const;
  // Ends the rekey on this machine. With a path, the ticket for the other servers is left there.
  Result<void> finish(const std::optional<Path>& ticket, bool awaits_others) const;

 private:
  Rekey(LinuxLoop& loop, Folder folder, const ClusterSecret& secret, bool is_news)
      : loop_(loop), folder_(std::move(folder)), secret_(secret), keys_(secret), is_news_(is_news) {}

  Result<void> write_ticket(const Path& path) const;
  Result<void> renew_pool_pass(Session& session, const ListedNode& processor, Instant deadline) const;

  LinuxLoop& loop_;
  Folder folder_;
  ClusterSecret secret_;
  ClusterKeys keys_;
  bool is_news_;
  EndedNodes ended_;
};

// For a folder with no server, whose nodes are from before a rekey. They are forgotten, and its settings
// stay.
Result<void> move_folder_to(const Folder& folder, const Port& cluster);

}  // namespace wick
