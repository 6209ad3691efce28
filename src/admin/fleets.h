// A fleet's ticket, which admits any number of processors from some networks, again at every boot.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "admin/membership.h"

namespace wick {

// Reads `A.B.C.D/BITS`, or one address.
Result<proto::Network> parse_network(std::string_view text);
std::string network_text(const proto::Network& network);
// Those of this machine's networks that have a server. It fails if there are none.
Result<std::vector<proto::Network>> networks_shared_with_servers(const Client& admin);

// Leaves `cluster` and `seeds` to the caller.
Result<Ticket> issue_fleet_ticket(const Client& admin, const std::string& name,
                                  const std::vector<proto::Network>& networks, bool is_second_try);
// Ends the ticket, and expels every processor that it has admitted.
Result<void> expel_fleet(const Client& admin, const std::string& name);

}  // namespace wick
