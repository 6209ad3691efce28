#include "client/names/instance_fences.h"

#include <algorithm>

#include "client/names/fences.h"
#include "platform/encoding.h"
#include "platform/thread.h"

namespace wick {
namespace {

constexpr uint32_t kMarkOfAnInstance = uint32_t{1} << 31;

}  // namespace

// A port is a hash, so 95 of its bits tell it from any other.
Fence instance_fence(const Port& port, uint64_t epoch) {
  const std::string wire = port.wire();
  return {get_big_endian<uint64_t>(wire.data()),
          get_big_endian<uint32_t>(&wire[sizeof(uint64_t)]) | kMarkOfAnInstance, epoch};
}

bool is_of_instance(const Fence& fence) { return (fence.slot & kMarkOfAnInstance) != 0; }

std::shared_ptr<InstanceFences>& InstanceFences::of_this_thread() {
  thread_local std::shared_ptr<InstanceFences> handled;
  return handled;
}

InstanceFences::Errand::Errand(InstanceFences& fences, std::function<void(InstanceFences&)> add_own)
    : fences_(fences), thread_(&Thread::current()) {
  fences.errands_[thread_] = std::move(add_own);
}

void InstanceFences::add(const Fence& fence) {
  uint64_t& epoch = epochs_[{fence.processor, fence.slot}];
  epoch = std::max(epoch, fence.epoch);
}

void InstanceFences::remove(const Fence& fence) {
  const auto found = epochs_.find({fence.processor, fence.slot});
  if (found != epochs_.end() && found->second == fence.epoch) epochs_.erase(found);
}

void InstanceFences::put_in(proto::ChangeOrigin& origin) const {
  InstanceFences all;
  all.add_other_ports(*this);
  if (const auto errand = errands_.empty() ? errands_.end() : errands_.find(&Thread::current());
      errand != errands_.end())
    errand->second(all);
  if (find_inherited_) {
    for (const Fence& fence : find_inherited_())
      all.epochs_.try_emplace({fence.processor, fence.slot}, fence.epoch);
  }
  for (const auto& [place, epoch] : all.epochs_)
    *origin.add_instances() = to_wire({place.first, place.second, epoch});
}

}  // namespace wick
