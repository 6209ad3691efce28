#include "servers/directory/directory_service.h"

#include "client/claims/claimant.h"
#include "client/names/instance_fences.h"
#include "protocol/claim_limits.h"
#include "protocol/clock_forecast.h"
#include "protocol/frozen.h"
#include "protocol/request_limits.h"
#include "replica/leases/lease_table.h"
#include "replica/skipped_numbers.h"
#include "servers/common/authors.h"
#include "servers/common/callers.h"
#include "servers/common/pass_check.h"
#include "servers/directory/afterwards.h"
#include "servers/directory/appends.h"
#include "servers/directory/audit.h"
#include "servers/directory/claims/batch_planner.h"
#include "servers/directory/history.h"
#include "servers/directory/keys.h"
#include "servers/directory/moved_files.h"
#include "servers/directory/outdated_marks.h"
#include "servers/directory/reading.h"
#include "servers/directory/sharing.h"
#include "servers/directory/shows/guards.h"
#include "servers/directory/snapshots/cut_links.h"
#include "servers/directory/sweeper.h"
#include "servers/directory/viewer.h"

namespace wick::directory {
namespace {

// A page ends at this many entries, or bytes of names and contents.
constexpr int kPageEntries = 1024;
constexpr size_t kPageBytes = 128 << 10;
// The files of a batch up to this size are likely to be read next.
constexpr int kMostAnnounced = 128;
// A claim that may never be used, or may soon be recalled, must be cheap to grant.
constexpr size_t kMostClaimedCheaply = 256;
constexpr size_t kMostReadersForGuess = 4;

// The largest request is a batch of symlinks, and the one with the most fields is a long path.
constexpr RequestLimits kRequestLimits{.bytes = 8 << 20, .fields = 2 * kMaxPathDepth};

Plan whole_directory_plan(const Call& call) {
  Plan plan;
  plan.add(call.object()).set_generation(call.generation);
  plan.steps.back().set_grant(std::to_underlying(call.capability.grant));
  plan.reply.emplace();
  return plan;
}

void add_spares(const ClusterKeys& keys, uint64_t first, uint32_t count, uint64_t generation,
                const Capability& parent, google::protobuf::RepeatedPtrField<std::string>& spares) {
  for (uint64_t object = first; object < first + count; ++object)
    spares.Add(keys.make(object, generation, parent.rights, parent.grant).wire());
}

// Old clients and processors get another reply to the same request.
void forbid_reuse_of_links(View& view, const Capability& start, const stored::Entry& entry) {
  if (start.grant == GrantId::none && (entry.grant() != 0 || is_link_to_directory(entry)))
    view.forbid_reuse();
}

// It asks the directory's group only if that has skipped numbers.
Result<uint64_t> generation_of(NameGroup& names, const Capability& directory, uint64_t claimant) {
  if (names.verify(directory, 0)) return 0;
  return WICK_TRY(names.inspect(directory, 0, {}, claimant)).generation();
}

bool is_worth_granting(NameGroup& names, uint64_t directory, uint64_t entries,
                       const proto::ClaimDirectoryRequest& request) {
  const auto is_in_the_way = [&](const stored::Claim* claim) {
    return shares_directory(*claim, request.origin().claimant());
  };
  if (names.recalls().contended(directory) ||
      std::ranges::any_of(names.claims().in_directory(directory, {}), is_in_the_way))
    return false;
  const LeaseTable& leases = names.group().leases();
  const bool hot = leases.too_hot(directory);
  if (request.guess() && (hot || leases.count_holders_of(directory) > kMostReadersForGuess)) return false;
  return entries <= (hot || request.guess() ? kMostClaimedCheaply : kMostClaimedEntries);
}

}  // namespace

DirectoryService::DirectoryService(NameGroup& names, Coordinator& coordinator)
    : proto::DirectoryService(names.keys().mint()),
      names_(names),
      coordinator_(coordinator),
      placement_(names),
      lookups_(names.loop().counter("directory_lookups_total")),
      changes_(names.loop().counter("directory_changes_total")) {}

Result<void> DirectoryService::verify(Call& call) {
  if (call.operation == kRaiseFencesCall) return names_.keys().require_server(call.capability);
  WICK_TRY(check_request_size(call.message.body, kRequestLimits));
  if (call.operation == kCensusCall)
    return check_pass(names_.context(), call.capability, ObjectKind::admin_pass, kRead);
  // These two begin by verifying the capability, in the same read that they need anyway.
  if (call.operation == kLookupCall || call.operation == kRevokeEntryCall) return {};
  call.generation = WICK_TRY(names_.read([&](View& view) -> Result<uint64_t> {
    const bool may_be_unsealed = call.operation == kListCall || call.operation == kDescribeCall;
    return WICK_TRY(open_directory(view, names_, call.capability, may_be_unsealed)).generation();
  }));
  return {};
}

Result<proto::LookupReply> DirectoryService::walk(View& view, const Call& call,
                                                  const proto::LookupRequest& request) {
  const Capability& start = call.capability;
  const Viewer viewer(names_, call);
  stored::Directory directory = WICK_TRY(open_directory(view, names_, start));
  if (request.saver() != 0) {
    WICK_TRY(require_rights(start, kRead));
    proto::LookupReply reply;
    *reply.mutable_last_save() = last_save(view, start.object, request.saver());
    return reply;
  }
  if (request.names().empty()) return fail(Code::invalid, "a lookup needs a name");
  Capability current = start;
  for (int walked = 1;; ++walked) {
    const std::string& name = request.names(walked - 1);
    WICK_TRY(require_rights(current, kRead));
    WICK_TRY(check_name(name));
    const auto entry = WICK_TRY(get_entry(view, current.object, directory, name));
    if (request.command() != 0) {
      // A fence is no topic, so nothing would drop this reply from a cache.
      view.forbid_reuse();
      return dropped_attempts(view, marks_on(view, current.object, directory, name), request.command(),
                              request.claimant());
    }
    if (!entry) return no_such_name(name);
    forbid_reuse_of_links(view, start, *entry);
    if (walked == request.names_size() || kind_of(*entry) != EntryKind::directory ||
        group_of(entry->object()) != names_.id() || prefers_twin(directory, *entry)) {
      proto::LookupReply reply;
      reply.set_walked(walked);
      if (!viewer.show(current, directory, name, *entry, *reply.mutable_entry())) return held_up();
      if (!marks_on(view, current.object, directory, name).marks().empty())
        reply.mutable_entry()->set_outdated(true);
      if (request.wants_bytes())
        reply.set_bytes(std::string(fresh_bytes(names_, view, current.object, reply.entry())));
      return reply;
    }
    const std::optional<GrantId> grant = viewer.grant_of(current, *entry);
    if (!grant) return held_up();
    if (has_ended(names_.context(), *grant)) return grant_has_ended();
    current.grant = *grant;
    current.object = entry->object();
    current.rights = shown_rights(directory, *entry, current.rights);
    directory = WICK_TRY(load_directory(view, current.object, entry->generation()));
  }
}

Result<proto::LookupReply> DirectoryService::lookup(Call& call, const proto::LookupRequest& request) {
  ++lookups_;
  call.allow_reuse();
  if (static_cast<size_t>(request.names_size()) > kMaxPathDepth) {
    return fail(Code::name_too_long, "the path has too many names");
  }
  return names_.read([&](View& view) { return walk(view, call, request); }, request.claimant());
}

Result<proto::ListReply> DirectoryService::read_page(View& view, const Call& call,
                                                     const stored::Directory& directory,
                                                     std::string_view after,
                                                     std::vector<stored::Entry>* stored_entries) {
  proto::ListReply reply;
  size_t bytes = 0;
  const Viewer viewer(names_, call);
  bool has_grants = true;
  const auto add = [&](std::string_view name, const stored::Entry& entry) {
    std::optional<stored::Entry> withheld;
    if (entry.has_taken_by()) {
      view.forbid_reuse();
      if (is_taken_away(author_of(call), call.capability.rights, entry))
        restrict_entry(withheld.emplace(entry), 0);
    }
    has_grants &=
        viewer.show(call.capability, directory, name, withheld ? *withheld : entry, *reply.add_entries());
    forbid_reuse_of_links(view, call.capability, entry);
    if (stored_entries != nullptr) stored_entries->push_back(entry);
    bytes += name.size() + entry.content().size();
    return reply.entries_size() < kPageEntries && bytes < kPageBytes;
  };
  reply.set_more(!WICK_TRY(scan_entries(view, call.object(), directory, after, add, &names_.cuts().gaps)));
  if (!has_grants) return held_up();
  return reply;
}

Result<proto::ListReply> DirectoryService::list(Call& call, const proto::ListRequest& request) {
  call.allow_reuse();
  return names_.read(
      [&](View& view) -> Result<proto::ListReply> {
        const auto directory = WICK_TRY(load_directory(view, call.object(), call.generation));
        return read_page(view, call, directory, request.after(), nullptr);
      },
      request.claimant());
}

Result<proto::AuditReply> DirectoryService::audit(Call& call, const proto::ListRequest& request) {
  if (is_frozen(call.object())) return fail(Code::invalid, "a snapshot cannot be checked; check its tree");
  std::vector<stored::Entry> entries;
  auto reply = WICK_TRY(names_.read([&](View& view) -> Result<proto::AuditReply> {
    const auto directory = WICK_TRY(load_directory(view, call.object(), call.generation));
    proto::AuditReply listed;
    listed.set_directory_version(directory.version());
    listed.set_directory_entries(directory.entries());
    entries.clear();
    *listed.mutable_page() = WICK_TRY(read_page(view, call, directory, request.after(), &entries));
    return listed;
  }));
  WICK_TRY(judge_entries(names_, call.object(), entries, reply));
  return reply;
}

Result<proto::CensusReply> DirectoryService::census(Call& /*call*/, const proto::CensusRequest& request) {
  return take_census(names_, request);
}

Result<proto::HistoryReply> DirectoryService::history(Call& call, const proto::HistoryRequest& request) {
  return read_history(names_, call, request);
}

Result<proto::ForgetRequest> DirectoryService::mark_history(Call& call,
                                                            const proto::HistoryRequest& request) {
  const std::string prefix = key::history_of(call.object(), request.name());
  return names_.read([&](View& view) -> Result<proto::ForgetRequest> {
    WICK_TRY(open_history(view, call, request.name()));
    proto::ForgetRequest mark;
    mark.set_name(request.name());
    mark.set_through(view.index());
    mark.set_done(true);
    view.scan(prefix, prefix_end(prefix), [&](std::string_view, std::string_view) {
      mark.set_done(false);
      return false;
    });
    return mark;
  });
}

Result<proto::ForgetRequest> DirectoryService::forget(Call& call, const proto::ForgetRequest& request) {
  return forget_page(names_, call.object(), request, &call);
}

Result<proto::DirectoryInfo> DirectoryService::describe(Call& call, const proto::Nothing& /*request*/) {
  return names_.read([&](View& view) -> Result<proto::DirectoryInfo> {
    const auto directory = WICK_TRY(load_directory(view, call.object(), call.generation));
    view.observe({call.object()});
    proto::DirectoryInfo info;
    info.set_entries(directory.entries());
    info.set_modified(directory.modified());
    info.set_sealed(directory.sealed());
    info.set_version(directory.version());
    info.set_server_time(names_.loop().wall_time());
    return info;
  });
}

Result<proto::Info> DirectoryService::info(Call& call) {
  // A rename that has been acknowledged may not have finished here yet.
  const proto::Inspection before = WICK_TRY(names_.inspect(call.object()));
  for (const std::string& name : before.directory().held()) WICK_TRY(names_.inspect(call.object(), name));
  proto::Info info;
  info.set_kind("directory");
  info.set_size(WICK_TRY(describe(call, {})).entries());
  return info;
}

template <typename Reply, typename Request>
Result<Reply> DirectoryService::plan_and_commit(Call& call, const Request& request,
                                                Result<Plan> (Planner::*make_plan)(const Request&)) {
  WICK_TRY(check_forecast(names_.context().kernel(), request.origin()));
  ++changes_;
  bool again = false;
  return names_.persist([&]() -> Result<Reply> {
    WICK_TRY(require_not_removed(names_.context(), request.origin().account()));
    Planner planner(names_, placement_, call, request.origin().claimant());
    Plan plan = WICK_TRY((planner.again(std::exchange(again, true)).*make_plan)(request));
    if constexpr (std::is_same_v<Request, proto::RevokeEntryRequest>)
      return carry_out_revocation(names_, coordinator_, std::move(plan), call, request.origin());
    if (!plan.surprises_caller) return coordinator_.carry_out<Reply>(std::move(plan), call, request.origin());
    proto::ChangeOrigin uninformed = request.origin();
    uninformed.clear_changer();
    return coordinator_.carry_out<Reply>(std::move(plan), call, uninformed);
  });
}

Result<proto::Changed> DirectoryService::change(Call& call, const proto::ChangeRequest& request) {
  proto::Changed changed = WICK_TRY(plan_and_commit<proto::Changed>(call, request, &Planner::change));
  if (const stored::Claim* guess =
          request.edits().empty() ? nullptr : names_.claims().find(request.edits(0).claim().id());
      guess != nullptr && guess->is_guess() && guess->object() == call.object()) {
    add_spares(names_.keys(), object_number(names_.id(), ObjectKind::directory, guess->first_spare()),
               guess->spares(), guess->spare_generation(), call.capability, *changed.mutable_spares());
  }
  if (request.origin().has_fence())
    names_.fresh_outputs().note(call.object(), request, call.message.bulk, request.origin().claimant());
  if (changed.entries_size() == 1 && request.edits(0).has_save()) {
    if (const auto file = Capability::from_wire(changed.entries(0).capability()))
      names_.catalogue().announce(*file, changed.entries(0).content());
  }
  if (changed.entries_size() == 1 && request.edits(0).has_mkdir() && request.edits(0).has_claim()) {
    // A new directory's spare numbers follow its own, and have its generation. The caller can do without
    // them.
    const Capability made = WICK_TRY(Capability::from_wire(changed.entries(0).capability()));
    if (const auto generation = generation_of(names_, made, request.origin().claimant()))
      add_spares(names_.keys(), made.object + 1, std::min(request.edits(0).claim().spares(), kMostSpares),
                 *generation, call.capability, *changed.mutable_spares());
  }
  if (!request.edits().empty()) add_afterwards(names_, call, request.origin(), request.edits(0), changed);
  return changed;
}

Result<proto::Changed> DirectoryService::batch(Call& call, const proto::BatchRequest& request) {
  WICK_TRY(check_forecast(names_.context().kernel(), request.origin()));
  ++changes_;
  ++names_.loop().counter("directory_batches_total");
  proto::Changed changed = WICK_TRY(names_.persist([&]() -> Result<proto::Changed> {
    Plan plan = WICK_TRY(plan_batch(names_, placement_, call, request));
    plan.releases.assign(request.releases().begin(), request.releases().end());
    return coordinator_.carry_out(std::move(plan), call, request.origin());
  }));
  names_.fresh_outputs().note(request, call.message.bulk);
  for (const proto::NameEntry& entry : changed.entries()) {
    if (changed.entries_size() > kMostAnnounced || entry.kind() != static_cast<uint32_t>(EntryKind::file))
      continue;
    if (const auto file = Capability::from_wire(entry.capability()))
      names_.catalogue().announce(*file, entry.content());
  }
  return changed;
}

Result<proto::ClaimedDirectory> DirectoryService::claim_directory(
    Call& call, const proto::ClaimDirectoryRequest& request) {
  const uint64_t claimant = request.origin().claimant();
  const uint64_t id = request.terms().id();
  if (names_.claims().find(id) == nullptr) {
    const stored::Directory before =
        WICK_TRY(names_.read([&](View& view) { return load_directory(view, call.object()); }));
    if (!is_worth_granting(names_, call.object(), before.entries(), request)) {
      return fail(Code::exists, "others are using the directory");
    }
    Plan plan = whole_directory_plan(call);
    plan.steps.back().mutable_take();
    heed_guards(names_, call.capability, plan.steps.back());
    stored::Claim& claim = *plan.steps.back().mutable_claim();
    claim = WICK_TRY(new_claim(call, request.terms(), claimant, stored::Claim::DIRECTORY));
    if (Placement::spreads_children_of(before)) claim.clear_spares();
    WICK_TRY(coordinator_.carry_out<proto::Nothing>(std::move(plan), call, request.origin()));
  }
  const auto read = [&](View& view) -> Result<proto::ClaimedDirectory> {
    const auto directory = WICK_TRY(load_directory(view, call.object(), call.generation));
    // A repeat of the call must wait for the claim's notices too.
    view.observe({.object = call.object(), .claimed_by = mark_of(claimant)});
    const stored::Claim* claim = names_.claims().on_directory(call.object());
    proto::ClaimedDirectory reply;
    const Viewer viewer(names_, call);
    bool has_grants = true;
    const auto add = [&](std::string_view name, const stored::Entry& entry) {
      has_grants &= viewer.show(call.capability, directory, name, entry, *reply.add_entries());
      return std::cmp_less_equal(reply.entries_size(), kMostClaimedEntries);
    };
    if (claim == nullptr || claim->id() != id ||
        !WICK_TRY(scan_entries(view, call.object(), directory, {}, add)))
      return fail(Code::exists, "others are using the directory");
    if (!has_grants) return held_up();
    WICK_TRY(names_.verify(call.capability, call.generation));
    reply.set_listed(true);
    reply.set_occupied(std::ranges::any_of(names_.claims().in_directory(call.object(), kOccupancyName),
                                           [&](const auto* other) { return other->claimant() != claimant; }));
    reply.set_modified(directory.modified());
    add_spares(names_.keys(), object_number(names_.id(), ObjectKind::directory, claim->first_spare()),
               claim->spares(), claim->spare_generation(), call.capability, *reply.mutable_spares());
    return reply;
  };
  // Its holders stay on record. The claimant may discard the grant, and its mount has kept the names in
  // Linux.
  return names_.read(read, claimant);
}

Result<proto::Changed> DirectoryService::rename(Call& call, const proto::RenameRequest& request) {
  proto::Changed changed = WICK_TRY(plan_and_commit<proto::Changed>(call, request, &Planner::rename));
  add_afterwards(names_, call, request.origin(), {}, changed);
  return changed;
}

Result<proto::Changed> DirectoryService::hard_link(Call& call, const proto::RenameRequest& request) {
  return plan_and_commit<proto::Changed>(call, request, &Planner::hard_link);
}

Result<proto::Granted> DirectoryService::revoke_entry(Call& call, const proto::RevokeEntryRequest& request) {
  return plan_and_commit<proto::Granted>(call, request, &Planner::revoke_entry);
}

Result<proto::Granted> DirectoryService::restrict(Call& call, const proto::Restriction& restriction) {
  if (restriction.shares()) {
    proto::Anchor directory = anchor_at(call.object(), call.generation);
    // A snapshot cannot be revoked, so a share of one ends with those of its live directory.
    if (is_frozen(call.object())) {
      const uint64_t live = live_number(call.object());
      directory = anchor_at(live, WICK_TRY(names_.inspect(live)).directory().generation());
    }
    directory.set_account(restriction.for_account());
    call.capability.grant = WICK_TRY(grant_for_share(names_, call.capability.grant, directory));
  }
  return Service::restrict(call, restriction);
}

Result<proto::Granted> DirectoryService::revoke(Call& call) {
  // Only the reply has the new capability, and that would wait for a group that is down.
  WICK_TRY(names_.grants().require_all_groups());
  Plan plan = whole_directory_plan(call);
  stored::Step& step = plan.steps.back();
  step.set_skipped(WICK_TRY(skipped_numbers(names_.group())));
  step.mutable_revoke();
  const GrantId grant = WICK_TRY(grant_after_revoking(names_, call.capability.grant, step));
  step.set_grant(std::to_underlying(grant));
  proto::Granted granted;
  granted.set_capability(names_.keys()
                             .make(call.object(), next_generation(call.generation, step.skipped()),
                                   call.capability.rights, grant)
                             .wire());
  plan.reply = granted.SerializeAsString();
  const proto::ChangeOrigin origin = WICK_TRY(origin_in(call));
  return names_.persist([&] { return carry_out_revocation(names_, coordinator_, plan, call, origin); });
}

Result<void> DirectoryService::finish(const Call& call, std::string_view reply) {
  if (call.operation != kRevokeOperation && call.operation != kRevokeEntryCall) return {};
  const Result<Capability> fresh = Capability::from_wire(parse_record<proto::Granted>(reply).capability());
  if (!fresh || wick::kind_of(fresh->object) != ObjectKind::directory) return {};
  return finish_revoking(names_, fresh->object);
}

Result<proto::Nothing> DirectoryService::destroy(Call& call) {
  if (call.object() == kRootDirectory) return fail(Code::invalid, "the root directory cannot be destroyed");
  Plan plan = whole_directory_plan(call);
  plan.steps.back().mutable_destroy();
  const proto::ChangeOrigin origin = WICK_TRY(origin_in(call));
  return names_.persist([&] { return coordinator_.carry_out<proto::Nothing>(plan, call, origin); });
}

Result<proto::Nothing> DirectoryService::check_fences(Call& /*call*/, const proto::ChangeOrigin& origin) {
  WICK_TRY(names_.catalogue().await_fences(names_.id()));
  return names_.group().query([&](View& view) -> Result<proto::Nothing> {
    ++names_.loop().counter("directory_fence_checks_total");
    WICK_TRY(wick::check_fences(view, fences_of(origin)));
    return proto::Nothing();
  });
}

Result<proto::Nothing> DirectoryService::raise_fences(Call& /*call*/, const proto::Fences& request) {
  stored::DirectoryCommand command;
  *command.mutable_raise_fences()->mutable_fences() = request.fences();
  WICK_TRY(names_.commit_fence(std::move(command)));
  // Whoever hears of the failure must find the files back. Full disks must not hold that news up, though.
  const Result<void> put = put_moved_files_back(names_, &request);
  if (!put && put.error().code != Code::no_space) return fail(put.error());
  if (!put) names_.want_sweep();
  return proto::Nothing();
}

}  // namespace wick::directory
