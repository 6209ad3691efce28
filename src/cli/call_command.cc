// wick call: one call of a user's service, from a workstation or, through its gateway, from a job.
#include <fmt/format.h>
#include <unistd.h>

#include "cli/command.h"
#include "cli/local_file.h"
#include "cli/output.h"
#include "client/connect/target_text.h"
#include "client/service/gateway_stream.h"
#include "wick/user_service.h"

namespace wick::cli {
namespace {

Result<std::string> read_standard_input() {
  std::string input;
  std::array<char, 1 << 16> block{};
  while (const size_t size = WICK_TRY(read_up_to(STDIN_FILENO, block, "the standard input"))) {
    input.append(block.data(), size);
    if (input.size() > kMaxPayloadSize) return fail(Code::too_large, "a payload can have at most 64 MiB");
  }
  return input;
}

}  // namespace

Result<void> call_command(Command& command) {
  std::string target;
  uint32_t operation = 0;
  std::optional<std::string> given;
  command.argument("TARGET", target, "the service's capability");
  command.argument("OPERATION", operation, "0 to 65535");
  command.argument("PAYLOAD", given, "text, or `-` for the standard input");
  command.parse();
  if (operation > UINT16_MAX) command.wrong_usage("an operation is 0 to 65535");
  const std::string payload = given == "-" ? WICK_TRY(read_standard_input()) : given.value_or("");

  const auto print = [&](const Bytes& reply) {
    return command.json() ? print_json({{"reply", reply.view()}}) : write_out(reply.view());
  };
  if (const char* gateway = std::getenv(kGatewayVariable)) {
    return command.on_loop([&]() -> Result<void> {
      const int64_t milliseconds = std::min<int64_t>(command.timeout() / 1ms, UINT32_MAX);
      const Capability service = WICK_TRY(Capability::parse(target));
      GatewayStream stream = WICK_TRY(GatewayStream::connect(command.loop(), gateway));
      WICK_TRY(stream.write(fmt::format("call {} {} {}", service.text(), operation, milliseconds), payload));
      return print(WICK_TRY(stream.read_outcome()));
    });
  }
  return command.with_client([&](Client& client) -> Result<void> {
    const Capability service = WICK_TRY(capability_at(client, target));
    return print(WICK_TRY(call_handler(client.session.kernel(), service, operation,
                                       Bytes(std::string(payload)), client.deadline())));
  });
}

}  // namespace wick::cli
