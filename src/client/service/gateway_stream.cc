#include "client/service/gateway_stream.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <cstdlib>
#include <ranges>

#include "client/connect/text.h"
#include "wick/threads.h"
#include "wick/user_service.h"

namespace wick {
namespace {

constexpr size_t kMaxHeaderSize = 256;

Code code_named(std::string_view name) {
  for (uint8_t number = 1; number < std::to_underlying(Code::busy); ++number) {
    if (code_name(Code{number}) == name) return Code{number};
  }
  return Code::outcome_unknown;
}

}  // namespace

Result<GatewayStream> GatewayStream::connect(LinuxLoop& loop, const std::string& path) {
  Descriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof address.sun_path - 1);
  if (::connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
    return system_error("cannot reach the job's gateway");
  return GatewayStream(loop, std::move(socket));
}

Result<size_t> GatewayStream::receive(char* into, size_t most, int flags) {
  for (;; loop_.wait_readable(socket_.get())) {
    const ssize_t size = recv(socket_.get(), into, most, flags);
    if (size > 0) return size;
    if (size == 0 || errno != EAGAIN) return fail(Code::unavailable, "the gateway's connection has closed");
  }
}

// An end that has sent more, or has only finished sending, leaves the socket readable.
void GatewayStream::wait_for_hangup() {
  constexpr Duration kLookEvery = 100ms;
  loop_.wait_readable(socket_.get());
  for (pollfd state{socket_.get(), 0, 0}; poll(&state, 1, 0) != 1;) loop_.sleep_for(kLookEvery);
}

Result<GatewayStream::Header> GatewayStream::read_header() {
  const auto malformed =
      fail(Code::invalid, "a message is a line of words that ends with a size, and then that many bytes");
  std::string line;
  while (!line.ends_with('\n')) {
    if (line.size() == kMaxHeaderSize) return malformed;
    // Peeking first lets this consume only the header, and leave the payload in the socket.
    std::array<char, kMaxHeaderSize> buffer{};
    const std::string_view seen(buffer.data(),
                                WICK_TRY(receive(buffer.data(), kMaxHeaderSize - line.size(), MSG_PEEK)));
    const size_t wanted = std::min(seen.find('\n'), seen.size() - 1) + 1;
    line.append(buffer.data(), WICK_TRY(receive(buffer.data(), wanted, 0)));
  }
  line.pop_back();
  Header header;
  for (const auto word : std::views::split(line, ' ')) header.words.emplace_back(word.begin(), word.end());
  if (header.words.size() < 2 || !read_number(header.words.back(), header.size)) return malformed;
  if (header.size > kMaxPayloadSize) return fail(Code::too_large, "a payload can have at most 64 MiB");
  header.words.pop_back();
  return header;
}

Result<std::string> GatewayStream::read_payload(const Header& header) {
  std::string payload(header.size, '\0');
  for (size_t filled = 0; filled < payload.size();)
    filled += WICK_TRY(receive(payload.data() + filled, payload.size() - filled, 0));
  return payload;
}

Result<void> GatewayStream::skip_payload(const Header& header) {
  std::string scrap(std::min<size_t>(header.size, 64 << 10), '\0');
  for (size_t left = header.size; left > 0;)
    left -= WICK_TRY(receive(scrap.data(), std::min(left, scrap.size()), 0));
  return {};
}

Result<void> GatewayStream::write(std::string_view words, std::string_view payload) {
  const std::string line = fmt::format("{} {}\n", words, payload.size());
  for (std::string_view rest : {std::string_view(line), payload}) {
    while (!rest.empty()) {
      const ssize_t size = send(socket_.get(), rest.data(), rest.size(), MSG_NOSIGNAL);
      if (size < 0 && errno != EAGAIN) return fail(Code::unavailable, "the gateway's connection has closed");
      size < 0 ? static_cast<void>(loop_.wait_writable(socket_.get())) : rest.remove_prefix(size);
    }
  }
  return {};
}

Result<void> GatewayStream::write_outcome(const Result<Bytes>& outcome) {
  if (outcome) return write("ok", outcome->view());
  return write(fmt::format("error {}", code_name(outcome.error().code)), outcome.error().message);
}

Result<Bytes> GatewayStream::read_outcome() {
  const Result<Header> header = read_header();
  Result<std::string> payload = header ? read_payload(*header) : fail(header.error());
  if (!payload) return fail(Code::outcome_unknown, payload.error().message);
  if (header->words.front() == "ok") return Bytes(std::move(*payload));
  return fail(code_named(header->words.back()), std::move(*payload));
}

}  // namespace wick
