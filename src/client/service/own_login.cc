#include "client/service/own_login.h"

#include <cstdlib>
#include <sstream>

#include "client/service/gateway_stream.h"

namespace wick {
namespace {

constexpr Duration kPatience = 5s;

Result<GatewayStream> connect_to_gateway(Loop& loop) {
  auto* linux_loop = dynamic_cast<LinuxLoop*>(&loop);
  const char* path = std::getenv(kGatewayVariable);
  if (linux_loop == nullptr || path == nullptr) return fail(Code::not_found, "this is no job's program");
  return GatewayStream::connect(*linux_loop, path);
}

Result<void> attend(Loop& loop, UserService& service) {
  GatewayStream stream = WICK_TRY(connect_to_gateway(loop));
  WICK_TRY(stream.write("attend " + service.port().text()));
  const GatewayStream::Header header = WICK_TRY(stream.read_header());
  if (header.words.front() != "hold") return fail(Code::invalid, "the gateway is of an earlier release");
  std::istringstream numbers(WICK_TRY(stream.read_payload(header)));
  int64_t milliseconds = 0;
  numbers >> milliseconds;
  std::set<uint64_t> spared;
  for (uint64_t epoch = 0; numbers >> epoch;) spared.insert(epoch);
  service.hold_callers(loop.now() + milliseconds * 1ms, std::move(spared));
  return {};
}

}  // namespace

// If this fails, the program is started again, and tells it then.
void tell_gateway_of_replacement(Loop& loop) {
  Threads teller(loop);
  teller.spawn([&] {
    Result<GatewayStream> stream = connect_to_gateway(loop);
    if (stream && stream->write("replaced")) std::ignore = stream->read_outcome();
  });
  teller.join(loop.now() + kPatience);
}

void attend_to_gateway(Loop& loop, UserService& service) { std::ignore = attend(loop, service); }

}  // namespace wick
