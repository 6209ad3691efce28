// The few places where `Names` meets the network: every path is resolved by `resolve`, and every change is
// sent by `send_change`.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "client/names/name_cache.h"
#include "protocol/directory.wick.h"
#include "wick/names.h"

namespace wick {

namespace name_calls {

Result<Entry> entry_from(proto::NameEntry&& wire);
// Moves the contents out of `wires`.
Result<std::vector<Entry>> entries_from(google::protobuf::RepeatedPtrField<proto::NameEntry>& wires);
// The entries that a change has left.
Result<std::vector<Entry>> entries_of(proto::Changed& changed);
// Appends an upload's bytes to `bulk`.
void write_edit(Loop& loop, const NameChange& change, proto::NameEdit& edit, std::string& bulk);
// The edits of a request that save a file, each with its upload.
using Saves = std::vector<std::pair<proto::NameEdit*, Upload>>;
// Gives the edits new proofs, since the holders of some upload have gone. False if none can be renewed.
Result<bool> renew_uploads(Loop& loop, const Saves& saves);
// Sends the request that was written from `changes`, and again with new proofs if an upload's holders have
// gone.
Result<proto::Changed> send_renewing_uploads(const Client& client, const Capability& directory,
                                             std::span<const NameChange> changes,
                                             proto::ChangeRequest& request, const Via& via);

// Follows one or more names, with one call for each group on the way. These three never use a cache.
Result<Entry> fetch_entry(const Client& client, const Capability& start, std::span<const std::string> names,
                          Bytes* bytes = nullptr);
struct Page {
  std::vector<Entry> entries;  // Empty only if there are no more.
  bool more = false;
};
Result<Page> fetch_page(const Client& client, const Capability& directory, std::string_view after);
// As `Names::share`. With an account, it is that one's root, and renewing the login ends the grant too.
Result<Capability> share(const Client& client, const Capability& capability, Rights keep,
                         uint64_t for_account);

Result<proto::DirectoryInfo> describe(const Client& client, const Capability& directory);

// Follows one or more names.
Result<Entry> resolve(const Client& client, const Capability& start, std::span<const std::string> names,
                      Bytes* bytes = nullptr);
// The directory that the names lead to; with none, the start.
Result<Capability> resolve_directory(const Client& client, const Capability& start,
                                     std::span<const std::string> names);
// The directory with the target's last name. `invalid` if it has no names.
Result<Capability> resolve_parent(const Client& client, const Target& target);
Result<void> require_directory(const Entry& entry);
// For a new directory that has been given no mode. It inherits the set-group-id bit.
NameOptions for_child_of(const Entry& parent, NameOptions options);

// Before and after a call to the first name's group, these have the cache get `Changed.afterwards`.
void ask_for_news(const Client& client, std::span<TouchedName> touched);
void take_news(proto::Changed& changed, std::span<TouchedName> touched);

// `send` makes the call, with `origin` in its request. It calls `to`, or else the last name's group, and may
// be asked again after a refusal.
Result<void> send_change(const Client& client, std::span<TouchedName> touched,
                         const std::function<Result<void>(const proto::ChangeOrigin& origin)>& send,
                         std::optional<Port> to = std::nullopt);
// The same without waiting at a job's `OutputGate`, for a change that stores nothing, such as a reservation.
Result<void> send_past_gate(const Client& client, std::span<TouchedName> touched,
                            const std::function<Result<void>(const proto::ChangeOrigin& origin)>& send);

proto::ChangeOrigin origin_of(const Client& client);

}  // namespace name_calls
}  // namespace wick
