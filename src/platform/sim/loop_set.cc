#include "platform/sim/loop_set.h"

#include <deque>
#include <utility>

#include "platform/scheduler.h"

namespace wick::sim {
namespace {

constexpr Duration kUsualCrossing = 20us;
// This long a delay stands for a loop that has lost its core for a moment.
constexpr Duration kLongestCrossing = 3ms;
constexpr uint64_t kCrossingsForEachLongOne = 500;
constexpr Duration kBusyStep = 1us;
constexpr Duration kOffloadDelay = 20us;

class NestedLoop final : public Loop {
 public:
  explicit NestedLoop(Loop& first) : first_(first), turn_(first, [this] { take_turn(); }) {
    scheduler().varies_tuning = first.scheduler().varies_tuning;
    scheduler().on_new_work([this] { schedule(now()); });
  }

  Instant now() const override { return first_.now(); }
  int64_t wall_time() const override { return first_.wall_time(); }
  Duration time_worked() const override { return {}; }
  void fill_random(std::span<uint8_t> out) override { first_.fill_random(out); }
  Result<std::unique_ptr<Socket>> bind(Address address) override { return first_.bind(address); }
  void offload(Task work) override {
    sleep_for(kOffloadDelay);
    work();
  }

 private:
  void take_turn() {
    scheduler().turn(now());
    schedule(now() + kBusyStep);
  }

  void schedule(Instant earliest) {
    const Instant next = scheduler().next_turn();
    next == kNever ? turn_.stop() : turn_.start(std::max(next, earliest));
  }

  Loop& first_;
  Timer turn_;
};

// The tasks on their way to one loop.
class Mailbox {
 public:
  explicit Mailbox(Loop& loop) : loop_(loop), delivery_(loop, [this] { deliver(); }) {}

  void post(Task task) {
    tasks_.push_back(std::move(task));
    if (delivery_.running()) return;
    const Duration most =
        loop_.random_below(kCrossingsForEachLongOne) == 0 ? kLongestCrossing : kUsualCrossing;
    delivery_.start(loop_.now() + Duration(1 + loop_.random_below(most.count())));
  }

  void deliver() {
    for (Task& task : std::exchange(tasks_, {})) task();
  }

 private:
  Loop& loop_;
  std::vector<Task> tasks_;
  Timer delivery_;
};

// Sends through the machine's one socket, which receives for all the loops.
class SendingSocket final : public Socket {
 public:
  explicit SendingSocket(Socket& socket) : socket_(socket) {}

  Address address() const override { return socket_.address(); }
  void set_receiver(Receiver /*receiver*/) override {}
  Duration waited() override { return {}; }
  void favour(std::span<const Address> /*senders*/) override {}
  void send(Address to, std::span<const uint8_t> datagram) override { socket_.send(to, datagram); }
  void send_many(Address to, std::span<const uint8_t> bytes, size_t size) override {
    socket_.send_many(to, bytes, size);
  }

 private:
  Socket& socket_;
};

class SimulatedLoopSet final : public LoopSet {
 public:
  SimulatedLoopSet(Loop& first, size_t size) : first_(first) {
    mailboxes_.emplace_back(first);
    while (mailboxes_.size() < size) mailboxes_.emplace_back(others_.emplace_back(first));
  }

  size_t size() const override { return mailboxes_.size(); }
  Loop& loop(size_t index) override { return index == 0 ? first_ : others_[index - 1]; }
  void start() override {}

  void post(size_t to, Task task) override { mailboxes_[to].post(std::move(task)); }

  void stop(const std::function<void(size_t)>& last) override {
    for (size_t index = 1; index < size(); ++index) {
      mailboxes_[index].deliver();
      last(index);
    }
    mailboxes_.clear();
  }

 private:
  Result<std::vector<std::unique_ptr<Socket>>> bind_roughly(Address address,
                                                            const Steering& /*steering*/) override {
    std::vector<std::unique_ptr<Socket>> sockets;
    sockets.push_back(WICK_TRY(first_.bind(address)));
    while (sockets.size() < size()) sockets.push_back(std::make_unique<SendingSocket>(*sockets[0]));
    return sockets;
  }

  Loop& first_;
  std::deque<NestedLoop> others_;
  std::deque<Mailbox> mailboxes_;
};

}  // namespace

LoopSet::Maker loop_sets(Loop& first) {
  return [&first](size_t size) { return std::make_unique<SimulatedLoopSet>(first, size); };
}

}  // namespace wick::sim
