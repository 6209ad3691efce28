// The faults file, and the socket that obeys it.
#include "node/faults.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <map>
#include <vector>

#include "node/local_files.h"
#include "platform/linux/descriptor.h"
#include "platform/socket.h"

namespace wick {
namespace {

constexpr Duration kReorderHold = 1ms;
constexpr size_t kMostHeld = 1 << 16;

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

  void send_written(Address to, size_t size, BurstWriter write) override {
    if (is_spared(to)) return socket_->send_written(to, size, std::move(write));
    write_and_send(to, size, write);
  }

  bool sending() const override { return socket_->sending(); }
  void set_rush(bool rush) override { socket_->set_rush(rush); }

  void send(Address to, std::span<const uint8_t> datagram) override {
    if (is_spared(to)) return socket_->send(to, datagram);
    if (!is_lost(to) && !is_disturbed(to, datagram)) socket_->send(to, datagram);
  }

  void send_many(Address to, std::span<const uint8_t> bytes, size_t size) override {
    if (is_spared(to)) return socket_->send_many(to, bytes, size);
    // The untouched ones still go in runs, or mere loss would also cost a system call for each packet.
    size_t run = 0;
    for (size_t start = 0; start < bytes.size(); start += size) {
      const auto datagram = bytes.subspan(start, std::min(size, bytes.size() - start));
      if (!is_lost(to) && !is_disturbed(to, datagram)) continue;
      if (start > run) socket_->send_many(to, bytes.subspan(run, start - run), size);
      run = start + datagram.size();
    }
    if (run < bytes.size()) socket_->send_many(to, bytes.subspan(run), size);
  }

 private:
  struct Held {
    Address to;
    std::vector<uint8_t> datagram;
  };

  bool is_spared(Address to) const { return !faults_->any || to.ip == kObserverIp; }
  bool happens(uint32_t chance) { return chance != 0 && loop_.random_below(Faults::kAlways) < chance; }

  bool is_lost(Address to) {
    const bool from_side = faults_->cut_off[own_ip_ & 0xffff];
    const bool to_side = faults_->cut_off[to.ip & 0xffff];
    return (from_side != to_side && (from_side || !faults_->one_way)) || happens(faults_->loss);
  }

  // True if it has taken the datagram over, to send it late or changed.
  bool is_disturbed(Address to, std::span<const uint8_t> datagram) {
    if (happens(faults_->duplicate)) hold(to, datagram, draw_delay());
    const Duration delay = draw_delay();
    const bool corrupt = !datagram.empty() && happens(faults_->corrupt);
    if (delay == 0ns && !corrupt) return false;
    Held* held = hold(to, datagram, delay);
    if (held != nullptr && corrupt)
      held->datagram[loop_.random_below(datagram.size())] ^= 1 << loop_.random_below(8);
    return true;
  }

  Duration draw_delay() {
    const Duration jitter(loop_.random_below(faults_->jitter.load().count() + 1));
    return faults_->delay.load() + jitter + (happens(faults_->reorder) ? kReorderHold : 0ns);
  }

  Held* hold(Address to, std::span<const uint8_t> datagram, Duration delay) {
    if (held_.size() >= kMostHeld) return nullptr;
    const auto added = held_.emplace(loop_.now() + delay, Held{to, {datagram.begin(), datagram.end()}});
    if (added == held_.begin()) timer_.start(added->first);
    return &added->second;
  }

  void send_due() {
    for (const Instant now = loop_.now(); !held_.empty() && held_.begin()->first <= now;) {
      const Held due = std::move(held_.extract(held_.begin()).mapped());
      socket_->send(due.to, due.datagram);
    }
    if (!held_.empty()) timer_.start(held_.begin()->first);
  }

  Loop& loop_;
  std::unique_ptr<Socket> socket_;
  std::shared_ptr<const Faults> faults_;
  uint32_t own_ip_;
  std::multimap<Instant, Held> held_;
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
