#include "platform/linux/loop_set.h"

#include <linux/filter.h>
#include <pthread.h>
#include <sys/socket.h>

#include <deque>
#include <thread>

#include "platform/linux/udp_intake.h"
#include "platform/linux/udp_socket.h"
#include "wick/threads.h"

namespace wick {
namespace {

// The same choice as `Steering::loop_for`. A program that reads past the end of a datagram returns 0.
std::vector<sock_filter> compile(const Steering& steering) {
  std::vector<sock_filter> program;
  const auto choose_within = [&](Steering::Range range) {
    // NOLINTBEGIN(misc-redundant-expression): several of the names in an opcode are zero.
    program.insert(program.end(), {{BPF_LD | BPF_W | BPF_ABS, 0, 0, steering.spread_offset},
                                   {BPF_ALU | BPF_MOD | BPF_K, 0, 0, range.count},
                                   {BPF_ALU | BPF_ADD | BPF_K, 0, 0, range.first},
                                   {BPF_RET | BPF_A, 0, 0, 0}});
    // NOLINTEND(misc-redundant-expression)
  };
  constexpr uint8_t kChoiceLength = 4;
  program.push_back({BPF_LD | BPF_H | BPF_ABS, 0, 0, steering.label_offset});
  for (const auto& [label, range] : steering.by_label) {
    program.push_back({BPF_JMP | BPF_JEQ | BPF_K, 0, kChoiceLength, label});
    choose_within(range);
  }
  choose_within(steering.otherwise);
  return program;
}

void allow_sharing(const Descriptor& socket) {
  const int on = 1;
  setsockopt(socket.get(), SOL_SOCKET, SO_REUSEPORT, &on, sizeof on);
}

class LinuxLoopSet final : public LoopSet {
 public:
  explicit LinuxLoopSet(LinuxLoop& first) : first_(first) {}
  ~LinuxLoopSet() override { WICK_CHECK(!*running_); }

  LinuxLoop& add() { return *others_.emplace_back().loop; }

  size_t size() const override { return 1 + others_.size(); }
  LinuxLoop& loop(size_t index) override { return index == 0 ? first_ : *others_[index - 1].loop; }

  void start() override {
    *running_ = true;
    for (Other& other : others_) {
      other.thread = std::thread([&other] {
        pthread_setname_np(pthread_self(), "wick-shard");
        other.loop->run([&other] { other.stopped.wait(); });
      });
    }
  }

  void post(size_t to, Task task) override {
    if (to != 0) return loop(to).post(std::move(task));
    first_.post([running = running_, task = std::move(task)]() mutable {
      if (*running) task();
    });
  }

  void stop(const std::function<void(size_t)>& last) override {
    *running_ = false;
    for (size_t index = 1; index < size(); ++index) {
      post(index, [&, index] {
        last(index);
        others_[index - 1].stopped.notify_all();
      });
    }
    for (Other& other : others_) other.thread.join();
  }

 private:
  struct Other {
    std::unique_ptr<LinuxLoop> loop = LinuxLoop::create();
    Signal stopped{*loop};
    std::thread thread;
  };

  // Linux numbers the sockets of an address in the order in which they were bound. The first is bound before
  // it allows sharing, so that an address that another server is using is refused.
  Result<std::vector<std::unique_ptr<Socket>>> bind_roughly(Address address,
                                                            const Steering& steering) override {
    std::vector<Descriptor> descriptors;
    for (size_t index = 0; index < size(); ++index) {
      const Descriptor& socket = descriptors.emplace_back(make_udp_socket());
      if (index > 0) allow_sharing(socket);
      address = WICK_TRY(bind_udp_socket(socket, address));
      if (index == 0) allow_sharing(socket);
    }
    std::vector<sock_filter> program = compile(steering);
    const sock_fprog whole{static_cast<uint16_t>(program.size()), program.data()};
    if (setsockopt(descriptors[0].get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &whole, sizeof whole) != 0)
      return system_error("cannot share " + address.text() + " between cores");
    std::vector<std::unique_ptr<Socket>> sockets;
    sockets.reserve(size());
    for (size_t index = 0; index < size(); ++index)
      sockets.push_back(loop(index).adopt(descriptors[index].release(), address));
    return sockets;
  }

  LinuxLoop& first_;
  std::deque<Other> others_;
  std::shared_ptr<bool> running_ = std::make_shared<bool>();  // Only the first loop reads or writes it.
};

}  // namespace

LoopSet::Maker linux_loop_sets(LinuxLoop& first, std::function<Result<void>(LinuxLoop&)> prepare) {
  return [&first, prepare = std::move(prepare)](size_t size) -> Result<std::unique_ptr<LoopSet>> {
    auto loops = std::make_unique<LinuxLoopSet>(first);
    while (loops->size() < size) WICK_TRY(prepare(loops->add()));
    return loops;
  };
}

}  // namespace wick
