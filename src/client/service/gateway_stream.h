// One connection between a job and its gateway, from either end. A message is a line of words, of which the
// last is the size of the bytes that follow the line. docs/internals/run-service.md lists the messages.
#pragma once

#include <string>
#include <vector>

#include "platform/linux/descriptor.h"
#include "wick/bytes.h"
#include "wick/linux_loop.h"

namespace wick {

// Names the gateway's socket in a job's environment.
inline constexpr const char* kGatewayVariable = "WICK_GATEWAY";

class GatewayStream {
 public:
  struct Header {
    std::vector<std::string> words;  // At least one. The size is not among them.
    size_t size = 0;
  };

  // The socket must not block.
  GatewayStream(LinuxLoop& loop, Descriptor socket) : loop_(loop), socket_(std::move(socket)) {}
  static Result<GatewayStream> connect(LinuxLoop& loop, const std::string& path);

  // These block. After an error the stream is of no more use.
  Result<Header> read_header();
  Result<std::string> read_payload(const Header& header);
  Result<void> skip_payload(const Header& header);
  Result<void> write(std::string_view words, std::string_view payload = {});
  // `ok` with the bytes, or `error` with the code and the message.
  Result<void> write_outcome(const Result<Bytes>& outcome);
  // A broken stream is `outcome_unknown`.
  Result<Bytes> read_outcome();
  // Blocks until the other end has closed, and can read no answer.
  void wait_for_hangup();

 private:
  Result<size_t> receive(char* into, size_t most, int flags);

  LinuxLoop& loop_;
  Descriptor socket_;
};

}  // namespace wick
