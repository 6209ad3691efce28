#include "web/bounded_server.h"

#include <poll.h>

#include "platform/linux/descriptor.h"

namespace wick::web {
namespace {

constexpr size_t kMostRequestBytes = 64 << 10;
// A browser asks again if a connection that it has used was closed, but not if a new one was. A script that
// is lost so leaves the page blank, and a busy machine may take seconds between connecting and asking.
constexpr time_t kFirstRequestSeconds = 30;

class BoundedStream final : public httplib::Stream {
 public:
  explicit BoundedStream(httplib::Stream& whole) : whole_(whole) {}

  bool is_used_up() const { return left_ == 0; }

  ssize_t read(char* into, size_t size) override {
    const ssize_t got = is_used_up() ? -1 : whole_.read(into, std::min(size, left_));
    if (got > 0) left_ -= got;
    return got;
  }
  ssize_t write(const char* from, size_t size) override { return whole_.write(from, size); }
  bool is_readable() const override { return whole_.is_readable(); }
  bool is_writable() const override { return whole_.is_writable(); }
  void get_remote_ip_and_port(std::string& ip, int& port) const override {
    whole_.get_remote_ip_and_port(ip, port);
  }
  void get_local_ip_and_port(std::string& ip, int& port) const override {
    whole_.get_local_ip_and_port(ip, port);
  }
  socket_t socket() const override { return whole_.socket(); }

 private:
  httplib::Stream& whole_;
  size_t left_ = kMostRequestBytes;
};

}  // namespace

bool BoundedServer::await_request(socket_t socket, time_t seconds) const {
  pollfd request{socket, POLLIN, 0};
  for (; seconds > 0 && svr_sock_ != INVALID_SOCKET; --seconds) {
    if (::poll(&request, 1, 1000) == 1) return true;
  }
  return false;
}

bool BoundedServer::process_and_close_socket(socket_t socket) {
  const Descriptor owned(socket);
  bool open = true;
  for (size_t left = keep_alive_max_count_; open && left > 0; --left) {
    const bool is_new = left == keep_alive_max_count_;
    if (!await_request(socket, is_new ? kFirstRequestSeconds : keep_alive_timeout_sec_)) break;
    // Despite its name, this only wraps the socket in the library's stream.
    open = httplib::detail::process_client_socket(
        socket, read_timeout_sec_, read_timeout_usec_, write_timeout_sec_, write_timeout_usec_,
        [&](httplib::Stream& whole) {
          BoundedStream stream(whole);
          bool closed = false;
          return process_request(stream, left == 1, closed, nullptr) && !closed && !stream.is_used_up();
        });
  }
  return open;
}

}  // namespace wick::web
