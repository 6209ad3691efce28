// Checks that miss the cache are gathered while other threads are ready to run, and go as one call for each
// group. A check never joins a call that has already left, whose answer could be older than the check.
#include "client/leases/permits.h"

#include <algorithm>
#include <unordered_map>

#include "client/leases/leases.h"
#include "client/locate/locator.h"
#include "protocol/lease.wick.h"
#include "protocol/retry.h"

namespace wick {
namespace {

constexpr size_t kMaxCachedForEachGroup = 32'768;
// No notice comes when a file is reclaimed, so beyond this many, verdicts go once they are no longer used.
constexpr size_t kKeptThoughIdle = 1024;
constexpr Duration kIdleLife = 10min;
constexpr Duration kSweepGap = 1min;
constexpr Duration kCallPatience = 5s;

class LeasedPermits final : public Permits, public LeasedCache {
 public:
  explicit LeasedPermits(Session& session) : session_(session), leases_(session.leases()) {
    leases_.add_cache(*this);
  }

  ~LeasedPermits() override {
    for (const OfGroup& group : groups_) cached_ -= std::ssize(group.valid);
  }

  Result<void> check(const Capability& capability, ObjectKind kind, Rights needed,
                     Instant deadline) override {
    const GroupId group = group_of(capability.object);
    if (capability.port != WICK_TRY(session_.locator().group_port(group, deadline)) ||
        kind_of(capability.object) != kind) {
      return fail(Code::bad_capability, "the capability is for another kind of object");
    }
    WICK_TRY(judge(to_judge(capability), deadline));
    if (removed.has_ended(capability.grant)) return grant_has_ended();
    return require_rights(capability, needed);
  }

  Result<void> check_visitor(const Capability& pass, const Port& port, Instant deadline,
                             Visitors welcome) override {
    if (pass.port != port || group_of(pass.object) != kLocateGroup ||
        (welcome == Visitors::users && kind_of(pass.object) != ObjectKind::file_pass))
      return fail(Code::bad_capability, "the call shows no login that is meant for this port");
    WICK_TRY(session_.locator().group_port(kLocateGroup, deadline));
    return judge(pass, deadline);
  }

  void prefetch(std::span<const Capability> capabilities) override {
    if (!leases_.worth_taking()) return;
    for (const Capability& capability : capabilities) {
      if (session_.locator().group_at(capability.port) == group_of(capability.object) && !known(capability)) {
        enqueue(to_judge(capability), true);
      }
    }
  }

  bool known(const Capability& shown) const override {
    if (group_of(shown.object) >= kMostGroups || removed.has_ended(shown.grant)) return false;
    const Capability capability = to_judge(shown);
    const auto [first, last] = groups_[group_of(capability.object)].valid.equal_range(capability.object);
    return std::any_of(first, last, [&](const auto& entry) {
      if (entry.second.capability.restricted(capability.rights) != capability) return false;
      entry.second.used = session_.loop().now();
      return true;
    });
  }

  void remember(const Capability& capability) override {
    if (known(capability) || removed.has_ended(capability.grant)) return;
    OfGroup& group = groups_[group_of(capability.object)];
    const Instant now = session_.loop().now();
    if (group.valid.size() > kKeptThoughIdle && now >= group.next_sweep) {
      group.next_sweep = now + kSweepGap;
      const auto is_idle = [&](const auto& entry) { return entry.second.used + kIdleLife < now; };
      cached_ -= static_cast<int64_t>(std::erase_if(group.valid, is_idle));
    }
    if (group.valid.size() >= kMaxCachedForEachGroup) forget_group(group_of(capability.object));
    group.valid.emplace(capability.object, Verdict{capability, now});
    ++cached_;
  }

  void forget(uint64_t object, std::string_view name) override {
    if (kind_of(object) == ObjectKind::removed_account) return removed.add(sequence_of(object));
    if (name.empty() && group_of(object) < kMostGroups)
      cached_ -= static_cast<int64_t>(groups_[group_of(object)].valid.erase(object));
  }

  void forget_group(GroupId group) override {
    cached_ -= std::ssize(groups_[group].valid);
    groups_[group].valid.clear();
  }

 private:
  struct Batch {
    explicit Batch(Loop& loop) : answered(loop) {}

    std::vector<Capability> capabilities;
    bool lease = false;
    std::optional<Result<proto::Verdicts>> answer;
    Signal answered;
  };

  struct Verdict {
    Capability capability;
    mutable Instant used;
  };

  struct OfGroup {
    std::unordered_multimap<uint64_t, Verdict> valid;
    Instant next_sweep;
    std::shared_ptr<Batch> gathering;
    std::vector<std::shared_ptr<Batch>> sent;
  };

  Capability to_judge(const Capability& capability) const {
    return capability.grant != GrantId::none && without_grant ? without_grant(capability) : capability;
  }

  Result<void> judge(const Capability& capability, Instant deadline) {
    const GroupId group = group_of(capability.object);
    const bool lease = leases_.worth_taking();
    if (known(capability)) {
      if ((lease ? leases_.use(group) : leases_.ends(group)) > session_.loop().now()) return {};
      // All checks share one renewal. A call for each would bury a leader just when it is late.
      if (lease) WICK_TRY(leases_.catch_up(group, deadline));
      if (lease && known(capability)) return {};
    }
    return ask(capability, lease, deadline);
  }

  Result<void> ask(const Capability& capability, bool lease, Instant deadline) {
    const GroupId group = group_of(capability.object);
    // A prefetch that is on its way will probably leave the verdict in the cache.
    if (const std::shared_ptr<Batch> earlier = sent_with(capability)) {
      earlier->answered.wait(deadline);
      if (known(capability) && leases_.use(group) > session_.loop().now()) return {};
    }
    Loop& loop = session_.loop();
    const uint32_t code = WICK_TRY(retry(
        {loop, 10ms}, [&] { return ask_in_batch(capability, lease, deadline); },
        [&](const Error& error) { return is_silence(error) && loop.now() < deadline; }));
    if (code == 0) return {};
    return fail(static_cast<Code>(code), "the capability is not valid: it was altered, revoked or destroyed");
  }

  // Returns the group's verdict: zero for a valid capability, or else an error's code.
  Result<uint32_t> ask_in_batch(const Capability& capability, bool lease, Instant deadline) {
    const auto [batch, place] = enqueue(capability, lease);
    if (!batch->answered.wait_for([&] { return batch->answer.has_value(); }, deadline)) {
      return fail(Code::timeout,
                  "the servers of " + group_name(group_of(capability.object)) + " did not answer in time");
    }
    if (!*batch->answer) return fail(batch->answer->error());
    return (*batch->answer)->codes(place);
  }

  std::shared_ptr<Batch> sent_with(const Capability& capability) const {
    for (const auto& batch : groups_[group_of(capability.object)].sent) {
      if (batch->lease &&
          std::ranges::count(batch->capabilities, capability.object, &Capability::object) != 0)
        return batch;
    }
    return nullptr;
  }

  std::pair<std::shared_ptr<Batch>, int> enqueue(const Capability& capability, bool lease) {
    const GroupId group = group_of(capability.object);
    std::shared_ptr<Batch>& batch = groups_[group].gathering;
    if (!batch || batch->capabilities.size() >= Leases::kMaxVerdicts) {
      batch = std::make_shared<Batch>(session_.loop());
      session_.background().spawn([this, group, batch] { send(group, batch); });
    }
    batch->lease |= lease;
    batch->capabilities.push_back(capability);
    return {batch, batch->capabilities.size() - 1};
  }

  void send(GroupId group, const std::shared_ptr<Batch>& batch) {
    OfGroup& state = groups_[group];
    if (state.gathering == batch) state.gathering.reset();
    state.sent.push_back(batch);
    proto::VerdictRequest request;
    for (const Capability& capability : batch->capabilities) request.add_capabilities(capability.wire());
    request.set_removed_digest(removed.digest());
    const Leases::Ticket ticket =
        batch->lease ? leases_.ask(group, *request.mutable_lease()) : Leases::Ticket();
    const Instant deadline = session_.loop().now() + kCallPatience;
    // Whoever made the batch has found the port.
    const Port port = session_.locator().group_port(group, deadline).value();
    auto answer = proto::LeaseStub(session_.kernel()).judge({port}, request, {deadline});
    if (answer && answer->codes_size() != request.capabilities_size()) {
      answer = fail(Code::corrupt, "the server's verdicts are malformed");
    }
    if (answer) {
      for (const uint64_t account : answer->removed()) removed.add(account);
    }
    if (answer && leases_.accept(ticket, answer->grant())) {
      for (int place = 0; place < answer->codes_size(); ++place) {
        const Capability& capability = batch->capabilities[place];
        if (answer->codes(place) == 0 && capability.allows(kRead) &&
            leases_.still_current(group, answer->grant(), capability.object)) {
          remember(capability);
        }
      }
    }
    std::erase(state.sent, batch);
    batch->answer = std::move(answer);
    batch->answered.notify_all();
  }

  Session& session_;
  Leases& leases_;
  int64_t& cached_ = session_.loop().counter("permits_cached");
  std::array<OfGroup, kMostGroups> groups_;
};

}  // namespace

std::unique_ptr<Permits> Permits::create(Session& session) {
  return std::make_unique<LeasedPermits>(session);
}

}  // namespace wick
