#include "servers/run/spawned_fences.h"

#include "client/names/fences.h"
#include "protocol/process_objects.h"
#include "protocol/retry.h"

namespace wick::run {
namespace {

constexpr Duration kPatience = 5s;
constexpr Duration kPauseAfterFailure = 100ms;

Result<void> check_slot(uint32_t slot) {
  if (slot >= kFirstSpawnedSlot && slot < kFirstSpawnedSlot + kSpawnedSlots) return {};
  return fail(Code::invalid, "that slot is not for spawned processes");
}

}  // namespace

void SpawnedFences::start() {
  for (const auto& [id, processor] : pool_.all()) {
    if (processor.record.spawned_fenced_below() < processor.record.spawned_lost_below()) lost_.insert(id);
  }
  threads_.spawn([this] {
    while (one_lost_.wait_for([&] { return !lost_.empty(); }))
      std::ignore = retry({context_.loop(), kPauseAfterFailure}, [&] { return fence_lost(); }, any_error);
  });
}

Result<proto::Fence> SpawnedFences::admit(Processor& processor, uint32_t slot) {
  WICK_TRY(check_slot(slot));
  if (const uint32_t slots = slot - kFirstSpawnedSlot + 1; slots > processor.record.spawned_slots()) {
    processor.record.set_spawned_slots(slots);
    pool_.save(processor);
  }
  return to_wire({processor.id(), slot, attempts_.take_epoch()});
}

Result<void> SpawnedFences::fence(const Processor& processor, const proto::Fence& fence) {
  WICK_TRY(check_slot(fence.slot()));
  if (fence.epoch() >= attempts_.take_epoch())
    return fail(Code::invalid, "that epoch has not been given out");
  const Fence raised = {processor.id(), fence.slot(), fence.epoch() + 1};
  return raise_fences(context_.session, context_.keys.server_pass(), {&raised, 1},
                      context_.loop().now() + kPatience);
}

void SpawnedFences::lose_all(Processor& processor) {
  if (processor.record.spawned_slots() == 0) return;
  processor.record.set_spawned_lost_below(attempts_.take_epoch());
  pool_.save(processor);
  lost_.insert(processor.id());
  one_lost_.notify_one();
}

bool SpawnedFences::covers(const proto::Fence& fence) const {
  return pool_.all().contains(fence.processor()) && fence.slot() >= kFirstSpawnedSlot &&
         fence.slot() < kFirstSpawnedSlot + pool_.at(fence.processor()).record.spawned_slots();
}

Result<void> SpawnedFences::fence_lost() {
  std::vector<Fence> fences;
  for (const uint64_t id : lost_) {
    if (fences.size() >= kSpawnedSlots) break;
    const stored::Processor& record = pool_.at(id).record;
    for (uint32_t slot = 0; slot < record.spawned_slots(); ++slot)
      fences.push_back({id, kFirstSpawnedSlot + slot, record.spawned_lost_below()});
  }
  // The loss is committed first, so that any later leader has the processes killed.
  WICK_TRY(journal_.flush());
  WICK_TRY(
      raise_fences(context_.session, context_.keys.server_pass(), fences, context_.loop().now() + kPatience));
  for (const Fence& fence : fences) {
    if (fence.slot != kFirstSpawnedSlot) continue;
    Processor& processor = pool_.at(fence.processor);
    processor.record.set_spawned_fenced_below(fence.epoch);
    pool_.save(processor);
    if (fence.epoch == processor.record.spawned_lost_below()) lost_.erase(fence.processor);
  }
  return {};
}

}  // namespace wick::run
