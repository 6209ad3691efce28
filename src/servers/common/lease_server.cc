#include "servers/common/lease_server.h"

#include "client/leases/leases.h"
#include "client/leases/permits.h"
#include "protocol/lease.wick.h"
#include "protocol/request_limits.h"
#include "protocol/visitor_pass.h"
#include "replica/leases/lease_table.h"

namespace wick {
namespace {

// A server checks passes and files on its callers' critical path, so it keeps its own leases running.
constexpr Duration kServersKeepLeases = 30s;

class GroupLeases final : public proto::LeaseService {
 public:
  GroupLeases(const ServerContext& context, Group& group, ValidPasses valid_passes)
      : LeaseService(context.keys.mint()), context_(context), group_(group), valid_passes_(valid_passes) {
    group.add_service(*this);
  }

 private:
  Result<void> verify(Call& call) override {
    return check_request_size(call.message.body, {.bytes = 1 << 20, .fields = 2 * Leases::kMaxVerdicts});
  }

  Result<proto::Verdicts> judge(Call& call, const proto::VerdictRequest& request) override {
    proto::Verdicts verdicts = WICK_TRY(judge_each(call, request));
    // This is read last, so that any later removal reaches the caller as a notice.
    const RemovedAccounts& removed = context_.session.permits().removed;
    if (call.pass == context_.keys.server_pass() && request.removed_digest() != removed.digest())
      verdicts.mutable_removed()->Add(removed.all().begin(), removed.all().end());
    return verdicts;
  }

  Result<void> judge_one(Call& call, const Capability& capability) {
    const bool is_visitor_pass = group_.id() == kLocateGroup && group_of(capability.object) == kLocateGroup &&
                                 capability.port != group_.port();
    if (!is_visitor_pass) return call.server->verify(capability);
    const auto passes = WICK_TRY(
        group_.query([&](View& view) { return valid_passes_(view, context_.keys, capability.object); }));
    const auto is_shown = [&](const Capability& pass) {
      return visitor_pass(pass, capability.port) == capability;
    };
    if (std::ranges::any_of(passes, is_shown)) return {};
    return fail(Code::bad_capability);
  }

  Result<proto::Verdicts> judge_each(Call& call, const proto::VerdictRequest& request) {
    if (request.capabilities_size() > Leases::kMaxVerdicts)
      return fail(Code::too_large, "too many capabilities");
    LeaseTable& table = group_.leases();
    const uint64_t changes_before = table.object_changes();
    const uint64_t reign = table.reign();
    proto::Verdicts verdicts;
    std::vector<uint64_t> readable;
    for (const std::string& wire : request.capabilities()) {
      const Result<Capability> capability = Capability::from_wire(wire);
      const Result<void> verdict = capability ? judge_one(call, *capability) : fail(capability.error());
      if (!verdict && verdict.error().code != Code::bad_capability &&
          verdict.error().code != Code::not_found) {
        return fail(verdict.error());
      }
      verdicts.add_codes(verdict ? 0 : std::to_underlying(verdict.error().code));
      if (verdict && capability->allows(kRead)) readable.push_back(capability->object);
    }
    if (readable.empty() || request.lease().holder() == 0) return verdicts;
    WICK_TRY(group_.read([&](View&) -> Result<void> {
      // Verifying can block. If an object has changed meanwhile, that may have been a revocation, so nothing
      // is leased.
      if (table.object_changes() != changes_before || table.reign() != reign) return {};
      if (LeaseHolder* holder = table.grant(request.lease(), *verdicts.mutable_grant())) {
        for (const uint64_t object : readable) LeaseTable::cover_object(*holder, object);
      }
      return {};
    }));
    return verdicts;
  }

  Result<proto::Grant> renew(Call& /*call*/, const proto::LeaseRequest& request) override {
    return group_.query([&](View&) -> Result<proto::Grant> {
      proto::Grant grant;
      if (group_.leases().knows(request)) group_.leases().grant(request, grant);
      return grant;
    });
  }

  Result<proto::Grant> await(Call& /*call*/, const proto::LeaseRequest& request) override {
    return group_.leases().await(request);
  }

  Result<proto::Nothing> give_up(Call& /*call*/, const proto::LeaseRequest& request) override {
    group_.leases().give_up(request);
    return proto::Nothing();
  }

  const ServerContext& context_;
  Group& group_;
  ValidPasses valid_passes_;
};

struct LeaseServer final : Hosted {
  std::vector<std::unique_ptr<GroupLeases>> groups;
};

}  // namespace

std::unique_ptr<Hosted> host_leases(ServerContext& context, ValidPasses valid_passes) {
  context.session.leases().keep_for(kServersKeepLeases);
  auto server = std::make_unique<LeaseServer>();
  for (GroupId group = 0; group < kMostGroups; ++group) {
    server->groups.push_back(
        std::make_unique<GroupLeases>(context, context.replicas.group(group), valid_passes));
  }
  return server;
}

}  // namespace wick
