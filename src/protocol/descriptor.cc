#include "protocol/descriptor.h"

#include <algorithm>

namespace wick {
namespace {

// A processor joins the directory to each output, so the two limits multiply.
constexpr size_t kMaxDirectorySize = 4095;

}  // namespace

Result<void> check_descriptor(const proto::Descriptor& process) {
  if (process.arguments().empty()) return fail(Code::invalid, "there is no command to run");
  if (std::max({process.directory().size(), process.alias().size(), process.alias_of().size()}) >
      kMaxDirectorySize) {
    return fail(Code::too_large, "the path of a command's directory takes at most 4095 bytes");
  }
  if (process.outputs_size() > kMaxOutputs) {
    return fail(Code::too_large, "a command can declare at most 1000 outputs; use frames");
  }
  const auto has_zero = [](const std::string& text) { return text.contains('\0'); };
  if (std::ranges::any_of(process.arguments(), has_zero) ||
      std::ranges::any_of(process.environment(), has_zero) ||
      std::ranges::any_of(process.outputs(), has_zero) ||
      has_zero(process.directory() + process.alias() + process.alias_of())) {
    return fail(Code::invalid, "a command, its environment and its paths cannot hold a zero byte");
  }
  for (const std::string& variable : process.environment()) {
    if (!variable.contains('=') || variable.starts_with('=')) {
      return fail(Code::invalid, "an environment variable is written NAME=VALUE");
    }
  }
  return {};
}

}  // namespace wick
