// Who may call. Every call to a server shows a pass, whose keyed hash the server checks by itself, and each
// group keeps the set of accounts that have been removed. So this costs a call no round trip.
#pragma once

#include <memory>
#include <span>

#include "client/leases/removed_accounts.h"
#include "servers/common/context.h"

namespace wick {

// The caller's account, or 0 for a server. `bad_capability` unless it has shown a pass of an account that
// still exists. It blocks only for a pass that is forged, or whose account is doubted.
Result<uint64_t> admit_caller(const ServerContext& context, const Call& call);
Result<uint64_t> admit_pass(const ServerContext& context, const Capability& pass);
// If not, only the locate group can judge it.
bool is_valid_by_its_hash(const ServerContext& context, const Capability& pass);
Result<void> require_not_removed(const ServerContext& context, uint64_t account);
// Whether a pass that was once admitted has been revoked, replaced or ended by a rekey. It blocks likewise.
bool is_refused(const ServerContext& context, const Capability& pass);

// By what any group on this server knows. A group that has been told of an end tells its caches.
bool has_ended(const ServerContext& context, GrantId grant);
// These go by what one group has stored, as a command must. A grant that the register lost may not be found.
bool has_ended(View& view, GrantId grant);
bool has_ended(Transaction& transaction, GrantId grant);
// For a file or directory of that generation.
Result<void> verify_capability(const ServerContext& context, const Capability& capability,
                               uint64_t generation);

// Has every group but `locate`, whose calls all take a pass as their capability, admit its callers.
std::unique_ptr<Hosted> host_removals(ServerContext& context);

// Tells all those groups. Repeating it is harmless, so after an error, try again.
Result<void> shut_out(const ServerContext& context, std::span<const uint64_t> accounts);

}  // namespace wick
