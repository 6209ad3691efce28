#include "servers/process/fenced_spawns.h"

#include "client/locate/locator.h"
#include "protocol/retry.h"

namespace wick::process {
namespace {

constexpr Duration kCallTimeout = 10s;
constexpr Duration kRetryPause = 200ms;

Result<Via> to_run_service(Session& session) {
  const Instant deadline = session.loop().now() + kCallTimeout;
  const Port port = WICK_TRY(session.locator().group_port(kRunGroup, deadline));
  return Via{.deadline = deadline, .to = port};
}

// A refusal means that this processor has been expelled or replaced, and then all its slots are fenced.
void have_fenced(Session& session, const Capability& pool_pass, const proto::Spawned& spawned) {
  const auto ask = [&]() -> Result<proto::Nothing> {
    const Via via = WICK_TRY(to_run_service(session));
    return proto::PoolStub(session.kernel()).fence_spawned(pool_pass, spawned, via);
  };
  std::ignore = retry({session.loop(), kRetryPause}, ask, [](const Error& error) {
    return error.code != Code::denied && error.code != Code::bad_capability;
  });
}

}  // namespace

Result<Capability> FencedSpawns::spawn(const std::string& owner, const proto::Descriptor& descriptor) {
  const Via via = WICK_TRY(to_run_service(session_));
  const uint32_t slot = WICK_TRY(take_slot());
  const Finally give_back([&] {
    if (slots_.at(slot).epoch == 0) slots_.erase(slot);
  });
  proto::Spawned spawned;
  *spawned.mutable_boot() = boot_;
  spawned.mutable_fence()->set_slot(slot);
  const Result<proto::Fence> fence =
      proto::PoolStub(session_.kernel()).admit_spawned(pool_pass_, spawned, via);
  if (!fence)
    return fail(Code::unavailable, "declared outputs need the run service: " + fence.error().message);
  *spawned.mutable_fence() = *fence;
  highest_epoch_ = std::max(highest_epoch_, fence->epoch());

  const Capability made =
      WICK_TRY(objects_.spawn(owner, descriptor, Fence{fence->processor(), slot, fence->epoch()}));
  const std::shared_ptr<Process> process = WICK_TRY(objects_.process(made.object));
  process->before_failing(
      [&session = session_, pass = pool_pass_, spawned] { have_fenced(session, pass, spawned); });
  slots_[slot] = {fence->epoch(), process};
  return made;
}

Result<uint32_t> FencedSpawns::take_slot() {
  std::erase_if(slots_, [](const auto& each) {
    const std::shared_ptr<Process> process = each.second.process.lock();
    return each.second.epoch != 0 && (!process || process->ending());
  });
  for (uint32_t slot = kFirstSpawnedSlot; slot < kFirstSpawnedSlot + kSpawnedSlots; ++slot) {
    if (slots_.emplace(slot, Slot()).second) return slot;
  }
  return fail(Code::no_space,
              boot_.name() + " has too many spawned processes: wait for some, or submit a job");
}

void FencedSpawns::give_up_below(uint64_t epoch) {
  for (const auto& [number, slot] : slots_) {
    if (const std::shared_ptr<Process> process = slot.process.lock(); process && slot.epoch < epoch)
      process->kill(proto::Ending::LOST, "its processor lost touch with the servers, which gave it up");
  }
}

}  // namespace wick::process
