// Wick's kernel with everything on: encryption, at-most-once and a deadline for every call. Each connection
// is a kernel with its own socket and channel, as a separate node would be.

#include "calls/harness.h"
#include "kernel/ranges/ranges.h"
#include "platform/encoding.h"
#include "platform/linux/loop_set.h"
#include "shards/server_kernel.h"
#include "wick/kernel.h"
#include "wick/linux_loop.h"
#include "wick/threads.h"

namespace wick::bench {
namespace {

constexpr Operation kEcho = 1;
constexpr Operation kDigest = 2;
constexpr Operation kPull = 3;
constexpr Duration kTimeout = 60s;

const PortKey& service_key() {
  static const PortKey key = PortKey::from_secret({0, 1});
  return key;
}

std::unique_ptr<LinuxLoop> make_loop(const Options& options) {
  if (options.waiting == "adaptive") return LinuxLoop::create();
  return LinuxLoop::create(options.spins() ? LinuxLoop::Waiting::spin : LinuxLoop::Waiting::sleep);
}

void keep_core_busy(Duration time) {
  for (const Instant done = clock_now() + time; clock_now() < done;) {
  }
}

// A subject's first byte says where in this a piece begins.
std::string_view pattern() {
  static const std::string bytes = [] {
    std::string made(kernel::kMostRangeBytes + 256, '\0');
    std::ranges::generate(made, std::minstd_rand());
    return made;
  }();
  return bytes;
}

struct PatternSource final : kernel::RangeSource {
  std::optional<kernel::RangeBytes> read_at_once(Loop& /*loop*/, const kernel::RangeQuery& query) override {
    const size_t begin = static_cast<uint8_t>(query.subject[0]) + query.span.begin;
    return kernel::RangeBytes{Bytes(), Bytes(std::string(pattern().substr(begin, query.span.size())))};
  }
  Operation operation() const override { return kPull; }
};

void serve(const Options& options) {
  const auto loop = make_loop(options);
  loop->run([&] {
    const auto loops = linux_loop_sets(*loop, [](LinuxLoop&) { return Result<void>(); });
    const auto kernel =
        (options.shards == 0 ? Kernel::open(*loop, options.servers.front())
                             : shards::open_server_kernel(*loop, options.servers.front(),
                                                          {.for_calls = options.shards}, loops))
            .value();
    const auto listener = kernel->listen(service_key());
    kernel::Ranges::of(*kernel)->serve_ranges(service_key().port, std::make_shared<PatternSource>());
    std::shared_ptr<const Pieces> pieces;
    announce_ready();
    for (size_t pulls = 0;;) {
      Request request = listener->get_request();
      if (request.operation == kDigest) request.message = {big_endian(digest(request.message.bulk.view()))};
      if (request.operation == kPull) {
        if (!pieces) pieces = std::make_shared<const Pieces>(options.piece_bytes);
        const size_t piece = pulls++ % pieces->bytes.size();
        request.message = {big_endian(pieces->digests[piece]), {pieces, pieces->bytes[piece]}};
      }
      if (options.work_us > 0) keep_core_busy(options.work_us * 1us);
      listener->put_reply(request, std::move(request.message));
    }
  });
}

class Caller {
 public:
  Caller(Loop& loop, const Options& options) : loop_(loop), options_(options) {
    KernelLimits limits;
    if (options.reopen) limits.packets_per_key = 4;
    for (size_t i = 0; i < options.connections; ++i) {
      kernels_.push_back(Kernel::open(loop, {}, limits).value());
      kernels_.back()->hint(capability_.port, options.server_for(i));
      trans(i, kEcho, {}, loop.now());
    }
  }

  void closed_loop(Run& run) {
    Threads threads(loop_);
    for (size_t i = 0; i < options_.connections * options_.depth; ++i) {
      threads.spawn([&, connection = i % options_.connections] {
        for (Instant now = loop_.now(); !run.over(now);) now = echo(run, connection, now);
      });
    }
    threads.join();
  }

  void open_loop(Run& run, const std::function<bool()>& over) {
    Threads threads(loop_);
    while (!over()) {
      const Instant due = run.next_due();
      if (due > loop_.now()) loop_.sleep_until(due);
      threads.spawn([&, due, connection = run.take_due()] { echo(run, connection, due); });
    }
    threads.join();
  }

  // With a rate, small calls go beside the pieces on the same channels.
  void bulk(Run& run, const std::vector<Bytes>& pieces, const std::vector<uint64_t>& digests) {
    uint64_t started = 0;
    Threads senders(loop_);
    for (size_t i = 0; i < options_.connections * options_.depth; ++i) {
      senders.spawn([&, connection = i % options_.connections] {
        while (started * options_.piece_bytes < options_.bulk_bytes && !run.over(loop_.now())) {
          const size_t piece = started++ % pieces.size();
          options_.pull ? pull(connection) : push(connection, pieces[piece], digests[piece]);
          run.moved(options_.piece_bytes);
        }
      });
    }
    if (options_.rate > 0) open_loop(run, [&] { return senders.size() == 0; });
    senders.join();
  }

 private:
  void push(size_t connection, const Bytes& piece, uint64_t expected) {
    WICK_CHECK(trans(connection, kDigest, {"", piece}, loop_.now()) == big_endian(expected));
  }

  bool read_range(size_t connection) {
    const auto shift = static_cast<uint8_t>(loop_.random_below(256));
    const auto bytes = kernel::Ranges::of(*kernels_[connection])
                           ->read_range({.port = capability_.port,
                                         .subject = {static_cast<char>(shift)},
                                         .bulk_size = static_cast<uint32_t>(options_.piece_bytes)});
    WICK_CHECK(!bytes || bytes->bulk.view() == pattern().substr(shift, options_.piece_bytes));
    return bytes.has_value();
  }

  // As for a real reader, a range that fails is left to a call.
  void pull(size_t connection) {
    if (options_.ranges && read_range(connection)) return;
    const Message reply =
        kernels_[connection]->trans(capability_, kPull, {}, {loop_.now() + kTimeout}).value();
    WICK_CHECK(reply.bulk.size() == options_.piece_bytes &&
               reply.body == big_endian(digest(reply.bulk.view())));
  }

  std::string trans(size_t connection, Operation operation, Message request, Instant now) {
    auto reply = kernels_[connection]->trans(capability_, operation, std::move(request), {now + kTimeout});
    if (!reply) panic(reply.error().message);
    return std::move(reply->body);
  }

  Instant echo(Run& run, size_t connection, Instant due) {
    const Duration timeout = options_.timeout_ms > 0 ? options_.timeout_ms * 1ms : kTimeout;
    const auto reply = kernels_[connection]->trans(capability_, kEcho, {payload(due)}, {due + timeout});
    const Instant now = loop_.now();
    if (reply || options_.timeout_ms == 0) run.answered(due, reply.value().body, now);
    return now;
  }

  Loop& loop_;
  const Options& options_;
  const Capability capability_{service_key().port, 1, kAllRights};
  std::vector<std::unique_ptr<Kernel>> kernels_;
};

void send_bulk(Caller& caller, const Options& options) {
  const auto pieces = std::make_shared<const Pieces>(options.piece_bytes);
  std::vector<Bytes> views;
  views.reserve(pieces->bytes.size());
  for (const std::string& piece : pieces->bytes) views.emplace_back(pieces, piece);
  Run run(options, true);
  caller.bulk(run, views, pieces->digests);
  run.report();
}

void call(const Options& options) {
  const auto loop = make_loop(options);
  loop->run([&] {
    Caller caller(*loop, options);
    if (options.bulk_bytes > 0) return send_bulk(caller, options);
    for (const bool measured : {false, true}) {
      Run run(options, measured);
      if (options.rate == 0) caller.closed_loop(run);
      if (options.rate > 0) caller.open_loop(run, [&] { return run.over(run.next_due()); });
      if (measured) run.report();
    }
  });
}

}  // namespace

System wick_system() { return {serve, call}; }

}  // namespace wick::bench
