#include "kernel/endpoint.h"

#include <algorithm>
#include <array>

#include "wick/bytes.h"

namespace wick::kernel {

Endpoint::Endpoint(Loop& loop, std::unique_ptr<Socket> socket, std::optional<VersionRange> versions)
    : counters_(loop),
      socket_(std::move(socket)),
      versions_(versions.value_or(built_versions())),
      flush_timer_(loop, [this] { flush_all(); }) {}

Instant Endpoint::arrival(Address from, Instant now) {
  const Duration waited = socket_->waited();
  if ((waited >= tuning_.least_lag || now < lag_ends_) && !favours(from)) {
    if (waited >= tuning_.suspect_after) ++counters_.packets_overdue;
    lag_ = std::min(waited, tuning_.most_lag);
    lag_ends_ = waited >= tuning_.least_lag ? now + tuning_.lag_memory : now;
  }
  return now - waited;
}

void Endpoint::send(Address to, std::string_view datagram) {
  ++counters_.packets_sent;
  counters_.bytes_sent += std::ssize(datagram);
  socket_->send(to, as_octets(datagram));
}

void Endpoint::send_hint(Address to, PacketType type, ChannelId channel) {
  std::array<char, kHintSize> packet;
  write_prefix(packet.data(), type, channel).number(versions_.newest);
  send(to, view_of(packet));
}

char* Endpoint::next_packet(Address to) {
  if (to != burst_to_) send_burst();
  burst_to_ = to;
  return &burst_[burst_size_];
}

void Endpoint::add_to_burst(size_t size) {
  burst_size_ += size;
  if (size < kSafeDatagram || burst_size_ == kMaxBurst * kSafeDatagram) send_burst();
}

void Endpoint::send_burst() {
  const std::string_view burst(burst_.get(), std::exchange(burst_size_, 0));
  if (burst.empty()) return;
  if (burst.size() <= kSafeDatagram) return send(burst_to_, burst);
  counters_.packets_sent += static_cast<int64_t>((burst.size() + kSafeDatagram - 1) / kSafeDatagram);
  counters_.bytes_sent += std::ssize(burst);
  socket_->send_many(burst_to_, as_octets(burst), kSafeDatagram);
}

void Endpoint::send_chunks(Address to, ChunkBurst burst) {
  const size_t size = burst.size();
  counters_.packets_sent += static_cast<int64_t>(burst.packets());
  counters_.bytes_sent += static_cast<int64_t>(size);
  burst_turns_.on_sent(burst.packets(), loop().now());
  const size_t each = burst.datagram_size();
  socket_->send_written(to, size, each, [burst = std::move(burst)](uint8_t* out) { burst.write(out); });
}

void Endpoint::send_cells(Address to, size_t size, size_t each) {
  WICK_CHECK(burst_size_ == 0);
  counters_.packets_sent += static_cast<int64_t>((size + each - 1) / each);
  counters_.bytes_sent += static_cast<int64_t>(size);
  socket_->send_many(to, as_octets(std::string_view(burst_.get(), size)), each);
}

void Endpoint::flush_all() {
  // Sending is half of a busy server's work, and only a busy one has this many packets ready at once.
  constexpr size_t kRush = 10;
  const bool rush = std::exchange(flushes_due_, 0) >= kRush;
  if (rush) socket_->set_rush(true);
  while (!unflushed_.empty()) {
    Flushable& sender = unflushed_.front();
    unflushed_.pop_front();
    sender.flush();
  }
  if (rush) socket_->set_rush(false);
}

}  // namespace wick::kernel
