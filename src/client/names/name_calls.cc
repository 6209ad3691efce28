#include "client/names/name_calls.h"

#include "client/claims/claimant.h"
#include "client/files/content.h"
#include "client/leases/output_gate.h"
#include "client/names/fence_check.h"
#include "client/names/fences.h"
#include "client/names/instance_fences.h"
#include "client/names/shelves.h"
#include "client/names/trails.h"
#include "protocol/clock_forecast.h"
#include "protocol/cluster.h"

namespace wick::name_calls {
namespace {

bool are_bytes_of(std::string_view bytes, const Entry& entry) {
  if (entry.kind != EntryKind::file || bytes.size() != entry.size || bytes.size() > files::kMaxCarriedSize)
    return false;
  const Result<files::Content> content = files::Content::parse(entry.content);
  return content && content->root == files::sha256(bytes);
}

}  // namespace

Result<Entry> entry_from(proto::NameEntry&& wire) {
  Entry entry{.name = std::move(*wire.mutable_name()),
              .version = wire.version(),
              .kind = wire.kind() <= static_cast<uint32_t>(EntryKind::symlink)
                          ? static_cast<EntryKind>(wire.kind())
                          : EntryKind::other,
              .size = wire.size(),
              .mode = wire.mode(),
              .modified = wire.modified(),
              .content = std::move(*wire.mutable_content()),
              .home = wire.home(),
              .sealed = wire.sealed(),
              .serial = wire.serial(),
              .changed = wire.changed(),
              .links = wire.links(),
              .link_set = wire.link_set()};
  entry.end_unseen = wire.end_unseen();
  entry.grown_since = wire.grown_since();
  entry.is_output = wire.is_output();
  entry.is_show = wire.is_show();
  entry.is_reserved = wire.is_reserved();
  // The name is checked because anyone can serve a port, and programs join these names to local paths.
  WICK_TRY(check_name(entry.name));
  if (entry.kind != EntryKind::symlink) entry.capability = WICK_TRY(Capability::from_wire(wire.capability()));
  return entry;
}

Result<std::vector<Entry>> entries_from(google::protobuf::RepeatedPtrField<proto::NameEntry>& wires) {
  std::vector<Entry> entries;
  entries.reserve(wires.size());
  for (proto::NameEntry& wire : wires) entries.push_back(WICK_TRY(entry_from(std::move(wire))));
  return entries;
}

Result<Entry> fetch_entry(const Client& client, const Capability& start, std::span<const std::string> names,
                          Bytes* bytes) {
  Loop& loop = client.session.loop();
  Trails& trails = client.session.trails();
  const Via via{.deadline = client.deadline()};
  const auto walk_from = [&](const Trails::Crossing& from) {
    proto::LookupRequest request;
    request.set_claimant(claimant_of(client));
    request.set_wants_bytes(bytes != nullptr);
    request.mutable_names()->Assign(names.begin() + static_cast<ptrdiff_t>(from.depth), names.end());
    return proto::DirectoryStub(client.session.kernel()).lookup(from.directory, request, via);
  };

  const std::vector<Trails::Crossing> guesses = trails.recall(start, names);
  std::vector<std::optional<Result<proto::LookupReply>>> early(guesses.size());
  Signal answered(loop);
  Threads asking(loop);
  for (size_t index = 0; index < guesses.size(); ++index) {
    asking.spawn([&, index] {
      early[index] = walk_from(guesses[index]);
      answered.notify_all();
    });
  }
  bool is_unchanged = true;  // Every name so far has had its entry since before the guesses were asked.
  const auto answer_from = [&](const Trails::Crossing& from) -> Result<proto::LookupReply> {
    const auto index = static_cast<size_t>(std::ranges::find(guesses, from) - guesses.begin());
    is_unchanged = is_unchanged && (from.depth == 0 || index < guesses.size());
    if (index == guesses.size() || !is_unchanged) return walk_from(from);
    ++loop.counter("name_walks_shortened_total");
    answered.wait_for([&] { return early[index].has_value(); });
    return *std::move(early[index]);
  };

  for (Trails::Crossing at{0, start};;) {
    proto::LookupReply reply = WICK_TRY(answer_from(at));
    if (reply.walked() == 0 || reply.walked() > names.size() - at.depth)
      return fail(Code::corrupt, "the reply is malformed");
    Entry entry = WICK_TRY(entry_from(std::move(*reply.mutable_entry())));
    const bool crosses = entry.kind == EntryKind::directory && entry.capability.port != at.directory.port;
    is_unchanged = is_unchanged && reply.walked() == 1;
    at = {at.depth + reply.walked(), entry.capability, entry.version};
    if (crosses) trails.remember(start, names, at);
    if (at.depth == names.size()) {
      if (bytes != nullptr && are_bytes_of(reply.bytes(), entry))
        *bytes = Bytes(std::move(*reply.mutable_bytes()));
      return entry;
    }
    WICK_TRY(require_directory(entry));
  }
}

Result<Page> fetch_page(const Client& client, const Capability& directory, std::string_view after) {
  proto::ListRequest request;
  request.set_claimant(claimant_of(client));
  request.set_after(std::string(after));
  proto::ListReply reply = WICK_TRY(proto::DirectoryStub(client.session.kernel())
                                        .list(directory, request, {.deadline = client.deadline()}));
  const bool more = reply.more() && !reply.entries().empty();
  return Page{WICK_TRY(entries_from(*reply.mutable_entries())), more};
}

Result<Capability> share(const Client& client, const Capability& capability, Rights keep,
                         uint64_t for_account) {
  proto::Restriction restriction;
  restriction.set_keep(keep);
  restriction.set_shares(true);
  restriction.set_for_account(for_account);
  const auto granted = WICK_TRY(call<proto::Granted>(client.session.kernel(), capability, kRestrictOperation,
                                                     Resend::harmless, restriction, {client.deadline()}));
  return Capability::from_wire(granted.capability());
}

Result<proto::DirectoryInfo> describe(const Client& client, const Capability& directory) {
  return proto::DirectoryStub(client.session.kernel())
      .describe(directory, {}, {.deadline = client.deadline()});
}

namespace {

Result<Entry> resolve_stored(const Client& client, const Capability& start,
                             std::span<const std::string> names, Bytes* bytes) {
  for (Capability directory = start;; names = names.subspan(1)) {
    const bool last = names.size() == 1;
    auto answer =
        WICK_TRY(client.session.name_cache().lookup_if_popular(client, directory, names.front(), last));
    if (!answer) return fetch_entry(client, directory, names, bytes);
    if (!*answer) return fail(Code::not_found, "there is no " + quoted_name(names.front()));
    if (last) return std::move(**answer);
    WICK_TRY(require_directory(**answer));
    directory = (*answer)->capability;
  }
}

}  // namespace

Result<Entry> resolve(const Client& client, const Capability& start, std::span<const std::string> names,
                      Bytes* bytes) {
  for (Capability directory = start;;) {
    const auto before = static_cast<size_t>(std::ranges::find(names, kShelfName) - names.begin());
    if (before == names.size()) return resolve_stored(client, directory, names, bytes);
    directory = WICK_TRY(resolve_directory(client, directory, names.first(before)));
    Result<Entry> entry = resolve_stored(client, directory, names.subspan(before, 1), nullptr);
    if (!entry && entry.error().code == Code::not_found) {
      if (auto shelf = WICK_TRY(open_shelf(client, directory))) entry = *std::move(shelf);
    }
    names = names.subspan(before + 1);
    if (!entry || names.empty()) return entry;
    WICK_TRY(require_directory(*entry));
    directory = entry->capability;
  }
}

Result<Capability> resolve_directory(const Client& client, const Capability& start,
                                     std::span<const std::string> names) {
  if (names.empty()) return start;
  const Entry entry = WICK_TRY(resolve(client, start, names));
  WICK_TRY(require_directory(entry));
  return entry.capability;
}

Result<Capability> resolve_parent(const Client& client, const Target& target) {
  if (target.names.empty())
    return fail(Code::invalid, "the target needs a name: give a path below a directory");
  return resolve_directory(client, target.start, std::span(target.names).first(target.names.size() - 1));
}

Result<void> require_directory(const Entry& entry) {
  if (entry.kind == EntryKind::directory) return {};
  return fail(Code::not_directory, quoted_name(entry.name) + " is not a directory");
}

NameOptions for_child_of(const Entry& parent, NameOptions options) {
  constexpr uint32_t kSetGroupId = 02000;
  if ((parent.mode & kSetGroupId) != 0) options.mode = kSetGroupId | 0755;
  return options;
}

proto::ChangeOrigin origin_of(const Client& client) {
  proto::ChangeOrigin origin;
  origin.set_account(sequence_of(client.login.file_pass.object));
  if (client.login.fence) *origin.mutable_fence() = to_wire(*client.login.fence);
  InstanceFences::of(client).put_in(origin);
  origin.set_processor(client.login.processor);
  origin.set_job(client.login.job);
  if (client.login.locks) {
    for (const uint64_t claim : client.login.locks()) origin.add_locks(claim);
  }
  origin.set_claimant(claimant_of(client));
  if (!client.claimant) return origin;
  for (const auto& [shared, own] : client.claimant->memberships) {
    proto::ChangeOrigin::Membership& membership = *origin.add_memberships();
    membership.set_shared(std::to_underlying(shared));
    membership.set_own(std::to_underlying(own));
  }
  return origin;
}

void ask_for_news(const Client& client, std::span<TouchedName> touched) {
  // A job has claims instead, and a short command should leave no lease to be waited out.
  if (client.watcher != nullptr && !client.login.fence && !touched.empty()) touched.front().news.emplace();
}

void take_news(proto::Changed& changed, std::span<TouchedName> touched) {
  if (!touched.empty() && touched.front().news)
    touched.front().news = std::move(*changed.mutable_afterwards());
}

Result<void> send_change(const Client& client, std::span<TouchedName> touched,
                         const std::function<Result<void>(const proto::ChangeOrigin&)>& send,
                         std::optional<Port> to) {
  const Finally count([&] {
    if (client.claimant) client.claimant->note_stored();
  });
  const std::shared_ptr<OutputGate> gate = OutputGate::of(client);
  if (!gate) return send_past_gate(client, touched, send);
  if (!to && !touched.empty()) to = touched.back().directory.port;
  const Instant deadline = client.deadline();
  return send_past_gate(client, touched, [&](const proto::ChangeOrigin& origin) -> Result<void> {
    WICK_TRY(gate->pass_but_for_clock());
    const auto forecast =
        to && gate->needs_check() ? client.session.kernel().forecast_clock(*to) : std::nullopt;
    if (forecast) {
      proto::ChangeOrigin checked = origin;
      checked.set_forecast_for(forecast->server.packed());
      checked.set_forecast(forecast->latest);
      if (Result<void> sent = send(checked); sent || !is_missed_forecast(sent.error())) return sent;
    }
    WICK_TRY(gate->pass(deadline));
    return send(origin);
  });
}

Result<void> send_past_gate(const Client& client, std::span<TouchedName> touched,
                            const std::function<Result<void>(const proto::ChangeOrigin&)>& send) {
  return client.session.name_cache().change(client, touched, [&](const proto::LeaseRequest& lease) {
    proto::ChangeOrigin origin = origin_of(client);
    origin.set_changer(lease.holder());
    if (!touched.empty() && touched.front().news) *origin.mutable_lease() = lease;
    Result<void> sent = client.claimant ? client.claimant->send_change(origin, send) : send(origin);
    if (!sent) return Result<void>(fail(blame_lost_lock(sent.error(), origin)));
    return sent;
  });
}

}  // namespace wick::name_calls
