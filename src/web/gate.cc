// A token is 32 random bytes, in hex.
#include "web/gate.h"

#include <fmt/format.h>
#include <netdb.h>
#include <sodium.h>

#include "client/connect/local_files.h"
#include "client/connect/text.h"
#include "platform/encoding.h"

namespace wick::web {
namespace {

constexpr size_t kTokenBytes = 32;

std::string new_token() {
  WICK_CHECK(::sodium_init() >= 0);
  std::string bytes(kTokenBytes, '\0');
  ::randombytes_buf(bytes.data(), bytes.size());
  return to_hex(bytes);
}

Result<std::string> kept_token(const Path& path) {
  using std::filesystem::perms;
  if (!is_present(path)) WICK_TRY(replace_file(path, new_token() + '\n', Access::owner));
  std::string token = WICK_TRY(read_small_file(path));
  std::erase_if(token, [](unsigned char letter) { return std::isspace(letter); });
  if (token.size() != 2 * kTokenBytes || !from_hex(token))
    return fail(Code::invalid,
                path.string() + " holds no token; name a file that is missing, and one is made");
  std::error_code gone;
  if ((std::filesystem::status(path, gone).permissions() & perms::others_all) != perms::none)
    return fail(Code::denied, path.string() + " is open to everyone; remove it, and a new token is made");
  return token;
}

Result<void> require_loopback(const std::string& host) {
  const addrinfo any{};
  addrinfo* found = nullptr;
  if (::getaddrinfo(host.c_str(), nullptr, &any, &found) != 0)
    return fail(Code::invalid, "--listen needs an address of this machine, such as 127.0.0.1");
  const Finally free([&] { ::freeaddrinfo(found); });
  for (const addrinfo* each = found; each != nullptr; each = each->ai_next) {
    std::array<char, NI_MAXHOST> text{};
    ::getnameinfo(each->ai_addr, each->ai_addrlen, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
    if (const std::string_view ip = text.data(); !ip.starts_with("127.") && ip != "::1")
      return fail(Code::denied,
                  fmt::format("{} is no loopback address, and the token would cross the network in plain "
                              "HTTP; use a tunnel, or a proxy on this machine that adds TLS",
                              ip));
  }
  return {};
}

std::string as_in_url(const std::string& host) {
  return lower_case(host.contains(':') && !host.starts_with('[') ? '[' + host + ']' : host);
}

}  // namespace

Result<Gate> Gate::open(const cli::WebOptions& options) {
  WICK_TRY(require_loopback(options.listen));
  Gate gate;
  gate.token_ = options.token_file ? WICK_TRY(kept_token(*options.token_file)) : new_token();
  gate.own_host_ = as_in_url(options.listen);
  gate.hosts_ = {"localhost", "127.0.0.1", "[::1]", gate.own_host_};
  for (const std::string& host : options.hosts) gate.hosts_.insert(as_in_url(host));
  return gate;
}

// Any port will do, since a tunnel may have changed it.
bool Gate::knows_host(std::string_view host) const {
  const size_t colon = host.find_last_not_of("0123456789");
  if (colon != std::string_view::npos && host[colon] == ':') host = host.substr(0, colon);
  return hosts_.contains(lower_case(std::string(host)));
}

bool Gate::accepts_authorization(std::string_view authorization) const {
  const std::string expected = "Bearer " + token_;
  return authorization.size() == expected.size() &&
         ::sodium_memcmp(authorization.data(), expected.data(), expected.size()) == 0;
}

std::string Gate::url(int port) const { return fmt::format("http://{}:{}/", own_host_, port); }

}  // namespace wick::web
