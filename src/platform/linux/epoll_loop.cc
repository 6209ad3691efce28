// The Linux loop: take a turn, then sleep in epoll until the next timer. With no timer it never wakes itself.
#include <sodium.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>

#include <mutex>
#include <vector>

#include "platform/linux/clock.h"
#include "platform/linux/offload_pool.h"
#include "platform/linux/poller.h"
#include "platform/linux/spin_policy.h"
#include "platform/linux/time_slice.h"
#include "platform/linux/udp_socket.h"
#include "platform/scheduler.h"
#include "wick/linux_loop.h"

namespace wick {
namespace {

Duration read_slowing() {
  // The thread may be held up between two readings.
  for (;;) {
    const Duration slewed = read_clock(CLOCK_MONOTONIC);
    const Duration raw = read_clock(CLOCK_MONOTONIC_RAW);
    if (read_clock(CLOCK_MONOTONIC) - slewed < 1ms) return raw - slewed;
  }
}

class EpollLoop final : public LinuxLoop {
 public:
  explicit EpollLoop(Waiting waiting) : waiting_(waiting) {
    WICK_CHECK(doorbell_listener_.registered());
    scheduler().clock_stops().read_slowing = read_slowing;
  }

  Instant now() const override { return Instant(read_clock(CLOCK_BOOTTIME)); }
  int64_t wall_time() const override { return read_clock(CLOCK_REALTIME).count(); }
  Duration time_worked() const override { return read_clock(CLOCK_THREAD_CPUTIME_ID) - spun_; }

  void fill_random(std::span<uint8_t> out) override {
    if (!out.empty()) randombytes_buf(out.data(), out.size());
  }

  Result<std::unique_ptr<Socket>> bind(Address address) override {
    Descriptor socket = make_udp_socket();
    const Address bound = WICK_TRY(bind_udp_socket(socket, address));
    return adopt(socket.release(), bound);
  }

  std::unique_ptr<Socket> adopt(int descriptor, Address address) override {
    auto socket = use_udp_socket(*this, Descriptor(descriptor), address, hot_);
    return wrapper_ ? wrapper_(std::move(socket)) : std::move(socket);
  }

  void wrap_sockets(SocketWrapper wrapper) override { wrapper_ = std::move(wrapper); }
  void offload(Task work) override { pool_.run(std::move(work)); }

  void run(Task main) override {
    // Linux's default timer slack of 50 microseconds is as long as several round trips.
    prctl(PR_SET_TIMERSLACK, 1);
    // Without a short time slice, a packet can wait for milliseconds behind a job that has the core.
    ask_for_slice(kShortestSlice);
    Threads thread(*this);
    thread.spawn(std::move(main));
    for (scheduler().turn(now()); thread.size() > 0; scheduler().turn(now())) await_work();
  }

  void post(Task task) override {
    // The doorbell is rung under the lock, because the loop may be destroyed as soon as the task can run.
    const std::scoped_lock lock(posted_mutex_);
    posted_.push_back(std::move(task));
    if (posted_.size() == 1) ring();
  }

  bool wait_readable(int descriptor, Instant deadline) override {
    return wait(descriptor, EPOLLIN, deadline);
  }
  bool wait_writable(int descriptor, Instant deadline) override {
    return wait(descriptor, EPOLLOUT, deadline);
  }

  std::unique_ptr<Watch> watch(int descriptor, Task on_readable) override {
    return std::make_unique<Poller::Listener>(poller_, descriptor, EPOLLIN, std::move(on_readable));
  }

 private:
  void await_work() {
    const Instant next = scheduler().next_turn();
    const Instant start = next == Instant::min() ? next : now();
    if (next <= start) {
      poller_.poll();
      if (hot_.unwatched()) hot_.poll();
    } else if (waiting_ == Waiting::spin) {
      spin_until(next);
    } else if (waiting_ == Waiting::adaptive && spin_policy_.should_spin()) {
      const Instant limit = start + SpinPolicy::kSpinTime;
      const bool found_work = spin_until(std::min(next, limit)) || next <= limit;
      spin_policy_.on_spin(found_work);
      if (!found_work) sleep(next);
    } else {
      sleep(next);
      spin_policy_.on_sleep(now() - start);
    }
  }

  bool spin_until(Instant limit) {
    constexpr unsigned kTriesPerFullPoll = 8;
    for (Instant polled = now();;) {
      if (++tries_ % kTriesPerFullPoll == 0 ? poller_.poll() : hot_.poll()) return true;
      const Instant before = std::exchange(polled, now());
      spun_ += polled - before;
      if (polled >= limit) return false;
    }
  }

  void sleep(Instant until) {
    hot_.cool();
    poller_.sleep(until);
  }

  bool wait(int descriptor, uint32_t events, Instant deadline) {
    Signal ready(*this);
    const Poller::Listener listener(poller_, descriptor, events, [&ready] { ready.notify_all(); });
    return !listener.registered() || ready.wait(deadline);
  }

  void ring() { eventfd_write(doorbell_.get(), 1); }

  void answer_doorbell() {
    pool_.collect();
    std::vector<Task> tasks;
    {
      const std::scoped_lock lock(posted_mutex_);
      tasks.swap(posted_);
    }
    for (Task& task : tasks) task();
  }

  Waiting waiting_;
  SpinPolicy spin_policy_;
  HotSocket hot_;
  unsigned tries_ = 0;
  Duration spun_{};
  Poller poller_;
  // Edge-triggered, so that it need never be read.
  Descriptor doorbell_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  Poller::Listener doorbell_listener_{poller_, doorbell_.get(), EPOLLIN | EPOLLET,
                                      [this] { answer_doorbell(); }};
  std::mutex posted_mutex_;
  std::vector<Task> posted_;
  SocketWrapper wrapper_;
  OffloadPool pool_{[this] { ring(); }};
};

}  // namespace

std::unique_ptr<LinuxLoop> LinuxLoop::create(Waiting waiting) {
  WICK_CHECK(sodium_init() >= 0);
  return std::make_unique<EpollLoop>(waiting);
}

}  // namespace wick
