// What the commands that work on one target have in common.
#pragma once

#include <functional>
#include <string>

#include "cli/command.h"
#include "client/connect/target_text.h"
#include "wick/names.h"

namespace wick::cli {

// Puts the target in front of any error, unless it holds a capability, which is a secret.
inline Result<void> with_target(Command& command, const std::string& text,
                                const std::function<Result<void>(Client&, Names&, const Target&)>& body,
                                SessionOptions options = {}) {
  return command.with_client(
      [&](Client& client) -> Result<void> {
        Names names(client);
        const Target target = WICK_TRY(names.target(text));
        Result<void> outcome = body(client, names, target);
        if (!outcome && text.starts_with('/')) outcome.error().message.insert(0, text + ": ");
        return outcome;
      },
      options);
}

}  // namespace wick::cli
