// A processor's processes and segments, by object number. None of it outlives the boot.
#pragma once

#include <map>
#include <memory>

#include "servers/process/process.h"
#include "servers/process/process_server.h"
#include "wick/service.h"

namespace wick::process {

struct Segment {
  std::shared_ptr<SegmentMemory> memory;
  uint64_t size = 0;
};

inline std::unexpected<Error> change_in_doubt() {
  return fail(Code::outcome_unknown, "the process has ended, but a change that it sent may yet take effect");
}

class Objects final : public Generations {
 public:
  Objects(Session& session, Sandboxes& sandboxes, std::string node, const Capability& pool_pass,
          const Port& port, const Mint& mint)
      : session_(session),
        sandboxes_(sandboxes),
        node_(std::move(node)),
        pool_pass_(pool_pass),
        port_(port),
        mint_(mint) {}

  // Checks the descriptor. The process is not an object yet.
  Result<std::shared_ptr<Process>> prepare(const proto::Descriptor& descriptor, std::optional<Fence> fence,
                                           uint64_t job = 0);
  void start(uint64_t object, std::shared_ptr<Process> process);
  // An attempt's process is revoked with its job.
  void follow_job(uint64_t epoch, uint64_t generation);
  void forget(uint64_t object) { objects_.erase(object); }

  // `owner` is a run pass. Its processes end once it is revoked, and its segments once its account is
  // removed.
  Result<Capability> spawn(const std::string& owner, const proto::Descriptor& descriptor,
                           std::optional<Fence> fence = std::nullopt);
  Result<Capability> make_segment(const std::string& owner, uint64_t size);
  void kill_all(const std::string& reason);

  Result<std::shared_ptr<Process>> process(uint64_t object) const;
  Result<Segment> segment(uint64_t object) const;

  Result<uint64_t> get(uint64_t object) override;
  Result<void> raise(uint64_t object, uint64_t from) override;
  Result<void> destroy(uint64_t object, uint64_t from) override;

  const std::string& node() const { return node_; }

 private:
  struct Object {
    std::shared_ptr<Process> process = nullptr;
    Segment segment = {};
    uint64_t generation = 0;
    std::string owner = {};  // Empty for an attempt.
  };

  Result<void> add_gateway(const proto::Descriptor& descriptor, Order& order);
  Result<void> add_segments(const proto::Descriptor& descriptor, Order& order);
  Result<Object*> at_generation(uint64_t object, uint64_t generation);
  // Forgets the oldest ended processes while too many are kept.
  void trim_spawned();
  Capability hand_out(const std::string& owner);
  void watch_owners();
  bool has_been_removed(uint64_t account);
  void discard(const std::shared_ptr<Process>& process, std::string reason);

  Session& session_;
  Sandboxes& sandboxes_;
  std::string node_;
  Capability pool_pass_;
  Port port_;
  Mint mint_;
  uint64_t next_object_ = kFirstOwnObject;
  std::map<uint64_t, Object> objects_;
  Threads discarded_{session_.loop()};  // Each holds a forgotten process until it has ended.
  Threads watcher_{session_.loop()};
};

}  // namespace wick::process
