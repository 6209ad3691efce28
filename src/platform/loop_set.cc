// Linux may join one sender's datagrams into a burst, and steers the burst by the first of them. So each
// socket checks every datagram, and passes on those of other loops.
#include "platform/loop_set.h"

#include <atomic>
#include <optional>

#include "platform/encoding.h"

namespace wick {
namespace {

// Beyond this many on their way to one loop, datagrams are lost, as they would be in a full socket.
constexpr size_t kMostPassedOn = 4096;

class SteeredSocket;

struct Siblings {
  struct Place {
    SteeredSocket* socket = nullptr;  // Only its own loop uses this.
    std::atomic<size_t> passed_on = 0;
  };

  LoopSet& loops;
  Steering steering;
  std::vector<Place> places;
};

class SteeredSocket final : public Socket {
 public:
  SteeredSocket(std::shared_ptr<Siblings> siblings, size_t index, std::unique_ptr<Socket> socket)
      : siblings_(std::move(siblings)),
        index_(index),
        loop_(siblings_->loops.loop(index)),
        socket_(std::move(socket)) {
    siblings_->places[index_].socket = this;
    socket_->set_receiver([this](Address from, std::span<uint8_t> datagram) {
      const size_t owner = siblings_->steering.loop_for(datagram);
      if (owner != index_) return pass_on(owner, from, datagram);
      if (receiver_) receiver_(from, datagram);
    });
  }
  ~SteeredSocket() override { siblings_->places[index_].socket = nullptr; }

  Address address() const override { return socket_->address(); }
  void set_receiver(Receiver receiver) override { receiver_ = std::move(receiver); }
  Duration waited() override {
    return arrived_elsewhere_ ? loop_.now() - *arrived_elsewhere_ : socket_->waited();
  }
  void favour(std::span<const Address> senders) override { socket_->favour(senders); }

  void send(Address to, std::span<const uint8_t> datagram) override { socket_->send(to, datagram); }
  void send_many(Address to, std::span<const uint8_t> bytes, size_t size) override {
    socket_->send_many(to, bytes, size);
  }
  void send_written(Address to, size_t size, size_t each, BurstWriter write) override {
    socket_->send_written(to, size, each, std::move(write));
  }
  bool sending() const override { return socket_->sending(); }
  // Only the first loop hands its sending to other cores. The other loops are already on those cores.
  void set_rush(bool rush) override { socket_->set_rush(rush && index_ == 0); }

 private:
  void pass_on(size_t owner, Address from, std::span<const uint8_t> datagram) {
    Siblings::Place& place = siblings_->places[owner];
    if (place.passed_on >= kMostPassedOn) return;
    ++place.passed_on;
    ++loop_.counter("socket_datagrams_passed_on_total");
    siblings_->loops.post(owner,
                          [siblings = siblings_, &place, from, arrived = loop_.now() - socket_->waited(),
                           copy = std::vector(datagram.begin(), datagram.end())]() mutable {
                            --place.passed_on;
                            if (place.socket != nullptr) place.socket->take(from, copy, arrived);
                          });
  }

  void take(Address from, std::span<uint8_t> datagram, Instant arrived) {
    arrived_elsewhere_ = arrived;
    if (receiver_) receiver_(from, datagram);
    arrived_elsewhere_.reset();
  }

  std::shared_ptr<Siblings> siblings_;
  size_t index_;
  Loop& loop_;
  Receiver receiver_;
  // It is set while a datagram that another loop has passed on is being delivered.
  std::optional<Instant> arrived_elsewhere_;
  std::unique_ptr<Socket> socket_;
};

}  // namespace

size_t Steering::loop_for(std::span<const uint8_t> datagram) const {
  if (datagram.size() < spread_offset + sizeof(uint32_t) || (datagram[0] & unsteered) != 0) return 0;
  const auto* bytes = reinterpret_cast<const char*>(datagram.data());
  const auto labelled = by_label.find(get_big_endian<uint16_t>(bytes + label_offset));
  const Range& range = labelled != by_label.end() ? labelled->second : otherwise;
  return range.first + get_big_endian<uint32_t>(bytes + spread_offset) % range.count;
}

Result<std::vector<std::unique_ptr<Socket>>> LoopSet::bind(Address address, const Steering& steering) {
  std::vector<std::unique_ptr<Socket>> sockets = WICK_TRY(bind_roughly(address, steering));
  const auto siblings = std::make_shared<Siblings>(*this, steering, std::vector<Siblings::Place>(size()));
  for (size_t index = 0; index < size(); ++index)
    sockets[index] = std::make_unique<SteeredSocket>(siblings, index, std::move(sockets[index]));
  return sockets;
}

}  // namespace wick
