// One instance's hold on a user's port, and the generations that move with the port.
//
// Registering raises the port's epoch, and from then on the older instance's renewals are refused. So its
// lease ends within one lease time, and the newer instance waits that long unless it is released sooner. It
// waits a while longer if the older one says that its handlers are finishing. Unless it has been released, it
// then has the older one's changes fenced.
#pragma once

#include <atomic>
#include <unordered_map>

#include "client/connect/instance_notes.h"
#include "client/names/instance_fences.h"
#include "client/service/mount_locks.h"
#include "platform/clock_stops.h"
#include "protocol/locate.wick.h"
#include "wick/session.h"

namespace wick {

class PortTenure final : public Generations {
 public:
  PortTenure(const Client& client, const Port& port, proto::PortProof proof);

  // Registers, and loads the generations. The lease begins once `keep` sees that the predecessor has gone.
  Result<void> take();
  // Renews the lease until that is refused for good, and says why.
  Error keep();
  // Ends the lease here. Safe only on the loop.
  void end() { lease_ends_ = Instant::min(); }
  // After `end`: keeps a successor waiting.
  [[noreturn]] void keep_finishing();
  // After `end`: lets a successor start at once.
  void release();
  // Once no handler runs: the client's changes are its own again.
  void take_fence_off();
  const std::shared_ptr<InstanceFences>& for_handlers() const { return for_handlers_; }
  MountLocks& mount_locks() { return mount_locks_; }

  // Safe from any system thread.
  bool held() const { return client_.session.loop().now() < lease_ends_.load(); }
  Duration left() const {
    const Instant now = client_.session.loop().now();
    return std::max(now, lease_ends_.load()) - now;
  }
  bool awaits_handlers() const { return awaits_handlers_ && !has_served_; }
  bool wait_until_held(Instant deadline) {
    return renewed_.wait_for([&] { return held(); }, deadline);
  }

  // From the locate table, for an instance that may not be the one serving.
  Result<uint64_t> fetch(uint64_t object);

  Result<uint64_t> get(uint64_t object) override;
  Result<void> raise(uint64_t object, uint64_t from) override {
    return set(object, from, from + 1 + generations_to_skip_);
  }
  Result<void> destroy(uint64_t object, uint64_t from) override;

 private:
  Result<proto::TenureState> enlist();
  proto::Tenure renewal() const;
  Fence fence() const { return instance_fence(port_, tenure_.epoch()); }
  bool is_free_to_serve(const proto::TenureState& state);
  Result<proto::GenerationPage> page(uint64_t first_object, uint32_t limit);
  Result<void> set(uint64_t object, uint64_t from, uint64_t to);

  Client client_;
  proto::LocateStub locate_;
  Port port_;
  proto::Tenure tenure_;
  std::shared_ptr<InstanceFences> for_handlers_ = std::make_shared<InstanceFences>();
  std::unique_ptr<Note> note_;
  MountLocks mount_locks_{client_.session};
  Instant predecessor_ends_ = kNever;
  std::optional<Instant> handlers_end_;  // None if they cannot be fenced.
  bool is_released_ = false;
  bool has_served_ = false;
  bool awaits_handlers_ = false;  // A predecessor has been heard finishing, or is still to be fenced.
  uint64_t generations_to_skip_ = 0;
  std::atomic<Instant> lease_ends_ = Instant::min();
  std::unordered_map<uint64_t, uint64_t> generations_;
  Signal renewed_;
  ClockStopWatch clock_stop_{client_.session.loop(), [this](const ClockStop&) { end(); }};
};

}  // namespace wick
