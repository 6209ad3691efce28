// The kernel's two halves on one socket: routes for the calls that it makes, and an acceptor for those it
// takes.
#pragma once

#include <memory>
#include <optional>
#include <unordered_map>

#include "kernel/calling/route.h"
#include "kernel/clock/clock_check.h"
#include "kernel/detours.h"
#include "kernel/serving/acceptor.h"
#include "wick/kernel.h"

namespace wick::kernel {

// Brings a kernel's inboxes the requests that arrive on other sockets, as a server's shards do.
class InboxFeeder {
 public:
  virtual ~InboxFeeder() = default;

  // For an inbox that has just been opened. It is fed from then on, even once it has closed.
  virtual void serve(std::shared_ptr<Inbox> inbox) = 0;
  // One of those has been given another source of ranges.
  virtual void share_ranges(const Inbox& inbox) = 0;
};

class SocketKernel final : public Kernel, public Ranges {
 public:
  SocketKernel(Loop& loop, std::unique_ptr<Socket> socket, const KernelLimits& limits,
               std::optional<Label> label);
  // For a server.
  SocketKernel(Loop& loop, std::unique_ptr<Detours> socket, const KernelLimits& limits);

  // Call it before the first `listen`.
  void set_feeder(std::unique_ptr<InboxFeeder> feeder) { feeder_ = std::move(feeder); }
  ClockCheck& clock_check() { return clock_check_; }
  Endpoint& endpoint() { return endpoint_; }

  Loop& loop() override { return endpoint_.loop(); }
  Address address() const override { return endpoint_.address(); }

  Result<Message> trans(const Capability& capability, Operation operation, Message request,
                        const CallOptions& options) override;
  std::unique_ptr<Listener> listen(const PortKey& key) override;

  Result<RangeBytes> read_range(const RangeRequest& request) override;
  LinkQueue queue_at(const Port& port) override;
  Instant takes_turns_until(const Port& port) override;
  size_t senders_waiting() override { return endpoint_.intake_turns().link().waiting(); }
  void share_way_in(Kernel& courier, std::function<void(Task)> post) override;
  void serve_ranges(const Port& port, std::shared_ptr<RangeSource> source) override;

  void set_resolver(Resolver* resolver) override;
  void hint(const Port& port, Address address) override { route_to(port).hint(address); }
  void warm(const Port& port) override { route_to(port).warm(); }
  void beckon(Address address, uint64_t token) override {
    endpoint_.send_hint(address, PacketType::beckon, token);
  }
  void favour(std::vector<Address> peers) override { endpoint_.favour(std::move(peers)); }
  bool is_cut_off(Address peer) const override {
    const Detours* detours = client_.bypasses.detours();
    return detours != nullptr && detours->is_cut_off(peer);
  }

  void rely_on_clock(const Port& witness, Instant asked, Instant until) override;
  void settle_clock(const Request& request) override { clock_check_.settle(request.clock_level_since); }
  bool verify_clock(Instant deadline) override { return clock_check_.verify(deadline); }
  std::optional<ClockForecast> forecast_clock(const Port& port) override;

 private:
  const ClientChannel* present_channel(const Port& port) const;
  Route& route_to(const Port& port);
  bool receive(Address from, std::span<uint8_t> datagram);
  void tidy();

  Endpoint endpoint_;
  ClockCheck clock_check_;
  Acceptor acceptor_;
  ClientState client_;
  std::unordered_map<Port, Route> routes_;
  Timer tidy_timer_;
  std::unique_ptr<InboxFeeder> feeder_;
  Lookups lookups_;
};

}  // namespace wick::kernel
