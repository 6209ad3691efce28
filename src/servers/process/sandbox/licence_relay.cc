#include "servers/process/sandbox/licence_relay.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
#include <memory>

#include "servers/process/sandbox/interfaces.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {
namespace {

// For one job. More wait for their turn.
constexpr int kMostConnections = 64;
constexpr Duration kPauseAfterError = 100ms;

Descriptor make_socket() {
  return Descriptor(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

}  // namespace

Result<Descriptor> listen_as(const proto::Plan::Server& server) {
  Descriptor listener = make_socket();
  const sockaddr address = socket_address(server.ip(), server.port());
  WICK_TRY(must(::bind(listener.get(), &address, sizeof address), "take a licence server's address"));
  WICK_TRY(must(listen(listener.get(), SOMAXCONN), "listen for a licence server"));
  return listener;
}

LicenceRelay::LicenceRelay(LinuxLoop& loop)
    : loop_(loop), connections_(loop, kMostConnections), threads_(loop) {}

void LicenceRelay::serve(Descriptor listener, const proto::Plan::Server& server) {
  threads_.spawn([this, listener = std::move(listener), server] {
    while (loop_.wait_readable(listener.get())) {
      Semaphore::Held turn = connections_.acquire();
      Descriptor job(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!job) {
        loop_.sleep_for(kPauseAfterError);
        continue;
      }
      threads_.spawn(
          [this, turn = std::move(turn), job = std::move(job), server] { relay(job.get(), server); });
    }
  });
}

// If the server cannot be reached, the first read or write fails, and the job's connection is closed.
void LicenceRelay::relay(int job, const proto::Plan::Server& server) {
  const Descriptor outside = make_socket();
  const sockaddr address = socket_address(server.ip(), server.port());
  if (connect(outside.get(), &address, sizeof address) != 0 && errno != EINPROGRESS) return;
  constexpr int kOn = 1;
  for (const int each : {job, outside.get()}) setsockopt(each, IPPROTO_TCP, TCP_NODELAY, &kOn, sizeof kOn);
  loop_.wait_writable(outside.get());
  Threads replies(loop_);
  replies.spawn([&] { pass_on(outside.get(), job); });
  pass_on(job, outside.get());
  replies.join();
}

void LicenceRelay::pass_on(int from, int to) {
  std::array<char, 16 << 10> buffer;
  std::string_view unsent;
  ssize_t size = 0;
  do {
    if (unsent.empty()) {
      loop_.wait_readable(from);
      size = recv(from, buffer.data(), buffer.size(), 0);
      if (size > 0) unsent = {buffer.data(), static_cast<size_t>(size)};
    } else {
      loop_.wait_writable(to);
      size = send(to, unsent.data(), unsent.size(), MSG_NOSIGNAL);
      if (size > 0) unsent.remove_prefix(size);
    }
  } while (size > 0 || (size < 0 && errno == EAGAIN));
  // After an error the other direction ends too.
  shutdown(to, size == 0 ? SHUT_WR : SHUT_RDWR);
  if (size != 0) shutdown(from, SHUT_RDWR);
}

}  // namespace wick::process
