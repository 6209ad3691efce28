#include "platform/linux/read_ahead.h"

#include <poll.h>
#include <sys/eventfd.h>

#include "platform/linux/helper_thread.h"

namespace wick {
namespace {

// Beyond these, datagrams wait in the socket.
constexpr size_t kMostBytesHeld = 4 << 20;
constexpr size_t kMostBlocksHeld = 512;
constexpr Duration kPause = 200us;
constexpr size_t kMostSpareBlocks = 64;
// A stream has ended once it brings less than 100 MB/s, which the loop can read by itself.
constexpr Duration kPeriod = 10ms;
constexpr size_t kLeastInPeriod = 1 << 20;

}  // namespace

ReadAhead::ReadAhead(int socket, SpareCores& cores)
    : socket_(socket), cores_(cores), doorbell_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {}

std::unique_ptr<ReadAhead> ReadAhead::start(int socket, SpareCores& cores) {
  std::unique_ptr<ReadAhead> reader(new ReadAhead(socket, cores));
  reader->running_ = true;
  if (reader->doorbell_ && start_helper_thread([self = reader.get()] { self->run(); })) return reader;
  reader->running_ = false;
  return nullptr;
}

ReadAhead::~ReadAhead() {
  stop();
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return !running_; });
}

void ReadAhead::stop() {
  const std::scoped_lock lock(mutex_);
  stopping_ = true;
}

bool ReadAhead::ended() {
  const std::scoped_lock lock(mutex_);
  return !running_ && full_.empty();
}

std::span<const Arrival> ReadAhead::take() {
  const std::scoped_lock lock(mutex_);
  if (full_.empty()) {
    eventfd_t rings = 0;
    if (running_ && rung_ && eventfd_read(doorbell_.get(), &rings) == 0) rung_ = false;
    return {};
  }
  if (spare_.size() < kMostSpareBlocks) spare_.push_back(std::move(taken_));
  taken_ = std::move(full_.front());
  full_.pop_front();
  bytes_held_ -= taken_.bytes.size();
  return taken_.arrivals;
}

void ReadAhead::run() {
  size_t in_period = 0;
  Duration period_ends = read_clock(CLOCK_MONOTONIC) + kPeriod;
  std::unique_lock lock(mutex_);
  while (!stopping_) {
    if (const Duration now = read_clock(CLOCK_MONOTONIC); now >= period_ends) {
      if (std::exchange(in_period, 0) < kLeastInPeriod) break;
      period_ends = now + kPeriod;
    }
    if (bytes_held_ >= kMostBytesHeld || full_.size() >= kMostBlocksHeld) {
      changed_.wait_for(lock, kPause);
      continue;
    }
    lock.unlock();
    read_batch();
    lock.lock();
    if (filling_.arrivals.empty()) continue;
    in_period += filling_.bytes.size();
    bytes_held_ += filling_.bytes.size();
    full_.push_back(std::exchange(filling_, {}));
    if (!spare_.empty()) {
      filling_ = std::move(spare_.back());
      spare_.pop_back();
    }
    if (std::exchange(rung_, true)) continue;
    // The doorbell is rung outside the lock, which the loop will want as soon as it wakes.
    lock.unlock();
    eventfd_write(doorbell_.get(), 1);
    lock.lock();
  }
  running_ = false;
  eventfd_write(doorbell_.get(), 1);
  changed_.notify_all();
}

// Leaves in `filling_` what has arrived, or else waits a moment for more.
void ReadAhead::read_batch() {
  filling_.arrivals.clear();
  filling_.bytes.clear();
  std::span<const Arrival> batch;
  cores_.time([&] { batch = arrivals_.receive(socket_, Arrivals::kBatch); });
  if (batch.empty()) {
    pollfd waiting{socket_, POLLIN, 0};
    poll(&waiting, 1, 1);
    return;
  }
  for (const Arrival& arrival : batch)
    filling_.bytes.insert(filling_.bytes.end(), arrival.bytes.begin(), arrival.bytes.end());
  std::span rest(filling_.bytes);
  for (const Arrival& arrival : batch) {
    filling_.arrivals.emplace_back(arrival).bytes = rest.first(arrival.bytes.size());
    rest = rest.subspan(arrival.bytes.size());
  }
}

}  // namespace wick
