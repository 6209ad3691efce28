// The kernel: one request/reply transaction between threads anywhere in the cluster.
//
// A call ends in success, a definite error or `outcome_unknown`, and never executes twice unless it is marked
// as safe to repeat. The kernel finds the port, opens channels, repairs loss, follows redirections and waits
// out busy servers, so callers write no retry loops of their own.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "wick/address.h"
#include "wick/bytes.h"
#include "wick/capability.h"
#include "wick/error.h"
#include "wick/loop.h"
#include "wick/urgency.h"
#include "wick/version.h"

namespace wick {

namespace kernel {
struct Warrant;
}  // namespace kernel

// The service's number in the high half, and the operation's within that service in the low half.
using Operation = uint32_t;

// A moment in the history of a replicated port's state. A client shows the latest that it was given, so that
// a server which lacks it can refuse the call. The kernel only carries it.
struct Point {
  uint64_t era = 0;
  uint64_t term = 0;
  uint64_t index = 0;
  int64_t wall_time = 0;
  uint64_t seal = 0;  // Only the servers can make it.

  bool operator==(const Point&) const = default;
};

// What a server's clock will show when a call that is sent now arrives, unless this machine's has stood
// still.
struct ClockForecast {
  Address server;
  uint32_t latest = 0;  // In microseconds, which wrap round.

  bool is_met(Address own, Instant now) const {
    constexpr uint32_t kMostEarly = 1'000'000;
    return own == server && latest - static_cast<uint32_t>(now.time_since_epoch() / 1us) < kMostEarly;
  }
};

struct Message {
  std::string body;
  Bytes bulk = {};  // Travels beside the body, so that large data is never copied into it.
  std::optional<Point> point = std::nullopt;  // Only in a reply. It goes to the resolver, not to the caller.
};

inline constexpr size_t kMaxMessageSize = 65 << 20;

// Whether a request that may have reached one server may be sent to another.
enum class Resend : uint8_t {
  never,
  // Running it again is harmless, so a deadline gives `timeout` or `unavailable`, not `outcome_unknown`.
  harmless,
  // The request carries a `CallId`, by which a listener with durable replies recognises it. It is also
  // resent when that listener answers `outcome_unknown`. To any other listener this means `never`.
  durable,
  // It is resent as a harmless one is, but it changes something. So once a copy may have run, the call ends
  // in success or in `outcome_unknown`.
  repeatable,
};

struct CallOptions {
  Instant deadline = kNever;
  Resend resend = Resend::never;
  // The port to call, if not the capability's own. It will see the capability, so it must be trusted.
  std::optional<Port> to = std::nullopt;
  // How often to check on the server during a long wait. The default, under a second, notices a failover as
  // soon as it is over. A watch that may be slower to notice saves an idle node those packets.
  std::optional<Duration> keep_alive = std::nullopt;
  // For a step of a long transfer. While the request or its reply is queued on a channel that is delivering
  // bytes, the deadline moves on with each delivery, but never beyond this.
  Instant stretch_until = Instant::min();
};

// Names a durable call across channels and servers.
struct CallId {
  std::array<uint8_t, 16> client{};  // Random and secret.
  uint64_t sequence = 0;
  uint64_t floor = 0;   // The client has given up on, or has the reply to, every call below this.
  uint64_t stamp = 0;   // A stamp that the client had from this port before the first send.
  bool resent = false;  // An earlier copy may have run, or may still.
};

struct Request {
  // Whether one of a server's other loops may keep the reply, and give it to the same request again.
  enum class Reuse : uint8_t { no, wanted, allowed };

  Capability capability;  // Well formed, but not yet verified.
  Operation operation = 0;
  Message message;
  Address from;
  std::optional<CallId> id;
  std::optional<Capability> pass;  // Says who is calling. Not yet verified either.
  std::optional<Point> point;      // Nor is this.
  uint64_t attempt = 0;            // The epoch of the job's attempt that the caller says it is part of.
  uint64_t reply_handle = 0;       // The kernel's own.
  // Since then, this machine's clock has kept pace with the caller's. See `Kernel::settle_clock`.
  Instant clock_level_since = {};
  Urgency urgency = Urgency::background;
  ProtocolVersion version = 0;  // The newest that both ends speak.
  Reuse reuse = Reuse::no;
  std::shared_ptr<const kernel::Warrant> warrant = nullptr;  // Says for how long. It goes with the reply.
};

// Serves a port until destroyed. Of a kernel's listeners for one port, only the newest gets new requests.
class Listener {
 public:
  virtual ~Listener() = default;

  // Blocks until a request arrives. Any number of threads may wait.
  virtual Request get_request() = 0;
  // Never blocks. Exactly once for each request.
  virtual void put_reply(const Request& request, Result<Message> reply) = 0;
  // False once the caller of a request that has no reply yet has given it up.
  virtual bool is_awaited(const Request& request) = 0;
  // Whether a request that was taken has no reply yet, or part of one has yet to reach a caller that answers.
  virtual bool is_sending() = 0;
  // When the port closes, its channels do too. Callers then know which calls never started, even if the
  // program exits at once, but cannot ask again for a reply that was lost.
  virtual void hang_up_on_close() = 0;

  // Declares that this port has durable replies, and sets the stamp that handshakes and replies carry to
  // clients: a number that only rises. A call whose stamp is too old is answered `forgotten`; the
  // client's kernel then makes a fresh call if no copy can have run, and reports `outcome_unknown` if one
  // can.
  virtual void set_stamp(uint64_t stamp) = 0;
};

// Where the kernel's port cache turns when it has no address that works.
class Resolver {
 public:
  enum class Failure : uint8_t { silence, refusal };

  virtual ~Resolver() = default;

  // Addresses to try, best first. With `stale`, those given before have failed. The kernel makes one such
  // call at a time for each port. It may block, and may itself make calls to other ports. `not_found` says
  // that nobody serves the port now: calls wait 3.5 s in case it is moving, and then end as `unavailable`.
  // `bad_capability` says that the port has never existed, and ends them so at once.
  virtual Result<std::vector<Address>> resolve(const Port& port, bool stale, Instant deadline) = 0;
  // The port's server is silent or has restarted. Said again while calls wait, so it must not block.
  virtual void on_silence(const Port& /*port*/) {}
  // Somebody at that address has called `Kernel::beckon`, or has forged its packet. It must not block.
  virtual void on_beckoned(Address /*from*/, uint64_t /*token*/) {}
  // What calls to the port show as `Request::pass`; null for nothing. It must not block.
  virtual const Capability* pass_for(const Port& /*port*/) const { return nullptr; }
  // What calls show as `Request::attempt`.
  virtual uint64_t attempt() const { return 0; }
  // What calls to the port show as `Request::point`. It must not block.
  virtual std::optional<Point> point_for(const Port& /*port*/) const { return std::nullopt; }
  // The reply to a call that showed one point has given another. It must not block.
  virtual void on_point(const Port& /*port*/, const std::optional<Point>& /*shown*/, const Point& /*given*/) {
  }
  // Whether the resolver itself finds which of the port's addresses serves it, and says so by `Kernel::hint`.
  // The kernel then tries no others.
  virtual bool steers(const Port& /*port*/) const { return false; }
  // Where the port will probably be served next. `Kernel::warm` keeps a channel to that server too.
  virtual std::optional<Address> standby(const Port& /*port*/) const { return std::nullopt; }
  // For a port that it steers: calls to that server fail. Said again while calls wait, so it must not block.
  virtual void on_failure(const Port& /*port*/, Address /*server*/, Failure /*how*/) {}
  // The highest class that a call may have, if there is a limit. The kernel asks for the calls that it makes
  // and those that it takes.
  virtual std::optional<Urgency> class_of(const Capability& /*capability*/, Operation /*operation*/,
                                          const Capability* /*pass*/) const {
    return std::nullopt;
  }
};

// What a kernel holds for its callers at most. Past these it answers `busy`, or forgets the quietest
// channels.
struct KernelLimits {
  size_t channels = 32768;
  size_t strangers = 4096;  // Channels whose client has sent only a hello.
  Duration channel_idle_life = 10min;
  // A channel whose client has been silent this long is forgotten if it keeps large replies. That suits a
  // server whose large replies can all be asked for again.
  Duration large_reply_life = 10min;
  size_t calls_in_progress = 32768;   // For each port.
  size_t assembly_bytes = 256 << 20;  // Requests that are still arriving.
  size_t request_bytes = 1 << 30;     // Requests that await their reply.
  size_t reply_bytes = 1 << 30;       // Replies that the client may not have yet.
  // A client moves to a new channel, and so to new keys, at half of this. A server closes one that passes it.
  uint64_t packets_per_key = uint64_t{1} << 28;
  // In place of `built_versions`. Simulated machines run different releases with it.
  std::optional<VersionRange> versions = std::nullopt;
};

// Its listeners, and the threads that are in `trans`, must end before it does.
class Kernel {
 public:
  static Result<std::unique_ptr<Kernel>> open(Loop& loop, Address address, const KernelLimits& limits = {});
  virtual ~Kernel() = default;

  virtual Loop& loop() = 0;
  virtual Address address() const = 0;

  // Blocks until the reply or the deadline. A cancelled caller abandons its call, which may still run.
  virtual Result<Message> trans(const Capability& capability, Operation operation, Message request,
                                const CallOptions& options) = 0;

  virtual std::unique_ptr<Listener> listen(const PortKey& key) = 0;

  // Null leaves the kernel with hints alone.
  virtual void set_resolver(Resolver* resolver) = 0;
  // Says where a port probably is now; waiting calls try it at once. A wrong hint costs one handshake.
  virtual void hint(const Port& port, Address address) = 0;
  // Starts opening a channel ahead of the first call, or pings one on which calls wait. Never blocks.
  virtual void warm(const Port& port) = 0;
  // Sends one datagram, which needs no channel, for the resolver of the kernel at that address.
  virtual void beckon(Address address, uint64_t token) = 0;
  // Names the few kernels that this one works with, in place of those named before. However many others
  // call, packets and calls from these do not wait behind theirs, and calls to these are never held back.
  virtual void favour(std::vector<Address> peers) = 0;
  // Whether nothing comes straight from that one of them. Calls may still reach it through another.
  virtual bool is_cut_off(Address /*peer*/) const { return false; }

  // A paused virtual machine's clock stops, so its leases seem to last. Servers' packets reveal that.
  // This says that a lease from `witness`, which was asked for at `asked`, is believed until `until`.
  virtual void rely_on_clock(const Port& witness, Instant asked, Instant until) = 0;
  // Blocks until it is safe to answer the request under a lease. Seldom at all, and at most for one lease.
  virtual void settle_clock(const Request& request) = 0;
  // Blocks until any stop so far that may have stretched a lease has been noticed. False at the deadline.
  virtual bool verify_clock(Instant deadline) = 0;
  // Lets the port's server make that check itself, for one call. Nothing unless it has been heard lately.
  virtual std::optional<ClockForecast> forecast_clock(const Port& /*port*/) { return std::nullopt; }
};

}  // namespace wick
