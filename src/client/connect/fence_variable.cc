#include "client/connect/fence_variable.h"

#include <fmt/format.h>

#include <sstream>

namespace wick {

std::string fence_text(const Login& login) {
  return fmt::format("{} {} {} {}", login.file_pass.port.text(), login.fence->processor, login.fence->slot,
                     login.fence->epoch);
}

Result<void> read_fence(const std::string& text, Login& login) {
  std::string port;
  Fence fence;
  if (!(std::istringstream(text) >> port >> fence.processor >> fence.slot >> fence.epoch))
    return fail(Code::invalid, fmt::format("${} names no attempt of a job; unset it", kFenceVariable));
  if (port == login.file_pass.port.text()) login.fence = fence;
  return {};
}

}  // namespace wick
