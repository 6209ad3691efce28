// The faults file, and the socket that obeys it.
#include "client/connect/faults.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <map>
#include <vector>

#include "client/connect/local_files.h"
#include "platform/linux/descriptor.h"
#include "platform/socket.h"

namespace wick {
namespace {

constexpr Duration kReorderHold = 1ms;
constexpr size_t kMostHeldBytes = (1 << 16) * kSafeDatagram;

class FaultySocket final : public Socket {
 public:
  FaultySocket(Loop& loop, std::unique_ptr<Socket> socket, std::shared_ptr<const Faults> faults)
      : loop_(loop),
        socket_(std::move(socket)),
        faults_(std::move(faults)),
        own_ip_(socket_->address().ip),
        timer_(loop, [this] { send_due(); }) {}

  Address address() const override { return socket_->address(); }
  void set_receiver(Receiver receiver) override { socket_->set_receiver(std::move(receiver)); }
  Duration waited() override { return socket_->waited(); }
  void favour(std::span<const Address> senders) override { socket_->favour(senders); }

  void send_written(Address to, size_t size, size_t each, BurstWriter write) override {
    if (is_spared(to)) return socket_->send_written(to, size, each, std::move(write));
    Held burst(to, size, each);
    write(burst.buffer.get());
    sift(std::move(burst));
  }

  bool sending() const override { return socket_->sending(); }
  void set_rush(bool rush) override { socket_->set_rush(rush); }

  void send(Address to, std::span<const uint8_t> datagram) override {
    if (is_spared(to)) return socket_->send(to, datagram);
    if (!is_lost(to) && !is_disturbed(to, datagram)) pass(Held(to, datagram));
  }

  void send_many(Address to, std::span<const uint8_t> bytes, size_t size) override {
    if (is_spared(to)) return socket_->send_many(to, bytes, size);
    sift(Held(to, bytes, size));
  }

 private:
  struct Held {
    Held(Address to, size_t length, size_t size)
        : to(to),
          buffer(std::make_unique_for_overwrite<uint8_t[]>(length)),
          bytes(buffer.get(), length),
          size(size) {}
    Held(Address to, std::span<const uint8_t> datagrams, size_t size) : Held(to, datagrams.size(), size) {
      std::ranges::copy(datagrams, bytes.begin());
    }
    Held(Address to, std::span<const uint8_t> datagram) : Held(to, datagram, datagram.size()) {}

    Address to;
    std::unique_ptr<uint8_t[]> buffer;
    std::span<uint8_t> bytes;
    size_t size;  // Of each datagram.
  };

  // Datagrams that no fault touches still go as one burst, and in the same memory. Otherwise injecting loss
  // or delay would also add system calls and copies.
  void sift(Held burst) {
    size_t kept = 0;
    for (size_t start = 0; start < burst.bytes.size(); start += burst.size) {
      const auto datagram = burst.bytes.subspan(start, std::min(burst.size, burst.bytes.size() - start));
      if (is_lost(burst.to) || is_disturbed(burst.to, datagram)) continue;
      if (kept != start) std::ranges::copy(datagram, &burst.bytes[kept]);
      kept += datagram.size();
    }
    burst.bytes = burst.bytes.first(kept);
    if (kept > 0) pass(std::move(burst));
  }

  bool is_spared(Address to) const { return !faults_->any || to.ip == kObserverIp; }
  bool happens(uint32_t chance) { return chance != 0 && loop_.random_below(Faults::kAlways) < chance; }

  bool is_lost(Address to) {
    const bool from_side = faults_->cut_off[own_ip_ & 0xffff];
    const bool to_side = faults_->cut_off[to.ip & 0xffff];
    return (from_side != to_side && (from_side || !faults_->one_way)) || happens(faults_->loss);
  }

  // Sends a datagram that gets no fault, apart from the delay that applies to all.
  void pass(Held held) {
    const Duration delay = faults_->delay;
    delay == 0ns ? send_now(held) : hold(std::move(held), delay);
  }

  void send_now(const Held& held) {
    held.bytes.size() > held.size ? socket_->send_many(held.to, held.bytes, held.size)
                                  : socket_->send(held.to, held.bytes);
  }

  // True if it has taken the datagram over, to send it later than the others or changed.
  bool is_disturbed(Address to, std::span<const uint8_t> datagram) {
    if (happens(faults_->duplicate)) hold(Held(to, datagram), draw_delay());
    const Duration delay = draw_delay();
    const bool corrupt = !datagram.empty() && happens(faults_->corrupt);
    if (delay == faults_->delay.load() && !corrupt) return false;
    Held held(to, datagram);
    if (corrupt) held.bytes[loop_.random_below(datagram.size())] ^= 1 << loop_.random_below(8);
    hold(std::move(held), delay);
    return true;
  }

  Duration draw_delay() {
    const Duration most = faults_->jitter;
    const Duration jitter(most == 0ns ? 0 : loop_.random_below(most.count() + 1));
    return faults_->delay.load() + jitter + (happens(faults_->reorder) ? kReorderHold : 0ns);
  }

  void hold(Held held, Duration delay) {
    if (held_bytes_ >= kMostHeldBytes) return;
    held_bytes_ += std::max(held.bytes.size(), kSafeDatagram);
    const auto added = held_.emplace(loop_.now() + delay, std::move(held));
    if (added == held_.begin()) timer_.start(added->first);
  }

  void send_due() {
    for (const Instant now = loop_.now(); !held_.empty() && held_.begin()->first <= now;) {
      const Held due = std::move(held_.extract(held_.begin()).mapped());
      held_bytes_ -= std::max(due.bytes.size(), kSafeDatagram);
      send_now(due);
    }
    if (!held_.empty()) timer_.start(held_.begin()->first);
  }

  Loop& loop_;
  std::unique_ptr<Socket> socket_;
  std::shared_ptr<const Faults> faults_;
  uint32_t own_ip_;
  std::multimap<Instant, Held> held_;
  size_t held_bytes_ = 0;
  Timer timer_;
};

Result<std::shared_ptr<Faults>> map_faults(const Path& path, bool writable) {
  const Descriptor file(::open(path.c_str(), (writable ? O_RDWR : O_RDONLY) | O_CLOEXEC));
  if (!file) return system_error("cannot open " + path.string());
  if (::lseek(file.get(), 0, SEEK_END) != sizeof(Faults)) {
    return fail(Code::corrupt, path.string() + " is damaged; `wick down` and `wick up` make it again");
  }
  void* memory =
      ::mmap(nullptr, sizeof(Faults), PROT_READ | (writable ? PROT_WRITE : 0), MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) return system_error("cannot map " + path.string());
  return std::shared_ptr<Faults>(static_cast<Faults*>(memory),
                                 [](Faults* faults) { ::munmap(faults, sizeof(Faults)); });
}

}  // namespace

void Faults::end_partition() {
  for (std::atomic<bool>& marked : cut_off) marked = false;
}

void Faults::heal() {
  any = false;
  loss = duplicate = reorder = corrupt = 0;
  delay = jitter = 0ns;
  end_partition();
}

Result<void> reset_faults(const Path& path) {
  const auto faults = map_faults(path, true);
  if (!faults) return replace_file(path, std::string(sizeof(Faults), '\0'), Access::everyone);
  (*faults)->heal();
  return {};
}

Result<std::shared_ptr<Faults>> map_faults_to_change(const Path& path) { return map_faults(path, true); }

bool is_made_by_up(const Folder& folder) { return is_present(folder.faults()); }

std::optional<Path> faults_file(const Folder& folder, Address sender) {
  if (!is_loopback(sender.ip) || !is_made_by_up(folder)) return std::nullopt;
  return folder.faults();
}

Result<void> obey_faults(LinuxLoop& loop, const std::optional<Path>& path) {
  if (!path) {
    loop.wrap_sockets(nullptr);
    return {};
  }
  loop.wrap_sockets([&loop, faults = WICK_TRY(map_faults(*path, false))](std::unique_ptr<Socket> socket) {
    return std::make_unique<FaultySocket>(loop, std::move(socket), faults);
  });
  return {};
}

}  // namespace wick
